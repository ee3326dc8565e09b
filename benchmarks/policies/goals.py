"""The goals for `dpp` as Markdown tables, and the ranking that tuning uses."""

import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator

from mirabel.harness.comparison.experiments import Result
from mirabel.harness.comparison.table import PolicyRow, format_number, summarize_policies
from mirabel.harness.events import Drift
from mirabel.harness.scenario import load_scenario
from mirabel.learning.policies import split_policy

BASELINES = ("lazy-fedavg", "static", "serve-first")
RECOVERY_SCENARIOS = ("stadium_exit", "storm")
EXCESS_RATIO_MIN = 2.0
WEIGHT_SHORTFALL_MAX = 0.10
GAP_CLOSED_MIN = 0.70
HARM_MAX = 0.03
EXTRA_REFUSAL_MAX = 0.001
# A box counts as under capacity if greedy batching refuses less than this of its requests.
UNDER_CAPACITY_REFUSAL_MAX = 0.01

Workloads = dict[tuple[str, str], dict[str, PolicyRow]]  # by scenario and data
Line = tuple[list[str], bool]  # the cells, and whether the goal is met


def group_workloads(results: Iterable[Result]) -> Workloads:
    groups = defaultdict(list)
    for result in results:
        groups[result.scenario, result.data].append(result)
    return {key: summarize_policies(group) for key, group in groups.items()}


def print_goals(results: list[Result]) -> bool:
    """Return whether every goal is met. `results` must have every policy on every workload."""
    workloads = group_workloads(results)
    tables = {
        "frozen | oracle | dpp | dpp excess (sd) | "
        + " | ".join(f"{name} excess (ratio)" for name in BASELINES): check_excess,
        "skipped rounds | lowest weight share minus request share | gap closed (worst seed)": (
            check_recovery
        ),
        "worst group | worse than frozen by | in its worst round | extra refusals, worst box": (
            check_harm
        ),
    }
    all_met = True
    for header, check in tables.items():
        print(f"\n| scenario | data | {header} | goal |\n{'| --- ' * (header.count('|') + 4)}|")
        for (scenario, data), rows in workloads.items():
            for cells, is_met in check(scenario, rows):
                print("|", " | ".join([scenario, data, *cells, "met" if is_met else "MISSED"]), "|")
                all_met &= is_met
    return all_met


def select_best_variant(rows: dict[str, PolicyRow], name: str) -> PolicyRow:
    """Return the baseline `name`, or its variant with overrides if that does better here."""
    variants = [row for text, row in rows.items() if split_policy(text)[0] == name]
    return min(variants, key=lambda row: row.bad_answer_rate)


def check_excess(scenario: str, rows: dict[str, PolicyRow]) -> Iterator[Line]:
    dpp = rows["dpp"]
    cells = [format_number(rows[name].bad_answer_rate) for name in ("frozen", "oracle", "dpp")]
    cells.append(f"{format_number(dpp.excess)} ({format_number(dpp.excess_deviation)})")
    baselines = [select_best_variant(rows, name) for name in BASELINES]
    for row in baselines:
        mark = "*" if row.policy in BASELINES else ""  # better without the validation gate
        ratio = format_number(row.compute_ratio(dpp), 1, 2)
        cells.append(f"{format_number(row.excess)}{mark} ({ratio})")
    ratio_min = EXCESS_RATIO_MIN if load_scenario(scenario).select_events(Drift) else 1.0
    yield cells, ratio_min * dpp.excess <= min(row.excess for row in baselines)


def check_recovery(scenario_name: str, rows: dict[str, PolicyRow]) -> Iterator[Line]:
    if scenario_name not in RECOVERY_SCENARIOS:
        return
    scenario = load_scenario(scenario_name)
    # The round that is open after the second commit since the drift began.
    index = int(scenario.select_events(Drift)[0].start_s // scenario.round_period_s) + 2
    frozen, oracle, dpp = (
        {run.seed: run.metrics.groups["hot"].round_rates[index] for run in rows[name].results}
        for name in ("frozen", "oracle", "dpp")
    )
    closed = [(frozen[seed] - dpp[seed]) / (frozen[seed] - oracle[seed]) for seed in dpp]
    rounds = [
        item
        for run in rows["dpp"].results
        for item in run.metrics.rounds
        if item.surging_request_share > 0
    ]
    skipped_count = sum(item.status != "committed" for item in rounds)
    margin = min(item.surging_weight_share - item.surging_request_share for item in rounds)
    mean_closed = statistics.fmean(closed)
    cells = [
        f"{skipped_count} of {len(rounds)}",
        f"{100 * margin:+.1f}",
        f"{mean_closed:.0%} ({min(closed):.0%})",
    ]
    is_met = margin >= -WEIGHT_SHORTFALL_MAX and mean_closed >= GAP_CLOSED_MIN
    yield cells, is_met and skipped_count == 0


def check_harm(scenario: str, rows: dict[str, PolicyRow]) -> Iterator[Line]:
    dpp, frozen = rows["dpp"], rows["frozen"]
    harms = {
        group: rate - frozen.group_rates[group]
        for group, rate in dpp.group_rates.items()
        if group != "hot"
    }
    group = max(harms, key=harms.__getitem__)
    round_pairs = zip(dpp.get_round_rates(group), frozen.get_round_rates(group), strict=True)
    greedy = {run.seed: run.metrics.box_refusal_rates for run in rows["serve-first"].results}
    extra_refusal = max(
        rate - greedy_rate
        for run in dpp.results
        for rate, greedy_rate in zip(run.metrics.box_refusal_rates, greedy[run.seed], strict=True)
        if greedy_rate < UNDER_CAPACITY_REFUSAL_MAX
    )
    cells = [
        group,
        f"{100 * harms[group]:+.1f}",
        f"{100 * max(rate - frozen_rate for rate, frozen_rate in round_pairs):+.1f}",
        f"{100 * extra_refusal:+.2f}",
    ]
    yield cells, harms[group] <= HARM_MAX and extra_refusal <= EXTRA_REFUSAL_MAX


def print_ranking(results: list[Result]) -> None:
    """Print each variant's bad-answer rate on each workload, lowest mean first."""
    workloads = group_workloads(results)
    rates = defaultdict(list)
    for rows in workloads.values():
        for policy, row in rows.items():
            rates[policy].append(row.bad_answer_rate)
    print("mean", *(f"{scenario}/{data}" for scenario, data in workloads), "policy")
    complete = {policy: values for policy, values in rates.items() if len(values) == len(workloads)}
    for policy, values in sorted(complete.items(), key=lambda item: statistics.fmean(item[1])):
        print(*(f"{100 * rate:5.2f}" for rate in (statistics.fmean(values), *values)), policy)
