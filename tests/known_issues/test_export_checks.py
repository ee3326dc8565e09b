"""See journal/bug-atan2-after-a-downscale.md."""

import numpy as np
import torch

from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.runtime.torch_adapter import TorchBackbone
from tests.learning.test_exported_operators import SPEC, GradientDirections
from tests.support.known_issues import mark_known_issue


class DownscaledDirections(GradientDirections):
    def forward(self, images):
        downscaled = torch.nn.functional.avg_pool2d(images.permute(0, 3, 1, 2), 4)
        return super().forward(downscaled.permute(0, 2, 3, 1))


# Not strict, because the rounding errors depend on the CPU.
@mark_known_issue("after a downscale, the probe has no flat region", is_deterministic=False)
def test_atan2_after_a_downscale_is_served_as_the_module_computes_it():
    spec = ModelSpec(SPEC.tasks, input_shape=(96, 96, 3))
    images = np.arange(5, 255, 25, np.uint8).repeat(96 * 96 * 3).reshape(-1, 96, 96, 3)
    for seed in range(4):
        backbone = TorchBackbone(lambda: DownscaledDirections(3, 8, 3), spec)
        weights = backbone.initialize_weights(seed)
        actual = backbone.prepare(weights, 1).compute_features(images)
        np.testing.assert_allclose(actual, backbone.compute_features(weights, images), atol=1e-4)
