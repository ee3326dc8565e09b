"""The error on returned labels, for each version and variant that boxes have served."""

import itertools
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.common.structs import Message, NonNegativeFloat
from mirabel.coordinator.monitoring.error_trend import (
    REGRESSION_MARGIN,
    WINDOW_LABEL_COUNT,
    ErrorTrend,
)
from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.wire.boxes import ModelPointer, Report
from mirabel.wire.operator import LiveError

VERSION_COUNT_MAX = 64
COUNTER_INCREMENT_MAX = 10**12  # keeps every sum finite, whatever a faulty box reports
_INTERVAL_COUNT_MAX = 2 * VERSION_COUNT_MAX
_COMMAND_INDEX = -1  # of an empty interval, which marks that a command replaced the models
_NO_COUNTS = np.zeros((2, TASK_COUNT_MAX))

Vector = NDArray[np.float64]
IntervalKey = tuple[int, int]  # a version, and the index of one of its intervals
_TaskCounts = Annotated[list[NonNegativeFloat], msgspec.Meta(max_length=TASK_COUNT_MAX)]


class LabelRow(NamedTuple):
    version: int
    variant: int
    task_index: int
    labelled: int
    wrong: int


class _SavedCounts(Message, frozen=True, array_like=True):
    key: tuple[int, ...]  # a version and any interval index, and then a variant
    labelled: _TaskCounts
    wrong: _TaskCounts


class SavedLiveErrors(Message, frozen=True):
    counts: tuple[_SavedCounts, ...] = ()
    interval_keys: tuple[IntervalKey, ...] = ()
    interval_counts: tuple[_SavedCounts, ...] = ()
    forgotten_key: IntervalKey = (0, 0)
    trends: tuple[tuple[tuple[int, int], list[ErrorTrend]], ...] = ()


