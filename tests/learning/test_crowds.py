"""An alignment is not uploaded if it may lose the answers of a camera that sees few classes."""

import numpy as np
import pytest

from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.training import alignment
from mirabel.learning.training.crowds import may_lose_answers
from tests.support.alignment import ALARM, FOG, ON_VARIANT, Fleet, anchor_version_1

MIXED = np.arange(120) % 10


def create_answers(share, label=3):
    return np.where(np.arange(len(MIXED)) < share * len(MIXED), label, MIXED)


@pytest.mark.parametrize(
    ("stable", "aligned", "expected"),
    [
        pytest.param(create_answers(0.65), create_answers(0.4), True, id="crowd_loses"),
        pytest.param(create_answers(1), create_answers(0.95), True, id="crowd_loses_a_little"),
        pytest.param(create_answers(0.4), create_answers(0.7), False, id="crowd_gains"),
        pytest.param(create_answers(1), create_answers(1), True, id="other_classes_are_unseen"),
        pytest.param(create_answers(1), MIXED, False, id="severe_drift_is_undone"),
        pytest.param(create_answers(1), create_answers(0.25), False, id="it_is_partly_undone"),
        pytest.param(create_answers(0.5), create_answers(0.95, 7), True, id="alignment_collapses"),
    ],
)
@pytest.mark.parametrize("task", [TaskSpec("task", 10), TaskSpec("task", 10, kind="multi_label")])
def test_step_must_keep_the_classes_that_dominate_its_answers(task, stable, aligned, expected):
    arrays = [item[None] for item in (stable, aligned, MIXED)]
    if task.kind == "multi_label":
        arrays = [1 << item for item in arrays]
    assert may_lose_answers([task], *arrays) == expected


@pytest.mark.parametrize("kind", ["count", "detection"])
@pytest.mark.parametrize(("gate_share", "expected"), [(0.75, True), (0.2, True), (0.02, False)])
def test_empty_frames_cannot_show_what_happens_to_objects(kind, gate_share, expected):
    empty, gate = np.zeros((1, 100), int), (np.arange(100) < 100 * gate_share)[None].astype(int)
    assert may_lose_answers([TaskSpec("task", kind=kind)], empty, empty, gate) == expected
    assert not may_lose_answers([TaskSpec("task", kind=kind)], empty, gate, gate)


def test_task_without_gate_labels_is_not_judged():
    answers = create_answers(0.9)[None]
    assert not may_lose_answers([TaskSpec("task", 10)], 0 * answers, answers, -1 + 0 * answers)


def test_uneven_answers_of_two_classes_are_no_crowd():
    arrays = [(np.arange(64) < count)[None].astype(int) for count in (64, 44, 32)]
    assert not may_lose_answers([TaskSpec("task", 2)], *arrays)


@pytest.mark.parametrize(("kept_count", "has_estimate"), [(32, False), (22, False), (8, True)])
def test_higher_confidence_does_not_excuse_the_loss_of_a_crowd(kept_count, has_estimate):
    model, weights = anchor_version_1()
    aligner, rows = alignment.Aligner(model), np.arange(32)
    aligner.start_round(weights, True)
    aligner._answers = [
        alignment._Answers(np.stack([textures, rows % 2]), np.full(32, confidence))
        for textures, confidence in ((0 * rows, 0.5), ((rows % 3 + 1) * (rows >= kept_count), 0.8))
    ]
    aligner._finish_batch(np.ones((2, 1)))
    assert (aligner.estimate is not None) == has_estimate


@pytest.mark.parametrize(
    ("focus", "has_estimate"),
    [
        pytest.param(ALARM._replace(drift_scores=(20, 0)), True, id="alarm_of_texture"),
        pytest.param(ON_VARIANT._replace(variant_task_indices=(0,)), True, id="variant_of_texture"),
        pytest.param(ALARM._replace(drift_scores=(0, 20)), False, id="alarm_of_tint"),
        pytest.param(ALARM, False, id="alarm_of_both"),
    ],
)
def test_only_the_tasks_of_the_drifted_cameras_need_their_classes(focus, has_estimate):
    fleet, rows = Fleet(1), np.arange(32)
    fleet.train_box(0, FOG.inputs[:1], focus=focus)
    aligner, answers = fleet.learners[0]._learner._aligner, np.stack([rows % 4, 0 * rows])
    aligner._answers = [alignment._Answers(answers, np.full(32, item)) for item in (0.5, 0.8)]
    aligner._finish_batch(np.ones((2, 1)))
    assert (aligner.estimate is not None) == has_estimate


@pytest.mark.parametrize(
    ("batch_count", "confidence", "lost_count", "expected"),
    [(6, 0.8, 1, 0.4), (3, 0.8, 1, None), (6, 0.55, 1, None), (6, 0.8, 2, None)],
)
def test_alignment_that_keeps_a_dominant_class_and_gains_the_others_is_uploaded_in_part(
    batch_count, confidence, lost_count, expected
):
    model, weights = anchor_version_1()
    aligner, rows = alignment.Aligner(model), np.arange(32)
    aligner.start_round(weights, True)
    stable = np.where((rows < 1) | (rows >= 22), 1, 0)
    aligned = np.where((rows >= 22 - lost_count), rows % 3 + 1, 0)
    for _ in range(batch_count):
        aligner._answers = [
            alignment._Answers(np.stack([textures, rows % 2]), np.full(32, value))
            for textures, value in ((stable, 0.5), (aligned, confidence))
        ]
        aligner._finish_batch(np.ones((2, 1)))
    assert (aligner.estimate and aligner.estimate.changes.mean()) == expected


def test_dominant_class_of_ten_that_gains_as_many_answers_as_it_loses_is_kept_on_average():
    rows = np.arange(192)
    labels = np.where(rows < 120, 0, rows % 9 + 1)
    stable = np.where((rows < 6) | (rows >= 120), 1, 0)
    aligned = np.where((rows >= 6) & (rows < 12), 1, labels)
    arrays = [item[None] for item in (stable, aligned, rows % 10)]
    assert not may_lose_answers([TaskSpec("task", 10)], *arrays, standard_error_count=0.0)


def estimate_mild_drift(aligned_count):
    """Of 32 answers, 24 have one class before the alignment and `aligned_count` after it."""
    model, weights = anchor_version_1()
    aligner, rows = alignment.Aligner(model), np.arange(32)
    aligner.start_round(weights, True)
    for _ in range(6):
        aligner._answers = [
            alignment._Answers(
                np.stack([np.where(rows < count, 0, rows % 3 + 1), rows % 2]), np.full(32, value)
            )
            for count, value in ((24, 0.6), (aligned_count, 0.64))
        ]
        aligner._finish_batch(np.ones((2, 1)))
    return aligner.estimate


def test_alignment_that_loses_more_of_a_dominant_class_is_also_withheld():
    assert [estimate_mild_drift(count) for count in (20, 16, 13)] == [None] * 3


def test_mild_drift_whose_aligned_answers_have_the_gate_s_mix_has_no_crowd():
    assert estimate_mild_drift(aligned_count=9) is not None


def test_stable_answers_of_one_class_show_no_crowd_although_the_confidence_rises_little():
    arrays = [item[None] for item in (create_answers(1), create_answers(0.25), MIXED)]
    assert not may_lose_answers([TaskSpec("task", 10)], *arrays, is_mild=True)
