import numpy as np
import pytest

from mirabel.learning.aggregation.aggregation import apply_step, propose_steps
from mirabel.learning.aggregation.weighting import compute_model_norm, weight_updates
from mirabel.learning.exchange.updates import (
    InvalidUpdateError,
    TrainingRecord,
    decode_update,
    encode_update,
    inspect_update,
)
from mirabel.learning.model import scales
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.heads import TaskHeads
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.learner import LocalLearner
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.optimizer import create_optimizer
from mirabel.learning.training.rebalancing import compute_frame_weights
from mirabel.learning.training.scale_gradients import ScaleGradients
from mirabel.learning.training.store import ExampleStore
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from tests.support.scales import (
    SCALES_POLICY,
    TASKS,
    anchor_version_1,
    create_frames,
    create_learner,
    list_examples,
    measure_errors,
    run_steps,
    train_version_1,
)

RECORD = TrainingRecord((10, 10, 10), (5, 5, 5), (0.3, 0.3, 0.3), 5)


def commit_updates(model, weights, payloads, policy=SCALES_POLICY):
    summaries = [inspect_update(model, payload) for payload in payloads]
    weighting = weight_updates(policy, summaries, compute_model_norm(model, weights))
    total = weighting.coefficients @ [decode_update(model, payload)[1] for payload in payloads]
    step = next(propose_steps(model, policy, total.astype(np.float32), weighting.effective_count))
    return apply_step(model, policy, weights, step)[0]


def test_every_kind_of_task_recovers_in_two_rounds_with_counts_up_to_50():
    model, weights = anchor_version_1()
    dark_frames = create_frames(500, 9, is_dark=True)
    clean_errors = measure_errors(model, weights, create_frames(500, 9))
    assert measure_errors(model, weights, dark_frames).min() > 0.5
    for seeds in ((2, 3, 4), (5, 6, 7)):
        streams = [create_frames(400, seed, is_dark=True) for seed in seeds]
        payloads = [run_steps(create_learner(model, weights, stream)) for stream in streams]
        weights = commit_updates(model, weights, payloads)
    errors = measure_errors(model, weights, dark_frames)
    assert (errors <= clean_errors + 0.03).all()


@pytest.mark.parametrize(("count", "lowest", "highest"), [(0, 0, 0), (3, 3, 3), (20, 16, 24)])
def test_the_interval_loss_pushes_a_count_toward_its_right_answers(count, lowest, highest):
    heads = TaskHeads((TaskSpec("count", kind="count"),))
    estimates = np.float32([[max(lowest - 1, 0)], [count], [highest + 1]])
    below, inside, above = heads.compute_interval_errors(
        estimates, np.full(3, count), np.zeros(3, np.intp)
    )[:, 0]
    assert abs(inside) < 0.1 * above
    assert above > 1  # the most that the Huber loss has
    assert below < -1 or count == 0


def test_empty_scenes_do_not_push_a_count_further_below_zero():
    heads, zeros = TaskHeads((TaskSpec("count", kind="count"),)), np.zeros(1, np.intp)
    assert not heads.compute_interval_errors(np.zeros((1, 1), np.float32), zeros, zeros).any()


def test_a_batch_has_each_frame_once_with_all_of_its_labels():
    model, weights = anchor_version_1()
    data = create_frames(40, 2)
    inputs, task_indices, labels, rows, _ = create_learner(model, weights, data).plan_step(0).batch
    assert 14 <= len(np.unique(inputs, axis=0)) == len(inputs) == len(labels) / 3 <= 16
    sources = [(data.inputs == frame).all(axis=(1, 2, 3)).argmax() for frame in inputs[rows]]
    assert (np.stack(data.labels)[task_indices, sources] == labels).all()


def test_an_alarm_of_one_task_discards_whole_frames():
    model, weights = anchor_version_1()
    learner = create_learner(model, weights, create_frames(100, 2))
    learner.add_examples(list_examples(create_frames(20, 3, is_dark=True)), 10.0)
    learner.discard_examples(0, 5.0)
    assert all(learner.plan_step(10.0).batch.inputs[..., 0].max() < 60 for _ in range(20))


def test_excluding_a_task_keeps_the_other_labels_of_its_frames():
    learner = create_learner(*anchor_version_1(), create_frames(100, 2))
    learner.discard_examples(1, np.inf)
    assert set(learner.plan_step(0.0).batch.task_indices) == {0, 2}