class LiveErrors:
    def __init__(self, interval_s: float) -> None:
        """The trend takes the labels of a version that lasts in intervals of `interval_s`."""
        # By version and variant: a row of labels and a row of wrong ones, by task.
        self._counts: dict[tuple[int, int], Vector] = {}
        self._intervals: dict[IntervalKey, dict[int, Vector]] = {}  # the same, by variant
        self._interval_s, self._interval_start_s = interval_s, 0.0
        self._model: ModelPointer | None = None
        self._created_versions: dict[int, int] = {}  # of the current variants
        # By variant and its created version: each task's trend up to `_forgotten_key`.
        self._trends: dict[tuple[int, int], list[ErrorTrend]] = {}
        self._forgotten_key: IntervalKey = (0, 0)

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
            if (interval_key := self._find_last_interval(model[0])) > self._forgotten_key:
                interval = self._intervals.setdefault(interval_key, {})
                interval[model[1]] = interval.get(model[1], _NO_COUNTS) + sums

    def observe_model(self, model: ModelPointer, now_s: float) -> None:
        if self._model is None or model.version > self._model.version:
            self._model, self._interval_start_s = model, now_s
            self._forget_old_counts(model)
        elif now_s - self._interval_start_s >= self._interval_s:
            version, index = self._find_last_interval(self._model.version)
            if self._intervals.get((version, index)):
                self._intervals[version, index + 1], self._interval_start_s = {}, now_s
                self._forget_old_counts(self._model)

    def _find_last_interval(self, version: int) -> IntervalKey:
        return max([(version, 0), *(key for key in self._intervals if key[0] == version)])

    def _forget_old_counts(self, model: ModelPointer) -> None:
        """Keep the baselines that they gave."""
        if (command_key := (model.command_version, _COMMAND_INDEX)) > self._forgotten_key:
            self._intervals[command_key] = {}
        self._created_versions = {key: item.created_version for key, item in model.models.items()}
        last_version, keys = model.version - VERSION_COUNT_MAX, sorted(self._intervals)
        old_keys = keys[:-_INTERVAL_COUNT_MAX] + [key for key in keys if key[0] <= last_version]
        last_key = self._forgotten_key = max([self._forgotten_key, *old_keys])
        self._trends = {
            key: self._compute_trends(*key, last_key, TASK_COUNT_MAX)
            for key in self._created_versions.items()
        }
        self._intervals = {key: item for key, item in self._intervals.items() if key > last_key}
        self._counts = {key: item for key, item in self._counts.items() if key[0] > last_version}

    def export_state(self) -> SavedLiveErrors:
        intervals = {
            (*key, variant): counts
            for key, item in self._intervals.items()
            for variant, counts in item.items()
        }
        return SavedLiveErrors(
            tuple(itertools.starmap(_export_counts, self._counts.items())),
            tuple(self._intervals),
            tuple(itertools.starmap(_export_counts, intervals.items())),
            self._forgotten_key,
            tuple(self._trends.items()),
        )

    def adopt_state(self, saved: SavedLiveErrors) -> None:
        """Take over `saved` if it has more labels of recent versions, or raise `ValueError`.

        Every replica counts every label, so two states overlap and cannot be added.
        """
        counts = {(x, y): item for (x, y), item in map(_import_counts, saved.counts)}
        intervals: dict[IntervalKey, dict[int, Vector]] = {key: {} for key in saved.interval_keys}
        for (version, index, variant), item in map(_import_counts, saved.interval_counts):
            intervals.setdefault((version, index), {})[variant] = item
        windows = (item for _, trends in saved.trends for x in trends for item in x.accepted)
        if not all(item.labelled > 0 for item in windows):
            raise ValueError("a baseline of the live error has no labels")
        last_version = max([*counts, *self._counts, (0, 0)])[0] - VERSION_COUNT_MAX
        saved_count, own_count = (
            sum(item[0].sum() for key, item in table.items() if key[0] > last_version)
            for table in (counts, self._counts)
        )
        if (saved_count, saved.forgotten_key) > (own_count, self._forgotten_key):
            self._counts, self._intervals = counts, intervals
            self._trends, self._forgotten_key = dict(saved.trends), saved.forgotten_key
            if self._model is not None:
                self._forget_old_counts(self._model)

    def compare_with_baseline(
        self, variant: int, task_names: Sequence[str]
    ) -> tuple[LiveError, LiveError]:
        """Return the newest labels of a current variant, and those of its baseline."""
        counts = np.zeros((2, 2, len(task_names)))
        if (created := self._created_versions.get(variant)) is not None and self._model:
            last_key = self._find_last_interval(self._model.version)
            trends = self._compute_trends(variant, created, last_key, len(task_names))
            for index, trend in enumerate(trends):
                counts[..., index] = trend.get_current(), trend.get_baseline()
        current, baseline = (
            _describe_counts(created or 1, variant, item, task_names) for item in counts
        )
        return current, baseline

    def list_warnings(self, task_names: Sequence[str]) -> list[str]:
        """Return what the alert `MirabelModelWorse` reports."""
        warnings, version = [], self._model.version if self._model else 0
        for variant in self._created_versions:
            windows = self.compare_with_baseline(variant, task_names)
            model = f"variant {variant} of " * bool(variant) + f"version {version}"
            for name in task_names:
                if all(item.labelled[name] >= WINDOW_LABEL_COUNT for item in windows):
                    current, baseline = (item.wrong[name] / item.labelled[name] for item in windows)
                    if current - baseline > REGRESSION_MARGIN:
                        warnings.append(
                            f"{model} is wrong on {current:.0%} of the labels of {name}, "
                            f"against {baseline:.0%} before"
                        )
        return warnings

    def _compute_trends(
        self, variant: int, created_version: int, last_key: IntervalKey, task_count: int
    ) -> list[ErrorTrend]:
        trends = self._trends.get((variant, created_version), [ErrorTrend()] * TASK_COUNT_MAX)
        trends = trends[:task_count]
        for key in sorted(x for x in self._intervals if created_version <= x[0] and x <= last_key):
            if key[1] == _COMMAND_INDEX:
                trends = [trend.restart_window() for trend in trends]
            elif (counts := self._intervals[key].get(variant)) is not None:
                pairs = zip(trends, counts.T.tolist(), strict=False)
                trends = [trend.add_version(*item) for trend, item in pairs]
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
        previous_counts = read_counts(previous)
        generations = {(e.version, e.variant): e.generation for e in report.earlier_counts or ()}
        for item in previous.earlier_counts or ():
            key = (item.version, item.variant)
            if generations.get(key, item.generation) != item.generation:
                previous_counts.pop(key, None)
    rows = []
    for key, counts in read_counts(report).items():
        earlier = previous_counts.get(key, ((), ()))
        if any(counts[0]) and counts != earlier:
            for index, values in enumerate(itertools.zip_longest(*counts, *earlier, fillvalue=0)):
                labelled = min(max(values[0] - values[2], 0), COUNTER_INCREMENT_MAX)
                wrong = min(max(values[1] - values[3], 0), COUNTER_INCREMENT_MAX)
                if labelled or wrong:
                    rows.append(LabelRow(*key, index, labelled, wrong))
    return rows


def read_counts(report: Report) -> dict[tuple[int, int], tuple[Sequence[int], Sequence[int]]]:
    """Return the labels and the wrong answers of each version and variant."""
    return {(e.version, e.variant): (e.labelled, e.wrong) for e in report.earlier_counts or ()} | {
        (report.serving_version, report.serving_variant): (
            report.model_labelled,
            report.model_wrong,
        )
    }


def _export_counts(key: tuple[int, ...], counts: Vector) -> _SavedCounts:
    task_count = 1 + int(np.flatnonzero(counts.any(axis=0)).max(initial=0))
    return _SavedCounts(key, *counts[:, :task_count].tolist())


def _import_counts(saved: _SavedCounts) -> tuple[tuple[int, ...], Vector]:
    counts = _NO_COUNTS.copy()
    counts[:, : len(saved.labelled)] = saved.labelled, saved.wrong
    return saved.key, counts


def _describe_counts(
    version: int, variant: int, counts: Vector, task_names: Sequence[str]
) -> LiveError:
    labelled, wrong = (dict(zip(task_names, map(int, row), strict=False)) for row in counts)
    return LiveError(version, variant, labelled, wrong)
