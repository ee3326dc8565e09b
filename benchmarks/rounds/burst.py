"""Time a cohort's uploads in a round's last second, the close and the delivery, on delayed links.

    python -m benchmarks.rounds.burst

Every link has TLS, a round trip and packet loss. It needs root, and makes a network namespace.
"""

import json

from benchmarks.rounds.delayed_link import run_delayed_link
from benchmarks.rounds.large_fleet import create_fleet_parser, run_large_fleet
from benchmarks.rounds.measurement import print_result


def read_close_phases(cluster, round_number):
    """Return the fields of the closer's log events."""
    fields = {}
    for node in cluster.read_nodes().coordinators:
        for line in cluster.layout.get_log_file(node.id).read_text().splitlines():
            if '"close_started"' in line or '"round_decided"' in line:
                event = json.loads(line)
                if event["round"] == round_number:
                    fields |= {key: item for key, item in event.items() if key.endswith("_s")}
    return fields


def main():
    parser = create_fleet_parser(__doc__)
    parser.add_argument("--link-ms", type=float, default=60.0, help="the round trip")
    parser.add_argument("--loss-percent", type=float, default=1.0, help="in each direction")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--fault", choices=["kill", "stop"], help="of the leader, in each round")
    parser.set_defaults(boxes=350, round_period=18.0, window_s=3.0, burst_s=1.0)
    options = parser.parse_args()
    link = (options.link_ms / 1000, options.loss_percent / 100, options.mtu)
    with run_delayed_link(*link) as delay_port, run_large_fleet(options, delay_port) as fleet:
        fleet.start_boxes(options.window_s)
        for round_number in range(1, 1 + options.rounds):
            figures = fleet.play_round(options.fault, options.burst_s / 2)
            print_result(**figures, **read_close_phases(fleet.cluster, round_number))


if __name__ == "__main__":
    main()
