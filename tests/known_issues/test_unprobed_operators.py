"""See journal/bug-wrongly-exported-operators.md."""

import numpy as np

from tests.learning.test_exported_operators import create_backbone
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the export is compared with the module only on probes and sampled rows")
def test_log1p_of_a_tiny_value_is_right_outside_the_probed_range():
    backbone = create_backbone(lambda inputs: (1e-9 * inputs * (inputs > 100)).log1p() * 1e9)
    weights, inputs = backbone.initialize_weights(0), np.array([[255, 0]], np.float32)
    actual = backbone.prepare(weights, 1).compute_features(inputs)
    np.testing.assert_allclose(actual, backbone.compute_features(weights, inputs), rtol=0.01)
