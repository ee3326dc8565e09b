"""Cameras and labels that have one class."""

from tests.support.alignment import Fleet, create_frames, create_noisy_fog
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


def create_fog_of_one_tint(row_count, seed):
    data = create_noisy_fog(8 * row_count, seed)
    return data.select_rows((data.labels[1] == 1).nonzero()[0][:row_count])


@mark_known_issue("a crowd that the drift favours has the answers of a mixed camera")
def test_alignment_that_loses_a_crowd_in_a_severe_drift_is_withheld():
    fleet, data = Fleet(3), create_fog_of_one_tint(200, 9)
    updates = {str(i): fleet.train_box(i, create_fog_of_one_tint(128, i).inputs) for i in range(3)}
    if any(updates.values()):
        fleet.close_round(updates)
    errors = [measure_errors(fleet.model, item, data)[1] for item in fleet.base.weights.values()]
    assert max(errors) <= errors[0] + 0.01
