"""A box's drift alarms: one detector for each task, on the model that answers that task."""

from collections import defaultdict
from collections.abc import Collection
from functools import partial

import numpy as np

from mirabel.learning.exchange.variants import STABLE, ModelPointer
from mirabel.learning.model.examples import Examples
from mirabel.scheduling.detection import RATIO_MIN, ErrorDetector

# A frame repeats another if they differ by under this fraction of its own contrast.
_REPEAT_DIFFERENCE_MAX = 0.25
_SAMPLE_VALUE_COUNT = 768  # of each frame, for that comparison
# A larger change in the gate's accuracy comes from other gate data or another model.
_GATE_CHANGE_MAX = 0.04


class TaskAlarms:
    def __init__(self) -> None:
        self._gate_rates: tuple[float | None, ...] = ()  # as `VariantTable.error_rates`
        self._rated_version = 0  # that they describe
        self._served = ModelPointer(0, "").models[STABLE]
        self.detectors: list[ErrorDetector] = []
        self.input_tasks = frozenset[int]()  # the selector sets those whose cameras alarm
        # By task. They only estimate the served variant's error rate, while it states none.
        self._variant_estimators = defaultdict[int, ErrorDetector](partial(ErrorDetector, False))
        # By camera and task, where several cameras ask for the task. Each describes the labels of
        # the model that answers that camera now.
        self.camera_detectors: dict[tuple[int, int], ErrorDetector] = {}
        self._labelled_versions: dict[int, int] = {}  # by task: the newest that has had a label
        self._trains_scales = False
        self._command_version = 0  # the highest of any pointer
        self._switch_version = 0  # in which the box last moved to another variant

    def list_tasks(self) -> tuple[int, ...]:
        """Return the tasks that alarm. Inputs count if an early round could learn from them."""
        input_tasks = self.input_tasks if self._trains_scales else ()
        return tuple(sorted({*input_tasks, *self.list_labelled_tasks()}))

    def list_labelled_tasks(self) -> tuple[int, ...]:
        return tuple(task for task, item in enumerate(self.detectors) if item.is_alarmed)

    def accept_pointer(self, pointer: ModelPointer, variant: int, task_count: int) -> None:
        old_rates = self._gate_rates
        self._gate_rates = pointer.error_rates or old_rates  # a publish has none at first
        is_replaced = pointer.command_version > self._command_version
        self._command_version = max(self._command_version, pointer.command_version)
        if is_replaced:
            self.camera_detectors.clear()
        if variant != self._served.variant:
            self._switch_version = pointer.version
        if pointer.models[variant] != self._served:
            self._variant_estimators.clear()
        self._served = pointer.models[variant]
        for task in range(task_count):
            has_gate_data = _get_rate(self._gate_rates, task, -1) >= 0
            if task == len(self.detectors):
                self.detectors.append(ErrorDetector(has_gate_data))
            change = _get_rate(self._gate_rates, task, -1) - _get_rate(old_rates, task, -1)
            is_removed = len(self._gate_rates) <= task < len(old_rates)
            if is_removed or abs(change) > _GATE_CHANGE_MAX:
                self.detectors[task].reset_ratio(has_gate_data)
                # Labels since the command were judged against the replaced model's rate.
                if old_rates and (is_removed or self._command_version > self._rated_version):
                    self.detectors[task].reset_scores()
            if is_replaced:  # the gate may not have measured the replaced model's fault
                self.detectors[task].reset_scores()
        if pointer.error_rates:
            self._rated_version, self._trains_scales = pointer.version, pointer.trains_scales

    def observe_labels(
        self,
        examples: Examples,
        drifted: Collection[int],
        stable: Collection[int],
        now_s: float,
        divided: Collection[int] = (),
    ) -> None:
        """The tasks in `drifted` need the served variant, and the stable model answers `stable`.

        It answers `divided` too, except in a request for several tasks.
        """
        detectors = self.detectors
        for task, is_wrong, version, variant in _list_outcomes(examples):
            # A label may arrive long after its answer, which another model may have given.
            is_stable = task in stable or (task in divided and variant == STABLE)
            expected = STABLE if is_stable else self._served.variant
            newest = self._labelled_versions.get(task, 0)
            # Unlike a variant, the stable model changes little from round to round.
            version_min = min(newest, self._switch_version) if variant == STABLE else newest
            version_min = max(version_min, self._command_version)
            if variant != expected or version < version_min or task >= len(detectors):
                continue
            self._labelled_versions[task] = max(newest, version)
            if task in drifted and task not in self._served.task_indices:
                # The variant's rate for this task may be this box's alone.
                detectors[task].score_label(is_wrong, self.predict_stable_error([task]), now_s)
            elif task in drifted:
                # Its boxes' last round sets a variant's level, and before that this box's labels.
                estimator = self._variant_estimators[task]
                rate = _get_rate(self._served.error_rates, task, estimator.predict_error_rate(1))
                detectors[task].score_label(is_wrong, 1 - RATIO_MIN * (1 - rate), now_s)
                estimator.observe_label(is_wrong, 1, now_s)
            else:
                detectors[task].observe_label(is_wrong, self._get_accuracy(task), now_s)

    def observe_camera_labels(self, camera: int, examples: Examples, now_s: float) -> None:
        """`examples` are of `camera`, and its present model has answered them."""
        for task, is_wrong, version, variant in _list_outcomes(examples):
            if version < self._command_version or task >= len(self.detectors):
                continue
            rate = self.predict_stable_error([task])
            if variant != STABLE:
                rate = max(rate, _get_rate(self._served.error_rates, task, 1))
            if (camera, task) not in self.camera_detectors:
                self.camera_detectors[camera, task] = ErrorDetector(True)
            self.camera_detectors[camera, task].score_label(is_wrong, rate, now_s)

    def forget_cameras(self, cameras: Collection[int]) -> None:
        for key in [key for key in self.camera_detectors if key[0] in cameras]:
            del self.camera_detectors[key]

    def expire_scores(self, now_s: float) -> None:
        for detector in (*self.detectors, *self.camera_detectors.values()):
            detector.expire_scores(now_s)

    def predict_stable_error(self, tasks: Collection[int]) -> float:
        """Return the stable model's mean error on `tasks` of this box, before they drifted."""
        rates = [self.detectors[i].predict_error_rate(self._get_accuracy(i)) for i in tasks]
        return sum(rates) / len(rates)

    def _get_accuracy(self, task: int) -> float:
        return 1 - _get_rate(self._gate_rates, task, 0)


