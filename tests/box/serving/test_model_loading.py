"""A real server with a backbone whose runtime differs between versions."""

import os
import time
from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.box.serving.models import ModelLoader, _copy_base
from mirabel.box.storage.models import get_base_path
from mirabel.common.files import compute_digest
from mirabel.learning.model.backbone import PreparedBackbone
from mirabel.learning.model.model import InvalidModelError
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.reference import Perceptron
from tests.support.serving import SPEC, create_images, encode_inference, run_server_process
from tests.support.waiting import wait_until

FAST_VERSION, SLOW_VERSION, FAILING_VERSION = 1, 2, 3
SLOW_ROW_S = 0.03


class VersionedBackbone(Perceptron):
    """The test server seeds each version's weights with its number."""

    def initialize_weights(self, seed):
        weights = dict(super().initialize_weights(seed))
        weights["layers.0.bias"] = np.full_like(weights["layers.0.bias"], seed)
        return weights

    def prepare(self, weights, thread_count):
        version = weights["layers.0.bias"][0]
        if version == FAILING_VERSION:
            raise type("Fail", (Exception,), {})("as ONNX Runtime's exceptions are")

        def compute_features(inputs):
            time.sleep(SLOW_ROW_S * len(inputs) * (version == SLOW_VERSION))
            return self.compute_features(weights, inputs)

        precision = "fp32" if version == SLOW_VERSION else "int8"
        return PreparedBackbone(compute_features, "test", precision)


def create_backbone(spec):
    return VersionedBackbone(spec, (8,))


VERSIONED_SPEC = ModelSpec(SPEC.tasks, f"{__name__}:create_backbone")


@pytest.mark.cluster
def test_latency_is_calibrated_again_when_the_precision_changes(tmp_path):
    request = encode_inference(create_images(32))  # takes 0.96 s on the slow version
    with run_server_process(tmp_path, spec=VERSIONED_SPEC, deadline_ms=500) as server:
        assert server.send_request(request).status == 200
        server.serve_model(SLOW_VERSION)
        assert server.send_request(request).status == 503
        wait_until(lambda: server.send_request(encode_inference(create_images(1))).status == 200)


def test_box_keeps_its_version_if_the_runtime_raises(tmp_path):
    with run_server_process(tmp_path, spec=VERSIONED_SPEC) as server:
        server.announce_model(FAILING_VERSION)
        wait_until(lambda: "model_load_failed" in server.read_log())
        reply = server.send_request(encode_inference(create_images(1)))
        assert reply.document["model_version"] == str(FAST_VERSION)
        server.serve_model(FAILING_VERSION + 1)


def test_damaged_base_is_refused_and_deleted_so_that_the_agent_replaces_it(tmp_path):
    path = get_base_path(tmp_path, digest := compute_digest(b"weights"))
    path.write_bytes(b"damaged")
    with pytest.raises(InvalidModelError, match="corrupt"):
        _copy_base(tmp_path, digest)
    assert not path.exists()


@pytest.mark.parametrize(("utilization", "niceness"), [(0.1, 1), (0.5, 10)])
def test_load_gets_a_low_priority_only_on_a_busy_device(utilization, niceness, monkeypatch):
    monkeypatch.setattr(ModelLoader, "_read_models", lambda *_: [os.nice(0)])
    shared_state = Mock(announcement_descriptor=os.eventfd(0))
    shared_state.get_announcement.return_value = Mock(version=1)
    loader = ModelLoader(Mock(), shared_state)
    assert loader.poll_model(utilization) is None
    os.eventfd_read(shared_state.announcement_descriptor)
    assert loader.poll_model(utilization) == [min(19, os.nice(0) + niceness)]
