"""Inject random faults in real replicas, and check that no write is lost and that writes resume.

Usage: python -m benchmarks.membership.random_faults [--seeds 20] [--replicas 3] [--partitions]
The first `etcd` on PATH is tested. The logs of a failed seed are kept.
"""

import argparse
import collections
import contextlib
import shutil
import sys
import tempfile
from pathlib import Path

from tests.support.replica_faults import run_random_faults
from tests.support.replica_network import ReplicaNetwork
from tests.support.replicas import create_replicas


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--phases", type=int, default=6)
    parser.add_argument("--progress-dir", action="store_true")
    parser.add_argument("--partitions", action="store_true", help="also cut single links")
    arguments = parser.parse_args()
    totals = collections.Counter(failed_seeds=0)
    resume_s_max = 0.0
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.seeds):
        directory = Path(tempfile.mkdtemp(prefix=f"random-faults-{seed}-"))
        with (
            create_replicas(
                directory,
                arguments.replicas,
                has_progress_dir=arguments.progress_dir,
                election_timeout_ms=500,
            ) as replicas,
            (
                ReplicaNetwork(replicas) if arguments.partitions else contextlib.nullcontext()
            ) as network,
        ):
            try:
                counts, violations, resume_s = run_random_faults(
                    replicas, seed, arguments.phases, network
                )
                resume_s_max = max(resume_s_max, resume_s)
            except TimeoutError as error:
                counts, violations = {}, [str(error)]
        totals.update(counts, seeds=1, failed_seeds=bool(violations))
        print(f"seed {seed}: {(violations[:3], directory) if violations else 'ok'}", flush=True)
        if not violations:
            shutil.rmtree(directory)
    print(dict(totals))
    print(f"writes resumed at most {resume_s_max:.1f} s after the last fault")
    sys.exit(bool(totals["failed_seeds"]))


if __name__ == "__main__":
    main()
