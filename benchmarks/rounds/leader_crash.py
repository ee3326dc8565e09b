"""Kill the leader while 1,000 uploads of 2 MB land in the last 5 s of a round, or while it closes.

    python -m benchmarks.rounds.leader_crash

It fails if an update is counted twice, a receipt is dropped, under 99% of the updates are counted,
or the commit comes more than 5 s after the round's end.
"""

import sys
import time
from pathlib import Path
from random import Random

from benchmarks.rounds.fleet import Traffic, run_fleet
from benchmarks.rounds.measurement import create_parser, print_result

FLOOD_WINDOW_S = 5.0
COUNTED_FRACTION_MIN = 0.99
COMMIT_DELAY_MAX_S = 5.0
# The number of replicas, how many are killed, and when.
CASES = [(3, 1, "flood"), (3, 1, "close"), (5, 2, "flood"), (5, 2, "close")]


def measure_crash(options, replica_count, killed_count, phase, random):
    with run_fleet(options, options.boxes, options.round_period, Traffic(), replica_count) as fleet:
        fleet.play_round((options.round_period - 1, 2.0))
        leader_id = fleet.find_leader()
        nodes = sorted(
            fleet.cluster.read_nodes().coordinators, key=lambda node: node.id != leader_id
        )
        fence_file = Path(nodes[0].data_dir) / "uploads" / "2.fence"
        kill = {}

        def kill_replicas(ends_at):
            if phase == "flood":
                time.sleep(ends_at - random.uniform(0, FLOOD_WINDOW_S) - time.monotonic())
            else:
                while not fence_file.exists():
                    time.sleep(0.002)
                time.sleep(random.uniform(0, 0.2))
            for node in nodes[:killed_count]:
                fleet.kill_replica(node.id)
            kill["killed_at_s"] = time.monotonic() - ends_at
            log = fleet.cluster.layout.get_log_file(leader_id).read_text()
            kill["leader_had_committed"] = '"event":"round_decided","round":2' in log

        return fleet.play_round((FLOOD_WINDOW_S, 0.0), during_round=kill_replicas) | kill


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, default=1000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--round-period", type=float, default=12.0)
    parser.add_argument("--cases", type=int, default=len(CASES), help="run only the first ones")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    random = Random(options.seed)
    failure_count = 0
    for replica_count, killed_count, phase in CASES[: options.cases] * options.repeats:
        figures = measure_crash(options, replica_count, killed_count, phase, random)
        passed = (
            figures["counted"] >= COUNTED_FRACTION_MIN * figures["sent"]
            and figures["commit_after_end_s"] <= COMMIT_DELAY_MAX_S
        )
        failure_count += not passed
        print_result(
            killed=f"{killed_count} of {replica_count}", during=phase, passed=passed, **figures
        )
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
