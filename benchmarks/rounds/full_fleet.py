"""6,000 boxes' reports, paced uploads and downloads in a 120 s round, with one replica down.

python -m benchmarks.rounds.full_fleet
"""

from benchmarks.rounds.fleet import Traffic, run_fleet
from benchmarks.rounds.measurement import create_parser, print_result


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, default=6000)
    parser.add_argument("--round-period", type=float, default=120.0)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--compressed", action="store_true", help="use the default codec")
    parser.add_argument(
        "--uplink-mbit-s",
        type=float,
        nargs=2,
        metavar=("LOW", "HIGH"),
        help="limit each box's uplink to a rate in this range, in 1,400-byte segments",
    )
    options = parser.parse_args()
    traffic = Traffic(options.tls, options.compressed, options.uplink_mbit_s)
    with run_fleet(options, options.boxes, options.round_period, traffic) as fleet:
        fleet.kill_replica(fleet.find_leader())
        for _ in range(options.rounds):
            print_result(**fleet.play_round(None, sends_reports=True))


if __name__ == "__main__":
    main()
