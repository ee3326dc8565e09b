"""Input that waits for the server: new connections, pipelines and bodies that are being decoded."""

import contextlib
import select
import socket
import time
from contextlib import ExitStack
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from mirabel.box.serving.acceptor import Acceptor
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.handshakes import HandshakeQueue
from mirabel.box.serving.inference import InferenceEndpoint, InferenceRoute
from mirabel.box.serving.jobs import Job, JobRunner
from mirabel.box.serving.settings import ServerSettings
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.support.serving import (
    SPEC,
    create_images,
    create_json_body,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.waiting import wait_until

INFERENCE = encode_inference(create_images(1))


class ManualClock:
    """Replaces the `time` module. Only `advance_time` uses any time."""

    now_s = 0.0

    def monotonic(self):
        return self.now_s

    thread_time = monotonic

    def advance_time(self, duration_s):
        self.now_s += duration_s


@pytest.fixture
def clock(monkeypatch):
    clock = ManualClock()
    for module in ("acceptor", "event_loop", "jobs"):
        monkeypatch.setattr(f"mirabel.box.serving.{module}.time", clock)
    return clock


@contextlib.contextmanager
def queue_connections(connection_count, deadline_s):
    """Yield an acceptor, its event loop, the clients, and the addresses of those that were read."""
    loop, addresses = EventLoop(lambda: None), []
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:

        def add_connection(accepted):
            addresses.append(stack.enter_context(accepted).getpeername())
            return Mock()

        clients = [
            stack.enter_context(socket.create_connection(listener.getsockname()))
            for _ in range(connection_count)
        ]
        pool = Mock(connections=(), settings=ServerSettings(), loop=loop)
        pool.add_connection, pool.handshakes = add_connection, HandshakeQueue(loop)
        yield Acceptor(listener, pool, deadline_s), loop, clients, addresses


def create_core():
    return ServingCore(ServingSettings(), 0.15, LatencyModel(0.0, 0.004))


def generate_steps(clock, step_count):
    for _ in range(step_count):
        yield 0.0
        clock.advance_time(0.0004)
    return b"done"


def run_jobs_until(runner, clock, is_done):
    while not is_done():
        clock.now_s = max(clock.now_s, min(runner.run_jobs(), clock.now_s + 0.005))


def test_new_connections_are_read_for_a_time_and_not_up_to_a_count(clock):
    with queue_connections(100, deadline_s=60) as (acceptor, _, _, addresses):
        acceptor.accept_connections()
        assert len(addresses) == 100


def test_connection_from_a_pause_is_read_as_soon_as_a_request_arrives_on_it(clock):
    with queue_connections(100, deadline_s=1) as (acceptor, loop, clients, addresses):
        time.sleep(1.1)
        acceptor.accept_connections()
        assert clients[50].getsockname() not in addresses
        clients[50].sendall(INFERENCE)
        for _ in range(3):
            loop.wait(0.05, False)
            loop.handle_events()
        assert addresses[8:] == [clients[50].getsockname()]


def test_connections_that_expire_while_the_queue_is_accepted_are_not_postponed(clock, monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.acceptor.measure_ages", lambda _: (clock.now_s,) * 2)
    monkeypatch.setattr("mirabel.box.serving.acceptor._ACCEPT_COUNT_MAX", 60)
    with queue_connections(100, deadline_s=0.15) as (acceptor, _, _, addresses):
        acceptor.accept_connections()
        clock.advance_time(0.2)
        acceptor.accept_connections()
        assert len(addresses) == 100


def test_expired_listen_queue_is_accepted_without_yielding_to_other_input(monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.acceptor._ACCEPT_COUNT_MAX", 10)
    with queue_connections(100, deadline_s=1) as (acceptor, _, clients, addresses):
        time.sleep(1.1)
        with socket.create_connection(clients[0].getpeername()) as newest:
            acceptor.accept_connections()
            acceptor.accept_connections()
            assert newest.getsockname() in addresses


def test_deferred_pipelines_share_a_time_slice(clock):
    loop, resume = EventLoop(lambda: None), Mock(side_effect=lambda: clock.advance_time(0.0006))
    for _ in range(20):
        loop.defer(resume)
    loop.handle_events()
    assert 4 <= resume.call_count <= 8


def test_backlog_postpones_a_batch_only_briefly_and_within_its_slack():
    core = create_core()
    assert core.submit("first", (0,), 1, 1.0, 1.15, 1.0) is None
    assert core.start_batch(1.0)
    core.finish_batch(0.004, 1.004)
    assert core.submit("second", (0,), 1, 1.0, 1.15, 1.004) is None
    assert not core.can_postpone_batch(1.01)
    core.has_backlog = lambda: True
    assert core.can_postpone_batch(1.01)
    assert not core.can_postpone_batch(1.04)
    assert core.submit("urgent", (1,), 1, 1.005, 1.035, 1.005) is None
    assert not core.can_postpone_batch(1.01)


def test_admission_leaves_time_for_a_backlog_between_the_batches():
    core = create_core()
    core.has_backlog = lambda: True
    batch_count = sum(core.submit(None, (task,), 4, 1.0, 1.15, 1.0) is None for task in range(20))
    assert 0.1 < batch_count * 0.016 + (batch_count - 1) * 0.005 <= 0.13


def test_request_that_joins_a_batch_does_not_take_the_time_that_was_left_for_a_backlog():
    core = create_core()
    core.has_backlog = lambda: True
    for task in range(3):
        assert core.submit(None, (task,), 4, 1.0, 1.15, 1.0) is None
    assert core.submit("old", (3,), 1, 0.938, 1.088, 1.0) is None
    assert core.submit("new", (4,), 2, 1.0, 1.15, 1.0) is None
    assert core.get_slack(1.0) >= 3 * 0.005


def test_overload_refusal_is_repeated_undecoded_only_in_a_backlog_and_until_a_batch_ends():
    core = create_core()
    while (refusal := core.submit(None, (0,), 1, 1.0, 1.15, 1.0)) is None:
        pass
    assert (refusal, core.check_overload((0,))) == ("overload", None)
    core.has_backlog = lambda: True
    assert (core.check_overload((0,)), core.check_overload((1,))) == ("overload", None)
    assert core.start_batch(1.0)
    core.finish_batch(0.016, 1.016)
    assert core.check_overload((0,)) is None


def test_bodies_that_are_decoded_between_long_batches_are_refused_in_time(clock):
    engine = InferenceEngine(Mock(), MagicMock(), 0.15)
    engine.core = create_core()
    endpoint = InferenceEndpoint(load_model(SPEC), engine, 0.15, 256)
    runner, replies = JobRunner(lambda now_s: 1.0, 1 << 20), []
    for _ in range(3):
        route = InferenceRoute(Mock(text=b""), "doors", None, None)
        job = endpoint.handle_request(route, Mock(), b"", 0, 0)
        job.steps = generate_steps(clock, 100)
        runner.start_job(job, replies.append)
    while clock.now_s < 0.15:
        runner.run_jobs()
        clock.advance_time(0.03)
    assert [b"refused: stale" in reply for reply in replies] == [True] * 3


@pytest.mark.parametrize("check_deadline", [None, lambda now_s: None], ids=["labels", "inference"])
def test_large_jobs_of_small_steps_get_a_limited_part_of_the_time(clock, check_deadline):
    runner, replies = JobRunner(lambda now_s: 1.0, 1 << 20), []
    for _ in range(50):
        runner.start_job(Job(generate_steps(clock, 100), 1, check_deadline), replies.append)
        run_jobs_until(runner, clock, lambda: not runner.job_count)
    assert replies == [b"done"] * 50
    assert 0.28 < 50 * 0.04 / clock.now_s < 0.34


def test_small_job_does_not_wait_for_large_ones_that_are_over_their_time(clock):
    runner, replies = JobRunner(lambda now_s: 1.0, 1 << 20), []
    for _ in range(3):
        runner.start_job(Job(generate_steps(clock, 250), 1, lambda now_s: None), Mock())
    run_jobs_until(runner, clock, lambda: runner.job_count == 2)
    started_at_s = clock.now_s
    assert not runner.start_job(
        Job(generate_steps(clock, 2), 1, lambda now_s: None), replies.append
    )
    run_jobs_until(runner, clock, lambda: replies)
    assert clock.now_s - started_at_s < 0.01


def test_pipelined_request_from_the_start_of_a_stop_is_not_dated_by_its_end(tmp_path):
    with run_server_process(tmp_path, deadline_ms=500) as server:
        client = server.connect()
        wait_until(lambda: client.send_request(INFERENCE).status == 200)
        time.sleep(0.1)
        with server.pause(0):
            client.socket.sendall(INFERENCE)
            time.sleep(0.6)
            client.socket.sendall(INFERENCE)
        assert "refused: stale" in client.read_reply().document.get("error", "")


def test_pipelined_request_on_a_new_connection_is_as_old_as_the_connection(tmp_path):
    with run_server_process(tmp_path, deadline_ms=500) as server:
        with server.pause(0):
            client = server.connect()
            client.socket.sendall(INFERENCE)
            time.sleep(0.6)
            client.socket.sendall(INFERENCE)
        assert "refused: stale" in client.read_reply().document.get("error", "")


def test_poll_that_overruns_its_timeout_does_not_show_that_no_input_waited(clock, monkeypatch):
    def poll_slowly(timeout_s, event_count_max):
        clock.advance_time(0.1)
        return [(1, select.EPOLLIN)]

    monkeypatch.setattr(select, "epoll", lambda: Mock(poll=poll_slowly))
    loop = EventLoop(lambda: None)
    loop.wait(0.01, False)
    assert loop.unread_since_s == 0.0


@pytest.mark.parametrize(
    ("name", "is_binary", "status"),
    [("_all", True, 503), ("large", False, 503), ("task1", False, 200)],
)
def test_request_whose_outputs_cannot_fit_is_refused(
    tmp_path, monkeypatch, name, is_binary, status
):
    monkeypatch.setattr("mirabel.box.serving.engine.get_cpu_slowdown", lambda: 300.0)
    tasks = (TaskSpec("large", 4096), *(TaskSpec(f"task{index}", 4) for index in range(3)))
    with run_server_process(tmp_path, spec=ModelSpec(tasks, SPEC.factory)) as server:
        parameters = {"binary_data_output": is_binary}
        request = encode_inference(
            create_images(256), f"/v2/models/{name}/infer", parameters=parameters
        )
        assert server.send_request(request).status == status


def test_input_of_a_pause_that_follows_a_poll_is_dated_from_before_the_pause(monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.event_loop.time", clock := ManualClock())
    durations_s, ready, dates_s = [0.6], [[(1, select.EPOLLIN)], [(2, select.EPOLLIN)]], {}

    def poll(timeout_s, count_max):
        clock.advance_time(durations_s.pop() if durations_s else 0.0)
        return ready.pop(0) if ready else []

    monkeypatch.setattr(select, "epoll", lambda: Mock(poll=poll))
    loop = EventLoop(lambda: None)
    loop.register(2, lambda mask: dates_s.setdefault(2, loop.unread_since_s))
    for _ in range(2):
        loop.wait(clock.now_s, False)
        loop.handle_events()
    assert dates_s[2] == 0.0


def test_light_task_does_not_wait_behind_the_json_bodies_of_a_surge(tmp_path):
    body = create_json_body(create_images(40))
    with run_server_process(tmp_path) as server, select.epoll() as poller:
        clients = [server.connect() for _ in range(40)]
        for client in clients:
            client.send_request(encode_request("/v2"))
            poller.register(client.socket, select.EPOLLIN | select.EPOLLONESHOT)
        with server.pause(0):
            for client in clients:
                task_name = "hazards" if client is clients[-1] else "crowding"
                client.socket.sendall(encode_request(f"/v2/models/{task_name}/infer", body))
        order = []
        while len(order) < len(clients):
            order += [descriptor for descriptor, _ in poller.poll()]
        assert order.index(clients[-1].socket.fileno()) < len(clients) / 2


@pytest.mark.parametrize("seed", range(5))
def test_light_route_is_decoded_beside_a_surge_and_both_get_a_limited_time(clock, seed):
    def start_job(model_name):
        def check_deadline(now_s):
            return b"stale" if now_s > arrival_s + 0.045 else None

        arrival_s, steps = clock.now_s, generate_steps(clock, step_count)
        job = Job(steps, 100_000, check_deadline, model_name=model_name)
        runner.start_job(job, replies[model_name].append)

    generator, runner = np.random.default_rng(seed), JobRunner(lambda now_s: 1.0, 1 << 25)
    replies, step_count = {"surge": [], "light": []}, generator.integers(10, 50)
    for index in range(2000):
        start_job("light" if index % 200 == 199 else "surge")
        end_s = clock.now_s + generator.exponential(0.003)
        while clock.now_s < end_s:
            clock.now_s = max(clock.now_s, min(runner.run_jobs(), end_s))
    run_jobs_until(runner, clock, lambda: not runner.job_count)
    assert replies["light"] == [b"done"] * 10
    assert replies["surge"].count(b"done") * step_count * 0.0004 < 0.35 * clock.now_s


def test_lasting_backlog_of_new_connections_does_not_starve_the_oldest(clock, monkeypatch):
    """Each takes 1 ms to read, and as many arrive meanwhile."""

    def read_slowly(accepted):
        clock.advance_time(0.001)
        clients.append(stack.enter_context(socket.create_connection(accepted.getsockname())))
        return add_connection(accepted)

    monkeypatch.setattr("mirabel.box.serving.acceptor.measure_ages", lambda _: (0.0, 0.0))
    with queue_connections(40, 0.15) as (acceptor, _, clients, addresses), ExitStack() as stack:
        add_connection, acceptor._pool.add_connection = acceptor._pool.add_connection, read_slowly
        while clock.now_s < 0.1:
            acceptor.accept_connections()
        assert {client.getsockname() for client in clients[:40]} <= set(addresses)
        acceptor._pool.add_connection = add_connection
        acceptor.stop_listening()
        acceptor.read_remaining_connections()
