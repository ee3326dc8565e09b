"""Faulty state that release 0.2.0 stored. See journal/bug-upgrade-keeps-faulty-state.md."""

import numpy as np
import pytest

from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.central import train_centrally
from tests.support.known_issues import mark_known_issue
from tests.support.learning import create_data, load_small_model


@mark_known_issue("a model file does not record the temperature that it was trained with")
def test_weights_that_0_2_0_trained_give_the_frequency_of_noisy_labels():
    model, data = load_small_model(), create_data(3000, 0)
    is_flipped = np.random.default_rng(0).random(len(data)) < 0.25
    first, second, third = data.labels
    noisy = LabelledData(data.inputs, (first, np.where(is_flipped, 1 - second, second), third))
    settings = CentralSettings(step_count=300, learning_rate=0.003)
    weights = train_centrally(model, model.initialize_weights(0), noisy, settings, 0)

    def measure_confidence(temperature):
        """Training with `temperature` multiplies the logits by it."""
        heads = {name: temperature * weights[name] for name in (HEAD_WEIGHT, HEAD_BIAS)}
        loaded = model.deserialize(model.serialize_version({**weights, **heads}))
        prediction = model.predict(loaded, create_data(500, 1).inputs, np.ones(500, np.intp))
        return prediction.probabilities.max(axis=1).mean()

    if measure_confidence(1) != pytest.approx(0.75, abs=0.05):
        pytest.fail("the weights are not calibrated at temperature 1")
    assert measure_confidence(2) == pytest.approx(0.75, abs=0.05)
