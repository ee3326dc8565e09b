"""Whole rounds of a large emulated fleet over TLS: reports, cohorts, the commit and its delivery.

    python -m benchmarks.rounds.full_fleet --boxes 50000 --faults none none kill stop

The boxes boot during the first round. A fault hits every process of the leader's machine 0.2 s
before a round's end. Delivery is timed from the first box that hears of the commit.

Give the boxes a core for every 3,000. If `emulator_lag_s` nears a box's timeout of 2 s, or their
`delivery_cpu_s` fills their cores, the figures are those of the emulator.
"""

from benchmarks.rounds.large_fleet import FAULT_SIGNALS, create_fleet_parser, run_large_fleet
from benchmarks.rounds.measurement import print_result


def main():
    parser = create_fleet_parser(__doc__)
    choices = ("none", *FAULT_SIGNALS)
    parser.add_argument(
        "--faults", nargs="*", choices=choices, default=list(choices), help="by round"
    )
    parser.add_argument("--fault-lead-s", type=float, default=0.2)
    options = parser.parse_args()
    with run_large_fleet(options, has_model=True) as fleet:
        fleet.operator.resume_fleet()
        print_result(**fleet.start_boxes(options.window_s))
        for fault in options.faults:
            print_result(
                **fleet.play_round(None if fault == "none" else fault, options.fault_lead_s)
            )
        print_result(**fleet.time_queries())


if __name__ == "__main__":
    main()
