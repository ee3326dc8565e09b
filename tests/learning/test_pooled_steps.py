"""Labels that are spread thinly over boxes, from their steps to the committed variant."""

import numpy as np
import pytest

from mirabel.learning.aggregation.merging import compute_length_factors
from mirabel.learning.aggregation.statistics_privacy import fold_statistics
from mirabel.learning.exchange.updates import (
    decode_update,
    inspect_update,
    replace_record,
    scale_update,
)
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model import scales
from tests.support.alignment import ALARM, FOG, ON_VARIANT, Fleet, anchor_version_1, create_frames
from tests.support.scales import list_examples, measure_errors


def create_tinted_frames(row_count, seed):
    """The fog's variant takes most untinted frames of these for tinted frames."""
    data = create_frames(row_count, seed, has_fog=True)
    data.inputs[..., 0] += 3
    return data


def create_fleet(box_count):
    fleet = Fleet(box_count)
    fleet.close_round({str(index): fleet.train_box(index) for index in range(3)})
    return fleet


def train_boxes(fleet, data, box_count):
    updates = {}
    for index, rows in enumerate(np.array_split(np.arange(len(data)), box_count)):
        learner = fleet.learners[index]
        learner.start_round(fleet.base.weights[1], fleet.base.version, 1)
        learner.set_focus(ON_VARIANT)
        learner.add_examples(list_examples(data.select_rows(rows)), 1.0)
        while step := learner.plan_step(1.0):
            learner.run_step(step)
        updates[str(index)] = learner.build_update()
    return updates


def measure_step(fleet, updates):
    before = fleet.model.flatten_parameters(fleet.base.weights[1])
    assert fleet.close_round(updates).counted.keys() == updates.keys()
    return fleet.model.flatten_parameters(fleet.base.weights[1]) - before


@pytest.mark.parametrize("box_count", [3, 48])
def test_labels_teach_the_variant_however_they_are_spread(box_count):
    fleet, test_data = create_fleet(box_count), create_tinted_frames(400, 0)
    before = measure_errors(fleet.model, fleet.base.weights[1], test_data)
    for seed in (1, 2):
        measure_step(fleet, train_boxes(fleet, create_tinted_frames(48, seed), box_count))
    after = measure_errors(fleet.model, fleet.base.weights[1], test_data)
    assert after.mean() < before.mean() / 2


def test_step_grows_with_the_boxes_that_have_one_label_each():
    norms = []
    for box_count in (6, 48):
        fleet = create_fleet(box_count)
        updates = train_boxes(fleet, create_tinted_frames(box_count, 1), box_count)
        norms.append(np.linalg.norm(measure_step(fleet, updates)))
    assert norms[1] > 1.3 * norms[0] > 0


def test_labels_overrule_the_alignment_of_other_boxes():
    fleet = create_fleet(6)
    statistics = fleet.base.weights[1][scales.RUNNING_MEAN]
    result = fleet.run_round([2, 2, 2, 0, 0, 0], has_wrong_labels=True)
    assert [item.weight > 0 for item in result.counted.values()] == [True] * 3 + [False] * 3
    assert np.array_equal(fleet.base.weights[1][scales.RUNNING_MEAN], statistics)


@pytest.mark.parametrize("claim", ["length", "count"])
def test_one_box_cannot_make_up_the_step(claim):
    steps = []
    for is_faulty in (False, True):
        fleet = create_fleet(24)
        updates = train_boxes(fleet, create_tinted_frames(48, 1), 24)
        key = max(updates, key=lambda x: np.abs(decode_update(fleet.model, updates[x])[1]).sum())
        if is_faulty:
            updates[key] = scale_update(fleet.model, updates[key], -1000)
            if claim == "count":
                updates[key] = replace_record(updates[key], example_counts=(10**6, 10**6))
        steps.append(measure_step(fleet, updates))
    assert np.linalg.norm(steps[1] - steps[0]) < 0.5 * np.linalg.norm(steps[0])


def test_labels_found_a_variant_if_there_is_nothing_to_align():
    fleet = Fleet(24)
    assert not fleet.run_round([1] * 24, frames=FOG.inputs[:0]).counted  # more may follow
    for _ in range(6):
        fleet.run_round([1] * 24, frames=FOG.inputs[:0])
    assert fleet.measure_error(1) < 0.2 < 0.5 < fleet.measure_error(STABLE)


