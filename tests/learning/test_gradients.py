import numpy as np

from mirabel.learning.model.heads import HEAD_BIAS
from mirabel.learning.training.gradients import Batch, compute_gradients
from tests.support.learning import create_data, load_small_model


def test_a_confident_answer_has_no_subnormal_gradient():
    model = load_small_model()
    weights = {name: np.zeros_like(tensor) for name, tensor in model.initialize_weights(0).items()}
    weights[HEAD_BIAS][0] = 90
    batch = Batch(create_data(4, seed=0).inputs, np.zeros(4, int), np.zeros(4, int))
    assert not compute_gradients(model, weights, batch).gradients[HEAD_BIAS].any()
