"""The goals for `dpp` as Markdown tables, and the ranking that tuning uses."""

import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from suite import (
    BASELINES,
    FROZEN_POLICY,
    MODELS,
    RESERVING_POLICY,
    UNWEIGHTED_POLICY,
    WORKLOADS,
    Workload,
)

from mirabel.harness.comparison.experiments import Result
from mirabel.harness.comparison.table import PolicyRow, format_number, summarize_policies
from mirabel.harness.events import Drift, Surge
from mirabel.harness.scenario import load_scenario
from mirabel.learning.policy.policies import split_policy

# Below this excess a ratio is mostly noise, so the goal counts as met and points are given alone.
RATIO_EXCESS_MIN = 0.01
RESERVING_RATIO_MIN = 1.7
TASK_WEIGHT_GAIN_MIN = 0.04
COMMIT_GAPS_MAX = (0.07, 0.04)  # from the oracle on `stadium_exit`, after one and two commits
UNDRIFTED_LOSS_MAX = 0.01
SIDE_LOSS_MAX = 0.03
SMALL_FLEET_LOSS_MAX = 0.005
DRIFT_EXTRA_REFUSAL_MAX = 0.015
EXTRA_REFUSAL_MAX = 0.001
WEIGHT_SHORTFALL_MAX = 0.10
BYTES_MAX = 400_000

Line = tuple[list[str], bool]  # the cells, and whether the goal is met


