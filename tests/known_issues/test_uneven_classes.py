"""What the protection against few classes costs cameras whose classes are only uneven."""

import numpy as np

from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.training.crowds import may_lose_answers
from tests.support.alignment import ALARM, FOG, Fleet, create_frames
from tests.support.known_issues import mark_known_issue
from tests.support.scales import list_examples, measure_errors


@mark_known_issue("the dominant class must gain by 2.5 standard errors, whatever the others gain")
def test_alignment_that_keeps_a_dominant_class_and_gains_the_others_is_uploaded():
    rows = np.arange(192)
    labels = np.where(rows < 120, 0, rows % 9 + 1)
    stable = np.where((rows < 6) | (rows >= 120), 1, 0)
    aligned = np.where((rows >= 6) & (rows < 12), 1, labels)
    arrays = (item[None] for item in (stable, aligned, rows % 10))
    assert not may_lose_answers([TaskSpec("task", 10)], *arrays)


@mark_known_issue("labels that lack a class wait a round, and then keep the stable statistics")
def test_labels_of_three_classes_in_four_learn_a_drift_in_one_round():
    fleet, updates = Fleet(3), {}
    for index, learner in enumerate(fleet.learners):
        data = create_frames(260, index, has_fog=True)
        learner.start_round(fleet.base.weights[STABLE], fleet.base.version, STABLE)
        learner.set_focus(ALARM._replace(drifted_cameras=()))
        learner.add_examples(list_examples(data.select_rows(data.labels[0] < 3)), 1.0)
        while step := learner.plan_step(1.0):
            learner.run_step(step)
        updates[str(index)] = learner.build_update()
    fleet.close_round(updates)
    weights = fleet.base.weights[max(fleet.base.weights)]
    assert measure_errors(fleet.model, weights, FOG.select_rows(FOG.labels[0] < 3)).max() < 0.1
