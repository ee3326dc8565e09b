"""See journal/bug-wrongly-exported-operators.md."""

import numpy as np
import pytest
import torch

from tests.learning.test_exported_operators import create_backbone
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the export is compared with the module only on probes and sampled rows")
def test_log1p_of_a_tiny_value_is_right_outside_the_probed_range():
    backbone = create_backbone(lambda inputs: (1e-9 * inputs * (inputs > 100)).log1p() * 1e9)
    weights, inputs = backbone.initialize_weights(0), np.array([[255, 0]], np.float32)
    actual = backbone.prepare(weights, 1).compute_features(inputs)
    np.testing.assert_allclose(actual, backbone.compute_features(weights, inputs), rtol=0.01)


@mark_known_issue("the export checks a comparison's operand only if it is an int64 constant")
@pytest.mark.parametrize(
    "create_operand",
    [lambda _: torch.tensor(510, dtype=torch.int32), lambda inputs: inputs.shape[1] * 255],
    ids=["int32", "shape"],
)
def test_comparison_with_any_operand_that_wraps_is_right(create_operand):
    backbone = create_backbone(lambda inputs: inputs.abs().byte() == create_operand(inputs))
    weights, inputs = backbone.initialize_weights(0), np.array([[510 % 256, 0]], np.float32)
    actual = backbone.prepare(weights, 1).compute_features(inputs)
    np.testing.assert_allclose(actual, backbone.compute_features(weights, inputs), atol=1e-3)
