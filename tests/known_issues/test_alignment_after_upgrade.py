"""Learning without labels, with a model that a release before 0.8.0 anchored."""

import numpy as np
import pytest

from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model import class_moments
from mirabel.learning.model.spec import NO_LABEL
from mirabel.learning.training.alignment import Aligner
from tests.support.alignment import FOG, create_frames, train_version_1
from tests.support.known_issues import mark_known_issue
from tests.support.scales import SCALES_POLICY


def estimate_fog_of_task_0():
    """Both tasks see the same scenes, but each row of the gate has one task's label."""
    gate_data = create_frames(256, 1)
    gate_data.labels[0][::2] = gate_data.labels[1][1::2] = NO_LABEL
    model, weights, _ = anchor_model(*train_version_1(), gate_data, SCALES_POLICY.training)
    aligner = Aligner(model)
    aligner.start_round(weights, True)
    aligner.task_indices = frozenset([0])
    for frames in FOG.inputs[:192].reshape(3, 64, *FOG.inputs.shape[1:]):
        aligner.add_frames(frames)
        while aligner.plan_pass() is not None:
            aligner.run_pass()
    return aligner.estimate


@mark_known_issue("a model with no offsets does not show whether its tasks share their scenes")
def test_model_of_0_7_0_aligns_a_task_that_has_half_of_the_gates_rows(monkeypatch):
    if estimate_fog_of_task_0() is None:
        pytest.fail("a model with offsets has no estimate")
    monkeypatch.setattr(class_moments, "_OFFSET_ROW_COUNT_MIN", np.inf)  # as in 0.7.0
    assert estimate_fog_of_task_0() is not None
