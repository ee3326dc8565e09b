"""Compare report policies in virtual time: reports per round against the controller's settling.

python benchmarks/box/report_policies.py

300 of 1,000 boxes surge to 250 requests/s with 65% error, and every report arrives 10 s late.
"""

import heapq

import numpy as np

from mirabel.scheduling.controller import ControllerSettings, TaskWeightController
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.report_timing import ReportPlanner, get_tick_interval_s

BOX_COUNT, SURGE_BOX_COUNT = 1000, 300
ONSET_S, DURATION_S, DELAY_S, STEP_S = 60, 180, 10, 0.5
TICK_S = get_tick_interval_s(120)
SETTLED_DISTANCE = 0.05


def simulate_reports(seed, fixed_interval_s):
    """Return the reports per box and round, and the weights at each step."""
    generator = np.random.default_rng(seed)
    rates, errors = np.tile([8.0, 8.0, 4.0], (BOX_COUNT, 1)), np.full((BOX_COUNT, 3), 0.12)
    counters = np.zeros((3, BOX_COUNT, 3), np.int64)  # offered, labelled, wrong
    planners = [ReportPlanner(120) for _ in range(BOX_COUNT)]
    boot_steps = generator.integers(20, size=BOX_COUNT)
    sample_step_count = round((fixed_interval_s or TICK_S) / STEP_S)
    controller = TaskWeightController([1, 1, 1], ControllerSettings())
    in_flight, weights, report_count = [], [], 0
    for step, now_s in enumerate(np.arange(0, DURATION_S, STEP_S)):
        if now_s == ONSET_S:
            rates[:SURGE_BOX_COUNT, 0], errors[:SURGE_BOX_COUNT, 0] = 250, 0.65
        offered = generator.poisson(rates * STEP_S)
        labelled = generator.binomial(offered, 0.05)
        counters += (offered, labelled, generator.binomial(labelled, errors))
        is_sampled = (step >= boot_steps) & ((step - boot_steps) % sample_step_count == 0)
        for box in np.flatnonzero(is_sampled):
            totals = [tuple(row) for row in counters[:, box].tolist()]
            report = DemandReport(1, step, now_s, totals[0], (0,) * 3, *totals[1:], (0,) * 3)
            if fixed_interval_s or planners[box].is_report_due(report):
                planners[box].record_report(report)
                heapq.heappush(in_flight, (now_s + DELAY_S, box, report))
                report_count += now_s >= ONSET_S
        while in_flight and in_flight[0][0] <= now_s:
            _, box, report = heapq.heappop(in_flight)
            controller.observe_report(str(box), report, now_s)
        weights.append(controller.advance(now_s).weights)
    return report_count / BOX_COUNT, np.array(weights)


def measure_settling_s(weights):
    distances = np.abs(weights - weights[-1]).max(axis=1)
    return (np.flatnonzero(distances > SETTLED_DISTANCE)[-1] + 1) * STEP_S - ONSET_S


def main():
    for name, interval_s in {"every 2.5 s": 2.5, "every 10 s": 10, "adaptive": None}.items():
        results = [simulate_reports(seed, interval_s) for seed in (1, 2, 3)]
        settling = ", ".join(f"{measure_settling_s(weights):.1f}" for _, weights in results)
        print(f"{name:12} {results[0][0]:5.1f} reports a round, settled after {settling} s")


if __name__ == "__main__":
    main()
