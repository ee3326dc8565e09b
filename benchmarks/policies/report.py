"""Prints the goals as Markdown tables, and the ranking that tuning uses."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator

from goals import TABLES, Comparison, Goal, Row
from suite import MODELS, WORKLOADS, Workload

from mirabel.harness.comparison.experiments import Result
from mirabel.harness.comparison.table import PolicyRow, summarize_policies


def group_results(results: Iterable[Result]) -> dict[tuple, dict[str, PolicyRow]]:
    groups = defaultdict(list)
    for result in results:
        groups[result.scenario, result.model, result.box_count, result.data].append(result)
    return {key: summarize_policies(group) for key, group in groups.items()}


def list_comparisons(
    results: list[Result], previous: list[Result], workloads: Iterable[Workload]
) -> Iterator[Comparison]:
    groups, previous_groups = group_results(results), group_results(previous)
    data_names = sorted({result.data for result in results}, reverse=True)
    for workload, data in itertools.product(workloads, data_names):
        key = (workload.scenario, MODELS[workload.model], workload.box_count, data)
        if (rows := groups.get(key)) is None:
            continue
        later_key = ("night_after_boot", *key[1:]) if key[0] == "boot_at_night" else None
        others = (previous_groups.get(key, {}).get("dpp"), groups.get(later_key, {}).get("dpp"))
        seeds = {
            tuple(sorted(run.seed for run in row.results)) if row else ()
            for row in (*map(rows.get, workload.list_policies()), *filter(None, others))
        }
        if len(seeds) > 1:
            raise SystemExit(f"{key}: the policies have different seeds: {sorted(seeds)}")
        yield Comparison(workload, workload.create_scenario(), rows, *others)


def print_goals(
    results: list[Result], previous: list[Result], workloads: Iterable[Workload] = WORKLOADS
) -> bool:
    """Print each table and then each goal's worst case. Return whether every goal is met."""
    comparisons = list(list_comparisons(results, previous, workloads))
    cases = defaultdict(list)  # by column and limit
    for measure_row in TABLES:
        rows = []
        for comparison in comparisons:
            workload, data = comparison.workload, comparison.rows["dpp"].results[0].data
            name = f"{workload.scenario} ({workload.box_count}), {workload.model}, {data}"
            if row := measure_row(comparison):
                rows.append({"scenario (boxes), model, data": name} | row)
            for column, cell in row.items():
                if isinstance(cell, Goal):
                    cases[column, cell.limit].append((cell.margin, cell, name))
        print_table(rows)
    print_table(
        [
            {
                "goal": column,
                "limit": f"{limit:g}",
                "met": f"{sum(margin >= 0 for margin, _, _ in items)} of {len(items)}",
                "worst": min(items)[1],
                "in": min(items)[2],
            }
            for (column, limit), items in cases.items()
        ]
    )
    return bool(cases) and all(min(items)[0] >= 0 for items in cases.values())


def format_cell(cell: str | Goal) -> str:
    """A missed goal is bold."""
    if isinstance(cell, str):
        return cell
    text = cell.template.format(cell.value)
    return text if cell.margin >= 0 else f"**{text}**"


def print_table(rows: list[Row]) -> None:
    if columns := list(dict.fromkeys(column for row in rows for column in row)):
        lines = ([format_cell(row.get(column, "-")) for column in columns] for row in rows)
        for cells in (columns, ["---"] * len(columns), *lines):
            print("|", " | ".join(cells), "|")
        print()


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
