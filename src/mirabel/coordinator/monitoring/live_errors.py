"""The error on returned labels, for each version and variant that boxes have served."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from mirabel.coordinator.monitoring.error_trend import ErrorTrend
from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.wire.boxes import ModelPointer, Report
from mirabel.wire.operator import LiveError

VERSION_COUNT_MAX = 64
COUNTER_INCREMENT_MAX = 10**12  # keeps every sum finite, whatever a faulty box reports
_NO_COUNTS = np.zeros((2, TASK_COUNT_MAX))

Vector = NDArray[np.float64]


class LabelRow(NamedTuple):
    version: int
    variant: int
    task_index: int
    labelled: int
    wrong: int


class LiveErrors:
    def __init__(self) -> None:
        # By version and variant: a row of labels and a row of wrong ones, by task.
        self._counts: dict[tuple[int, int], Vector] = {}
        self._replacement_versions: set[int] = set()  # those in which a command replaced the models
        self._version = 0
        self._created_versions: dict[int, int] = {}  # of the current variants
        # By variant and its created version: each task's trend over the forgotten versions.
        self._trends: dict[tuple[int, int], list[ErrorTrend]] = {}

    def add_labels(self, rows: NDArray[np.int64], version: int) -> None:
        """Add `rows`, each a `LabelRow`. `version` is the fleet's current one."""
        versions, variants, task_indices = rows.T[:3]
        # A box can hear of a commit before this replica does.
        is_recent = (versions > max(version - VERSION_COUNT_MAX, 0)) & (versions <= version + 1)
        rows = rows[is_recent & (variants <= VARIANT_COUNT_MAX) & (task_indices < TASK_COUNT_MAX)]
        keys = rows[:, 0] * (VARIANT_COUNT_MAX + 1) + rows[:, 1]
        for key in np.unique(keys).tolist():
            task_indices, *counts = rows[keys == key].T[2:]
            sums = [np.bincount(task_indices, column, TASK_COUNT_MAX) for column in counts]
            model = divmod(key, VARIANT_COUNT_MAX + 1)
            self._counts[model] = self._counts.get(model, _NO_COUNTS) + sums

    def observe_model(self, model: ModelPointer) -> None:
        """Forget the counts of old versions, but keep the baselines that they gave."""
        if model.version <= self._version:
            return
        self._version = model.version
        self._replacement_versions.add(model.command_version)
        self._created_versions = {key: item.created_version for key, item in model.models.items()}
        last_forgotten = model.version - VERSION_COUNT_MAX
        self._trends = {
            key: self._compute_trends(*key, last_forgotten, TASK_COUNT_MAX)
            for key in self._created_versions.items()
        }
        self._counts = {key: item for key, item in self._counts.items() if key[0] > last_forgotten}
        self._replacement_versions = {
            version for version in self._replacement_versions if version > last_forgotten
        }

    def compare_with_baseline(
        self, variant: int, task_names: Sequence[str]
    ) -> tuple[LiveError, LiveError]:
        """Return the newest labels of a current variant, and those of its baseline."""
        counts = np.zeros((2, 2, len(task_names)))
        if (created := self._created_versions.get(variant)) is not None:
            trends = self._compute_trends(variant, created, self._version, len(task_names))
            for index, trend in enumerate(trends):
                counts[..., index] = trend.get_current(), trend.get_baseline()
        current, baseline = (
            _describe_counts(created or 1, variant, item, task_names) for item in counts
        )
        return current, baseline

    def _compute_trends(
        self, variant: int, created_version: int, last_version: int, task_count: int
    ) -> list[ErrorTrend]:
        trends = self._trends.get((variant, created_version), [ErrorTrend()] * TASK_COUNT_MAX)
        trends = trends[:task_count]
        versions = {version for version, _ in self._counts} | self._replacement_versions
        for version in sorted(item for item in versions if created_version <= item <= last_version):
            if version in self._replacement_versions:
                trends = [trend.restart_window() for trend in trends]
            counts = self._counts.get((version, variant), _NO_COUNTS).T.tolist()
            trends = [trend.add_version(*item) for trend, item in zip(trends, counts, strict=False)]
        return trends

    def list_errors(self, task_names: Sequence[str]) -> list[LiveError]:
        """Return one entry for each version and variant with labels, in ascending order."""
        return [
            _describe_counts(version, variant, counts, task_names)
            for (version, variant), counts in sorted(self._counts.items())
        ]

    def compare_variants(self, model: ModelPointer, task_names: Sequence[str]) -> list[LiveError]:
        """Return the error of each of the current models, since the canary's start if one runs.

        A canary serves few boxes and stays the same over many versions, so one version's labels
        would not show its error. No version from before a rollback or a publish is included.
        """
        first_version = min(
            (item.created_version for item in model.variants if item.canary),
            default=model.version - 1,
        )
        first_version = max(first_version, model.command_version)
        first_versions = {0: first_version} | {
            item.variant: max(item.created_version, first_version) for item in model.variants
        }
        errors = []
        for variant, first in first_versions.items():
            total = np.zeros((2, TASK_COUNT_MAX))
            for version in range(max(first, model.version - VERSION_COUNT_MAX), model.version + 1):
                total += self._counts.get((version, variant), 0.0)
            errors.append(_describe_counts(max(first, 1), variant, total, task_names))
        return errors


def compute_increments(report: Report, previous: Report | None) -> list[LabelRow]:
    """Return the labels that are new since `previous`, the last report of the same boot.

    The results for different boxes can be added. `mirabel.box.live_counts` is the sender.
    """
    previous_counts = {}
    if previous is not None:
        previous_counts = _read_counts(previous)
        generations = {(e.version, e.variant): e.generation for e in report.earlier_counts or ()}
        for item in previous.earlier_counts or ():
            key = (item.version, item.variant)
            if generations.get(key, item.generation) != item.generation:
                previous_counts.pop(key, None)
    rows = []
    for key, counts in _read_counts(report).items():
        earlier = previous_counts.get(key, ((), ()))
        if any(counts[0]) and counts != earlier:
            for index, values in enumerate(itertools.zip_longest(*counts, *earlier, fillvalue=0)):
                labelled = min(max(values[0] - values[2], 0), COUNTER_INCREMENT_MAX)
                wrong = min(max(values[1] - values[3], 0), COUNTER_INCREMENT_MAX)
                if labelled or wrong:
                    rows.append(LabelRow(*key, index, labelled, wrong))
    return rows


def _read_counts(report: Report) -> dict[tuple[int, int], tuple[Sequence[int], Sequence[int]]]:
    """Return the labels and the wrong answers of each version and variant."""
    return {(e.version, e.variant): (e.labelled, e.wrong) for e in report.earlier_counts or ()} | {
        (report.serving_version, report.serving_variant): (
            report.model_labelled,
            report.model_wrong,
        )
    }


def _describe_counts(
    version: int, variant: int, counts: Vector, task_names: Sequence[str]
) -> LiveError:
    labelled, wrong = (dict(zip(task_names, map(int, row), strict=False)) for row in counts)
    return LiveError(version, variant, labelled, wrong)
