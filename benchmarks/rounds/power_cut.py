"""Kill every replica 25 s before a round of 6,000 boxes ends, and start two of them 10 s later.

python -m benchmarks.rounds.power_cut
"""

import time

from benchmarks.rounds.fleet import Traffic, run_fleet
from benchmarks.rounds.measurement import create_parser, print_result

CUT_LEAD_S = 25.0
OUTAGE_S = 10.0


def count_ready_replicas(fleet):
    return sum(getattr(item, "ready", False) for item in fleet.operator.get_statuses().values())


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, default=6000)
    parser.add_argument("--round-period", type=float, default=120.0)
    options = parser.parse_args()
    traffic = Traffic(tls=True, is_compressed=True)
    with run_fleet(options, options.boxes, options.round_period, traffic, has_record=True) as fleet:
        figures = {}

        def cut_power(ends_at):
            nodes = fleet.cluster.read_nodes().coordinators
            time.sleep(ends_at - CUT_LEAD_S - time.monotonic())
            for node in nodes:
                fleet.kill_replica(node.id)
            time.sleep(OUTAGE_S)
            started_at = time.monotonic()
            for node in nodes[:2]:
                fleet.cluster.restart_node(node.id)
            while count_ready_replicas(fleet) < 2:
                time.sleep(0.1)
            figures["ready_after_s"] = time.monotonic() - started_at

        print_result(**fleet.play_round(None, True, cut_power), **figures)


if __name__ == "__main__":
    main()
