"""Run many seeds, the sweep over every step, or the planted bugs, on every available core."""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from tests.support.protocol_simulation.checker import ViolationError
from tests.support.protocol_simulation.planted_bugs import PLANTED_BUGS, find_first_violation
from tests.support.protocol_simulation.runs import (
    create_seeded_world,
    create_sweep_world,
    list_sweep_cases,
)


def run_world(world):
    """Return the counts of what happened, and the violation if there was one."""
    try:
        world.run()
    except ViolationError as error:
        return Counter(), str(error)
    counts = {"steps": len(world.steps), "rounds": len(world.checker.manifests)}
    return world.fault_counts + Counter(counts, receipts=len(world.checker.receipts)), None


def run_seed(seed):
    return run_world(create_seeded_world(seed))


def run_sweep_case(case):
    return run_world(create_sweep_world(*case))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=5000, help="how many; odd ones use 5 replicas")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--sweep", action="store_true", help="inject each fault at each step")
    parser.add_argument("--planted-bugs", action="store_true", help="expect each bug to be caught")
    options = parser.parse_args()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        if options.planted_bugs:
            results = pool.map(
                find_first_violation, PLANTED_BUGS, [options.seeds] * len(PLANTED_BUGS)
            )
            missed_count = 0
            for bug, result in zip(PLANTED_BUGS, results, strict=True):
                print(f"{bug}: {result or 'NOT CAUGHT'}", flush=True)
                missed_count += result is None
            return missed_count
        cases = range(options.first_seed, options.first_seed + options.seeds)
        if options.sweep:
            cases = [*list_sweep_cases(3), *list_sweep_cases(5)]
        results = pool.map(run_sweep_case if options.sweep else run_seed, cases, chunksize=16)
        totals = Counter()
        for case, (counts, violation) in zip(cases, results, strict=True):
            totals += counts + Counter(runs=1, violations=violation is not None)
            if violation:
                print(f"{case}: {violation}", flush=True)
        print({"violations": 0, **totals})
        return totals["violations"]


if __name__ == "__main__":
    sys.exit(1 if main() else 0)
