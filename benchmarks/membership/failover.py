"""Time the first start, leader failover and rejoin of three replicas' metadata store.

Usage: python -m benchmarks.membership.failover [--trials 10] [--busy-processes 0]
With --busy-processes, it also counts leader changes in a minute without faults.
"""

import argparse
import collections
import contextlib
import itertools
import signal
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from mirabel.common.processes import fork_process
from tests.support.replicas import UnavailableError, create_replicas, start_replicas

ELECTION_INTERVAL_S = 0.25  # as in a coordinator


def elect_leader(replica):
    with contextlib.suppress(UnavailableError):
        return replica.call("elect_leader", replica.config.id)


def wait_for_leader(replicas):
    """Return the first of `replicas` that learns that it leads."""
    with ThreadPoolExecutor() as executor:
        while True:
            for replica, leader_id in zip(
                replicas, executor.map(elect_leader, replicas), strict=True
            ):
                if leader_id == replica.config.id:
                    return replica
            time.sleep(ELECTION_INTERVAL_S)


def count_leader_changes(replicas, duration_s):
    deadline_s = time.monotonic() + duration_s
    leaders = []
    while time.monotonic() < deadline_s:
        leaders.append(wait_for_leader(replicas))
        time.sleep(ELECTION_INTERVAL_S)
    return sum(before is not after for before, after in itertools.pairwise(leaders))


def spin_forever():
    while True:
        pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--busy-processes", type=int, default=0)
    parser.add_argument("--election-timeout-ms", type=int, default=500)
    arguments = parser.parse_args()
    busy_pids = [fork_process(spin_forever) for _ in range(arguments.busy_processes)]
    durations_s = collections.defaultdict(list)

    @contextlib.contextmanager
    def measure_duration(name):
        start_s = time.monotonic()
        yield
        durations_s[name].append(time.monotonic() - start_s)

    for trial in range(arguments.trials):
        with (
            tempfile.TemporaryDirectory() as directory,
            create_replicas(
                Path(directory), election_timeout_ms=arguments.election_timeout_ms
            ) as replicas,
        ):
            with measure_duration("first start"):
                start_replicas(replicas)
            count_leader_changes(replicas, 1)  # until every replica is a candidate
            if busy_pids and trial == 0:
                count_leader_changes(replicas, 3)
                print(f"leader changes in 60 s: {count_leader_changes(replicas, 60)}")
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                count_leader_changes(replicas, 1)
                leader = wait_for_leader(replicas)
                with measure_duration(f"failover and write after {signal_number.name}"):
                    leader.send_signal(signal_number)
                    successor = wait_for_leader([item for item in replicas if item is not leader])
                    successor.write_value(signal_number.name)
                if signal_number == signal.SIGSTOP:
                    leader.send_signal(signal.SIGCONT)
            leader.process.wait()
            leader.wipe_disk()
            with measure_duration("rejoin with an empty disk"):
                start_replicas([leader])
    for pid in busy_pids:
        psutil.Process(pid).kill()
    for name, values in durations_s.items():
        print(f"{name}: median {statistics.median(values):.2f} s, worst {max(values):.2f} s")


if __name__ == "__main__":
    main()
