"""Means over seeds for each policy on one workload."""

import csv
import statistics
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from rich.box import SIMPLE
from rich.console import Console
from rich.table import Column, Table

from mirabel.harness.comparison.experiments import Result
from mirabel.learning.policy.policies import split_policy

ORACLE = "oracle"


@dataclass(frozen=True)
class PolicyRow:
    """Rates are shares of offered requests."""

    policy: str
    results: list[Result]  # one per seed
    bad_answer_rate: float
    excess: float | None  # the rate minus the oracle's; None without an oracle
    excess_deviation: float | None  # the standard deviation over seeds
    refusal_rate: float
    group_rates: dict[str, float]
    bytes_per_box_per_round: float

    def get_round_rates(self, group: str) -> list[float]:
        rates = [result.metrics.groups[group].round_rates for result in self.results]
        return list(np.mean(rates, axis=0).tolist())

    def compute_ratio(self, reference: "PolicyRow") -> float | None:
        """Return this excess as a multiple of `reference`'s, if that is positive."""
        if self.excess is None or reference.excess is None or reference.excess <= 0:
            return None
        return self.excess / reference.excess


def summarize_policies(results: Iterable[Result]) -> dict[str, PolicyRow]:
    """Group the `results` of one scenario and data set. Every policy must have the same seeds."""
    by_policy: dict[str, list[Result]] = defaultdict(list)
    for result in results:
        by_policy[result.policy].append(result)
    oracles = sorted(text for text in by_policy if split_policy(text)[0] == ORACLE)
    oracle_runs = by_policy[oracles[0]] if oracles else []
    oracle_rates = {run.seed: run.metrics.bad_answer_rate for run in oracle_runs}
    return {
        policy: _summarize_policy(policy, runs, oracle_rates) for policy, runs in by_policy.items()
    }


def _summarize_policy(policy: str, runs: list[Result], oracle_rates: dict[int, float]) -> PolicyRow:
    metrics = [run.metrics for run in runs]
    excesses = [
        run.metrics.bad_answer_rate - oracle_rates[run.seed]
        for run in runs
        if run.seed in oracle_rates
    ]
    return PolicyRow(
        policy=policy,
        results=runs,
        bad_answer_rate=statistics.fmean(item.bad_answer_rate for item in metrics),
        excess=statistics.fmean(excesses) if excesses else None,
        excess_deviation=statistics.stdev(excesses) if len(excesses) > 1 else None,
        refusal_rate=statistics.fmean(item.groups["fleet"].refusal_rate for item in metrics),
        group_rates={
            group: statistics.fmean(item.groups[group].bad_answer_rate for item in metrics)
            for group in metrics[0].groups
            if group != "fleet" and all(group in item.groups for item in metrics)
        },
        bytes_per_box_per_round=statistics.fmean(item.bytes_per_box_per_round for item in metrics),
    )


def format_number(value: float | None, scale: float = 100, digits: int = 1) -> str:
    return "-" if value is None else f"{scale * value:.{digits}f}"


def format_table(rows: dict[str, PolicyRow]) -> list[list[str]]:
    """Return a header and a line per policy. Ratios are relative to the first policy's excess."""
    reference = next(iter(rows.values()))
    groups = list(reference.group_rates)
    header = ["policy", "bad answers %", "excess", "excess sd", "excess ratio", "refused %"]
    header += [*(f"{group} %" for group in groups), "kB/box/round"]
    lines = [
        [
            row.policy,
            format_number(row.bad_answer_rate),
            format_number(row.excess),
            format_number(row.excess_deviation),
            format_number(row.compute_ratio(reference), 1, 2),
            format_number(row.refusal_rate, digits=2),
            *(format_number(row.group_rates.get(group)) for group in groups),
            format_number(row.bytes_per_box_per_round, 1e-3, 0),
        ]
        for row in rows.values()
    ]
    return [header, *lines]


def write_table(path: Path, rows: dict[str, PolicyRow]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows(format_table(rows))


def print_table(rows: dict[str, PolicyRow]) -> None:
    """Print a column per policy, which fits a terminal whatever the number of tasks."""
    header, *lines = zip(*format_table(rows), strict=True)
    table = Table(Column(no_wrap=True), box=SIMPLE, padding=(0, 0, 0, 1))
    for policy in header[1:]:
        title = policy.replace(",", "\n")
        table.add_column(title, justify="right", overflow="fold", no_wrap=title == policy)
    for line in lines:
        table.add_row(*line)
    Console(markup=False, emoji=False, highlight=False).print(table)
