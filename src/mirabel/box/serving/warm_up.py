"""Answer a few requests before the first real one, in a copy of the request path.

A server is forked, so it copies each page of code and heap that it first writes to. When all boxes
of a host do that at once, their first requests are late: journal/thousand-boxes.md. The copy has
its own counters, cameras, meter and queue, so its requests leave no trace.
"""

import contextlib
import copy
import functools
import math
import socket
import time

import msgspec

from mirabel.box.config import BoxConfig
from mirabel.box.serving.answers import AnswerSender
from mirabel.box.serving.arrival import SO_TIMESTAMPNS, ArrivalClock
from mirabel.box.serving.batches import LoadedModel
from mirabel.box.serving.connection import ConnectionPool, Handler
from mirabel.box.serving.device import Device
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.http import HeadCache, RequestHead
from mirabel.box.serving.inference import InferenceEndpoint, InferenceRoute
from mirabel.box.serving.intake import Intake
from mirabel.box.serving.jobs import JobRunner
from mirabel.box.serving.outputs import list_outputs
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.recent_answers import create_recent_answers
from mirabel.learning.model.spec import ModelSpec
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.replay import ReplayCore
from mirabel.scheduling.settings import ServingSettings

REQUEST_COUNT = 4  # the first is parsed, and the others match its template
_TIMEOUT_S, _POLL_INTERVAL_S = 2.0, 0.05
_DEADLINE_S = 600.0  # so that no request is refused, or logged as late


def warm_up(
    config: BoxConfig, serving: ServingSettings, loaded: LoadedModel, latency: LatencyModel
) -> int:
    """Return how many requests got a reply. Raise `OSError` if there is no loopback interface."""
    settings, model, deadline_s = config.server, loaded.model, _DEADLINE_S
    request, json_bytes = _encode_request(model.spec)
    with contextlib.ExitStack() as stack:
        state = SharedState(model)
        stack.callback(state.close_descriptors)
        device = Device(config.device, None, lambda: 1.0, state)
        engine = InferenceEngine(device, state, deadline_s)
        serving = msgspec.structs.replace(serving, batching="greedy")
        engine.core = ReplayCore(serving, deadline_s, copy.copy(latency))
        engine.loaded, engine.closed_reason = loaded, None
        answers = create_recent_answers(model, None, settings.label_timeout_s)
        engine.responder = AnswerSender(engine, answers, None, False)
        inference = InferenceEndpoint(model, engine, deadline_s, serving.batch_rows_max)

        def route_request(head: RequestHead) -> Handler:
            head.body_bytes_max = len(request)
            route = InferenceRoute(head, model.spec.task_names[0], json_bytes, None)
            return functools.partial(inference.handle_request, route)

        clock, heads = ArrivalClock(float), HeadCache(route_request, len(request))
        loop = stack.enter_context(contextlib.closing(EventLoop(clock.synchronize)))
        jobs = JobRunner(engine.get_slack_s, settings.buffered_bytes_max)
        pool = ConnectionPool(loop, clock, heads, jobs, settings, None)
        loop.take_events = Intake(pool, engine, inference.templates).read_requests
        client, accepted = map(stack.enter_context, _connect_sockets())
        stack.callback(pool.add_connection(accepted).close)

        unsent, reply_count, end_s = request, 0, time.monotonic() + _TIMEOUT_S
        while reply_count < REQUEST_COUNT and (now_s := time.monotonic()) < end_s:
            with contextlib.suppress(BlockingIOError):
                unsent = unsent[client.send(unsent) :]
            wake_at_s, _ = engine.plan_wait(False, jobs.job_count, now_s, now_s)
            loop.wait(min(wake_at_s, jobs.run_jobs(), now_s + _POLL_INTERVAL_S), False)
            engine.run_batches(time.monotonic(), -math.inf)
            loop.handle_events()
            engine.run_batches(time.monotonic(), math.inf)
            with contextlib.suppress(BlockingIOError):
                if client.recv(1 << 16).startswith(b"HTTP"):
                    unsent, reply_count = request, reply_count + 1
        return reply_count


def _connect_sockets() -> tuple[socket.socket, socket.socket]:
    """The path needs TCP's timestamps, which a `socketpair` lacks."""
    with socket.create_server(("127.0.0.1", 0), backlog=1) as listener:
        listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        client = socket.create_connection(listener.getsockname(), _TIMEOUT_S)
        accepted, address = listener.accept()
    if address != client.getsockname():
        client.close()
        accepted.close()
        raise ConnectionError(f"expected a connection from this process, not from {address}")
    client.setblocking(False)
    return client, accepted


def _encode_request(spec: ModelSpec) -> tuple[bytes, int]:
    """Return a request for the first output of one row of zeros, and the size of its JSON."""
    tensor = {
        "name": spec.input_name,
        "shape": [1, *spec.input_shape],
        "datatype": spec.input_datatype,
        "parameters": {"binary_data_size": spec.input_bytes},
    }
    outputs = [{"name": list_outputs(spec, spec.task_names[0])[0].name}]
    text = msgspec.json.encode({"id": "warm-up", "inputs": [tensor], "outputs": outputs})
    head = b"POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % (len(text) + spec.input_bytes)
    return head + text + bytes(spec.input_bytes), len(text)