@dataclass(frozen=True)
class Comparison:
    """Every policy on one workload and data set."""

    workload: Workload
    data: str
    rows: dict[str, PolicyRow]

    @property
    def drifts(self) -> list[Drift]:
        return load_scenario(self.workload.scenario).select_events(Drift)

    def select_best(self, *names: str) -> PolicyRow:
        rows = [row for text, row in self.rows.items() if split_policy(text)[0] in names]
        return min(rows, key=lambda row: row.bad_answer_rate)

    def compute_commit_errors(self, row: PolicyRow) -> list[float]:
        """Return the drifted error in the rounds after the first and second commit of the drift."""
        period_s = load_scenario(self.workload.scenario).round_period_s
        first = int(self.drifts[0].start_s // period_s) + 1
        rates = np.mean([run.metrics.error_rates["drifted"] for run in row.results], axis=0)
        return list(rates[first : first + 2])

    def compute_worst_loss(self, prefix: str) -> float | None:
        """Return the most that `dpp` lost against `frozen` on any seed, task and round."""
        frozen = {run.seed: run.metrics.error_rates for run in self.rows[FROZEN_POLICY].results}
        losses = [
            np.subtract(rates, frozen[run.seed][group]).max()
            for run in self.rows["dpp"].results
            for group, rates in run.metrics.error_rates.items()
            if group.startswith(prefix)
        ]
        return max(losses, default=None)


def group_results(results: Iterable[Result]) -> dict[tuple, dict[str, PolicyRow]]:
    groups = defaultdict(list)
    for result in results:
        groups[result.scenario, result.model, result.box_count, result.data].append(result)
    return {key: summarize_policies(group) for key, group in groups.items()}


def print_goals(results: list[Result]) -> bool:
    """Return whether every goal is met. A workload in `results` must have all of its policies."""
    groups = group_results(results)
    comparisons = [
        Comparison(workload, data, groups[key])
        for workload in WORKLOADS
        for data in sorted({result.data for result in results}, reverse=True)
        if (key := (workload.scenario, MODELS[workload.model], workload.box_count, data)) in groups
    ]
    tables = {
        "oracle | dpp | excess (sd) | best baseline | its excess | ratio | goal ratio | "
        "dpp c1, c2 | baseline c1, c2 | oracle c1, c2": check_excess,
        "c1 gap | c2 gap": check_recovery,
        "lowest weight share minus request share": check_participation,
        "setting | bad answers | dpp | ratio": check_settings,
        "dpp minus frozen | undrifted loss | side loss": check_harm,
        "extra refusals | late | skipped rounds | kB": check_costs,
    }
    all_met = True
    for header, check in tables.items():
        header = f"scenario | model | data | {header} | met"
        print(f"\n| {header} |\n{'| --- ' * (header.count('|') + 1)}|")
        for comparison in comparisons:
            workload = comparison.workload
            name = workload.scenario + (", 8 boxes" if workload.box_count == 8 else "")
            for cells, is_met in check(comparison):
                cells = [name, workload.model, comparison.data, *cells, "yes" if is_met else "NO"]
                print("|", " | ".join(cells), "|")
                all_met &= is_met
    return all_met


def check_excess(comparison: Comparison) -> Iterator[Line]:
    ratio_min = comparison.workload.ratio_min
    if ratio_min is None:
        return
    dpp, oracle = comparison.rows["dpp"], comparison.select_best("oracle")
    baseline = comparison.select_best(*BASELINES)
    has_ratio = dpp.excess >= RATIO_EXCESS_MIN
    cells = [
        format_number(oracle.bad_answer_rate),
        format_number(dpp.bad_answer_rate),
        f"{format_number(dpp.excess)} ({format_number(dpp.excess_deviation)})",
        split_policy(baseline.policy)[0],
        format_number(baseline.excess),
        format_number(baseline.compute_ratio(dpp) if has_ratio else None, 1, 2),
        f"{ratio_min:g}",
        *(
            ", ".join(map(format_number, comparison.compute_commit_errors(row)))
            for row in (dpp, baseline, oracle)
        ),
    ]
    yield cells, baseline.excess >= (ratio_min if has_ratio else 1) * dpp.excess


def check_recovery(comparison: Comparison) -> Iterator[Line]:
    if comparison.workload.scenario == "stadium_exit":
        rows = (comparison.rows["dpp"], comparison.select_best("oracle"))
        gaps = np.subtract(*map(comparison.compute_commit_errors, rows))
        yield [format_number(gap) for gap in gaps], all(gaps <= COMMIT_GAPS_MAX)


def check_participation(comparison: Comparison) -> Iterator[Line]:
    """Compare the surging boxes' weight with their requests, in rounds that end in the surge."""
    if comparison.workload.scenario not in ("stadium_exit", "storm"):
        return
    scenario = load_scenario(comparison.workload.scenario)
    round_count = int(scenario.select_events(Surge)[0].end_s // scenario.round_period_s)
    margin = min(
        item.surging_weight_share - item.surging_request_share
        for run in comparison.rows["dpp"].results
        for item in run.metrics.rounds[:round_count]
        if item.surging_request_share > 0
    )
    yield [format_number(margin)], margin >= -WEIGHT_SHORTFALL_MAX


def check_settings(comparison: Comparison) -> Iterator[Line]:
    dpp = comparison.rows["dpp"]
    for policy in comparison.workload.extra_policies:
        row = comparison.rows[policy]
        ratio = comparison.select_best(*BASELINES).compute_ratio(row)
        is_met = row.bad_answer_rate >= dpp.bad_answer_rate
        if policy == RESERVING_POLICY:
            is_met = ratio is None or ratio >= RESERVING_RATIO_MIN
        elif policy == UNWEIGHTED_POLICY:
            is_met = row.bad_answer_rate - dpp.bad_answer_rate >= TASK_WEIGHT_GAIN_MIN
        rates = [format_number(item.bad_answer_rate) for item in (row, dpp)]
        yield [f"`{policy.partition(',')[2]}`", *rates, format_number(ratio, 1, 2)], is_met


def check_harm(comparison: Comparison) -> Iterator[Line]:
    loss = comparison.rows["dpp"].bad_answer_rate - comparison.rows[FROZEN_POLICY].bad_answer_rate
    undrifted_loss, side_loss = map(comparison.compute_worst_loss, ("undrifted:", "side:"))
    is_met = undrifted_loss <= UNDRIFTED_LOSS_MAX and (side_loss or 0) <= SIDE_LOSS_MAX
    if comparison.workload.scenario == "surge_only":
        is_met &= loss <= SMALL_FLEET_LOSS_MAX
    yield [format_number(value) for value in (loss, undrifted_loss, side_loss)], is_met


def check_costs(comparison: Comparison) -> Iterator[Line]:
    dpp = comparison.rows["dpp"]
    extra_refusals = dpp.refusal_rate - comparison.rows[FROZEN_POLICY].refusal_rate
    late_count = sum(run.metrics.missed_count for run in dpp.results)
    statuses = [item.status for run in dpp.results for item in run.metrics.rounds]
    cells = [
        format_number(extra_refusals, digits=2),
        str(late_count),
        f"{statuses.count('skipped')} of {len(statuses)}",
        format_number(dpp.bytes_per_box_per_round, 1e-3, 0),
    ]
    refusals_max = DRIFT_EXTRA_REFUSAL_MAX if comparison.drifts else EXTRA_REFUSAL_MAX
    is_met = extra_refusals <= refusals_max and late_count == 0
    yield cells, is_met and dpp.bytes_per_box_per_round <= BYTES_MAX


def print_ranking(results: list[Result]) -> None:
    """Print each policy's bad-answer rate on each workload, lowest mean first."""
    workloads = group_results(results)
    rates = defaultdict(list)
    for rows in workloads.values():
        for policy, row in rows.items():
            rates[policy].append(row.bad_answer_rate)
    print("mean", *("/".join(map(str, key)) for key in workloads), "policy")
    complete = {policy: values for policy, values in rates.items() if len(values) == len(workloads)}
    for policy, values in sorted(complete.items(), key=lambda item: statistics.fmean(item[1])):
        print(*(f"{100 * rate:5.2f}" for rate in (statistics.fmean(values), *values)), policy)