def test_an_alarm_restarts_the_round_so_that_one_step_gives_the_new_statistics():
    model, weights = anchor_version_1()
    dark_frames = create_frames(40, 3, is_dark=True)
    learner = create_learner(model, weights, create_frames(300, 2))
    run_steps(learner, 20)
    learner.add_examples(list_examples(dark_frames), 10.0)
    learner.discard_examples(0, 5.0)
    assert learner.build_update() is None
    learner.run_step(learner.plan_step(10.0))
    learner.discard_examples(0, 5.0)  # repeated with every job
    committed = commit_updates(model, weights, [learner.build_update()])
    assert measure_errors(model, committed, dark_frames)[0] < 0.2
    assert decode_update(model, learner.build_update())[0].weight_counts == (40, 40, 40)


def test_a_step_spends_the_credit_of_every_label_in_its_batch():
    model, weights = anchor_version_1()
    record, _ = decode_update(
        model, run_steps(create_learner(model, weights, create_frames(100, 2)))
    )
    assert 10 <= record.step_count <= 12  # 1.6 epochs of 100 frames, in batches of up to 16


def test_operations_are_counted_before_the_first_label(monkeypatch):
    """The count imports for seconds, which would outlast the early round after a first alarm."""
    model, _ = anchor_version_1()
    monkeypatch.delitem(vars(model.backbone), "multiply_add_count", raising=False)
    LocalLearner(model, SCALES_POLICY, ComputeCosts(), 0)
    assert "multiply_add_count" in vars(model.backbone)


def test_a_batch_replays_frames_that_are_older_than_the_window():
    policy = get_policy("dpp", {"training.parameters": "scales", "training.replay_fraction": 0.25})
    model, weights = anchor_version_1()
    learner = create_learner(model, weights, create_frames(100, 2, is_dark=True), policy)
    learner.start_round(weights, 2, UsedLabels(100 * model.task_count))
    learner.add_examples(list_examples(create_frames(100, 3)), 600.0)
    is_dark = learner.plan_step(600.0).batch.inputs[..., 0].max(axis=(1, 2)) < 60
    assert 1 <= is_dark.sum() <= 4


def test_a_task_whose_labels_are_all_discarded_earns_no_epochs_of_a_drift():
    store = ExampleStore(anchor_version_1()[0], SCALES_POLICY.training, OperationCounter(), 0)
    store.discard_examples(0, 5.0)
    store.discard_examples(1, np.inf)
    assert store.find_drifted_tasks(10.0).tolist() == [True, False, False]


def test_the_task_weights_are_the_loss_weights():
    model, weights = anchor_version_1()
    learner = create_learner(model, weights, create_frames(100, 2))
    learner.set_guidance(TaskGuidance((0.75, 0.25, 0.0), (10.0, 10.0, 10.0)))
    batch = learner.plan_step(0.0).batch
    assert batch.loss_weights == pytest.approx(
        np.array([2.25, 0.75, 0])[batch.task_indices], abs=1e-4
    )
    record, _ = decode_update(model, run_steps(learner, 1))
    assert record.task_weights == (0.75, 0.25, 0.0)
    network, unweighted = ScaleGradients(model, weights), batch._replace(loss_weights=None)
    actual, plain = (
        network.compute_gradients(item).gradients["heads.bias"] for item in (batch, unweighted)
    )
    assert actual == pytest.approx(plain * np.repeat([2.25, 0.75, 0], model.class_counts), abs=1e-4)


def test_rebalancing_restores_the_class_mix_of_every_kind_of_task():
    anchored = create_frames(256, 0)
    crowd = create_frames(4000, 1, kind_shares=[0.8, 0.1, 0.1])
    is_kept = (crowd.labels[1] > 25) & (crowd.labels[2] > 0) | (np.arange(len(crowd)) % 5 == 0)
    labels = np.stack(crowd.select_rows(is_kept).labels)
    weights = compute_frame_weights(TASKS, labels, np.stack(anchored.labels))
    for own, expected in zip(labels, anchored.labels, strict=True):
        gap = own.mean() - expected.mean()
        assert abs(np.average(own, weights=weights) - expected.mean()) < 0.3 * abs(gap)


def test_rebalancing_keeps_a_class_that_the_anchors_lack():
    weights = compute_frame_weights(TASKS[:1], np.array([[0] * 99 + [1]]), np.zeros((1, 256), int))
    assert weights[-1] > 0.3


@pytest.mark.parametrize(
    ("task", "labels", "anchor_labels"),
    [(TASKS[1], [49, 16], [50, 17]), (TASKS[2], [0b01, 0b11], [0b10, 0b11])],
    ids=["near counts", "sets of equal size"],
)
def test_rebalancing_groups_labels_that_have_many_values(task, labels, anchor_labels):
    own, anchored = np.repeat(labels, [80, 20])[None], np.repeat(anchor_labels, [25, 75])[None]
    assert compute_frame_weights([task], own, anchored)[:80].sum() == pytest.approx(25, abs=2)


