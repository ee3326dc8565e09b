"""The goals for `dpp`. Each `measure_` function returns one workload's row of a table."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from suite import (
    BASELINES,
    BOOT_DELAY_S,
    COMPARED_POLICY,
    FROZEN_POLICY,
    SMALL_BOX_COUNT,
    USUAL_BUDGET,
    WHITENED_FEDAVG_POLICY,
    Workload,
)

from mirabel.harness.comparison.table import PolicyRow, format_number
from mirabel.harness.events import BadUpdate, Drift, Surge
from mirabel.harness.scenario import Scenario
from mirabel.learning.policy.policies import split_policy

# Below this excess a ratio is mostly noise, so it is printed in brackets.
RATIO_EXCESS_MIN = 0.01
SECOND_COMMIT_GAPS_MAX = {"stadium_exit": 4, "drift_only": 14}  # the latter is half of 0.1.0's


class Goal(NamedTuple):
    value: float
    limit: float
    is_minimum: bool = False
    template: str = "{:.2f}"

    @property
    def margin(self) -> float:
        """Negative if the goal is missed."""
        return self.value - self.limit if self.is_minimum else self.limit - self.value


Row = dict[str, str | Goal]  # by column


@dataclass(frozen=True)
class Comparison:
    """Every policy on one workload and data set."""

    workload: Workload
    scenario: Scenario
    rows: dict[str, PolicyRow]
    previous: PolicyRow | None  # `dpp` in another release
    later_start: PolicyRow | None  # for `boot_at_night`: `dpp` on `night_after_boot`

    @property
    def drifts(self) -> list[Drift]:
        return self.scenario.select_events(Drift)

    @property
    def has_one_onset(self) -> bool:
        """Whether all boxes that ever drift do so at once, so that their mean shows a recovery."""
        first = [item for item in self.drifts if item.start_s == self.drifts[0].start_s]
        is_complete = {item.boxes for item in first} == {item.boxes for item in self.drifts}
        return bool(first) and is_complete and not first[0].ramp_s

    def select_best(self, *names: str) -> PolicyRow:
        policies = self.rows.keys() - {WHITENED_FEDAVG_POLICY}
        rows = [self.rows[text] for text in policies if split_policy(text)[0] in names]
        return min(rows, key=lambda row: row.bad_answer_rate)

    def compute_drifted_errors(self, row: PolicyRow, time_s: float) -> np.ndarray:
        """Return the drifted error in per cent, from the period that contains `time_s` on."""
        rates = np.mean([run.metrics.error_rates["drifted"] for run in row.results], axis=0)
        return 100 * rates[int(time_s // self.scenario.round_period_s) :]

    def compute_commit_errors(self, row: PolicyRow) -> np.ndarray:
        """Return the drifted error in the two periods after that of the onset."""
        return self.compute_drifted_errors(row, self.drifts[0].start_s)[1:3]

    def format_commit_errors(self, row: PolicyRow) -> str:
        if not self.has_one_onset:
            return "-"
        return "{:.1f}, {:.1f}".format(*self.compute_commit_errors(row))

    def compute_losses(self, group: str) -> np.ndarray | None:
        """Return, by seed and period, the points by which the group's error exceeds `frozen`'s."""
        frozen = {run.seed: run.metrics.error_rates for run in self.rows[FROZEN_POLICY].results}
        losses = [
            [
                np.subtract(rates, frozen[run.seed][name])
                for name, rates in run.metrics.error_rates.items()
                if name.startswith(group)
            ]
            for run in self.rows["dpp"].results
        ]
        return 100 * np.mean(losses, axis=1) if losses[0] else None


def measure_excess(comparison: Comparison) -> Row:
    ratio_min = comparison.workload.ratio_min
    if ratio_min is None:
        return {}
    dpp, oracle = comparison.rows[COMPARED_POLICY], comparison.select_best("oracle")
    baseline = comparison.select_best(*BASELINES)
    ratio = baseline.compute_ratio(dpp)
    if ratio is None:
        ratio = math.inf if baseline.excess > dpp.excess else 0.0
    template = "{:.2f}" if dpp.excess >= RATIO_EXCESS_MIN else "({:.1f})"
    return {
        "`oracle`": format_number(oracle.bad_answer_rate),
        "`dpp`": format_number(dpp.bad_answer_rate),
        "excess (sd)": f"{format_number(dpp.excess)} ({format_number(dpp.excess_deviation)})",
        "best baseline's": f"{format_number(baseline.excess)} `{split_policy(baseline.policy)[0]}`",
        "ratio": Goal(ratio, ratio_min, True, template),
        "c1, c2: `dpp`": comparison.format_commit_errors(dpp),
        "c1, c2: baseline": comparison.format_commit_errors(baseline),
        "c1, c2: `oracle`": comparison.format_commit_errors(oracle),
        "with early commits": format_number(comparison.rows["dpp"].bad_answer_rate),
        "their c1, c2": comparison.format_commit_errors(comparison.rows["dpp"]),
    }


def measure_ablation(comparison: Comparison) -> Row:
    if (whitened := comparison.rows.get(WHITENED_FEDAVG_POLICY)) is None:
        return {}
    return {
        "excess: best baseline": format_number(comparison.select_best(*BASELINES).excess),
        "FedAvg with our optimiser": format_number(whitened.excess),
        "`dpp`": format_number(comparison.rows[COMPARED_POLICY].excess),
    }


def measure_recovery(comparison: Comparison) -> Row:
    name, drifts, dpp = comparison.workload.scenario, comparison.drifts, comparison.rows["dpp"]
    row: Row = {}
    if name in SECOND_COMMIT_GAPS_MAX and comparison.workload.ratio_min is not None:
        rows = (comparison.rows[COMPARED_POLICY], comparison.select_best("oracle"))
        gaps = np.subtract(*map(comparison.compute_commit_errors, rows))
        row["c1 over `oracle`"] = f"{gaps[0]:.2f}"
        row["c2 over `oracle`"] = Goal(gaps[1], SECOND_COMMIT_GAPS_MAX[name])
    if name in ("drift_returns", "drifts_end", "boot_at_night"):
        rows = (dpp, comparison.rows[FROZEN_POLICY])
        errors = [comparison.compute_drifted_errors(item, drifts[0].end_s)[0] for item in rows]
        row["loss in the round after the end"] = Goal(errors[0] - errors[1], 2)
    if name == "drift_returns":
        delays_s = list(_list_return_delays(dpp, drifts[1].start_s)) or [math.inf]
        row["seconds to the variant, 9 in 10"] = Goal(
            np.quantile(delays_s, 0.9, method="lower"), 10
        )
    if comparison.later_start:
        later_error = comparison.compute_drifted_errors(comparison.later_start, BOOT_DELAY_S)[2]
        row["c2 over a later start"] = Goal(
            comparison.compute_commit_errors(dpp)[1] - later_error, 3
        )
    return row


def _list_return_delays(row: PolicyRow, return_s: float) -> Iterator[float]:
    """Yield, for each box that served a variant before `return_s`, how soon it does again."""
    for run in row.results:
        switches = [switch for switch in run.metrics.switches if switch.variant]
        for index in {item.box_index for item in switches if item.time_s < return_s}:
            times_s = (item.time_s for item in switches if item.box_index == index)
            yield min((s - return_s for s in times_s if s >= return_s), default=math.inf)


def measure_harm(comparison: Comparison) -> Row:
    scenario, dpp = comparison.scenario, comparison.rows["dpp"]
    loss = 100 * (dpp.bad_answer_rate - comparison.rows[FROZEN_POLICY].bad_answer_rate)
    row: Row = {"`dpp`": format_number(dpp.bad_answer_rate), "over `frozen`": f"{loss:.2f}"}
    if previous := comparison.previous:
        change = 100 * (dpp.bad_answer_rate - previous.bad_answer_rate)
        row["over the previous release"] = Goal(change, 0.5)
    limits = {"undrifted": (1, 1.5) if scenario.select_events(BadUpdate) else (0.3, 1.5)}
    if scenario.compute.budget_units_per_s >= USUAL_BUDGET:  # less cannot pay for a second model
        limits["side"] = (1, 3)
    for group in ("undrifted", "side"):
        if (losses := comparison.compute_losses(group)) is not None:
            values = {f"{group} loss": losses.mean(), f"{group} loss, worst round": losses.max()}
            for index, (column, value) in enumerate(values.items()):
                row[column] = (
                    Goal(value, limits[group][index]) if group in limits else f"{value:.2f}"
                )
    if scenario.name == "surge_only" and scenario.box_count == SMALL_BOX_COUNT:
        row["over `frozen`"] = Goal(loss, 0.5)
    if scenario.name == "ordinary_day":
        row["over `frozen`"] = Goal(loss, 0.2)
        counts = [len({item.box_index for item in run.metrics.switches}) for run in dpp.results]
        row["% that leave the stable model"] = Goal(100 * np.mean(counts) / scenario.box_count, 2)
    return row


def measure_costs(comparison: Comparison) -> Row:
    scenario, dpp = comparison.scenario, comparison.rows["dpp"]
    metrics, surges = [run.metrics for run in dpp.results], scenario.select_events(Surge)
    boxes = [index for surge in surges for index in surge.select_boxes(scenario.box_count)]
    refusal_rates = [
        np.array([run.metrics.box_refusal_rates for run in row.results])[:, boxes or slice(None)]
        for row in (dpp, comparison.rows[FROZEN_POLICY])
    ]
    extra_refusals = 100 * (refusal_rates[0].mean() - refusal_rates[1].mean())
    rounds = [item for run in metrics for item in run.rounds]
    # By period and not by round, since early commits add rounds.
    byte_count = np.mean([run.bytes_per_box_per_round * len(run.rounds) for run in metrics])
    kilobytes = byte_count / 1000 * scenario.round_period_s / scenario.duration_s
    row: Row = {
        "extra refusals": Goal(extra_refusals, 1.5 if comparison.drifts else 0.1),
        "late or lost": Goal(sum(run.missed_count for run in metrics), 0, template="{:.0f}"),
        "skipped rounds": f"{sum(item.status == 'skipped' for item in rounds)} of {len(rounds)}",
        "kB per box and period": Goal(kilobytes, 400, template="{:.0f}"),
    }
    if scenario.name in ("stadium_exit", "storm"):
        shortfall = max(
            item.surging_request_share - item.surging_weight_share
            for item in rounds
            if item.end_s <= surges[0].end_s
        )
        row["surging boxes' request share over weight share"] = Goal(100 * shortfall, 10)
    return row


def measure_setting(comparison: Comparison) -> Row:
    if (setting := comparison.workload.setting) is None:
        return {}
    row: Row = {"setting": f"`{setting}`"}
    for name, policy in (("with it", f"dpp,{setting}"), ("by default", "dpp")):
        item = comparison.rows[policy]
        errors = comparison.compute_drifted_errors(item, comparison.drifts[0].start_s)
        row[f"bad answers {name}"] = format_number(item.bad_answer_rate)
        row[f"c0, c1, c2 {name}"] = "{:.1f}, {:.1f}, {:.1f}".format(*errors)
    return row


TABLES = (
    measure_excess,
    measure_ablation,
    measure_recovery,
    measure_harm,
    measure_costs,
    measure_setting,
)
