"""Start-up, model swaps, deadlines and shutdown of a real server."""

import contextlib
import gc
import os
import signal
import threading
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pytest

from mirabel.box.serving.metrics import generate_metrics
from mirabel.box.serving.server import _Server
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.reference import Perceptron
from tests.support.host_timing import (
    EXCUSED_FRACTION_MAX,
    is_explained_by_stall,
    record_core_stalls,
    use_real_time_priority,
)
from tests.support.scheduling import DEADLINE_S, draw_arrivals
from tests.support.serving import (
    INFER_PATH,
    SPEC,
    Reply,
    ServerProcess,
    create_config,
    create_images,
    create_json_body,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.waiting import wait_until

IMAGE = create_images(1)
READY = encode_request("/v2/health/ready")


class Exchange(NamedTuple):
    scheduled_s: float
    latency_s: float
    reply: Reply
    is_stalled: bool  # it missed its deadline, and a measured stall of the host explains that


def play_load(server, rate_per_s, duration_s, on_request=lambda index, time_s: None):
    """Pipeline Poisson arrivals on one connection, whose order is then the server's order."""
    times_s, _ = draw_arrivals([rate_per_s], duration_s)
    client, replies = server.connect(), []

    def send_requests():
        for index, time_s in enumerate(times_s):
            on_request(index, time_s)
            time.sleep(max(0.0, started_at_s + time_s - time.monotonic()))
            client.socket.sendall(encode_inference(IMAGE))

    with record_core_stalls() as stalls, use_real_time_priority():
        sender, started_at_s = threading.Thread(target=send_requests), time.monotonic()
        sender.start()
        for time_s in times_s:
            reply = client.read_reply()
            replies.append((time_s, time.monotonic() - started_at_s - time_s, reply))
        sender.join()
    exchanges = []
    for time_s, latency_s, reply in replies:
        is_stalled = (reply.status == 504 or latency_s >= DEADLINE_S) and is_explained_by_stall(
            stalls, started_at_s + time_s, latency_s, DEADLINE_S
        )
        exchanges.append(Exchange(time_s, latency_s, reply, is_stalled))
    return exchanges


def exclude_stalled(exchanges):
    """A stall excuses only a few late replies, and no error of the server."""
    excused_statuses = [e.reply.status for e in exchanges if e.is_stalled]
    assert set(excused_statuses) <= {200, 503, 504}
    assert len(excused_statuses) <= EXCUSED_FRACTION_MAX * len(exchanges)
    return [e for e in exchanges if not e.is_stalled]


@pytest.fixture(autouse=True)
def disable_garbage_collection():
    """A full collection pauses the test's client for 45-140 ms, which would count as latency."""
    gc.disable()
    yield
    gc.enable()


def get_statuses(exchanges, start_s=0.0, end_s=np.inf):
    return np.array([e.reply.status for e in exchanges if start_s <= e.scheduled_s < end_s])


def test_box_refuses_until_it_has_a_model_and_never_goes_back(tmp_path):
    with run_server_process(tmp_path, version=None) as server:
        assert server.send_request(READY).status == 503
        reply = server.send_request(encode_inference(IMAGE))
        assert reply.status == 503
        assert reply.document["error"].startswith("refused: no_model")
        metadata_request = encode_request("/v2/models/published")  # the model may add this task
        assert server.send_request(metadata_request).document == reply.document
        assert server.send_request(encode_request("/v2/models/published/ready")).status == 404
        server.serve_model(5)
        assert server.send_request(READY).status == 200
        assert server.send_request(metadata_request).status == 404

        (tmp_path / "corrupt").write_bytes(b"not a model")
        server.announce_model(3)
        for path in (tmp_path / "pruned", tmp_path / "corrupt"):
            time.sleep(0.05)
            assert server.send_request(encode_inference(IMAGE)).document["model_version"] == "5"
            server.shared_state.announce_model(6, path)
        server.serve_model(6)


def test_server_does_not_swap_to_a_model_that_was_withdrawn_during_its_load(tmp_path):
    def list_versions():
        versions = set()
        for _ in range(30):
            time.sleep(0.01)
            versions.add(server.send_request(encode_inference(IMAGE)).document["model_version"])
        return versions

    with run_server_process(tmp_path) as server:
        server.shared_state.record_withdrawal(2, 0, True)
        server.announce_model(2)
        assert list_versions() == {"1"}
        server.shared_state.record_withdrawal(2, 0, False)  # as when a box gets its tag again
        wait_until(lambda: list_versions() == {"2"})
        server.shared_state.record_withdrawal(3, 0, True)
        server.announce_model(3)
        assert list_versions() == {"2"}
        server.serve_model(4)


def test_server_does_not_depend_on_the_model_file_after_a_swap(tmp_path):
    with run_server_process(tmp_path) as server:
        os.truncate(tmp_path / "1.safetensors", 0)
        probabilities = server.send_request(encode_inference(IMAGE)).document["outputs"][1]["data"]
        assert probabilities == pytest.approx(server.predict_probabilities(1, IMAGE)[0], abs=1e-5)


def test_model_too_slow_for_the_deadline_is_reported(tmp_path):
    with run_server_process(tmp_path, version=None, device="metered", deadline_ms=10) as server:
        server.announce_model(1)
        assert server.wait_for_exit() == 1
        assert "one row takes 9 ms, but deadline_ms is 10" in server.read_log()


def test_box_with_a_floor_outlasts_a_first_version_that_is_too_slow(tmp_path, monkeypatch):
    def calibrate_device(server, loaded, measure_batch):
        return "too slow" if loaded.version == 1 else original(server, loaded, measure_batch)

    original = _Server._calibrate_device
    monkeypatch.setattr(_Server, "_calibrate_device", calibrate_device)
    floor_file = tmp_path.with_name("floor")  # the server does not use it
    config = msgspec.structs.replace(create_config(tmp_path), version_floor_file=floor_file)
    with contextlib.closing(ServerProcess(config)) as server:
        server.announce_model(1)
        wait_until(lambda: server.shared_state.get_load_failure()[0])
        assert "no_model" in server.send_request(encode_inference(IMAGE)).document["error"]
        server.serve_model(2)
        assert server.send_request(encode_inference(IMAGE)).status == 200


class SlowBackbone(Perceptron):
    """Takes 20 ms a row, and fails on a white image."""

    def compute_features(self, weights, inputs):
        if inputs.min() == 255:
            raise ArithmeticError
        time.sleep(0.02 * len(inputs))
        return super().compute_features(weights, inputs)


def create_slow_backbone(spec):
    return SlowBackbone(spec, (8,))


SLOW_SPEC = ModelSpec(SPEC.tasks, f"{__name__}:create_slow_backbone")


class ContendedBackbone(Perceptron):
    """Gets no CPU time for 200 ms of each batch, until the file `idle` exists."""

    def compute_features(self, weights, inputs):
        time.sleep(0 if Path("idle").exists() else 0.2)
        return super().compute_features(weights, inputs)


def create_contended_backbone(spec):
    return ContendedBackbone(spec, (8,))


@pytest.mark.cluster
def test_box_that_boots_on_a_busy_cpu_refuses_and_then_recovers(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    spec = ModelSpec(SPEC.tasks, f"{__name__}:create_contended_backbone")
    with run_server_process(tmp_path, spec=spec, deadline_ms=150) as server:
        assert "refused: deadline" in server.send_request(encode_inference(IMAGE)).document["error"]
        (tmp_path / "idle").touch()
        wait_until(lambda: server.send_request(encode_inference(IMAGE)).status == 200)


@pytest.mark.cluster
def test_refusal_does_not_wait_for_a_probe_on_a_cpu_that_has_become_busy(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "idle").touch()
    spec = ModelSpec(SPEC.tasks, f"{__name__}:create_contended_backbone")
    with run_server_process(tmp_path, spec=spec, deadline_ms=150) as server:
        (tmp_path / "idle").unlink()
        assert server.send_request(encode_inference(IMAGE)).status == 504
        exchanges = play_load(server, 50, 0.6)
        assert all("refused: deadline" in item.reply.document["error"] for item in exchanges)


def test_box_swaps_between_variants_of_one_version(tmp_path):
    with run_server_process(tmp_path, version=2) as server:
        for variant in (1, 0):
            path = tmp_path / f"variant-{variant}.safetensors"
            path.write_bytes(server.model.serialize(server.model.initialize_weights(7 + variant)))
            server.shared_state.announce_model(2, path, variant)
            wait_until(
                lambda variant=variant: (
                    server.send_request(encode_inference(IMAGE)).document["parameters"]
                    == {"model_variant": variant}
                )
            )
            outputs = server.send_request(encode_inference(IMAGE)).document["outputs"]
            expected = server.predict_probabilities(7 + variant, IMAGE)[0]
            assert outputs[1]["data"] == pytest.approx(expected, abs=1e-5)


def test_a_clean_camera_gets_the_stable_model_beside_a_variant(tmp_path):
    with run_server_process(tmp_path, version=2) as server:
        path = tmp_path / "variant.safetensors"
        path.write_bytes(server.model.serialize(server.model.initialize_weights(7)))
        requests = [
            encode_inference(IMAGE, f"/v2/models/{name}/infer") for name in SPEC.task_names[:2]
        ]
        for stable_tasks, expected in (((1,), [1, 0]), ((), [1, 1])):
            server.shared_state.announce_model(2, path, 1, tmp_path / "2.safetensors", stable_tasks)

            def list_variants():
                replies = [server.send_request(request).document for request in requests]
                return [reply["parameters"]["model_variant"] for reply in replies]

            wait_until(lambda expected=expected: list_variants() == expected)
            connection = server.connect()
            connection.socket.sendall(b"".join(requests * 3))
            for task in (0, 1) * 3:
                reply = connection.read_reply().document
                assert reply["parameters"]["model_variant"] == expected[task]
                weights_seed = 7 if expected[task] else 2
                probabilities = server.predict_probabilities(weights_seed, IMAGE, task)[0]
                assert reply["outputs"][1]["data"] == pytest.approx(probabilities, abs=1e-5)
        assert [swap.variant for swap in server.shared_state.list_swaps()[1:]] == [0, 1]
        assert {item.camera for item in server.shared_state.cameras.list_cameras()} == {0, 1}


@pytest.mark.cluster
def test_refusal_does_not_wait_for_a_long_native_batch(tmp_path):
    with run_server_process(tmp_path, spec=SLOW_SPEC, deadline_ms=700) as server:
        first = server.connect()
        first.socket.sendall(encode_inference(create_images(25)))
        wait_until(lambda: server.shared_state.backlog[0])
        assert server.send_request(encode_inference(create_images(25))).status == 503
        assert server.shared_state.backlog[0] == 25
        assert first.read_reply().status == 200

        assert server.send_request(encode_inference(np.full_like(IMAGE, 255))).status == 500
        assert server.send_request(encode_inference(IMAGE)).status == 200


@pytest.mark.cluster
def test_decoding_large_json_bodies_does_not_make_an_admitted_request_late(tmp_path):
    spec = ModelSpec(SPEC.tasks, SPEC.factory, input_shape=(800, 800))
    body = create_json_body(np.ones((1, 800, 800)))  # floats are the slowest to decode
    request = encode_request(INFER_PATH, body)
    with run_server_process(tmp_path, device="metered", spec=spec) as server:
        clients = [server.connect() for _ in range(8)]
        admitted = server.connect()
        for _ in range(3):
            for client in clients:
                client.socket.sendall(request[:-1])
            time.sleep(0.2)
            offered_count = server.shared_state.offered[0]
            admitted.socket.sendall(encode_inference(np.ones((1, 800, 800), np.uint8)))
            while server.shared_state.offered[0] == offered_count:
                time.sleep(0.001)
            for client in clients:
                client.socket.sendall(request[-1:])
            assert admitted.read_reply().status == 200
            assert {client.read_reply().status for client in clients} <= {200, 503}


@pytest.mark.cluster
def test_swap_waits_for_a_queued_request_with_a_pinned_version(tmp_path):
    with run_server_process(tmp_path, device="metered", deadline_ms=3000) as server:
        first, pinned = server.connect(), server.connect()
        first.socket.sendall(encode_inference(create_images(150)))
        wait_until(lambda: server.shared_state.backlog[0])
        pinned.socket.sendall(encode_inference(IMAGE, "/v2/models/doors/versions/1/infer"))
        wait_until(lambda: server.shared_state.backlog[1])
        server.serve_model(2)
        assert pinned.read_reply().document["model_version"] == "1"


@pytest.mark.cluster
def test_hundred_swaps_at_250_requests_per_second(tmp_path):
    with run_server_process(tmp_path, device="metered") as server:
        exchanges = play_load(
            server, 250, 6, lambda index, _: index % 14 or server.announce_model(1 + index // 14)
        )
        answers = [e.reply.document for e in exchanges if e.reply.status == 200]
        versions = [int(answer["model_version"]) for answer in answers]
        assert versions == sorted(versions)
        assert versions[-1] > 100
        assert len(answers) > 0.97 * len(exchanges)
        assert max(e.latency_s for e in exclude_stalled(exchanges)) < DEADLINE_S
        expected = {v: server.predict_probabilities(v, IMAGE)[0] for v in set(versions)}
        for answer, version in zip(answers, versions, strict=True):
            assert answer["outputs"][1]["data"] == pytest.approx(expected[version], abs=1e-5)


@pytest.mark.cluster
def test_twice_the_capacity_through_clock_steps(tmp_path):
    with run_server_process(tmp_path, device="metered") as server:
        exchanges = play_load(
            server,
            640,
            2.5,
            lambda _, time_s: server.hooks.set_wall_clock_offset(time_s // 1 % 2 * 60),
        )
        assert {e.reply.status for e in exclude_stalled(exchanges)} == {200, 503}
        assert np.mean(get_statuses(exchanges, 1.0) == 200) > 0.4
        assert max(e.latency_s for e in exclude_stalled(exchanges)) < DEADLINE_S


@pytest.mark.cluster
def test_admission_adapts_to_half_the_service_rate_and_recovers(tmp_path):
    with run_server_process(tmp_path, device="metered") as server:
        exchanges = play_load(
            server, 200, 6, lambda _, t: server.hooks.set_budget_factor(0.5 if 1 <= t < 3 else 1)
        )
        judged = exclude_stalled(exchanges)
        assert all(1 - DEADLINE_S < e.scheduled_s < 2 for e in judged if e.latency_s > DEADLINE_S)
        assert set(get_statuses(judged, 2, 3)) == {200, 503}
        assert np.mean(get_statuses(exchanges, 5) == 200) > 0.98
        late_count = np.sum(get_statuses(exchanges) == 504)
        assert server.read_metrics()["late_requests_total", "slowdown"] == late_count


@pytest.mark.cluster
def test_pause_expires_admitted_requests_and_refuses_those_in_the_socket_buffer(tmp_path):
    with run_server_process(tmp_path, device="metered", deadline_ms=500) as server:
        admitted = server.connect()
        admitted.socket.sendall(encode_inference(create_images(100)))
        wait_until(lambda: server.shared_state.backlog[0])
        with server.pause(0.6):
            unread = server.connect()
            unread.socket.sendall(encode_inference(IMAGE))
        assert admitted.read_reply().document["error"].startswith("late: stalled")
        assert unread.read_reply().status == 503
        assert server.send_request(encode_inference(IMAGE)).status == 200


@pytest.mark.cluster
def test_long_stale_backlog_is_refused_and_later_requests_are_answered(tmp_path):
    with run_server_process(tmp_path, deadline_ms=500) as server:
        clients = [server.connect() for _ in range(200)]
        assert {client.send_request(encode_inference(IMAGE)).status for client in clients} == {200}
        with server.pause(0.4):
            for client in clients:
                client.socket.sendall(encode_inference(IMAGE))
        assert all("refused: stale" in c.read_reply().document["error"] for c in clients)
        assert {client.send_request(encode_inference(IMAGE)).status for client in clients} == {200}
        assert server.read_metrics()["refused_requests_total", "stale"] == 200


@pytest.mark.cluster
def test_lazy_box_with_no_idle_time_refuses_stale_requests_without_decoding(tmp_path, monkeypatch):
    """The backlog takes 75 ms on any machine: only a box with no idle time calls that stale."""

    def generate_slowly(*arguments):
        time.sleep(0.001)
        return generate_metrics(*arguments)

    monkeypatch.setattr("mirabel.box.serving.routes.generate_metrics", generate_slowly)
    overrides = {"serving": {"target_latency_ms": 75}}
    with run_server_process(tmp_path, device="metered", policy_overrides=overrides) as server:
        client = server.connect()
        assert client.send_request(encode_inference(IMAGE)).status == 200
        assert server.read_metrics()["lazy_batching",] == 1
        client.socket.sendall(encode_request("/metrics") * 70 + encode_request(INFER_PATH, b"?"))
        replies = [client.read_reply() for _ in range(71)]
        assert "refused: stale" in replies[-1].document["error"]


@pytest.mark.cluster
@pytest.mark.parametrize("row_count", [1, 16, 34, 256])
@pytest.mark.parametrize("last_value", [1, 1.0])  # a float needs the JSON library
def test_burst_of_json_arrays_does_not_make_an_admitted_request_late(
    tmp_path, row_count, last_value
):
    body = create_json_body(create_images(row_count))
    body["inputs"][0]["data"][-1] = last_value
    request = encode_request(INFER_PATH, body)
    with run_server_process(tmp_path, deadline_ms=150) as server:
        clients = [server.connect() for _ in range(60 if row_count > 34 else 300)]
        for client in clients:
            client.socket.sendall(request[:-1])
        time.sleep(0.2)
        for client in clients:
            client.socket.sendall(request[-1:])
        assert {client.read_reply().status for client in clients} in ({200}, {200, 503})


@pytest.mark.cluster
def test_sigterm_answers_admitted_requests_and_refuses_new_ones(tmp_path):
    with run_server_process(tmp_path, device="metered", deadline_ms=2000) as server:
        admitted, other = server.connect(), server.connect()
        admitted.socket.sendall(encode_inference(create_images(40)) * 5)
        wait_until(lambda: server.shared_state.offered[0] == 200)
        os.kill(server.pid, signal.SIGTERM)
        wait_until(lambda: other.send_request(READY).status == 503)
        assert "refused: draining" in other.send_request(encode_inference(IMAGE)).document["error"]
        with pytest.raises(ConnectionRefusedError):
            server.connect()
        assert [admitted.read_reply().status for _ in range(5)] == [200] * 5
        assert server.wait_for_exit() == 0


@pytest.mark.cluster
def test_new_request_overtakes_the_listen_queue_of_a_pause(tmp_path):
    with run_server_process(tmp_path) as server:
        with server.pause(0):
            clients = [server.connect() for _ in range(400)]
            for client in clients:
                client.socket.sendall(encode_request("/metrics"))
            newest = server.connect()
            newest.socket.sendall(encode_inference(IMAGE))
        assert newest.read_reply().status == 200
        counts = [b'offered_rows_total{task="crowding"} 1' in c.read_reply().body for c in clients]
        assert sum(counts) > 350


@pytest.mark.cluster
def test_requests_that_arrive_after_a_pause_overtake_its_expired_connections(tmp_path):
    with run_server_process(tmp_path, deadline_ms=300) as server:
        established = server.connect()
        assert established.send_request(encode_inference(IMAGE)).status == 200
        with server.pause(0.35):
            clients = [server.connect() for _ in range(200)]
            for client in clients:
                client.socket.sendall(encode_inference(IMAGE))
        wait_until(lambda: server.shared_state.late_count[0] > 8)
        assert established.send_request(encode_inference(IMAGE)).status == 200
        assert server.shared_state.late_count[0] < 150
        assert {client.read_reply().status for client in clients} == {503}
