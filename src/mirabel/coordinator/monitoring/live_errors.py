"""The error on returned labels, for each version and variant that boxes have served."""

from collections.abc import Sequence

import numpy as np

from mirabel.coordinator.monitoring.telemetry import COUNTER_INCREMENT_MAX, Vector, resize_counts
from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.wire.boxes import ModelPointer, Report
from mirabel.wire.operator import LiveError

VERSION_COUNT_MAX = 64


class LiveErrors:
    def __init__(self) -> None:
        # By version and variant: a row of labels and a row of wrong ones, by task.
        self._counts: dict[tuple[int, int], Vector] = {}

    def observe_report(self, report: Report, previous: Report | None, version: int) -> None:
        """Add what `report` counts beyond `previous`. `version` is the fleet's current one."""
        current_counts, previous_counts = _read_counts(report), {}
        if previous is not None and previous.demand.boot_id == report.demand.boot_id:
            previous_counts = _read_counts(previous)
            generations = {
                (e.version, e.variant): e.generation for e in report.earlier_counts or ()
            }
            if previous.earlier_counts is None:  # an earlier report may have had these counts
                previous_counts = {
                    key: current_counts[key] for key in generations.keys() & current_counts
                } | previous_counts
            for item in previous.earlier_counts or ():
                key = (item.version, item.variant)
                if generations.get(key, item.generation) != item.generation:
                    previous_counts.pop(key, None)
        for key, counts in current_counts.items():
            self._add_counts(key, counts - previous_counts.get(key, 0.0), version)

    def _add_counts(self, key: tuple[int, int], counts: Vector, version: int) -> None:
        # A box can hear of a commit before this replica does.
        is_recent = max(version - VERSION_COUNT_MAX, 0) < key[0] <= version + 1
        if not is_recent or key[1] > VARIANT_COUNT_MAX:
            return
        if key not in self._counts:
            self._counts = {
                known: value
                for known, value in self._counts.items()
                if known[0] > version - VERSION_COUNT_MAX
            }
        self._counts[key] = self._counts.get(key, 0.0) + counts.clip(0, COUNTER_INCREMENT_MAX)

    def get_error(self, version: int, variant: int, task_names: Sequence[str]) -> LiveError:
        counts = self._counts.get((version, variant), np.zeros((2, TASK_COUNT_MAX)))
        return _describe_counts(version, variant, counts, task_names)

    def list_errors(self, task_names: Sequence[str]) -> list[LiveError]:
        """Return one entry for each version and variant with labels, in ascending order."""
        return [
            _describe_counts(version, variant, counts, task_names)
            for (version, variant), counts in sorted(self._counts.items())
        ]

    def compare_variants(self, model: ModelPointer, task_names: Sequence[str]) -> list[LiveError]:
        """Return the error of each of the current models, since the canary's start if one runs.

        A canary serves few boxes and stays the same over many versions, so one version's labels
        would not show its error.
        """
        first_version = min(
            (item.created_version for item in model.variants if item.canary),
            default=model.version - 1,
        )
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
