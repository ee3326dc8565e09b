"""Alignment where each task has its own scenes in the gate's data."""

import functools

import numpy as np
import pytest

from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model import class_moments
from mirabel.learning.model.backbone import CLASS_MOMENTS
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import NO_LABEL, ModelSpec, TaskSpec
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.alignment import Aligner
from mirabel.learning.training.central import train_centrally
from tests.support import alignment
from tests.support.scales import SCALES_POLICY, measure_errors

TASKS = (TaskSpec("front", 4), TaskSpec("door", 4))


def create_scenes(task, row_count, seed, gain=1.0):
    """The door's scenes are brighter, and have more contrast."""
    data = alignment.create_frames(row_count, [seed, task])
    inputs = gain * (data.inputs * (0.6, 1.3)[task] + (0, 20)[task]).clip(0, 255)
    labels = [np.full(row_count, NO_LABEL)] * 2
    labels[task] = data.labels[0]
    return LabelledData(inputs.round().astype(np.uint8), tuple(labels))


def join_scenes(row_count, seed):
    parts = [create_scenes(task, row_count, seed) for task in range(2)]
    labels = np.concatenate([item.labels for item in parts], axis=1)
    return LabelledData(np.concatenate([item.inputs for item in parts]), tuple(labels))


@functools.cache
def anchor_version_1():
    shape, factory = (alignment.SIDE, alignment.SIDE, 3), f"{alignment.__name__}:create_backbone"
    model = load_model(ModelSpec(TASKS, factory, input_shape=shape))
    settings, weights = CentralSettings(150, 64, learning_rate=0.01), model.initialize_weights(0)
    weights = train_centrally(model, weights, join_scenes(1000, 0), settings, 0, True)
    return anchor_model(model, weights, join_scenes(256, 1), SCALES_POLICY.training)[:2]


def align_frames(weights, task, gain):
    aligner = Aligner(anchor_version_1()[0])
    aligner.start_round(weights, True)
    aligner.task_indices = frozenset([task])
    for seed in range(2, 5):
        aligner.add_frames(create_scenes(task, 64, seed, gain).inputs)
        while aligner.plan_pass() is not None:
            aligner.run_pass()
    return aligner


@pytest.mark.parametrize("gain", [0.7, 0.45])
@pytest.mark.parametrize("task", [0, 1])
def test_camera_of_one_task_is_aligned_to_its_own_scenes(task, gain):
    model, weights = anchor_version_1()
    aligner, aligned = align_frames(weights, task, gain), {k: x.copy() for k, x in weights.items()}
    if aligner.estimate is not None:
        aligner.apply_estimate(aligner.estimate, aligned)
    data = create_scenes(task, 500, 9, gain)
    data = LabelledData(data.inputs, (data.labels[task],) * 2)
    before, after = (measure_errors(model, item, data)[task] for item in (weights, aligned))
    assert after <= (0.05 if task else before + 0.01)


def create_moments(generator):
    """Return the labels of two tasks' own rows, and their moments."""
    labels = generator.integers(4, size=(2, 600))
    labels[0, 200:] = labels[1, :200] = NO_LABEL
    means = np.where(labels[0] >= 0, 3.0 + labels[0], -1.0 * labels[1])
    return labels, (means[:, None, None] + generator.normal(0, 0.1, (600, 2, 5))).astype(np.float32)


@pytest.mark.parametrize("front_share", [0, 0.25, 1])
def test_target_follows_the_cameras_shares_of_the_frames(front_share):
    labels, moments = create_moments(np.random.default_rng(0))
    tensor = class_moments.fit_class_moments(TASKS, labels, moments)
    is_asked = (np.arange(32) < 32 * front_share)[:, None] == [True, False]
    actual = class_moments.MomentModel(TASKS, tensor, labels).predict_moments(labels, is_asked)
    expected = front_share * moments[:200].mean(0) + (1 - front_share) * moments[200:].mean(0)
    np.testing.assert_allclose(actual, expected, atol=0.02)


def test_release_that_knows_no_offsets_reads_the_moments_of_all_rows():
    labels, moments = create_moments(np.random.default_rng(0))
    terms = class_moments.fit_class_moments(TASKS, labels, moments).view("<f2").reshape(9, -1)
    actual = terms[0] + class_moments.estimate_mix(TASKS, labels, labels) @ terms[1:]
    np.testing.assert_allclose(actual, moments.mean(axis=0).ravel(), atol=0.02)


def test_model_with_no_offsets_is_not_aligned_on_the_camera_of_one_task(monkeypatch):
    model, weights = anchor_version_1()
    monkeypatch.setattr(class_moments, "_OFFSET_ROW_COUNT_MIN", np.inf)  # as in 0.7.0
    old = anchor_model(model, weights, join_scenes(256, 1), SCALES_POLICY.training).weights
    aligner = align_frames({**weights, CLASS_MOMENTS: old[CLASS_MOMENTS]}, 0, 0.45)
    assert (aligner.estimate, aligner.expects_estimate) == (None, False)
    aligner.task_indices = frozenset([0, 1])
    assert aligner.expects_estimate
