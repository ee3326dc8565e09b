import dataclasses
import tracemalloc

import msgspec
import numpy as np
import pytest

from mirabel.learning.exchange.updates import decode_update
from mirabel.learning.model.model import load_model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.learner import LocalLearner
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.store import ExampleStore
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from tests.support.learning import create_data, load_small_model, serve_examples

MODEL = load_small_model()
WEIGHTS = MODEL.deserialize(MODEL.serialize(MODEL.initialize_weights(0)))


def create_examples(count, task_index=0, seed=0):
    return serve_examples(MODEL, WEIGHTS, create_data(count, seed), task_index)


def create_learner(policy_name="dpp", overrides=None, example_count=100):
    learner = LocalLearner(MODEL, get_policy(policy_name, overrides), ComputeCosts(), seed=0)
    learner.start_round(WEIGHTS, 1)
    learner.add_examples(create_examples(example_count), 0.0)
    return learner


def run_steps(learner, now_s=1.0, count_max=1000):
    steps = []
    while len(steps) < count_max and (step := learner.plan_step(now_s)):
        learner.run_step(step)
        steps.append(step)
    return steps


def test_an_update_is_deterministic_and_building_it_has_no_side_effect():
    first, second = create_learner(), create_learner()
    run_steps(first, count_max=5)
    checkpoint = first.build_update()
    for learner in (first, second):
        run_steps(learner)
    assert first.build_update() == second.build_update() != checkpoint


@pytest.mark.parametrize(
    ("key", "ratio"), [("whitening.amplification", 1.4), ("extrapolation", 1.02)]
)
def test_the_uploaded_update_is_amplified_and_extrapolated(key, ratio):
    norms = []
    for overrides in ({f"training.{key}": 0}, {}):
        run_steps(learner := create_learner(overrides=overrides))
        norms.append(np.linalg.norm(decode_update(MODEL, learner.build_update())[1]))
    assert norms[1] > ratio * norms[0]


def test_plain_steps_cost_the_list_price_and_whitened_steps_more():
    for policy_name, has_surcharge in (("lazy-fedavg", False), ("dpp", True)):
        for step in run_steps(create_learner(policy_name))[1:]:
            surcharge = step.units - (2 + 3 * len(step.batch.labels))
            assert surcharge > 0 if has_surcharge else surcharge == 0


def test_training_stops_after_its_epochs_and_resumes_with_new_labels():
    learner = create_learner(overrides={"training.epoch_count_max": 3, "training.batch_size": 10})
    assert len(run_steps(learner)) == 30
    learner.add_examples(create_examples(10, seed=1), 2.0)
    assert len(run_steps(learner, now_s=3.0)) == 3


@pytest.mark.parametrize(
    ("policy_name", "example_count", "now_s"), [("dpp", 0, 1), ("frozen", 99, 1)]
)
def test_without_training_no_update_is_built(policy_name, example_count, now_s):
    learner = create_learner(policy_name, example_count=example_count)
    assert run_steps(learner, now_s) == []
    assert learner.build_update() is None


@pytest.mark.parametrize(("used_position", "step_count"), [(0, 20), (102, 0)])
def test_old_labels_are_trained_on_again_unless_they_are_used_up(used_position, step_count):
    learner = create_learner(example_count=102)
    assert len(run_steps(learner)) == 20
    learner.start_round(WEIGHTS, 2, UsedLabels(used_position))
    assert len(run_steps(learner, now_s=5000.0)) == step_count


def test_one_step_does_not_use_up_a_drifts_batch_of_labels():
    learner = create_learner(example_count=0)
    learner.discard_examples(0, 0.0)
    learner.add_examples(create_examples(67), 0.5)
    records = []
    for step_count_max in (1, 1000, 1000):
        run_steps(learner, count_max=step_count_max)
        if progress := learner.get_progress():
            records.append(progress.record)
        learner.start_round(WEIGHTS, 2)
    first, second = records
    assert first.example_counts[0] + second.example_counts[0] == 67
    assert second.step_count > 100


