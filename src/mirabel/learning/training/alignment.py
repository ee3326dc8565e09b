"""Learning a drift without labels: move each channel's statistics toward those without a drift.

A batch takes four forward passes. The first gives the stable model's answers. The others correct
the layers in order, toward the moments of a class mix. Answers that are all alike may be a crowd or
the drift's doing, so the second pass takes their mix and the third the gate's. The last takes the
mix that the more confident of those two answered. In a near tie, the window's batches decide.
Every batch starts from the stable model, so errors cannot accumulate. See journal/alignment.md.
"""

import math
from collections import deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from mirabel.learning.model import scales
from mirabel.learning.model.backbone import CLASS_MOMENTS, Array, FloatArray, Weights
from mirabel.learning.model.class_moments import MomentModel, count_aligned_layers
from mirabel.learning.model.detections import narrow_labels, select_confident_boxes
from mirabel.learning.model.model import HEAD_BIAS, HEAD_WEIGHT, Model
from mirabel.learning.model.model_files import BASE_DIGEST
from mirabel.learning.model.spec import NO_LABEL
from mirabel.learning.training.crowds import may_lose_answers
from mirabel.learning.training.distinct_frames import DistinctFrames
from mirabel.learning.training.gradients import Batch
from mirabel.learning.training.scale_gradients import create_scaled_network

BATCH_SIZE = 32
_STATISTIC_NAMES = (scales.RUNNING_MEAN, scales.RUNNING_LOG_DEVIATION)
_PASS_COUNT = 4
_ROUND_BATCH_COUNT_MAX = 6
_DECIDING_BATCH_COUNT = 4
_WINDOW_BATCH_COUNT = 12  # an estimate is the mean of this many, so it follows a slow change
# The share of each layer's difference from its target that is corrected. It compounds over the
# layers, so a model with fewer than this count gets the share that compounds to the same.
_STRENGTH, _STRENGTH_LAYER_COUNT = 0.4, 15
_VARIANCE_MIN = scales.DEVIATION_RATIO_MAX**-2
# An estimate counts once it raises the answers' confidence by this, plus one standard error.
_CONFIDENCE_GAIN_MIN = 0.005
# Below this gain, much of an estimate may come from a crowd or a fixed view, so it is shortened in
# proportion. Half of a step has about three quarters of its benefit and a quarter of its harm.
_CONFIDENCE_GAIN_FULL, _STEP_FRACTION_MIN = 0.1, 0.4
# Of McNemar's test on labelled frames. It is high, since successive frames are often alike.
_LABEL_Z_SCORE_MIN = 3.0
_MIX_STANDARD_ERROR_COUNT = 2.5  # by which one batch overrules the window's choice of mix


class Estimate(NamedTuple):
    changes: FloatArray  # `[2, channels]`: of the running means and log deviations
    frame_count: int
    pass_count: int


class _Answers(NamedTuple):
    labels: Array  # `[tasks, rows]`
    confidences: FloatArray  # by row


