"""The decision whether a model needs `--force`."""

import numpy as np
import pytest

from mirabel.learning.model.backbone import PreparedBackbone
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.model.model import Model, PreparedModel
from mirabel.learning.model.quality import assess_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec


def prepare_model(answers, class_count, kind):
    """Return a model whose input is a row number, and whose answer to row `i` is `answers[i]`."""
    answers = np.array(answers)
    if kind == "multi_label":
        logits = 2.0 * (answers[:, None] >> np.arange(class_count) & 1) - 1
    else:
        logits = np.eye(class_count)[answers]
    spec = ModelSpec((TaskSpec("task", class_count, kind=kind),), input_shape=(1,))
    weights = {HEAD_WEIGHT: np.eye(class_count), HEAD_BIAS: np.zeros(class_count)}
    return PreparedModel(Model(spec), weights, PreparedBackbone(logits.__getitem__, "numpy"))


def find_defects(labels, answers, previous_answers=None, kind="classification"):
    """The previous model has two classes, and the new one three."""
    previous = None if previous_answers is None else prepare_model(previous_answers, 2, kind)
    data = LabelledData(np.arange(len(labels)), (np.array(labels),))
    return "; ".join(assess_model(prepare_model(answers, 3, kind), data, previous).defects)


def flip_labels(labels, count):
    return [label ^ (index < count) for index, label in enumerate(labels)]


@pytest.mark.parametrize(
    ("labels", "answers", "is_refused"),
    [
        ([0] * 97 + [1] * 3, [0] * 100, True),  # 97% right, by a constant answer
        ([0] * 99 + [1], [0] * 99 + [1], False),
        ([0, 1] * 5000, flip_labels([0, 1] * 5000, 4700), True),  # significant, but only 53%
        ([0, 1] * 5000, flip_labels([0, 1] * 5000, 4000), False),
        ([0, 1] * 10, flip_labels([0, 1] * 10, 8), True),  # 60%, but within the noise
        ([0, 1] * 2, [0, 1, 0, 0], False),
        ([1] * 50, [1] * 50, False),
    ],
)
def test_model_near_chance_is_a_defect(labels, answers, is_refused):
    assert ("near chance" in find_defects(labels, answers)) == is_refused


@pytest.mark.parametrize(
    ("row_count", "lost_count", "is_refused"),
    [(1000, 60, True), (1000, 15, False), (30, 3, False), (30, 8, True)],
)
def test_only_a_clear_loss_of_accuracy_is_a_defect(row_count, lost_count, is_refused):
    labels = [0, 1] * (row_count // 2)
    defects = find_defects(labels, flip_labels(labels, lost_count), labels)
    assert ("worse than" in defects) == is_refused


@pytest.mark.parametrize(("kind", "new_label"), [("classification", 2), ("multi_label", 0b100)])
def test_new_class_does_not_hide_a_loss_on_the_old_ones(kind, new_label):
    labels, previous_answers = [0, 1] * 20 + [new_label] * 60, [0, 1] * 20 + [0] * 60
    assert find_defects(labels, labels, previous_answers, kind) == ""
    assert "worse than" in find_defects(labels, flip_labels(labels, 16), previous_answers, kind)


def test_errors_on_a_new_class_are_no_loss_on_the_old_ones():
    labels = [0b01, 0b10] * 20
    answers = [label | 0b100 * (row < 16) for row, label in enumerate(labels)]
    assert "worse than" not in find_defects(labels, answers, labels, "multi_label")
