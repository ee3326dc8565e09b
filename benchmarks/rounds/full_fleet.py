"""The start and whole rounds of a large emulated fleet over TLS, from reports to the delivery.

    python -m benchmarks.rounds.full_fleet --boxes 50000 --faults none none kill stop
    python -m benchmarks.rounds.full_fleet --boxes 50000 --cold --resnet --round-trip-ms 60

The boxes boot during the first round. A fault hits every process of the leader's machine 0.2 s
before a round's end. Delivery is timed from the first box that hears of the commit.

Give the boxes a core for every 3,000. If `emulator_lag_s` nears a box's timeout of 2 s, or their
`delivery_cpu_s` fills their cores, the figures are those of the emulator.
"""

import contextlib
import json
import threading

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.rounds.large_fleet import FAULT_SIGNALS, create_fleet_parser, run_large_fleet
from benchmarks.rounds.measurement import print_result
from mirabel.cluster.operator_client import ReplicaUnavailableError

SUMMARY_KEYS = (
    *("fault", "with_version", "last_version_s", "uploads", "counted", "commit_after_end_s"),
    *("delivered_p99_s", "delivery_cpu_s", "failed_reports", "emulator_lag_s", "cores", "steal_s"),
    *("status_s", "boxes_s", "explain_s", "dashboard_s", "silent_max", "polls"),
)
POLL_INTERVAL_S = 5


@contextlib.contextmanager
def watch_silent_boxes(operator):
    """Yield a list that gets each replica's count of silent boxes, every few seconds."""
    counts, has_ended = [], threading.Event()

    def poll_replicas():
        while not has_ended.wait(POLL_INTERVAL_S):
            for url in operator.config.coordinator_urls:
                with contextlib.suppress(ReplicaUnavailableError):
                    text = operator.send_request(url, "GET", "/metrics").decode()
                    counts.extend(
                        sample.value
                        for family in text_string_to_metric_families(text)
                        for sample in family.samples
                        if family.name == "mirabel_fleet_boxes"
                        and sample.labels["state"] == "silent"
                    )

    thread = threading.Thread(target=poll_replicas)
    thread.start()
    try:
        yield counts
    finally:
        has_ended.set()
        thread.join()


def main():
    parser = create_fleet_parser(__doc__)
    choices = ("none", *FAULT_SIGNALS)
    parser.add_argument(
        "--faults", nargs="*", choices=choices, default=list(choices), help="by round"
    )
    parser.add_argument("--fault-lead-s", type=float, default=0.2)
    options, results = parser.parse_args(), []

    def record_result(figures):
        print_result(**figures)
        results.append({key: figures[key] for key in SUMMARY_KEYS if key in figures})

    try:
        with run_large_fleet(options) as fleet:
            fleet.operator.resume_fleet()
            record_result(fleet.start_boxes(options.window_s))
            record_result(fleet.time_queries())
            for fault in options.faults:
                name = None if fault == "none" else fault
                with watch_silent_boxes(fleet.operator) as counts:
                    figures = fleet.play_round(name, options.fault_lead_s)
                record_result(figures | {"silent_max": max(counts), "polls": len(counts)})
            record_result(fleet.time_queries())
    finally:
        for figures in json.loads(json.dumps(results), parse_float=lambda x: round(float(x), 1)):
            print(str(figures).replace("'", "").replace(": ", "=").replace(",", "")[1:-1])


if __name__ == "__main__":
    main()