def test_a_box_with_no_wrong_answer_sends_its_counts_and_no_change():
    examples = create_examples(300)
    correct = examples.select_rows(~examples.is_wrong)
    learner = create_learner(example_count=0)
    learner.add_examples(correct, 0.0)
    assert run_steps(learner)
    payload = learner.build_update()
    record, delta = decode_update(MODEL, payload)
    assert record.example_counts == (len(correct), 0, 0)
    assert not delta.any()
    assert len(payload) < 200


def test_labels_after_the_last_step_count_in_the_next_round():
    learner = create_learner()
    run_steps(learner)
    learner.add_examples(create_examples(30, task_index=1), 110.0)
    assert decode_update(MODEL, learner.build_update())[0].example_counts == (100, 0, 0)
    learner.start_round(WEIGHTS, 2)
    run_steps(learner, now_s=121.0)
    assert decode_update(MODEL, learner.build_update())[0].example_counts == (0, 30, 0)


def test_an_update_after_a_rollback_holds_nothing_of_the_discarded_update():
    learner = create_learner("lazy-fedavg", {"training.replay_fraction": 0})
    run_steps(learner)
    assert decode_update(MODEL, learner.build_update())[1].any()
    learner.start_round(WEIGHTS, 3)
    learner.add_examples(create_examples(30, task_index=1, seed=1), 500.0)
    assert run_steps(learner, now_s=501.0)
    # Only the discarded update trained the first task's head.
    heads = MODEL.view_parameters(decode_update(MODEL, learner.build_update())[1])["heads.weight"]
    assert heads[:, MODEL.head_slices[1]].any()
    assert not heads[:, MODEL.head_slices[0]].any()


@pytest.mark.parametrize(
    ("demand_per_s", "label_fractions"),
    [((300.0, 100.0, 0.0), ()), ((300.0, 10.0, 0.0), (0.02, 0.2, 0.0))],
)
def test_tasks_are_sampled_by_weight_whatever_their_label_rates(demand_per_s, label_fractions):
    learner = create_learner(overrides={"training.replay_fraction": 0}, example_count=600)
    learner.add_examples(create_examples(200, task_index=1), 0.0)
    learner.set_guidance(TaskGuidance((0.45, 0.45, 0.1), demand_per_s, label_fractions))
    tasks = np.concatenate([step.batch.task_indices for step in run_steps(learner)])
    assert np.mean(tasks == 1) == pytest.approx(0.5, abs=0.04)


def test_a_surge_neither_grows_the_store_nor_displaces_what_came_before():
    settings = get_policy("dpp", {"training.store_bytes_max": 48 * 900}).training
    store, before = (
        ExampleStore(MODEL, settings, OperationCounter(), seed=0),
        create_examples(1, task_index=1),
    )
    for now_s in range(0, 180, 2):
        store.add_examples(before, now_s)
    surge = create_examples(700)
    for now_s in range(180, 600, 2):
        store.add_examples(surge, now_s)
    slots = store.find_recent_slots(600)
    assert len(slots) == 600
    batches = [store.draw_batch(slots, np.ones(3, np.float32), 600) for _ in range(200)]
    old_share = np.mean([batch.task_indices == 1 for batch in batches])
    assert settings.replay_fraction / 2 < old_share < settings.replay_fraction


def test_expired_examples_free_their_memory_and_recent_ones_stay():
    settings = get_policy("dpp", {"training.replay_fraction": 0}).training
    store, old = ExampleStore(MODEL, settings, OperationCounter(), seed=0), create_examples(2000)
    recent = create_examples(1, seed=1)
    tracemalloc.start()
    try:
        store.add_examples(old, 0.0)
        full_bytes = tracemalloc.get_traced_memory()[0]
        store.add_examples(recent, 1.0)
        store.add_examples(recent, settings.window_s)
        assert full_bytes - tracemalloc.get_traced_memory()[0] > old.inputs.nbytes
    finally:
        tracemalloc.stop()
    slots = store.find_recent_slots(settings.window_s)
    batch = store.draw_batch(slots, np.ones(3, np.float32), settings.window_s)
    np.testing.assert_array_equal(batch.inputs, recent.inputs.repeat(2, axis=0))