class Aligner:
    """Serves a model that trains scales. Without the tensor `CLASS_MOMENTS`, it plans no pass."""

    def __init__(self, model: Model) -> None:
        self._model = model
        layer_count = count_aligned_layers(len(model.anchoring.layers) if model.anchoring else 0)
        exponent = max(_STRENGTH_LAYER_COUNT / max(layer_count, 1), 1)
        self._strength = 1 - (1 - _STRENGTH) ** exponent
        self._stable: Weights = {}
        self._base_digest = b""
        self._network: scales.ScaledNetwork | None = None  # for `_stable`
        self._moments: MomentModel | None = None  # the same
        self._round_batch_count = 0
        self.has_labelled_base = False  # labels have moved the base away from the stable model
        self._has_aligned_base = False  # a variant that only alignment has made
        # Of the drifted cameras; empty if unknown. Another task may have one answer on every frame.
        self.task_indices = frozenset[int]()
        self.discard_frames()

    def discard_frames(self) -> None:
        """Start again, since the conditions have changed."""
        self._frames = DistinctFrames(2 * BATCH_SIZE)
        self._batch: Array | None = None
        self._is_asked = np.zeros((0, 0), np.bool)  # by frame of that batch, and by task
        self._answers: list[_Answers] = []  # of that batch's passes so far
        self._changes = deque[FloatArray](maxlen=_WINDOW_BATCH_COUNT)
        self._confidence_gains = deque[FloatArray](maxlen=_WINDOW_BATCH_COUNT)
        self._mix_gains = deque[FloatArray](maxlen=_WINDOW_BATCH_COUNT)  # third pass over second
        self._labels = deque[Array](maxlen=_WINDOW_BATCH_COUNT)  # of the first and the last pass
        self._round_batch_count = 0
        self.estimate: Estimate | None = None  # `None` if it has nothing to upload
        self._confirmed: Estimate | None = None  # by labels, although the answers left a doubt
        self.unchecked: Estimate | None = None  # withheld for that doubt, until `check_labels`

    def start_round(self, base: Weights, is_stable: bool) -> None:
        """A box that has not held the stable model takes the published one, with these heads."""
        model, digest = self._model, base[BASE_DIGEST].tobytes() if BASE_DIGEST in base else b""
        if is_new := not self._stable or digest != self._base_digest:
            self.discard_frames()
        vector = model.flatten_parameters(base if is_stable or is_new else self._stable)
        self._stable, self._base_digest = model.replace_parameters(base, vector), digest
        if is_new and not is_stable:
            for name in model.parameter_shapes.keys() - {HEAD_WEIGHT, HEAD_BIAS}:
                self._stable[name][...] = 0
        self.has_labelled_base = not all(
            np.array_equal(base[name], self._stable[name])
            for name in model.parameter_shapes.keys() - _STATISTIC_NAMES
        )
        self._has_aligned_base = not (is_stable or self.has_labelled_base)
        self._network, self._moments, self._round_batch_count = None, None, 0

    @property
    def stable_weights(self) -> Weights:
        """As `start_round` describes."""
        return self._stable

    @property
    def expects_estimate(self) -> bool:
        """Whether it has an estimate, or a few more passes may give the drift's first."""
        is_new = len(self._changes) < _DECIDING_BATCH_COUNT and self._has_targets()
        return is_new or self.estimate is not None

    def add_frames(self, frames: Array, task_masks: Sequence[int] = ()) -> None:
        """`task_masks` has the tasks of each frame's camera. By default they are `task_indices`."""
        if len(frames) and self._round_batch_count < _ROUND_BATCH_COUNT_MAX and self._has_targets():
            task_masks = task_masks or [sum(1 << x for x in self._list_task_indices())] * len(
                frames
            )
            variation = float(self._stable[scales.ANCHOR_VARIATION][0])
            contrast_min = variation / scales.DEVIATION_RATIO_MAX
            rows = slice(-2 * BATCH_SIZE, None)
            self._frames.add_frames(frames[rows], task_masks[rows], contrast_min)

    def _has_targets(self) -> bool:
        """Whether the gate has shown the drifted cameras' scenes, and a task can check a step."""
        if CLASS_MOMENTS not in self._stable:
            return False
        moments, tasks = self._get_moments(), self._list_task_indices()
        kinds = {self._model.spec.tasks[x].kind for x in moments.list_related_tasks(tasks)}
        return moments.has_scenes(tasks) and not kinds <= {"count", "detection"}

    def _get_moments(self) -> MomentModel:
        if self._moments is None:
            tensors = (self._stable[name] for name in (CLASS_MOMENTS, scales.ANCHOR_LABELS))
            self._moments = MomentModel(self._model.spec.tasks, *tensors)
        return self._moments

    def apply_estimate(self, estimate: Estimate, weights: Weights) -> None:
        """Set `weights` to the aligned stable model."""
        for name in self._model.parameter_shapes if self.has_labelled_base else ():
            weights[name][...] = self._stable[name]
        for name, change in zip(_STATISTIC_NAMES, estimate.changes, strict=True):
            limit = scales.STATISTIC_LIMITS[name]
            weights[name][...] = (self._stable[name] + change).clip(-limit, limit)

    def plan_pass(self) -> Array | None:
        """Return the frames of the next pass, if there is one."""
        frames = self._frames.frames
        has_batch = len(frames) >= BATCH_SIZE and self._round_batch_count < _ROUND_BATCH_COUNT_MAX
        if self._batch is None and has_batch:
            inputs, masks = zip(*(frames.pop() for _ in range(BATCH_SIZE)), strict=True)
            self._batch, tasks = np.stack(inputs), range(self._model.task_count)
            self._is_asked = np.array([[mask >> x & 1 for x in tasks] for mask in masks], np.bool)
        return self._batch

    def run_pass(self) -> None:
        """Do nothing if the frames of `plan_pass` have been discarded."""
        if self._batch is None:
            return
        stable = self._stable
        self._network = self._network or create_scaled_network(self._model, stable)
        statistics = np.stack([stable[name] for name in _STATISTIC_NAMES])
        changes = np.zeros_like(statistics)
        gain, shift = stable[scales.GAIN], stable[scales.SHIFT]
        targets = np.zeros((2, 0), np.float32)
        if self._answers:
            gate_labels = stable[scales.ANCHOR_LABELS]
            labels = gate_labels if len(self._answers) == 2 else self._answers[-1].labels
            if len(self._answers) == _PASS_COUNT - 1:
                gains = self._answers[2].confidences - self._answers[1].confidences
                if not prefers_gate_mix(gains, self._mix_gains):
                    labels = self._answers[1].labels
                self._mix_gains.append(np.nan_to_num(gains))
            targets = self._get_moments().predict_moments(labels, self._is_asked)

        def align_layer(part: slice, moments: FloatArray) -> tuple[FloatArray, FloatArray]:
            own, moments = statistics[:, part], moments.mean(axis=0)
            changes[:, part] = _compute_changes(own, moments, targets[:, part], self._strength)
            return scales.merge_statistics(gain[part], shift[part], *(own + changes[:, part]))

        hook = scales.LayerHook(targets.shape[1], align_layer)
        merged = scales.merge_statistics(gain, shift, *statistics)
        features = self._network.run_frozen(self._batch, *merged, hook).features
        self._answers.append(self._decide_answers(stable, features))
        if len(self._answers) == _PASS_COUNT:
            self._finish_batch(changes)

    def check_labels(self, batch: Batch) -> None:
        """Accept `unchecked` if it answers the labelled frames of `batch` clearly better.

        If a drift gives every frame one class, the answers cannot tell a repair from a lost crowd.
        """
        estimate, self.unchecked = self.unchecked, None
        if estimate is None:
            return
        model, rows = self._model, self._list_task_indices()
        labels = np.full((model.task_count, len(batch.inputs)), NO_LABEL)
        labels[batch.task_indices, batch.rows] = narrow_labels(batch.labels)
        tasks, gate_labels = [model.spec.tasks[i] for i in rows], self._stable[scales.ANCHOR_LABELS]
        # These would not show what the step does to the other tasks, or to the other classes.
        if (labels[rows] < 0).all(axis=1).any():
            return
        if may_lose_answers(tasks, labels[rows], labels[rows], gate_labels[rows]):
            return
        was_wrong, is_wrong = (self._find_wrong(batch, x) for x in (0.0, estimate.changes))
        gains = np.bincount(batch.task_indices, 1.0 * was_wrong - is_wrong)
        changed_counts = np.bincount(batch.task_indices, was_wrong != is_wrong)
        is_better = gains.sum() > _LABEL_Z_SCORE_MIN * math.sqrt(changed_counts.sum())
        if is_better and (gains >= -np.sqrt(changed_counts)).all():
            self.estimate = self._confirmed = estimate

    def _find_wrong(self, batch: Batch, changes: FloatArray | float) -> Array:
        model, stable, tasks = self._model, self._stable, batch.task_indices
        self._network = self._network or create_scaled_network(model, stable)
        statistics = np.stack([stable[name] for name in _STATISTIC_NAMES]) + changes
        merged = scales.merge_statistics(stable[scales.GAIN], stable[scales.SHIFT], *statistics)
        features = self._network.run_frozen(batch.inputs, *merged).features[batch.rows]
        answers = model.decide_labels(model.classify_features(stable, features, tasks), tasks)
        return model.find_wrong(answers, batch.labels, tasks)

    def _finish_batch(self, changes: FloatArray) -> None:
        gains = self._answers[-1].confidences - self._answers[0].confidences
        labels = np.stack([self._answers[0].labels, self._answers[-1].labels])
        self._batch, self._answers = None, []
        self._round_batch_count += 1
        if not (np.isfinite(gains).all() and np.isfinite(changes).all()):
            return
        self._changes.append(changes)
        self._confidence_gains.append(gains)
        self._labels.append(labels)
        gains, self.estimate = np.concatenate(self._confidence_gains), self._confirmed
        changes, pass_count = np.mean(self._changes, axis=0), _PASS_COUNT * len(self._changes)
        self.unchecked = None
        gain, error = float(gains.mean()), gains.std() / math.sqrt(len(gains))
        before, after = np.concatenate(self._labels, axis=2)
        tasks, gate_labels = self._model.spec.tasks, self._stable[scales.ANCHOR_LABELS]
        rows = self._list_task_indices()
        answers = ([tasks[i] for i in rows], before[rows], after[rows], gate_labels[rows])
        fraction = min(max(gain / _CONFIDENCE_GAIN_FULL, _STEP_FRACTION_MIN), 1)
        if may_lose_answers(*answers, is_mild=gain < _CONFIDENCE_GAIN_FULL):
            # In a clear drift, a crowd that keeps its answers on average gets the shortest step.
            is_clear = gain >= _CONFIDENCE_GAIN_FULL and len(self._changes) >= _DECIDING_BATCH_COUNT
            fraction = _STEP_FRACTION_MIN
            if self._confirmed or not is_clear or may_lose_answers(*answers, 0.0):
                gain = 0.0
        if gain - error <= _CONFIDENCE_GAIN_MIN:
            if not self._has_aligned_base or len(self._changes) < _DECIDING_BATCH_COUNT:
                self.unchecked = Estimate(changes, len(gains), pass_count)
                return
            # Silence would keep a variant that a few early batches founded by chance.
            fraction *= min(max((gain - _CONFIDENCE_GAIN_MIN) / (error or 1), 0), 1)
        self.estimate = Estimate(fraction * changes, len(gains), pass_count)

    def _list_task_indices(self) -> list[int]:
        indices = range(self._model.task_count)
        return [index for index in indices if index in self.task_indices or not self.task_indices]

    def _decide_answers(self, weights: Weights, features: FloatArray) -> _Answers:
        model, labels, confidences = self._model, [], []
        related = self._get_moments().list_related_tasks(self._list_task_indices())
        for index, task in enumerate(model.spec.tasks):
            task_indices = np.full(len(features), index)
            probabilities = model.classify_features(weights, features, task_indices)
            labels.append(model.decide_labels(probabilities, task_indices))
            if task.kind == "detection":
                labels[-1] = np.array([*map(select_confident_boxes, labels[-1])], object)
            elif task.kind == "classification" and index in related:
                confidences.append(probabilities.max(axis=1))
            elif task.kind == "multi_label" and index in related:
                flags = probabilities[:, : task.class_count]
                confidences.append(np.maximum(flags, 1 - flags).mean(axis=1))
        confidences = confidences or [np.zeros(len(features), np.float32)]  # the tasks have changed
        return _Answers(narrow_labels(np.stack(labels)), np.mean(confidences, axis=0))


def prefers_gate_mix(gains: FloatArray, earlier_gains: Iterable[FloatArray]) -> bool:
    """Each array has a batch's confidences under the gate's mix, minus those under its own."""
    if abs(gains.mean()) > _MIX_STANDARD_ERROR_COUNT * gains.std() / math.sqrt(len(gains)):
        return bool(gains.mean() > 0)
    return bool(np.concatenate([*earlier_gains, gains]).mean() > 0)


def _compute_changes(
    statistics: FloatArray, moments: FloatArray, targets: FloatArray, strength: float
) -> Array:
    """Each array is `[2, channels]`. The last two are means and mean squares."""
    deviation = np.exp(statistics[1])
    mean = (moments[0] - statistics[0]) / deviation
    variance = np.maximum((moments[1] - moments[0] ** 2) / deviation**2, 1e-12)
    ratio = np.maximum(targets[1] - targets[0] ** 2, _VARIANCE_MIN) / variance
    factor = ratio.clip(_VARIANCE_MIN, 1 / _VARIANCE_MIN) ** (strength / 2)
    aligned_mean = mean + strength * (targets[0] - mean)
    return np.stack([deviation * (mean - aligned_mean / factor), -np.log(factor)])
