"""One box in virtual time, by load and policy: python -m benchmarks.serving.scheduler"""

import time

import numpy as np

from tests.support.scheduling import draw_arrivals, simulate_box

DURATION_S = 600
SEED = 101
# The rate of the first task, and the clump size. The other two tasks add 12 requests/s.
LOADS = ((8, 1), (250, 1), (280, 1), (250, 3), (450, 3))
VARIANTS = {
    "lazy": {},
    "greedy": {"batching": "greedy"},
    "90 ms target": {"target_latency_ms": 90},
}


def main():
    print("offered clump variant      refused %  lightest task %  p50 ms  leftover/s  us/request")
    for rate, clump_size in LOADS:
        arrivals = draw_arrivals((rate, 8, 4), DURATION_S, clump_size, SEED)
        for name, settings in VARIANTS.items():
            started_at_s = time.process_time()
            outcomes = simulate_box(*arrivals, **settings)
            cost_us = (time.process_time() - started_at_s) / len(arrivals[0]) * 1e6
            print(
                f"{rate + 12:7} {clump_size:5} {name:12} "
                f"{100 * outcomes.get_refused_fraction():9.2f}"
                f"{100 * outcomes.get_refused_fraction(outcomes.task_indices == 2):17.2f}"
                f"{1000 * np.nanmedian(outcomes.latencies_s):8.0f}"
                f"{outcomes.leftover_units_per_s:12.0f}{cost_us:12.1f}"
            )


if __name__ == "__main__":
    main()