def test_labels_of_one_frame_share_its_memory():
    def measure_bytes(rows):
        store = ExampleStore(MODEL, get_policy("dpp").training, OperationCounter(), seed=0)
        examples = create_examples(1500).select_rows(rows)
        tracemalloc.start()
        try:
            store.add_examples(examples, 0.0)
            return tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()

    saved_bytes = measure_bytes(np.arange(1500)) - measure_bytes(np.arange(1500) // 3)
    assert saved_bytes > 1000 * MODEL.spec.input_bytes


@pytest.mark.parametrize(
    ("value", "outlier_count"), [(-9999, 1), (np.nan, 1), (3e38, 60), (-9999, 60)]
)
def test_outlying_frames_do_not_stop_later_training(value, outlier_count):
    model = load_model(msgspec.structs.replace(MODEL.spec, input_datatype="FP32"))
    weights = model.initialize_weights(0)

    def create_unit_examples(count, seed):
        data = create_data(count, seed)
        data = dataclasses.replace(data, inputs=(data.inputs / np.float32(36) - 3.5))
        return serve_examples(model, weights, data, 0)

    learner = LocalLearner(model, get_policy("dpp"), ComputeCosts(), seed=0)
    learner.start_round(weights, 1)
    first = create_unit_examples(60, 0)
    first.inputs[:outlier_count] = value
    learner.add_examples(first, 0.0)
    run_steps(learner)
    learner.start_round(weights, 2)
    learner.add_examples(create_unit_examples(600, 1), 200.0)
    run_steps(learner, now_s=201.0)
    _, delta = decode_update(model, learner.build_update())
    trained = model.replace_parameters(weights, model.flatten_parameters(weights) + delta)
    test = create_unit_examples(500, 2)
    probabilities = model.predict(trained, test.inputs, test.task_indices).probabilities
    assert np.mean(probabilities.argmax(axis=1) == test.labels) > 0.85


def test_a_dark_camera_does_not_make_another_camera_s_frames_outliers():
    model = load_model(msgspec.structs.replace(MODEL.spec, input_datatype="FP32"))
    weights = model.initialize_weights(0)
    learner = LocalLearner(model, get_policy("dpp"), ComputeCosts(), seed=0)
    learner.start_round(weights, 1)
    for task_index, scale in enumerate((1, 0.005)):
        data = create_data(40, task_index)
        data = dataclasses.replace(data, inputs=data.inputs * np.float32(scale / 255))
        learner.add_examples(serve_examples(model, weights, data, task_index), 0.0)
    assert {task for step in run_steps(learner) for task in step.batch.task_indices} == {0, 1}


def test_the_first_adam_step_of_each_round_moves_a_parameter_by_the_learning_rate():
    overrides = {
        "training.optimizer": "adam",
        "training.learning_rate": 0.001,
        "codec.update_bits": 32,
    }
    learner = create_learner("lazy-fedavg", overrides)
    for version in (1, 2):
        learner.start_round(WEIGHTS, version)
        learner.add_examples(create_examples(1), 0.0)
        run_steps(learner, count_max=1)
        _, delta = decode_update(MODEL, learner.build_update())
        assert np.quantile(abs(delta[abs(delta) > 1e-5]), [0.05, 1]) == pytest.approx(1e-3, 0.01)
        assert run_steps(learner, count_max=5)[0].units > 2 + 3 * 8


def test_discarded_examples_are_neither_trained_on_nor_replayed():
    learner = create_learner()
    learner.add_examples(create_examples(100, task_index=1), 0.0)
    learner.add_examples(create_examples(1, seed=1), 5.0)
    learner.discard_examples(0, before_s=5.0)
    batches = [step.batch for step in run_steps(learner, now_s=6.0)]
    inputs = np.concatenate([batch.inputs[batch.task_indices == 0] for batch in batches])
    assert len(inputs) > 0
    assert (inputs == create_examples(1, seed=1).inputs).all()


def test_a_drifted_task_gets_more_epochs_and_its_old_examples_resemble_the_new_ones():
    learner, old = create_learner(example_count=0), create_examples(16)
    learner.add_examples(old, 0.0)
    learner.discard_examples(0, before_s=1.0)
    new = create_examples(20, seed=1)
    new = dataclasses.replace(new, inputs=new.inputs // 4)
    learner.add_examples(new, 2.0)
    batches = [step.batch for step in run_steps(learner, now_s=3.0)]
    assert len(batches) > 80
    inputs = np.concatenate([batch.inputs for batch in batches]).reshape(-1, 48)
    labels = np.concatenate([batch.labels for batch in batches])
    is_restyled = ~(inputs[:, None] == new.inputs.reshape(-1, 48)).all(axis=2).any(axis=1)
    restyled = inputs[is_restyled]
    assert 0.2 < is_restyled.mean() < 0.4
    assert restyled.mean(axis=0) == pytest.approx(new.inputs.mean(axis=0).ravel(), abs=2)
    assert restyled.var(axis=0).sum() == pytest.approx(new.inputs.var(axis=0).sum(), rel=0.2)
    old_rows = old.inputs.reshape(-1, 48) - old.inputs.mean(axis=0).ravel()
    distances = np.square(4 * (restyled - restyled.mean(axis=0))[:, None] - old_rows).sum(axis=2)
    assert labels[is_restyled].tolist() == old.labels[distances.argmin(axis=1)].tolist()


def test_a_new_example_does_not_fill_every_batch_until_it_has_caught_up():
    learner = create_learner("lazy-fedavg", {"training.epoch_count_max": 30}, example_count=80)
    run_steps(learner)
    learner.add_examples(create_examples(8, task_index=1), 2.0)
    tasks = np.array([step.batch.task_indices for step in run_steps(learner, now_s=3.0)])
    assert tasks[0].mean() > 0.7
    assert tasks[10:].mean() < 0.2


def test_old_examples_are_not_used_when_only_the_labels_have_changed():
    learner = create_learner(example_count=0)
    learner.add_examples(create_examples(16), 0.0)
    learner.discard_examples(0, before_s=1.0)
    new = create_examples(20, seed=1)
    learner.add_examples(dataclasses.replace(new, labels=(new.labels + 1) % 4), 2.0)
    inputs = np.concatenate([step.batch.inputs for step in run_steps(learner, now_s=3.0)])
    assert {row.tobytes() for row in inputs} == {row.tobytes() for row in new.inputs}


def test_a_drifted_task_keeps_its_examples_past_the_window_and_a_surge_gets_few_extra_epochs():
    learner, first = create_learner(example_count=10), create_examples(10, seed=1)
    learner.discard_examples(0, before_s=1.0)
    learner.add_examples(first, 100.0)
    learner.add_examples(create_examples(800, seed=2), 300.0)
    batches = [step.batch for step in run_steps(learner, now_s=301.0)]
    assert 300 < len(batches) < 450
    assert sum(first.inputs[0].tobytes() in batch.inputs.tobytes() for batch in batches) >= 2


def test_a_box_that_starts_in_a_drift_gets_the_extra_epochs_too():
    learner = create_learner(example_count=0)
    learner.discard_examples(0, before_s=1.0)
    learner.add_examples(create_examples(20), 1.0)
    assert len(run_steps(learner, now_s=2.0)) > 50