def _list_outcomes(examples: Examples) -> list[tuple[int, bool, int, int]]:
    """Return the task, `is_wrong`, the version and the variant of each row that is no repeat."""
    columns = (examples.task_indices, examples.is_wrong, examples.versions, examples.variants)
    repeats, rows = _find_repeats(examples), zip(*[x.tolist() for x in columns], strict=True)
    return [row for index, row in enumerate(rows) if index not in repeats]


def _find_repeats(examples: Examples) -> set[int]:
    """Return each row that has the label and nearly the input of its task's previous row.

    Consecutive frames of a video are right or wrong together, so they are one piece of evidence.
    """
    labels, rows, previous_rows = examples.labels.tolist(), [], []
    last_rows: dict[int, int] = {}  # by task
    for row, task in enumerate(examples.task_indices.tolist()):
        if task in last_rows and labels[last_rows[task]] == labels[row]:
            rows.append(row)
            previous_rows.append(last_rows[task])
        last_rows[task] = row
    if not (count := len(rows)):
        return set()
    inputs = examples.inputs.reshape(len(labels), -1)
    step = inputs.shape[1] // _SAMPLE_VALUE_COUNT | 1
    samples = inputs[rows + previous_rows, ::step].astype(np.float32)
    with np.errstate(all="ignore"):
        samples[count:] -= samples[:count]
        samples -= np.add.reduce(samples, 1, keepdims=True) / samples.shape[1]
        squares = np.vecdot(samples, samples).tolist()
    return {
        row
        for row, contrast, difference in zip(rows, squares, squares[count:], strict=False)
        if difference < _REPEAT_DIFFERENCE_MAX**2 * contrast
    }


def _get_rate(rates: tuple[float | None, ...], task: int, default: float) -> float:
    return default if task >= len(rates) or (rate := rates[task]) is None else rate