def test_rebalancing_meets_the_mix_of_every_task_when_labels_are_correlated():
    own = np.repeat([[0, 0, 1, 1], [0, 1, 0, 1]], [700, 100, 100, 100], axis=1)
    anchored = np.repeat([[0, 1, 1], [0, 0, 1]], [64, 128, 64], axis=1)
    weights = compute_frame_weights([TASKS[0]] * 2, own, anchored)
    assert np.average(own, 1, weights) == pytest.approx(anchored.mean(1), abs=0.04)


def test_a_new_class_mix_is_not_taken_for_a_change_of_the_inputs():
    model, weights = anchor_version_1()
    skewed = create_frames(600, 2, kind_shares=[0.8, 0.1, 0.1])
    learner = create_learner(model, weights, skewed)
    batches = [learner.plan_step(0.0).batch for _ in range(30)]
    kinds = np.concatenate([batch.labels[batch.task_indices == 0] for batch in batches])
    assert np.mean(kinds == 0) < 0.45


def test_all_batches_have_nearly_the_same_mean_count():
    learner = create_learner(*anchor_version_1(), create_frames(600, 2))
    batches = [learner.plan_step(0.0).batch for _ in range(30)]
    # Independent draws of 16 would give 3.7.
    assert np.std([batch.labels[batch.task_indices == 1].mean() for batch in batches]) < 1


def create_faulty_frames(fault, noise):
    data = create_frames(400, 5)
    frame = data.inputs[0] if fault == "frozen frame" else np.full_like(data.inputs[0], 4)
    inputs = frame + np.random.default_rng(0).normal(0, noise, data.inputs.shape)
    return LabelledData(inputs.clip(0, 255).astype(np.uint8), data.labels)


@pytest.mark.parametrize("fault", ["covered lens", "frozen frame"])
@pytest.mark.parametrize("noise", [0, 3])
def test_a_faulty_camera_gives_no_update(fault, noise):
    model, weights = anchor_version_1()
    assert run_steps(create_learner(model, weights, create_faulty_frames(fault, noise))) is None


def create_update(model, **values):
    delta = np.full(model.parameter_count, 0.01, np.float32)
    for name, value in values.items():
        model.view_parameters(delta)[getattr(scales, name)][:] = value
    return encode_update(model, RECORD, delta)


@pytest.mark.parametrize("value", [np.nan, -np.inf, 10.0])
def test_an_update_with_impossible_statistics_is_invalid(value):
    model, _ = anchor_version_1()
    with pytest.raises(InvalidUpdateError, match=r"statistics\.log_deviation changes by"):
        inspect_update(model, create_update(model, RUNNING_LOG_DEVIATION=value))


@pytest.mark.parametrize(
    ("usual", "outlier"),
    [
        ({"RUNNING_MEAN": 2}, {"RUNNING_MEAN": 2, "GAIN": 1}),
        ({"GAIN": 2}, {"GAIN": 2, "RUNNING_MEAN": 1}),
    ],
)
def test_statistics_and_parameters_are_clipped_apart(usual, outlier):
    model, _ = anchor_version_1()
    summaries = [
        inspect_update(model, create_update(model, **item)) for item in (usual, usual, outlier)
    ]
    assert weight_updates(SCALES_POLICY, summaries, np.inf).notes == [None, None, "norm_clipped"]


def test_a_commit_takes_a_sole_update_whole_and_floors_the_deviations():
    model, weights = anchor_version_1()
    payload = create_update(model, GAIN=2, RUNNING_MEAN=2, RUNNING_LOG_DEVIATION=-8)
    committed = commit_updates(model, weights, [payload])
    assert committed[scales.GAIN] == pytest.approx(2, rel=0.1)
    assert committed[scales.RUNNING_MEAN] == pytest.approx(2, rel=0.1)
    assert np.exp(committed[scales.RUNNING_LOG_DEVIATION]) == pytest.approx(1 / 16, rel=0.3)


def test_fedavg_adam_trains_every_weight_and_averages_the_batch_statistics():
    policy = get_policy("fedavg-adam")
    model, weights = anchor_version_1(policy)
    assert model.parameter_shapes.keys() > train_version_1()[0].parameter_shapes.keys()
    payload = run_steps(create_learner(model, weights, create_frames(200, 2, True), policy), 10)
    delta = model.view_parameters(decode_update(model, payload)[1])
    committed = commit_updates(model, weights, [payload], policy)
    assert (committed["stem.weight"] != weights["stem.weight"]).any()
    # The server's learning rate of 1.5 does not apply to them.
    assert delta[scales.RUNNING_LOG_DEVIATION].max() < -0.5
    assert committed[scales.RUNNING_MEAN] == pytest.approx(delta[scales.RUNNING_MEAN], abs=0.05)


