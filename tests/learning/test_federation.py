"""Whole rounds: learners, the codec, aggregation and the gate together."""

from mirabel.learning.aggregation import compute_partial_sum, finish_round, plan_round
from mirabel.learning.central import train_centrally
from mirabel.learning.deltas import apply_delta
from mirabel.learning.gate import ValidationGate, measure_accuracy
from mirabel.learning.learner import LocalLearner
from mirabel.learning.policies import get_policy
from mirabel.learning.settings import CentralSettings
from mirabel.learning.updates import inspect_update
from mirabel.scheduling.costs import ComputeCosts
from tests.support.learning import create_data, load_small_model, serve_examples


def train_for_units(learner, now_s, units):
    while units > 0 and (step := learner.plan_step(now_s)):
        learner.run_step(step)
        units -= step.units


def test_rounds_restore_accuracy_after_a_drift():
    model, policy = load_small_model(), get_policy("dpp")
    settings = CentralSettings(step_count=300, learning_rate=0.01)
    weights = train_centrally(model, model.initialize_weights(0), create_data(999, 0), settings, 0)
    gate = ValidationGate(model, weights, create_data(300, 1))
    test_data = create_data(500, 2, distribution=1)
    assert measure_accuracy(model, weights, 0, test_data.inputs, test_data.labels[0]) < 0.5

    learners = [LocalLearner(model, policy, ComputeCosts(), seed) for seed in range(6)]
    for version in (1, 2, 3):
        payloads = {}
        for index, learner in enumerate(learners):
            now_s = 120.0 * version
            learner.start_round(weights, version)
            for task_index in range(3):
                is_drifted = task_index == 0 and index < 3
                data = create_data(100, [version, index, task_index], int(is_drifted))
                examples = serve_examples(model, weights, data, task_index, version)
                learner.add_examples(examples, now_s)
            train_for_units(learner, now_s, 5000)
            if payload := learner.build_update(compress=True):
                payloads[f"box-{index}"] = payload
        summaries = {box_id: inspect_update(model, item) for box_id, item in payloads.items()}
        plan = plan_round(model, policy, summaries)
        items = [(item, plan.coefficients[box_id]) for box_id, item in payloads.items()]
        total = compute_partial_sum(model, items)
        model_bytes, delta_bytes = finish_round(model, policy, weights, plan, total, gate)
        assert apply_delta(model, model.serialize(weights), delta_bytes) == model_bytes
        weights = model.deserialize(model_bytes)

    assert measure_accuracy(model, weights, 0, test_data.inputs, test_data.labels[0]) > 0.85
