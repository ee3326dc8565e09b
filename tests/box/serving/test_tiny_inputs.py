"""FP32 values whose arithmetic is many times slower than admission predicts."""

import numpy as np
import pytest

from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.reference import Perceptron
from tests.support.serving import (
    INFER_PATH,
    SPEC,
    create_json_body,
    encode_request,
    run_server_process,
)

ROW = np.resize(np.float32([1e-40, -1e-37, 1e-20, -0.5]), (1, 28, 28))
EXPECTED_ROW = np.resize(np.float32([0, 0, 1e-20, -0.5]), (1, 28, 28))


class CheckingBackbone(Perceptron):
    def compute_features(self, weights, inputs):
        if inputs.min() == -0.5:
            np.testing.assert_array_equal(inputs, EXPECTED_ROW)
        return super().compute_features(weights, inputs)


def create_checking_backbone(spec):
    return CheckingBackbone(spec, (8,))


@pytest.mark.parametrize(
    "request_bytes",
    [
        encode_request(INFER_PATH, create_json_body(ROW, {"datatype": "FP32"})),
        encode_request(INFER_PATH, ROW.tobytes(), ["Inference-Header-Content-Length: 0"]),
    ],
    ids=["json", "binary"],
)
def test_model_gets_zeros_for_values_near_the_subnormal_range(tmp_path, request_bytes):
    spec = ModelSpec(SPEC.tasks, f"{__name__}:create_checking_backbone", input_datatype="FP32")
    with run_server_process(tmp_path, spec=spec) as server:
        # The second binary request matches the template of the first.
        assert [server.send_request(request_bytes).status for _ in range(2)] == [200, 200]
