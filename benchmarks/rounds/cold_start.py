"""Start a large emulated fleet with no model. Each box connects with TLS and downloads 2 MB.

python -m benchmarks.rounds.cold_start --boxes 50000
"""

from benchmarks.rounds.large_fleet import create_fleet_parser, run_large_fleet
from benchmarks.rounds.measurement import print_result


def main():
    options = create_fleet_parser(__doc__).parse_args()
    with run_large_fleet(options, has_model=False) as fleet:
        print_result(**fleet.start_boxes(options.window_s))
        print_result(**fleet.time_queries())


if __name__ == "__main__":
    main()
