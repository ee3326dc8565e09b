"""A box's drift alarms: one detector for each task, on the model that answers that task."""

import math
from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from mirabel.learning.exchange.variants import STABLE, VariantOffer, VersionOffer
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.variants.signatures import list_sample_indices
from mirabel.scheduling.detection import ErrorDetector

# A frame repeats another if they differ by under this fraction of its own contrast.
_REPEAT_DIFFERENCE_MAX = 0.25


class TaskAlarms:
    """A task's detector for the stable model is kept while the task is on a variant."""

    def __init__(self) -> None:
        self._offer = VersionOffer(0)
        self._served: VariantOffer | None = None
        self._stable: list[ErrorDetector] = []
        self._variant: dict[int, ErrorDetector] = {}
        self._labelled_version = 0  # the newest version whose answers have had a label

    @property
    def detectors(self) -> list[ErrorDetector]:
        return [self._variant.get(task, item) for task, item in enumerate(self._stable)]

    def list_tasks(self) -> tuple[int, ...]:
        """Return the tasks that alarm."""
        return tuple(task for task, item in enumerate(self.detectors) if item.is_alarmed)

    def accept_offer(
        self, offer: VersionOffer, served: VariantOffer | None, task_count: int
    ) -> None:
        if not offer.error_rates:
            # The gate has yet to measure a publish or a rollback, and the detectors are relative
            # to its rates.
            offer = replace(
                offer,
                error_rates=self._offer.error_rates,
                class_error_rates=self._offer.class_error_rates,
            )
        self._offer, self._served = offer, served
        for task in range(task_count):
            ratio = None if _get_rate(offer.error_rates, task) is None else 1.0
            if task == len(self._stable):
                self._stable.append(ErrorDetector(ratio))
            self._stable[task].offered_ratio = ratio
        for task, detector in self._variant.items():
            detector.offered_ratio = self._get_variant_ratio(task)

    def restart_task(self, task: int, is_on_variant: bool) -> None:
        """Call this when another model begins to answer `task`."""
        self._variant.pop(task, None)
        if is_on_variant:
            self._variant[task] = ErrorDetector(self._get_variant_ratio(task))
        self._stable[task].reset_scores()

    def observe_labels(
        self, examples: Examples, stable_tasks: Collection[int], now_s: float
    ) -> None:
        """`stable_tasks` are those that the stable model answers while the box has a variant."""
        detectors, served = self.detectors, self._served
        if len(examples) > 1:
            examples = examples.select_rows(~_find_repeats(examples))
        columns = (examples.task_indices, examples.labels, examples.is_wrong)
        for task, label, is_wrong, version, variant in zip(
            *(item.tolist() for item in (*columns, examples.versions, examples.variants)),
            strict=True,
        ):
            # A label may arrive long after its answer, which another model may have given.
            expected = STABLE if served is None or task in stable_tasks else served.variant
            if variant == expected and version >= self._labelled_version and task < len(detectors):
                self._labelled_version = version
                detectors[task].observe_label(is_wrong, self._get_accuracy(task, label), now_s)

    def predict_stable_error(self, tasks: Collection[int]) -> float:
        """Return the stable model's mean error on `tasks` of this box, before they drifted."""
        rates = [self._stable[task].predict_error_rate(self._get_accuracy(task)) for task in tasks]
        return math.fsum(rates) / len(rates)

    def _get_accuracy(self, task: int, label: int = -1) -> float:
        """Return the stable model's accuracy on the gate's rows with `label`, or on all of them."""
        by_task = self._offer.class_error_rates
        if task < len(by_task) and 0 <= label < len(by_task[task]):
            return 1 - by_task[task][label] / 255
        return 1 - (_get_rate(self._offer.error_rates, task) or 0)

    def _get_variant_ratio(self, task: int) -> float | None:
        rate = _get_rate(self._served.error_rates, task) if self._served else None
        accuracy = self._get_accuracy(task)
        return (1 - rate) / accuracy if rate is not None and accuracy else None


def _find_repeats(examples: Examples) -> Array:
    """Mark each row that has the label and nearly the input of its task's previous row.

    Consecutive frames of a video are right or wrong together, so they are one piece of evidence.
    """
    order = examples.task_indices.argsort(kind="stable")
    indices = list_sample_indices(examples.inputs.shape[1:])
    samples = examples.inputs.reshape(len(order), -1)[:, indices][order].astype(np.float32)
    with np.errstate(all="ignore"):
        differences = np.diff(samples, axis=0).std(axis=1)
        is_similar = differences < _REPEAT_DIFFERENCE_MAX * samples[1:].std(axis=1)
    for column in (examples.task_indices, examples.labels):
        is_similar &= np.diff(column[order]) == 0
    is_repeat = np.zeros(len(order), np.bool_)
    is_repeat[order[1:]] = is_similar
    return is_repeat


def _get_rate(rates: tuple[float | None, ...], task: int) -> float | None:
    return rates[task] if task < len(rates) else None
