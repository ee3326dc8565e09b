"""The figure of a comparison."""

from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from mirabel.harness.comparison.table import PolicyRow
from mirabel.harness.events import TaskEvent
from mirabel.harness.scenario import Scenario

_COLUMN_COUNT = 3
_PANEL_COUNT_MAX = 12


def plot_comparison(path: Path, scenario: Scenario, rows: dict[str, PolicyRow]) -> None:
    """Plot each policy's overall rate, then the rate of each group of requests by round."""
    groups = ["fleet", *next(iter(rows.values())).group_rates][: _PANEL_COUNT_MAX - 1]
    row_count = len(groups) // _COLUMN_COUNT + 1
    figure = Figure((4.6 * _COLUMN_COUNT, 3.3 * row_count + 0.6), layout="constrained")
    figure.suptitle(f"{scenario.name}, {scenario.box_count:,} simulated boxes", parse_math=False)
    _plot_totals(figure.add_subplot(row_count, _COLUMN_COUNT, 1), rows)
    for index, group in enumerate(groups, 2):
        axes = figure.add_subplot(row_count, _COLUMN_COUNT, index)
        _plot_rounds(axes, scenario, rows, group)
    figure.legend(*axes.get_legend_handles_labels(), loc="outside lower center", ncols=6)
    figure.savefig(path, dpi=100)


def _plot_totals(axes: Axes, rows: dict[str, PolicyRow]) -> None:
    for index, row in enumerate(rows.values()):
        axes.barh(index, 100 * row.bad_answer_rate, color=f"C{index}")
        rates = [100 * result.metrics.bad_answer_rate for result in row.results]
        axes.plot(rates, [index] * len(rates), "k.", markersize=4)
    axes.set_yticks(range(len(rows)), [policy.replace(",", "\n") for policy in rows])
    axes.invert_yaxis()
    axes.set(title="whole run (a dot per seed)", xlabel="bad answers, %")


def _plot_rounds(axes: Axes, scenario: Scenario, rows: dict[str, PolicyRow], group: str) -> None:
    for index, row in enumerate(rows.values()):
        rates = 100 * np.array(row.get_round_rates(group))
        edges = np.minimum(np.arange(len(rates) + 1) * scenario.round_period_s, scenario.duration_s)
        axes.stairs(rates, edges, baseline=None, label=row.policy, color=f"C{index}", linewidth=2)
    for start_s in {event.start_s for event in scenario.select_events(TaskEvent)}:
        axes.axvline(start_s, color="grey", linestyle=":")
    axes.set(title=group, xlabel="time, s", ylabel="bad answers, %")
    axes.set_ylim(0, 1.1 * axes.get_ylim()[1])
