import math
import time
from unittest.mock import MagicMock, Mock

import pytest

from mirabel.box.config import DeviceSettings
from mirabel.box.serving.answers import AnswerSender
from mirabel.box.serving.batches import Inference
from mirabel.box.serving.device import Completion, Device
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.reservations import Reservation
from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings


def create_engine(is_metered=False):
    device, shared_state = Mock(is_metered=is_metered, can_defer=False), MagicMock()
    device.get_completion_time.return_value = float("inf")
    engine = InferenceEngine(device, shared_state, 0.15)
    engine.responder, engine.next_loaded = Mock(), Mock(stable_cameras=(), worker_count=1)
    engine.start_serving(ServingCore(ServingSettings(), 0.15, LatencyModel(0.001, 0.002)))
    return engine, device, shared_state


def run_request(engine, device, reply_delay_s=0.0, error=None):
    now_s = time.monotonic()
    request = Inference((0,), 1, now_s, now_s + 0.15, b"", False, None, error, True, 0)
    assert engine.submit(request, now_s) is None
    device.take_completion.return_value = Completion(Mock(), 0.003, now_s - reply_delay_s, 0.0)
    engine.run_batches(now_s, float("inf"))


def test_pause_during_the_replies_of_a_native_batch_does_not_slow_the_estimate():
    engine, device, _ = create_engine()
    run_request(engine, device, reply_delay_s=0.4)
    assert engine.core.latency.row_s == pytest.approx(0.002)


@pytest.mark.parametrize(("error", "sample_count"), [(None, 1), ("truncated", 0)])
def test_zeros_of_an_invalid_image_are_not_sampled_as_a_frame(error, sample_count):
    engine, _, shared_state = create_engine()
    exchange = Mock(error=error, arrival_s=0.0, deadline_s=math.inf, id="", task_indices=())
    exchange.kind.layout.pair_count = 1
    result = Mock(provenance=(1, 0, "fp32", False), labels=[0])
    AnswerSender(engine, Mock(), None, False).send_answers([exchange], result)
    assert shared_state.cameras.add_frame.call_count == sample_count


@pytest.mark.parametrize(
    ("timeout_s", "age_s", "late_count"),
    [(0.06, 0.05, 0), (0.06, 0.07, 1), (1e-6, 0.001, 0), (math.inf, 0.16, 1)],
)
def test_refusal_is_late_after_its_own_timeout(timeout_s, age_s, late_count):
    engine, _, _ = create_engine()
    engine.record_sent_refusal((0,), 1, 0.0, "refusal", age_s, timeout_s)
    assert engine.counters.late["refusal"] == late_count


@pytest.mark.parametrize(("age_s", "late_count"), [(50, 0), (70, 1)])
def test_pipelined_answer_is_late_after_its_own_timeout(age_s, late_count):
    (engine, _, _), now_s = create_engine(), time.monotonic()
    exchange = Mock(error=None, arrival_s=now_s, deadline_s=now_s + 60, id="")
    exchange.kind.layout.pair_count, exchange.connection.send_reply.return_value = 1, False
    result = Mock(provenance=(1, 0, "fp32", False), labels=[0])
    AnswerSender(engine, Mock(), None, False).send_answers([exchange], result)
    exchange.connection.watch_reply.call_args.args[1](now_s + age_s)
    assert engine.counters.late["pipeline"] == late_count


@pytest.mark.parametrize("has_drift", [0, 1])
def test_core_follows_the_drift_flag_of_the_agent(has_drift):
    engine, _, shared_state = create_engine()
    shared_state.has_drift = [has_drift]
    engine.plan_wait(True, 0, 0.0, 0.0)
    assert engine.core.has_drift == bool(has_drift)


