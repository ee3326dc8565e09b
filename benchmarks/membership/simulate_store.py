"""Run the store's protocol in the seeded simulation, with three and five replicas.

Usage: python -m benchmarks.membership.simulate_store [--seeds 500] [--planted-bugs]
       [--replacements]
"""

import argparse
import collections
import itertools
import sys
from concurrent.futures import ProcessPoolExecutor
from typing import Any

from tests.support.store_simulation.planted_bugs import PLANTED_BUGS, plant_bug
from tests.support.store_simulation.schedules import SCHEDULES
from tests.support.store_simulation.world import World, run_seed


def run_case(case: tuple[Any, ...]) -> tuple[list[str], collections.Counter[str], float]:
    world = run_seed(*case)
    return world.violations, world.counts, world.resume_s_max


def find_planted_bug(name: str, cases: list[tuple[Any, ...]]) -> str | None:
    with plant_bug(name):
        if name in SCHEDULES:
            violations = run_seed(*SCHEDULES[name]).violations
            return f"its schedule: {violations[0][:100]}" if violations else None
        for case in cases:
            if violations := run_seed(*case).violations:
                return f"(seed, replicas) = {case[:2]}: {violations[0][:100]}"
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=500)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--planted-bugs", action="store_true", help="find a seed for each")
    parser.add_argument("--replacements", action="store_true", help="two machines have one id")
    arguments = parser.parse_args()
    seeds = list(range(arguments.first_seed, arguments.first_seed + arguments.seeds))
    schedule = World.inject_replacements if arguments.replacements else World.inject_random_faults
    if arguments.replacements:
        seeds = [seed for seed in seeds if not World(seed, 3).does_etcd_fork]
    cases = list(itertools.product(seeds, (3, 5), [schedule]))
    totals, resume_s_max = collections.Counter(failures=0), 0.0
    with ProcessPoolExecutor(arguments.processes) as executor:
        if arguments.planted_bugs:
            outcomes = executor.map(find_planted_bug, PLANTED_BUGS, itertools.repeat(cases))
            for name, outcome in zip(PLANTED_BUGS, outcomes, strict=True):
                print(f"{name}: {outcome or 'NOT FOUND'}", flush=True)
                totals["failures"] += outcome is None
        else:
            for case, result in zip(cases, executor.map(run_case, cases), strict=True):
                violations, counts, resume_s = result
                totals.update(counts, runs=1, failures=bool(violations))
                resume_s_max = max(resume_s_max, resume_s)
                if violations:
                    print(f"(seed, replicas) = {case[:2]}: {violations}", flush=True)
            print(dict(totals))
            print(f"every replica wrote again at most {resume_s_max:.1f} s after the last fault")
    sys.exit(bool(totals["failures"]))


if __name__ == "__main__":
    main()
