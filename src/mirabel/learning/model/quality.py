"""Decide whether a model is fit to deploy. `init`, `up`, `fit` and `publish` share this decision.

journal/model-quality.md has the error rates of the thresholds.
"""

import math
from typing import NamedTuple

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import map_classes, narrow_labels, select_confident_boxes
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import PreparedModel
from mirabel.learning.model.spec import NO_LABEL, TaskSpec

# With fewer labels, a good model cannot be told from chance.
CHANCE_LABEL_COUNT_MIN = 20

_KAPPA_MIN = 0.1  # the part of the gap between chance and 100% that a model must close
_ACCURACY_DROP_MAX = 0.02
_STANDARD_ERROR_COUNT = 2
_PERMUTATION_COUNT, _DETECTION_PERMUTATION_COUNT = 100, 10  # matching boxes is slow
_BATCH_BYTES = 1 << 20
_BATCH_ROW_COUNT_MAX = 256


class Assessment(NamedTuple):
    """Accuracies are by task name, for the tasks that have labels."""

    accuracies: dict[str, float]
    previous_accuracies: dict[str, float]
    defects: list[str]  # each is a reason to require `--force`
    adopts_int8: bool = False  # it is in INT8, and replaces a fleet's model in float32
    adopts_detection: bool = False  # it has a detection task, and the model that it replaces none


def assess_model(
    prepared: PreparedModel,
    data: LabelledData,
    previous: PreparedModel | None = None,
    *,
    compares_unlabelled_tasks: bool = False,
) -> Assessment:
    """Find the tasks on which `prepared` is near chance, or clearly worse than `previous`.

    `data` has labels for the tasks of `prepared`. Both models answer the same rows.
    """
    tasks = prepared.model.spec.tasks
    answers = _compute_answers(prepared, data.inputs)
    previous_answers = _compute_answers(previous, data.inputs) if previous else {}
    previous_tasks = {task.name: task for task in previous.model.spec.tasks} if previous else {}
    assessment = Assessment({}, {}, [])
    for task, all_labels in zip(tasks, data.labels, strict=True):
        rows = np.flatnonzero(all_labels != NO_LABEL)
        if len(rows) == 0:
            if compares_unlabelled_tasks and task.name in previous_tasks:
                new, old = answers[task.name], previous_answers[task.name]
                assessment.defects.extend(filter(None, [_compare_without_labels(task, new, old)]))
            continue
        labels, new = all_labels[rows], answers[task.name][rows]
        assessment.accuracies[task.name] = _measure_accuracy(task, new, labels)
        defects = [_compare_with_chance(task, new, labels)]
        if task.name in previous_tasks:
            old = previous_answers[task.name][rows]
            assessment.previous_accuracies[task.name] = _measure_accuracy(task, old, labels)
            defects.append(_compare_with_previous(previous_tasks[task.name], new, old, labels))
        assessment.defects.extend(filter(None, defects))
    return assessment


def count_changed_answers(prepared: PreparedModel, other: PreparedModel, inputs: Array) -> int:
    """Return the most rows of `inputs` that the two answer differently in one of their tasks."""
    answers, other_answers = _compute_answers(prepared, inputs), _compute_answers(other, inputs)
    return max(
        int(_find_changes(task, answers[task.name], other_answers[task.name]).sum())
        for task in prepared.model.spec.tasks
    )


def _find_changes(task: TaskSpec, answers: Array, other_answers: Array) -> Array:
    is_changed: Array = task.find_wrong(answers, _convert_to_labels(task, other_answers))
    return is_changed


def _convert_to_labels(task: TaskSpec, answers: Array) -> Array:
    if task.kind != "detection":
        return answers
    return np.array([select_confident_boxes(answer) for answer in answers], object)


def _compute_answers(prepared: PreparedModel, inputs: Array) -> dict[str, Array]:
    model = prepared.model
    answers = np.empty((model.task_count, len(inputs)), model.label_dtype)
    batch_size = min(max(_BATCH_BYTES // model.spec.input_bytes, 1), _BATCH_ROW_COUNT_MAX)
    for start in range(0, len(inputs), batch_size):
        rows = slice(start, start + batch_size)
        with np.errstate(all="ignore"):
            features = prepared.compute_features(inputs[rows])
            for index in range(model.task_count):
                task_indices = np.full(len(features), index)
                probabilities = model.classify_features(prepared.weights, features, task_indices)
                answers[index, rows] = model.decide_labels(probabilities, task_indices)
    return {
        task.name: column if task.kind == "detection" else narrow_labels(column)
        for task, column in zip(model.spec.tasks, answers, strict=True)
    }


def _measure_accuracy(task: TaskSpec, answers: Array, labels: Array) -> float:
    return 1 - float(task.find_wrong(answers, labels).mean())


def _compare_with_chance(task: TaskSpec, answers: Array, labels: Array) -> str | None:
    """Chance is the accuracy of the same answers in random order, which suits any class mix."""
    if len(labels) < CHANCE_LABEL_COUNT_MIN or (labels == labels[0]).all():
        return None
    generator = np.random.default_rng(0)
    count = _DETECTION_PERMUTATION_COUNT if task.kind == "detection" else _PERMUTATION_COUNT
    permuted = np.array(
        [_measure_accuracy(task, generator.permutation(answers), labels) for _ in range(count)]
    )
    accuracy, chance = _measure_accuracy(task, answers, labels), permuted.mean()
    if accuracy - chance > max(_KAPPA_MIN * (1 - chance), _STANDARD_ERROR_COUNT * permuted.std()):
        return None
    return (
        f"{task.name} is near chance: {accuracy:.1%} right on {len(labels):,} rows, "
        f"and {chance:.1%} with the same answers in random order"
    )


def _compare_without_labels(task: TaskSpec, answers: Array, previous_answers: Array) -> str | None:
    """Any changed answer may be a loss, so `previous_answers` stand in for the labels."""
    labels = _convert_to_labels(task, previous_answers)
    if _compare_with_previous(task, answers, previous_answers, labels) is None:
        return None
    return (
        f"the gate has no label for {task.name}, and the model changes "
        f"{1 - _measure_accuracy(task, answers, labels):.1%} of that task's answers"
    )


def _compare_with_previous(
    previous_task: TaskSpec, answers: Array, previous_answers: Array, labels: Array
) -> str | None:
    """McNemar's test on the previous model's classes, so that a new class cannot hide a loss."""
    if previous_task.kind == "multi_label":
        answers, labels = answers & previous_task.label_max, labels & previous_task.label_max
    rows = labels <= previous_task.label_max
    if previous_task.kind == "detection":
        indices, rows = np.arange(previous_task.class_count), labels >= 0
        answers, labels = map_classes(answers, indices), map_classes(labels, indices)
    is_right, was_right = (
        ~previous_task.find_wrong(values[rows], labels[rows])
        for values in (answers, previous_answers)
    )
    lost_count, gained_count = int((was_right > is_right).sum()), int((is_right > was_right).sum())
    noise = _STANDARD_ERROR_COUNT * math.sqrt(lost_count + gained_count)
    if lost_count - gained_count <= _ACCURACY_DROP_MAX * len(is_right) + noise:
        return None
    return (
        f"{previous_task.name} is worse than in the model that it replaces: {is_right.mean():.1%} "
        f"right against {was_right.mean():.1%}, on the same {len(is_right):,} rows"
    )