@pytest.mark.parametrize(("is_metered", "refusal"), [(True, None), (False, "deadline")])
def test_decoding_overlaps_the_work_of_a_metered_device(is_metered, refusal, monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.engine.get_cpu_slowdown", lambda: 1.0)
    engine, _, _ = create_engine(is_metered)
    request = Inference((0,), 50, 0.0, 0.15, b"", False, Mock(decode_s=0.1), None, True, 0)
    assert engine.submit(request, 0.0) == refusal


@pytest.mark.parametrize(("job_count", "refusal"), [(1, None), (2, "stale")])
def test_request_is_stale_sooner_while_bodies_wait_for_their_parsing(job_count, refusal):
    engine, _, _ = create_engine()
    engine.plan_wait(True, job_count, 0.06, 0.06)
    assert engine.check_arrival((0,), 0.0, 0.06) == refusal


def test_replayed_batch_is_answered_outside_the_handler_and_before_any_sleep_or_swap():
    engine, device, _ = create_engine(is_metered=True)
    engine.plan_wait(True, 0, 0.0, 0.0)
    assert (
        engine.submit(Inference((0,), 1, 0.0, 0.15, b"", False, None, None, True, 0), 0.01) is None
    )
    device.take_completion.return_value = Completion(Mock(), 0.003, 0.003, 0.0)
    assert engine.check_arrival((0,), 0.005, 0.01) is None
    assert device.start_batch.call_args.args[-1] == 0.0
    assert not engine.responder.send_answers.called
    assert not engine.can_swap_model()
    assert engine.plan_wait(True, 0, 0.01, 0.01)[0] <= 0.01
    engine.run_batches(0.01, -float("inf"))
    assert engine.responder.send_answers.called


def test_engine_does_not_sleep_before_it_has_answered_an_expired_request():
    engine, _, _ = create_engine()
    engine.core.expired.append(Mock())
    assert engine.plan_wait(True, 0, 1.0, 1.0) == (1.0, False)


def test_native_device_returns_to_the_input_between_two_batches():
    engine, device, _ = create_engine()
    now_s = time.monotonic()
    engine.submit(Inference((0,), 40, now_s, now_s + 60, b"", False, None, None, True, 0), now_s)
    run_request(engine, device)
    assert engine.pending_count == 1


@pytest.mark.parametrize(
    ("kind", "cpu_s", "can_replay"),
    [("metered", 0.001, True), ("metered", 0.004, False), ("native", 0.0, False)],
)
def test_only_a_device_that_needs_little_cpu_time_is_replayed(kind, cpu_s, can_replay, monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.device.compute_batch", Mock())
    monkeypatch.setattr(time, "thread_time", Mock(side_effect=[0.0, cpu_s]))
    device = Device(DeviceSettings(kind), None, lambda: 1.0, Mock())
    device.start_batch(
        Mock(), [Inference((0,), 1, 0.0, 0.15, b"", False, None, None, True, 0)], 0.009, 0.0
    )
    assert device.can_replay == can_replay


def test_change_of_runtime_waits_for_a_running_probe(monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.engine.create_probe", Mock())
    engine, device, _ = create_engine()
    device.take_completion.return_value = None
    request = Inference((0,), 1, 1.0, 1.001, b"", False, None, None, True, 0)
    assert engine.submit(request, 1.0) == "deadline"
    engine.run_batches(1.0, float("inf"))
    assert device.start_batch.called
    engine.next_loaded = Mock()
    assert engine.is_changing_runtime()
    assert not engine.can_swap_model()
    device.take_completion.return_value = Completion(Mock(), 0.003, 1.003, 0.0)
    engine.run_batches(1.003, -float("inf"))
    assert engine.can_swap_model()


def test_reservation_that_has_been_displaced_stops_admission_until_it_starts():
    engine, _, _ = create_engine()
    engine.post_reservation(reservation := Reservation(0.01, requested_at_s=0.0))
    request = Inference((0,), 1, 1.0, 1.15, b"", False, None, None, True, 0)
    assert engine.submit(request, 1.0) == "no_model"
    engine.run_batches(1.0, float("inf"))
    assert reservation.started.is_set() and not engine.can_swap_model()
    assert engine.submit(request, 1.0) is None


@pytest.mark.parametrize(("next_version", "can_swap"), [(1, True), (2, False)])
def test_pinned_request_delays_only_a_change_of_version(next_version, can_swap):
    engine, _, _ = create_engine()
    assert engine.submit(Inference((0,), 1, 1.0, 1.15, b"", True, None, None, True, 0), 1.0) is None
    loaded, engine.loaded.version = engine.loaded, 1
    engine.next_loaded = Mock(version=next_version, model=loaded.model, prepared=loaded.prepared)
    assert engine.can_swap_model() == can_swap
