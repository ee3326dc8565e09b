"""A real server with a backbone whose runtime differs between versions."""

import gc
import os
import threading
import time
from unittest.mock import Mock

import numpy as np
import psutil
import pytest

from mirabel.box.agent.load_failures import LOAD_TIMEOUT_S, LoadMonitor
from mirabel.box.serving.models import ModelLoader
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.models import ModelFile, ModelStore
from mirabel.common.files import compute_digest
from mirabel.learning import reference
from mirabel.learning.model.backbone import PreparedBackbone
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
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


@pytest.mark.cluster
@pytest.mark.parametrize("device", ["native", "metered"])
def test_box_answers_through_a_change_of_precision(tmp_path, device):
    request = encode_inference(create_images(1))
    with run_server_process(
        tmp_path, spec=VERSIONED_SPEC, deadline_ms=500, device=device
    ) as server:
        client = server.connect()
        server.announce_model(SLOW_VERSION)
        while (reply := client.send_request(request).document).get("model_version") != "2":
            assert "no_model" not in reply.get("error", "")


def test_box_keeps_its_version_if_the_runtime_raises(tmp_path):
    with run_server_process(tmp_path, spec=VERSIONED_SPEC) as server:
        server.announce_model(FAILING_VERSION)
        wait_until(lambda: "model_load_failed" in server.read_log())
        reply = server.send_request(encode_inference(create_images(1)))
        assert reply.document["model_version"] == str(FAST_VERSION)
        monitor = LoadMonitor(server.shared_state)
        assert monitor.find_failure(0.0).version == FAILING_VERSION
        server.serve_model(FAILING_VERSION + 1)
        assert monitor.find_failure(0.0) is None


def test_load_that_never_ends_is_reported_as_failed(tmp_path):
    state = SharedState(load_model(VERSIONED_SPEC))
    monitor = LoadMonitor(state)
    state.announce_model(2, tmp_path, 1)
    assert monitor.find_failure(0.0) is monitor.find_failure(LOAD_TIMEOUT_S) is None
    assert "has not loaded it within 120 s" in monitor.find_failure(LOAD_TIMEOUT_S + 1).error


def test_box_keeps_its_version_if_the_next_cannot_meet_the_deadline(tmp_path):
    spec = ModelSpec(SPEC.tasks, f"{__name__}:create_costly_backbone")
    with run_server_process(tmp_path, spec=spec) as server:
        server.announce_model(SLOW_VERSION)
        get_version = server.shared_state.get_serving_version
        wait_until(lambda: "too slow" in server.read_log() or get_version() == SLOW_VERSION)
        assert get_version() == FAST_VERSION
        assert "too slow" in LoadMonitor(server.shared_state).find_failure(0.0).error
        reply = server.send_request(encode_inference(create_images(1)))
        assert reply.document["model_version"] == str(FAST_VERSION)
        server.serve_model(FAILING_VERSION + 1)


def create_costly_backbone(spec):
    """In the server, each batch of `SLOW_VERSION` adds a minute to the thread's CPU time."""

    class CostlyBackbone(VersionedBackbone):
        def prepare(self, weights, thread_count):
            if weights["layers.0.bias"][0] != SLOW_VERSION:
                return super().prepare(weights, thread_count)
            compute_features = Mock(wraps=lambda inputs: self.compute_features(weights, inputs))
            time.thread_time = lambda: 60.0 * compute_features.call_count
            return PreparedBackbone(compute_features, "test", "fp32")

    return CostlyBackbone(spec, (8,))


def store_model(directory, model, version, variant=0):
    content = model.serialize(model.initialize_weights(version))
    store, file = ModelStore(directory), ModelFile(version, variant, compute_digest(content))
    store.write_model(file, content)
    return store.get_path(file)


def finish_load(loader, utilization=0.0):
    """Return the result of the load that is due, if any."""
    loader.poll_model(utilization)
    if loader._loading is not None:
        loader._loading[1].exception()
    return loader.poll_model(utilization)


@pytest.mark.parametrize("damaged_variant", [0, 1])
def test_corrupt_model_file_is_not_loaded(tmp_path, damaged_variant):
    state = SharedState(model := load_model(SPEC))
    paths = [store_model(tmp_path, model, 1, variant) for variant in (0, 1)]
    paths[damaged_variant].write_bytes(paths[damaged_variant].read_bytes()[:-64] + bytes(64))
    state.announce_model(1, paths[1], 1, paths[0], (2,))
    assert finish_load(ModelLoader(model, state)) is None


def test_version_with_an_unchanged_model_is_served_with_no_load(tmp_path):
    with run_server_process(tmp_path) as server:
        path = store_model(tmp_path, load_model(SPEC), 2)
        for version in (2, 3):
            server.shared_state.announce_model(version, path.with_name(f"{version}{path.name[1:]}"))
            wait_until(lambda x=version: server.shared_state.get_serving_version() == x)
            reply = server.send_request(encode_inference(create_images(1)))
            assert reply.document["model_version"] == str(version)