@pytest.mark.parametrize("label_counts", [[400, 2, 2, 0, 0], [400, 400, 2, 0]])
def test_overruled_alignments_do_not_hide_the_statistics_of_a_labelled_box(label_counts):
    fleet = create_fleet(len(label_counts))
    statistics = fleet.base.weights[1][scales.RUNNING_MEAN]
    result = fleet.run_round(label_counts, has_wrong_labels=True)
    assert np.array_equal(fleet.base.weights[1][scales.RUNNING_MEAN], statistics)
    assert result.rejected["0"] == "too_few_contributors"


@pytest.mark.parametrize("counts", [[400, 400, 100], [400, 100, 100], [400, 400, 100, 100]])
def test_few_boxes_that_train_in_both_ways_count_and_publish_no_statistics(counts):
    fleet, test_data, updates = create_fleet(len(counts)), create_tinted_frames(400, 0), {}
    before = fleet.base.weights[1]
    for index, count in enumerate(counts):
        learner = fleet.learners[index]
        learner.start_round(before, fleet.base.version, 1)
        learner.set_focus(ON_VARIANT)
        learner.add_examples(list_examples(create_tinted_frames(count, index + 1)), 1.0)
        for _ in range(40):
            learner.run_step(learner.plan_step(1.0))
        updates[str(index)] = learner.build_update()
        summary = inspect_update(fleet.model, updates[str(index)])
        assert (summary.statistics_norm > 0) == (count == 400)
    assert fleet.close_round(updates).counted.keys() == updates.keys()
    after = fleet.base.weights[1]
    assert all(np.array_equal(before[name], after[name]) for name in scales.STATISTIC_LIMITS)
    errors = [measure_errors(fleet.model, item, test_data).mean() for item in (before, after)]
    assert errors[1] < errors[0] / 2


@pytest.mark.parametrize("seed", range(3))
def test_folded_statistics_give_the_same_outputs(seed):
    model, weights = anchor_version_1()
    start, step = np.random.default_rng(seed).normal(0, 0.2, (2, model.parameter_count))
    parent = model.replace_parameters(weights, model.flatten_parameters(weights) + start)
    fold_statistics(model, parent, folded := step.copy())
    merged = []
    for item in (step, folded):
        moved = model.view_parameters(model.flatten_parameters(parent) + item)
        merged.append(scales.merge_statistics(*(moved[name] for name in scales.PARAMETER_NAMES)))
    assert np.allclose(*merged, atol=1e-5)
    assert not any(model.view_parameters(folded)[name].any() for name in scales.STATISTIC_LIMITS)


def test_one_box_cannot_make_up_a_folded_step():
    model = anchor_version_1()[0]
    steps = [np.zeros(model.parameter_count, np.float32) for _ in range(3)]
    for index, step in enumerate(steps):
        model.view_parameters(step)[scales.GAIN][index] = 1
    model.view_parameters(steps[0])[scales.RUNNING_MEAN][0] = 10
    assert compute_length_factors(model, steps, is_one_part=True) == pytest.approx(
        [0.2, 1, 1], 0.01
    )


def test_return_to_the_stable_scales_does_not_hide_the_step_of_a_labelled_box():
    fleet = create_fleet(5)
    fleet.run_round([400] * 3, has_wrong_labels=True)
    updates = {str(i): fleet.train_box(i, focus=ALARM) for i in (3, 4)}
    updates["0"] = fleet.train_box(0, label_count=400, focus=ALARM, has_wrong_labels=True)
    assert fleet.close_round(updates).rejected == {"0": "too_few_contributors"}


def test_short_pooled_steps_limit_a_long_step_that_they_make_public():
    fleet = create_fleet(5)
    updates = {
        str(index): fleet.train_box(index, label_count=count, has_wrong_labels=True)
        for index, count in enumerate([400, 2, 2, 0, 0])
    }
    updates = {
        key: replace_record(x, variant=STABLE, drift_scores=(20, 20)) for key, x in updates.items()
    }
    assert fleet.close_round(updates).counted.keys() == updates.keys()
    own = fleet.model.view_parameters(decode_update(fleet.model, updates["0"])[1])[scales.GAIN]
    step = fleet.base.weights[2][scales.GAIN]
    assert own @ step < 0.95 * np.linalg.norm(own) * np.linalg.norm(step)


