"""The error on returned labels, for each version and variant that boxes have served."""

from collections.abc import Sequence

import numpy as np

from mirabel.coordinator.monitoring.error_trend import ErrorTrend
from mirabel.coordinator.monitoring.telemetry import COUNTER_INCREMENT_MAX, Vector, resize_counts
from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.wire.boxes import ModelPointer, Report
from mirabel.wire.operator import LiveError

VERSION_COUNT_MAX = 64
_NO_COUNTS = np.zeros((2, TASK_COUNT_MAX))


class LiveErrors:
    def __init__(self) -> None:
        # By version and variant: a row of labels and a row of wrong ones, by task.
        self._counts: dict[tuple[int, int], Vector] = {}
        self._replacement_versions: set[int] = set()  # those in which a command replaced the models
        self._version = 0
        self._created_versions: dict[int, int] = {}  # of the current variants
        # By variant and its created version: each task's trend over the forgotten versions.
        self._trends: dict[tuple[int, int], list[ErrorTrend]] = {}

    def observe_report(self, report: Report, previous: Report | None, version: int) -> None:
        """Add what `report` counts beyond `previous`. `version` is the fleet's current one."""
        for key, counts in compute_increments(report, previous).items():
            # A box can hear of a commit before this replica does.
            is_recent = max(version - VERSION_COUNT_MAX, 0) < key[0] <= version + 1
            if is_recent and key[1] <= VARIANT_COUNT_MAX:
                self._counts[key] = self._counts.get(key, _NO_COUNTS) + counts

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


def compute_increments(report: Report, previous: Report | None) -> dict[tuple[int, int], Vector]:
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
    return {
        key: (counts - previous_counts.get(key, 0.0)).clip(0, COUNTER_INCREMENT_MAX)
        for key, counts in _read_counts(report).items()
    }


def _read_counts(report: Report) -> dict[tuple[int, int], Vector]:
    """Return the counts of each version and variant that has labels."""
    models = {(e.version, e.variant): (e.labelled, e.wrong) for e in report.earlier_counts or ()}
    serving_key = (report.serving_version, report.serving_variant)
    models[serving_key] = (report.model_labelled, report.model_wrong)
    return {
        key: np.array([resize_counts(row, TASK_COUNT_MAX) for row in rows])
        for key, rows in models.items()
        if any(rows[0])
    }


def _describe_counts(
    version: int, variant: int, counts: Vector, task_names: Sequence[str]
) -> LiveError:
    labelled, wrong = (dict(zip(task_names, map(int, row), strict=False)) for row in counts)
    return LiveError(version, variant, labelled, wrong)
