"""Counts false and missed withdrawals of `--stages 1%,10%,100%` on simulated fleets.

    python -m benchmarks.rounds.rollouts [--rule NAME] [--seeds FIRST COUNT] [--boxes N ...]

It drives the product's choice of members and its comparison, once for each report interval. Boxes
are emulated: each has its own error rate, load and capacity. A rollout that a stage's
`STAGE_ROUND_COUNT` rounds do not decide counts as waiting.
"""

import argparse
import itertools
import math
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np

from mirabel.coordinator.rollouts import evidence
from mirabel.coordinator.rollouts.comparison import assess_canary, find_busiest, find_informative
from mirabel.coordinator.rollouts.evidence import BAD, CANARY, COUNT, STABLE_MODEL, Counts
from mirabel.coordinator.rollouts.membership import FleetBoxes, create_rollout, start_stage
from mirabel.coordinator.rollouts.watch import CONFIRMATION_MAX_S

REPORTS_PER_ROUND, REPORT_INTERVAL_S = 12, 10.0
STAGE_ROUND_COUNT = 4
CAPACITY_PER_S = 100.0
AFFECTED_SHARE = 0.3  # of the boxes, in a surge or a drift
DETECTED_SHARE = 0.8  # of the drifted boxes, whose cameras say so
# The share of boxes that get labels, and the labels a round of one with the median load.
LABELS = {"dense": (1.0, 240.0), "few_boxes": (0.1, 240.0), "thin": (1.0, 2.0)}
DISTURBANCES = ("none", "surge", "drift", "faulty_box")


class Canary(NamedTuple):
    added_error: float = 0.0
    capacity_ratio: float = 1.0
    failing_share: float = 0.0  # of the boxes, which cannot load it


CANARIES = {
    "equal": Canary(),
    "error+49": Canary(added_error=0.49),
    "error+15": Canary(added_error=0.15),
    "capacity/5": Canary(capacity_ratio=0.2),
    "no_load": Canary(failing_share=1.0),
}


class Case(NamedTuple):
    canary: str
    box_count: int
    labels: str
    disturbance: str


class EmulatedFleet:
    def __init__(self, case: Case, seed: int) -> None:
        self._random = random = np.random.default_rng(seed)
        self._case, self._canary, size = case, CANARIES[case.canary], case.box_count
        self.counts = evidence.create_counts(size, 1)
        self._loads = random.lognormal(math.log(30), 0.7, size)
        self._errors = 1 / (1 + np.exp(-random.normal(math.log(0.19 / 0.81), 0.3, size)))
        share, label_count = LABELS[case.labels]
        self._labels = (random.random(size) < share) * label_count / REPORTS_PER_ROUND / 30
        self._is_affected = random.random(size) < AFFECTED_SHARE
        self._is_detected = random.random(size) < DETECTED_SHARE
        self._cannot_load = random.random(size) < self._canary.failing_share
        # A surge or a drift begins between one round before the rollout and two rounds into it.
        self._onset = random.integers(REPORTS_PER_ROUND, 4 * REPORTS_PER_ROUND)
        self._report_count = 0
        # It has wrong labels and a tenth of the capacity, from the start or from the onset.
        self._is_faulty = (np.arange(size) == 0) & (case.disturbance == "faulty_box")
        self._fault_onset = self._onset * random.integers(2)

    def add_reports(self, is_member: np.ndarray) -> None:
        random, canary, disturbance = self._random, self._canary, self._case.disturbance
        self._report_count += 1
        is_affected = self._is_affected & (self._report_count > self._onset)
        is_drifted = is_affected & (disturbance == "drift")
        is_faulty = self._is_faulty & (self._report_count > self._fault_onset)
        is_serving = is_member & ~self._cannot_load
        loads = self._loads * np.where(is_affected & (disturbance == "surge"), 6, 1)
        loads *= random.lognormal(0, 0.15, len(loads))
        capacities = CAPACITY_PER_S * np.where(is_serving, canary.capacity_ratio, 1)
        capacities *= np.where(is_faulty, 0.1, 1)
        offered = random.poisson(loads * REPORT_INTERVAL_S)
        refused = random.binomial(offered, 1 - (1 + (loads / capacities) ** 8) ** -0.125)
        errors = self._errors + 0.4 * is_drifted + canary.added_error * is_serving
        labelled = random.poisson(self._labels * self._loads)
        wrong = random.binomial(labelled, np.where(is_faulty, 0.9, errors.clip(0, 0.95)))
        conditions = np.where(is_drifted & self._is_detected, evidence.DRIFT_CONDITION, 1)
        ones, indices = np.ones(len(loads)), np.arange(len(loads))
        has_failed = is_member & self._cannot_load
        for metric, is_canary, fields in (
            (evidence.LOADS, is_member, (ones, has_failed, ones)),
            (evidence.REFUSALS, is_serving, (offered, refused, offered * np.maximum(loads, 1))),
            (evidence.FIRST_TASK, is_serving, (labelled, wrong, labelled * conditions)),
        ):
            periods = np.where(is_canary, CANARY, STABLE_MODEL)
            self.counts[indices, metric, periods] += np.column_stack(fields)


