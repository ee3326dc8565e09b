"""Start 6,000 boxes that have no model within 5 s. Each connects with TLS and downloads 2 MB.

python -m benchmarks.rounds.cold_start
"""

from benchmarks.rounds.fleet import Traffic, run_fleet
from benchmarks.rounds.measurement import create_parser, print_result


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, default=6000)
    parser.add_argument("--window-s", type=float, default=5.0)
    options = parser.parse_args()
    traffic = Traffic(tls=True, is_compressed=True, is_connected=False)
    with run_fleet(options, options.boxes, 120.0, traffic) as fleet:
        print_result(**fleet.start_boxes(options.window_s))


if __name__ == "__main__":
    main()
