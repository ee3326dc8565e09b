"""A request's labels do not depend on the outputs that it or its batch asks for."""

from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.box.serving.batches import Inference, LoadedModel, compute_batch
from mirabel.learning.model.model import HEAD_BIAS, load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from tests.support.serving import SPEC, create_images


@pytest.mark.parametrize(
    ("class_count", "first_needs_probabilities", "uses_softmax"),
    [(10, False, False), (10, True, True), (1000, False, True)],
)
def test_only_a_small_batch_of_labels_skips_the_softmax(
    class_count, first_needs_probabilities, uses_softmax
):
    model = load_model(ModelSpec((TaskSpec("a", 3), TaskSpec("b", class_count)), SPEC.factory))
    bias = np.random.default_rng(0).standard_normal(3 + class_count, np.float32)
    prepared = model.prepare(model.initialize_weights(0) | {HEAD_BIAS: bias})
    loaded = LoadedModel(1, 0, model, prepared, Mock(read_model=lambda: None))
    images = create_images(8)
    requests = [
        Inference((0, 1), 8, 0.0, 1.0, images.tobytes(), False, None, None, needs_probabilities, 0)
        for needs_probabilities in (first_needs_probabilities, False)
    ]
    result = compute_batch(loaded, requests)
    assert result.labels == 2 * prepared.predict_all(images).argmax(axis=2).T.ravel().tolist()
    assert len(result.probabilities) == 32 * uses_softmax
