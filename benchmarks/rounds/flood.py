"""Time a round in which every box uploads 2 MB at the same instant and then downloads the model.

    python -m benchmarks.rounds.flood --boxes 100 300 1000 3000 6000

A round closes on a timer, so the flood is aimed to end just after it, when the close
follows the last upload at once. Two unreported rounds first measure the flood's length for that.
"""

from benchmarks.rounds.fleet import Traffic, run_fleet
from benchmarks.rounds.measurement import create_parser, print_result
from benchmarks.rounds.roofline import measure_roofline

# The flood should outlast the round by this much.
OVERRUN_S = 1.0


def measure_floods(options, box_count, round_count, tls=False, replica_count=3, down_count=0):
    """Yield the figures of each round."""
    period_s = 4 + box_count / (150 if tls else 300)
    with run_fleet(options, box_count, period_s, Traffic(tls), replica_count) as fleet:
        for index in range(down_count):
            fleet.kill_replica(f"coordinator-{replica_count - 1 - index}")
        for _ in range(2):
            figures = fleet.play_round((period_s - 0.5,) * 2)
        for _ in range(round_count):
            lead_s = min(max(figures["uploads_s"] - OVERRUN_S, 0.02), period_s - 0.5)
            figures = fleet.play_round((lead_s, lead_s))
            yield figures


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, nargs="+", default=[1000])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--down", type=int, default=0, help="replicas to kill beforehand")
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    for box_count in options.boxes:
        for figures in measure_floods(
            options, box_count, options.rounds, options.tls, options.replicas, options.down
        ):
            print_result(**figures)
        print_result(**measure_roofline(options, box_count, options.tls))


if __name__ == "__main__":
    main()