def test_stable_model_never_answers_beside_a_model_with_other_tasks(tmp_path):
    state = SharedState(model := load_model(SPEC))
    larger = model.replace_tasks((*SPEC.tasks[:2], TaskSpec("hazards", 4)))
    path, stable_path = store_model(tmp_path, larger, 1, 1), store_model(tmp_path, model, 1)
    state.announce_model(1, path, 1, stable_path, (2,))
    loaded = finish_load(ModelLoader(model, state))
    assert (loaded.model, loaded.stable, loaded.stable_cameras) == (larger, None, ())


def test_failed_load_is_retried_with_a_backoff_and_leaks_no_descriptor(
    tmp_path, caplog, monkeypatch
):
    state = SharedState(model := load_model(VERSIONED_SPEC))
    loader, clock = ModelLoader(model, state), Mock()
    monkeypatch.setattr("mirabel.box.serving.models.time", clock, raising=False)
    state.announce_model(FAILING_VERSION, store_model(tmp_path, model, FAILING_VERSION))
    descriptor_count = psutil.Process().num_fds()
    gc.disable()  # the server never collects its oldest generation
    try:
        for now_s in range(600):
            clock.monotonic.return_value = now_s
            assert finish_load(loader) is None
        assert psutil.Process().num_fds() <= descriptor_count
    finally:
        gc.enable()
    assert 6 < caplog.messages.count("model_load_failed") < 30
    caplog.clear()
    state.record_repair()
    finish_load(loader)
    assert caplog.messages == ["model_load_failed"]


def create_niceness_backbone(spec):
    class NicenessBackbone(Perceptron):
        def prepare(self, weights, thread_count):
            excess = os.nice(0) - os.getpriority(os.PRIO_PROCESS, os.getpid())
            return PreparedBackbone(
                lambda inputs: self.compute_features(weights, inputs), f"niceness+{excess}"
            )

    return NicenessBackbone(spec, (8,))


@pytest.mark.parametrize(("core_count", "excess"), [(1, 1), (2, 0)])
def test_thread_pool_is_created_at_the_priority_of_the_server(
    tmp_path, monkeypatch, core_count, excess
):
    monkeypatch.setattr("mirabel.learning.model.model.count_available_cores", lambda: core_count)
    spec = ModelSpec(SPEC.tasks, f"{__name__}:create_niceness_backbone")
    with run_server_process(tmp_path, spec=spec) as server:
        wait_until(lambda: "model_swapped" in server.read_log())
        excess = min(excess, 19 - os.getpriority(os.PRIO_PROCESS, server.pid))
        assert f"niceness+{excess}" in server.read_log()


@pytest.mark.parametrize(("utilization", "niceness"), [(0.1, 1), (0.5, 10)])
def test_load_gets_a_low_priority_only_on_a_busy_device(utilization, niceness, monkeypatch):
    monkeypatch.setattr(ModelLoader, "_read_models", lambda *_: [os.nice(0)])
    shared_state = Mock(announcement_descriptor=os.eventfd(0))
    shared_state.get_announcement.return_value = Mock(version=1)
    loader = ModelLoader(Mock(), shared_state)
    assert loader.poll_model(utilization) is None
    os.eventfd_read(shared_state.announcement_descriptor)
    assert loader.poll_model(utilization) == [min(19, os.nice(0) + niceness)]


def test_real_time_server_loads_one_level_lower_although_the_runtime_has_a_pool(monkeypatch):
    lowered_ids = []
    monkeypatch.setattr("mirabel.learning.model.model.count_available_cores", lambda: 2)
    monkeypatch.setattr(os, "sched_getscheduler", lambda _: os.SCHED_RR)
    monkeypatch.setattr(os, "sched_setparam", lambda *_: lowered_ids.append(threading.get_ident()))
    monkeypatch.setattr(ModelLoader, "_read_models", lambda *_: [threading.get_ident()])
    shared_state = Mock(announcement_descriptor=os.eventfd(0))
    shared_state.get_announcement.return_value = Mock(version=1)
    loader = ModelLoader(load_model(VERSIONED_SPEC), shared_state)
    loader.build_backbone()
    (thread_id,) = wait_until(lambda: loader.poll_model(0.0))
    assert thread_id in lowered_ids


def test_stored_panels_give_the_features_of_the_matrices(tmp_path, monkeypatch):
    monkeypatch.setattr(reference, "_USES_AVX512", True)
    model = load_model(ModelSpec(SPEC.tasks))
    weights, state = model.initialize_weights(1), SharedState(model)
    (tmp_path / "model").write_bytes(model.serialize(weights))
    state.announce_model(1, tmp_path / "model")
    loader = ModelLoader(model, state)
    prepared = wait_until(lambda: loader.poll_model(0.0)).prepared
    assert sum(name.endswith(".panels") for name in prepared.weights) == 3
    for row_count in (1, 2, 20, 39, 40):
        images = create_images(row_count)
        expected = model.compute_features(weights, images)
        np.testing.assert_allclose(prepared.compute_features(images), expected, atol=1e-5)