def apply_product_rule(counts: Counts) -> str:
    return assess_canary(counts, ["task"], 0).verdict


def apply_rule_without_history(counts: Counts) -> str:
    counts = counts.copy()
    counts[:, :, evidence.EARLIER] = 0
    return apply_product_rule(counts)


def apply_rule_without_conditions(counts: Counts) -> str:
    counts = counts.copy()
    counts[..., evidence.CONDITION] = counts[..., COUNT]
    return apply_product_rule(counts)


def apply_pooled_rule(counts: Counts) -> str:
    """A z-test of two proportions, with the product's margins and threshold."""
    totals, verdicts = counts.sum(axis=0, dtype=float), set()
    for (_, others, canary), margin in zip(totals, (0.05, 0.02, 0.05), strict=True):
        if min(others[COUNT], canary[COUNT]) < 5:
            verdicts.add("undecided")
            continue
        rate = (others[BAD] + canary[BAD]) / (others[COUNT] + canary[COUNT])
        error = math.sqrt(rate * (1 - rate) * (1 / others[COUNT] + 1 / canary[COUNT]))
        increase = canary[BAD] / canary[COUNT] - others[BAD] / others[COUNT]
        has_passed = error <= 0.04 and increase + error < margin
        is_worse = increase > max(margin, 4 * error)
        verdicts.add("worse" if is_worse else "passed" if has_passed else "undecided")
    return next(item for item in ("worse", "undecided", "passed") if item in verdicts)


RULES: dict[str, Callable[[Counts], str]] = {
    "product": apply_product_rule,
    "no_history": apply_rule_without_history,
    "no_conditions": apply_rule_without_conditions,
    "pooled": apply_pooled_rule,
}


def simulate_rollout(case: Case, seed: int, rule: str = "product") -> str:
    """Return "early" for a withdrawal within two rounds at the first stage, and else the end."""
    fleet, box_ids = EmulatedFleet(case, seed), [f"box-{i}" for i in range(case.box_count)]
    for _ in range(2):
        for _ in range(REPORTS_PER_ROUND):
            fleet.add_reports(np.zeros(case.box_count, bool))
        evidence.start_period(fleet.counts)
    is_random = rule in ("no_history", "pooled")
    is_informative = find_informative(fleet.counts) | is_random
    masks = is_informative, find_busiest(fleet.counts, is_informative) | is_random
    boxes = FleetBoxes(box_ids, box_ids, *(list(itertools.compress(box_ids, x)) for x in masks))
    rollout = create_rollout(seed, "", (1, 10, 100), boxes)
    for stage_index in range(2):
        rollout = start_stage(rollout, stage_index, boxes)
        members = np.array([rollout.includes_box(key) for key in box_ids])
        worse_count = 0
        for count in range(1, STAGE_ROUND_COUNT * REPORTS_PER_ROUND + 1):
            fleet.add_reports(members & (count > 2 or stage_index > 0))  # a download takes 20 s
            verdict = RULES[rule](fleet.counts)
            worse_count = worse_count + 1 if verdict == "worse" else 0
            if (worse_count - 1) * REPORT_INTERVAL_S >= CONFIRMATION_MAX_S:
                is_early = stage_index == 0 and count <= 2 * REPORTS_PER_ROUND
                return "early" if is_early else "withdrawn"
            if verdict == "passed" and count >= REPORTS_PER_ROUND:
                break
        else:
            return "waiting"
        evidence.start_period(fleet.counts)
    return "completed"


def count_outcomes(case: Case, seeds: range, rule: str = "product") -> Counter[str]:
    return Counter(simulate_rollout(case, seed, rule) for seed in seeds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rule", choices=RULES, default="product")
    parser.add_argument("--seeds", type=int, nargs=2, default=(1000, 100))
    parser.add_argument("--boxes", type=int, nargs="+", default=(4, 30, 300, 6000))
    parser.add_argument("--labels", choices=LABELS, nargs="+", default=LABELS)
    parser.add_argument("--canaries", choices=CANARIES, nargs="+", default=CANARIES)
    options = parser.parse_args()
    seeds, outcomes = (
        range(options.seeds[0], sum(options.seeds)),
        ("early", "withdrawn", "waiting", "completed"),
    )
    print(f"Runs of {len(seeds)}, as {'/'.join(outcomes)}. Columns: {', '.join(DISTURBANCES)}")
    with ProcessPoolExecutor(4) as pool:
        for canary, labels, size in itertools.product(
            options.canaries, options.labels, options.boxes
        ):
            cases = [Case(canary, size, labels, item) for item in DISTURBANCES]
            results = pool.map(count_outcomes, cases, [seeds] * 4, [options.rule] * 4)
            cells = ("/".join(str(item[key]) for key in outcomes).rjust(14) for item in results)
            print(f"{canary:11}{labels:10}{size:5}", *cells, flush=True)


if __name__ == "__main__":
    main()
