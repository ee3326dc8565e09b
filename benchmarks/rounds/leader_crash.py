"""Fail the leader while 1,000 uploads of 2 MB land in the last 5 s of a round, or as it closes.

    python -m benchmarks.rounds.leader_crash

It fails unless every update is counted once in that round, and the commit comes within 5 s of the
round's end, or 10 s if the leader is stopped and so closes no connection.
"""

import signal
import sys
import time
from random import Random

from benchmarks.rounds.fleet import Traffic, run_fleet
from benchmarks.rounds.measurement import create_parser, print_result

FLOOD_WINDOW_S = 5.0
COMMIT_DELAYS_MAX_S = {"kill": 5.0, "stop": 10.0}
# The number of replicas, how many fail, when, and how.
CASES = [
    (3, 1, "flood", "kill"),
    (3, 1, "flood", "stop"),
    (3, 1, "close", "kill"),
    (5, 2, "flood", "kill"),
    (5, 2, "close", "kill"),
]


def measure_crash(options, replica_count, killed_count, phase, fault, random):
    traffic = Traffic(options.tls)
    with run_fleet(options, options.boxes, options.round_period, traffic, replica_count) as fleet:
        fleet.play_round((options.round_period - 1, 2.0))
        leader_id = fleet.find_leader()
        nodes = sorted(
            fleet.cluster.read_nodes().coordinators, key=lambda node: node.id != leader_id
        )
        kill = {}

        def kill_replicas(ends_at):
            if phase == "flood":
                time.sleep(ends_at - random.uniform(0, FLOOD_WINDOW_S) - time.monotonic())
            else:
                time.sleep(ends_at + random.uniform(0, 0.3) - time.monotonic())
            for node in nodes[:killed_count]:
                fleet.kill_replica(node.id, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            kill["killed_at_s"] = time.monotonic() - ends_at
            log = fleet.cluster.layout.get_log_file(leader_id).read_text()
            kill["leader_had_committed"] = '"event":"round_decided","round":2' in log

        def kill_stopped_replicas():
            for node in nodes[:killed_count]:
                fleet.kill_replica(node.id)

        leads_s = (FLOOD_WINDOW_S, 0.0)
        return fleet.play_round(leads_s, False, kill_replicas, kill_stopped_replicas) | kill


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, default=1000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--round-period", type=float, default=12.0)
    parser.add_argument("--cases", type=int, default=len(CASES), help="run only the first ones")
    parser.add_argument("--first-case", type=int, default=0)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    random = Random(options.seed)
    failure_count = 0
    for replica_count, killed_count, phase, fault in (
        CASES[options.first_case : options.cases] * options.repeats
    ):
        figures = measure_crash(options, replica_count, killed_count, phase, fault, random)
        passed = (
            figures["counted"] == figures["sent"]
            and figures["commit_after_end_s"] <= COMMIT_DELAYS_MAX_S[fault]
        )
        failure_count += not passed
        print_result(
            fault=f"{fault} {killed_count} of {replica_count}",
            during=phase,
            passed=passed,
            **figures,
        )
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