@pytest.mark.parametrize(
    ("batch_count", "interval_s", "expected"), [(1, 0, "fit"), (4, 20, "fit"), (4, 2, "labels")]
)
def test_only_a_stream_of_labels_replaces_a_variants_statistics_early(
    batch_count, interval_s, expected
):
    fleet, data = create_fleet(3), create_tinted_frames(72, 1)
    learner = fleet.learners[0]
    learner.start_round(fleet.base.weights[1], fleet.base.version, 1)
    learner.set_focus(ON_VARIANT)
    for index, rows in enumerate(np.array_split(np.arange(72), batch_count)):
        now_s = 1.0 + index * interval_s
        learner.add_examples(list_examples(data.select_rows(rows)), now_s)
    learner.run_step(step := learner.plan_step(now_s))
    summary = inspect_update(fleet.model, learner.build_update())
    assert (step.kind, summary.statistics_norm == 0) == (expected, expected == "fit")
    *_, snapshot, fraction = learner.get_progress()
    base = fleet.model.flatten_parameters(fleet.base.weights[1])
    delta = decode_update(fleet.model, learner.build_update())[1]
    assert np.linalg.norm(fraction * (snapshot - base) - delta) < 0.2 * np.linalg.norm(delta)


def start_statistics_after_fit():
    """Return a learner after its first step with batch statistics, and its update before that."""
    fleet, data = create_fleet(3), create_tinted_frames(400, 1)
    learner = fleet.learners[0]
    learner.start_round(fleet.base.weights[1], fleet.base.version, 1)
    learner.set_focus(ON_VARIANT)
    learner.add_examples(list_examples(data.select_rows(np.arange(200))), 1.0)
    for _ in range(32):
        learner.run_step(learner.plan_step(1.0))
    learner.add_examples(list_examples(data.select_rows(np.arange(200, 400))), 2.0)
    step, progress = learner.plan_step(2.0), learner.get_progress()
    assert (step.kind, progress.record.is_pooled) == ("labels", True)
    fit = (learner.build_update(), progress.used_labels)
    learner.run_step(step)
    return fleet.model, learner, fit


def test_fit_remains_the_update_until_32_steps_with_batch_statistics_have_replaced_it():
    model, learner, fit = start_statistics_after_fit()
    for _ in range(31):
        assert (learner.build_update(), learner.get_progress().used_labels) == fit
        learner.run_step(learner.plan_step(2.0))
    summary = inspect_update(model, learner.build_update())
    assert summary.statistics_norm > 0
    assert (summary.record.step_count, summary.record.is_pooled) == (32, False)


def test_new_onset_discards_a_replaced_fit():
    model, learner, _ = start_statistics_after_fit()
    learner.set_focus(ON_VARIANT._replace(onsets_s=(3.0,) * model.task_count))
    assert learner.build_update() is None


def compute_update(fleet, focus, frame_count, step_count):
    learner, variant = fleet.learners[0], max(fleet.base.weights)
    learner.start_round(fleet.base.weights[variant], fleet.base.version, variant)
    learner.set_focus(focus)
    learner.add_examples(list_examples(create_frames(frame_count, 1, has_fog=True)), 1.0)
    for _ in range(step_count):
        learner.run_step(learner.plan_step(1.0))
    return decode_update(fleet.model, learner.build_update())[1]


@pytest.mark.parametrize(("frame_count", "step_count"), [(200, 4), (400, 1)], ids=["fit", "stream"])
def test_few_steps_change_a_variant_little(frame_count, step_count):
    """Adam's first steps have their full length, although their direction is mostly noise."""
    short, long = (
        np.linalg.norm(compute_update(create_fleet(3), ON_VARIANT, frame_count, count))
        for count in (step_count, 32)
    )
    assert 0 < short < 0.2 * long


def test_one_step_gives_a_new_variant_its_whole_statistics():
    means = []
    for step_count in (1, 32):
        fleet = Fleet(1)
        update = compute_update(fleet, ALARM, 400, step_count)
        means.append(fleet.model.view_parameters(update)[scales.RUNNING_MEAN])
    assert np.linalg.norm(means[0]) > 0.8 * np.linalg.norm(means[1])
