"""Cameras and labels that have one class."""

import numpy as np
import pytest

from mirabel.learning.training import alignment
from tests.support.alignment import Fleet, anchor_version_1, create_frames
from tests.support.known_issues import mark_known_issue
from tests.support.scales import measure_errors


def create_fog_of_one_texture(seed):
    data = create_frames(768, seed, has_fog=True)
    return data.select_rows((data.labels[0] == 2).nonzero()[0][:64])


@mark_known_issue("an alignment whose answers have one class is not uploaded")
def test_cameras_that_see_one_class_found_a_variant_that_gains_20_points():
    fleet, data = Fleet(3), create_fog_of_one_texture(9)
    updates = {str(i): fleet.train_box(i, create_fog_of_one_texture(i).inputs) for i in range(3)}
    if any(updates.values()):
        fleet.close_round(updates)
    errors = [measure_errors(fleet.model, item, data)[0] for item in fleet.base.weights.values()]
    assert min(errors) <= errors[0] - 0.2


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


@mark_known_issue("only the aligned answers decide whether a class dominates")
def test_alignment_that_loses_more_of_a_dominant_class_is_also_withheld():
    if estimate_mild_drift(aligned_count=20) is not None:
        pytest.fail("an alignment that loses 4 of 24 answers of a dominant class has an estimate")
    assert estimate_mild_drift(aligned_count=16) is None