def test_fedavg_adam_has_one_learning_rate_for_every_weight():
    policy = get_policy("fedavg-adam", {"codec.update_bits": 32})
    model, weights = anchor_version_1(policy)
    payload = run_steps(create_learner(model, weights, create_frames(50, 2, True), policy), 1)
    delta = model.view_parameters(decode_update(model, payload)[1])
    for name in ("stem.weight", "heads.weight", scales.GAIN):
        assert np.abs(delta[name]).max() == pytest.approx(policy.training.learning_rate, rel=0.1)


def test_a_box_measures_statistics_only_on_enough_frames():
    model, weights = anchor_version_1()
    steps = [
        create_learner(model, weights, create_frames(count, 2)).plan_step(0) for count in (7, 8)
    ]
    assert [step.kind for step in steps] == ["pooled", "labels"]


def test_the_rate_halves_in_20_steps_and_the_statistics_stay_within_their_limits():
    model, weights = anchor_version_1()
    vector = model.flatten_parameters(weights)
    trained, gradients = (
        model.replace_parameters(weights, vector),
        model.view_parameters(vector * 0 + 99),
    )
    optimizer, gains = create_optimizer(model, SCALES_POLICY.training, OperationCounter(), 0), []
    for _ in range(20):
        optimizer.apply_step(trained, gradients, 0.5)
        gains.append(trained[scales.GAIN][0])
    assert [gains[0], gains[-1] - gains[-2]] == pytest.approx([-0.019, -0.01], abs=2e-4)
    assert trained[scales.RUNNING_LOG_DEVIATION] == pytest.approx(-np.log(16))


def test_the_heads_take_steps_in_proportion_to_their_own_weights():
    model, weights = anchor_version_1()
    # A factor above 1 could saturate a head, whose gradient is then below Adam's epsilon.
    weights["heads.weight"] = weights["heads.weight"] * np.repeat(
        np.float32([1, 0.1, 0.01]), model.class_counts
    )
    policy = get_policy("dpp", {"codec.scale_bits": 32})
    payload = run_steps(create_learner(model, weights, create_frames(100, 2, True), policy), 1)
    delta = model.view_parameters(decode_update(model, payload)[1])["heads.weight"]
    for columns in model.head_slices:
        expected = 0.057 * weights["heads.weight"][:, columns].std()
        assert np.abs(delta[:, columns]).max() == pytest.approx(expected, rel=0.02)


def test_scales_are_quantised_although_their_tensors_are_small():
    model, _ = anchor_version_1()
    delta = np.random.default_rng(0).standard_normal(model.parameter_count, np.float32)
    tensors = model.view_parameters(decode_update(model, encode_update(model, RECORD, delta, 5))[1])
    assert all(len(np.unique(tensor)) <= 32 for tensor in tensors.values())


@pytest.mark.parametrize("has_drifted", [False, True])
def test_sparse_labels_are_trained_with_older_frames_unless_a_drift_came_between(has_drifted):
    model, weights = anchor_version_1()
    learner = create_learner(model, weights, create_frames(5, 2))
    learner.add_examples(list_examples(create_frames(5, 3)), 300.0)
    if has_drifted:
        learner.discard_examples(0, 200.0)
    assert learner.plan_step(300.0).kind == ("pooled" if has_drifted else "labels")


@pytest.mark.parametrize("has_replay", [True, False])
def test_frames_that_are_labelled_an_hour_apart_are_all_trained_on(has_replay):
    overrides = {"training.replay_fraction": 0, "training.restyled_fraction": 0}
    policy = get_policy(
        "dpp", {"training.parameters": "scales", **({} if has_replay else overrides)}
    )
    (model, weights), data = anchor_version_1(), create_frames(20, 2)
    learner, trained_indices = LocalLearner(model, policy, ComputeCosts(), 0), set()
    for index in range(len(data)):
        now_s = 3600.0 * index
        learner.add_examples(list_examples(data.select_rows(np.array([index]))), now_s)
        learner.start_round(weights, 1)
        learner.run_step(step := learner.plan_step(now_s))
        assert learner.build_update() is not None
        indices = {(data.inputs == row).all((1, 2, 3)).argmax() for row in step.batch.inputs}
        assert indices == {index}
        trained_indices |= indices
    assert trained_indices == set(range(len(data)))
