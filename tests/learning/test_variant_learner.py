import numpy as np
import pytest

from mirabel.learning.exchange.updates import decode_update
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training import adaptation
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.trials import Trial
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from tests.support.learning import create_data, load_small_model, serve_examples

MODEL = load_small_model()
WEIGHTS = MODEL.initialize_weights(0)


def create_learner(overrides, is_new=True):
    learner = VariantLearner(MODEL, get_policy("dpp", overrides), ComputeCosts(), 0)
    learner.start_round(WEIGHTS, 1, 0, UsedLabels(0 if is_new else 20))
    examples = serve_examples(MODEL, WEIGHTS, create_data(20, 0), 0)
    learner.add_examples(examples, 1.0, np.arange(1, 21))
    return learner


@pytest.mark.parametrize(("enabled", "expected"), [(True, ((9, 0, 0), (1,))), (False, ((), ()))])
def test_an_update_describes_the_drift_only_with_variants(enabled, expected):
    learner = create_learner({"variants.enabled": enabled})
    learner.set_focus(TrainingFocus((9,), variant_task_indices=(1,)))
    learner.run_step(learner.plan_step(1.0))
    record, _ = decode_update(MODEL, learner.build_update())
    assert (record.drift_scores, record.variant_task_indices) == expected


@pytest.mark.parametrize("is_training", [True, False])
def test_a_box_that_does_not_train_keeps_no_rows_for_a_trial(is_training):
    learner = create_learner({"training.enabled": is_training})
    step = learner.plan_trial(Trial(1, (1,), (0,), 0.0, 1.0), {1: WEIGHTS})
    assert len(learner.run_step(step).scores) == is_training


@pytest.mark.parametrize("is_new", [True, False])
def test_adaptation_fits_only_new_labels_and_comes_before_training(is_new):
    learner = create_learner({"adaptation.enabled": True}, is_new)
    learner.run_step(learner.plan_step(1.0))
    assert (learner.take_adapted_heads() is not None) == is_new
    assert learner.plan_step(1.0) is not None


def test_heads_that_are_too_large_are_not_adapted(monkeypatch):
    monkeypatch.setattr(adaptation, "HEAD_BYTES_MAX", 0)
    assert create_learner({"adaptation.enabled": True}).plan_step(1.0, has_training=False) is None


@pytest.mark.parametrize("step_count_max", [0, 1, 12])
def test_starved_box_trains_on_each_label_although_its_store_cannot_hold_them(step_count_max):
    policy = get_policy("dpp", {"training.store_bytes_max": 1, "training.replay_fraction": 0})
    learner, used = VariantLearner(MODEL, policy, ComputeCosts(), seed=0), UsedLabels()
    examples = serve_examples(MODEL, WEIGHTS, create_data(200, seed=0), 0)
    log, records, drawn = [(examples, 1 + np.arange(200))], [], set()
    for version in range(1, 20):
        learner.start_round(WEIGHTS, version, 0, used)
        if version == 1:
            learner.add_examples(examples, 0.0)
        learner.set_focus(TrainingFocus(earlier_variants=(0,)))
        learner.restore_labels(lambda _: log, now_s := 1000.0 * version)
        for _ in range(step_count_max if version == 1 else 1000):
            if step := learner.plan_step(now_s):
                learner.run_step(step)
                drawn.update(row.tobytes() for row in step.batch.inputs)
        learner.count_untrained_examples()
        if progress := learner.get_progress():
            records.append(progress.record)
            used = progress.used_labels
    assert records[0].weight_counts == (200, 0, 0)
    assert sum(record.example_counts[0] for record in records) == len(drawn) == 200
