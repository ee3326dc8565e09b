"""Measure one box's capacity: its real server on some cores, and Poisson arrivals from another."""

import collections
import functools
import gc
import os
import socket
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.serving.server import create_listener, run_server
from mirabel.box.shared_state import SharedState
from mirabel.common.errors import InputError, OperationError
from mirabel.common.processes import raise_open_file_limit
from mirabel.common.progress import print_step
from mirabel.harness.data.pools import ScenePools
from mirabel.harness.history.requests import (
    STATUS_ANSWERED,
    STATUS_EXPIRED,
    STATUS_NO_CONNECTION,
    STATUS_NO_REPLY,
    STATUS_REFUSED,
)
from mirabel.harness.load import messages
from mirabel.harness.load.client import Endpoint, HttpClient
from mirabel.harness.workers import Workers
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec
from mirabel.wire.fleet import FleetSettings

ON_TIME_FRACTION_MIN = 0.99

_RATE_MIN_PER_S = 1.0
_RAMP_START_PER_S, _RAMP_FACTOR, _RAMP_STEP_S = 20.0, 3.0, 0.5
_DESCENT_FACTOR = 0.93
_STARTUP_TIMEOUT_S = 120.0
_REPLY_GRACE_S = 1.0
_TICK_S = 0.001
_SEND_COUNT_MAX = 256  # between polls, so that late sends reuse the connections
_LAG_DEADLINE_FRACTION = 0.2  # a longer send lag makes a result a lower bound
_ALLOWED_STATUSES = (STATUS_REFUSED, STATUS_EXPIRED, STATUS_NO_CONNECTION, STATUS_NO_REPLY)


class Step(msgspec.Struct):
    offered_per_s: float
    on_time_per_s: float
    refused_count: int
    late_count: int  # with the lost requests
    latency_p99_ms: float | None  # of the answers
    send_lag_ms_max: float

    @property
    def on_time_fraction(self) -> float:
        return self.on_time_per_s / self.offered_per_s

    @property
    def has_passed(self) -> bool:
        return self.on_time_fraction >= ON_TIME_FRACTION_MIN


class Capacity(msgspec.Struct):
    frames_per_s: float  # the highest offered rate at which 99% were answered in time
    peak_frames_per_s: float  # the most that were answered in time, at any offered rate
    core_count: int
    deadline_ms: float
    is_lower_bound: bool  # the load shared the server's cores, or lagged in a step that failed
    steps: list[Step]


@dataclass(frozen=True, kw_only=True)
class ProfileSettings:
    frame: ScenePools  # of one row
    model_file: Path
    core_count: int
    deadline_ms: float
    step_s: float


def measure_capacity(settings: ProfileSettings) -> Capacity:
    """Call this before the process has started a thread. Each frame asks for every task."""
    cores = sorted(os.sched_getaffinity(0))
    server_cores, load_cores = cores[: settings.core_count], cores[settings.core_count :]
    raise_open_file_limit()
    with tempfile.TemporaryDirectory(prefix="mirabel-") as directory, Workers() as workers:
        config = _create_config(settings.frame.spec, settings.deadline_ms, Path(directory))
        with create_listener(config) as listener:
            endpoint = Endpoint(listener.family, listener.getsockname())
            arguments = (config, settings.model_file, listener, server_cores)
            workers.fork_worker("the server", functools.partial(_prepare_server, *arguments))
        print_step("Starting a box's server")
        try:
            workers.wait_until_ready()
        except OperationError as error:
            raise InputError(f"{settings.model_file}: {error}") from None
        os.sched_setaffinity(0, load_cores or cores)
        gc.freeze()
        load = _FrameLoad(settings, endpoint, workers.count_running)
        load.wait_for_answer()
        steps = search_rates(load.offer_frames, settings.step_s)
    lag_ms_max = settings.deadline_ms * _LAG_DEADLINE_FRACTION
    failed_steps = [step for step in steps if not step.has_passed]
    return Capacity(
        frames_per_s=round(_find_passed_rate(steps), 1),
        peak_frames_per_s=round(max(step.on_time_per_s for step in steps), 1),
        core_count=len(server_cores),
        deadline_ms=settings.deadline_ms,
        is_lower_bound=not load_cores or failed_steps[-1].send_lag_ms_max > lag_ms_max,
        steps=steps,
    )


def search_rates(offer_frames: Callable[[float, float], Step], step_s: float) -> list[Step]:
    """Overload the server, and then lower the rate. One noisy step would mislead a bisection.

    Return the steps of `step_s`.
    """
    rate_per_s = _RAMP_START_PER_S
    while (step := offer_frames(rate_per_s, min(_RAMP_STEP_S, step_s))).on_time_fraction > 0.8:
        rate_per_s *= _RAMP_FACTOR
    rate_per_s, factor = max(step.on_time_per_s, rate_per_s / _RAMP_FACTOR), 1.1
    steps: list[Step] = []
    while not steps or steps[-1].has_passed:  # more than once if a pause has ended the ramp
        rate_per_s, factor = rate_per_s * factor, min(factor**2, _RAMP_FACTOR)
        steps.append(offer_frames(rate_per_s, step_s))
    while not (step := steps[-1]).has_passed:
        rate_per_s = _DESCENT_FACTOR * max(step.on_time_per_s, step.offered_per_s / 2)
        if rate_per_s < max(_find_passed_rate(steps), _RATE_MIN_PER_S):
            break
        steps.append(offer_frames(rate_per_s, step_s))
    return steps


def _find_passed_rate(steps: list[Step]) -> float:
    return max((step.offered_per_s for step in steps if step.has_passed), default=0.0)


def _create_config(spec: ModelSpec, deadline_ms: float, directory: Path) -> BoxConfig:
    return BoxConfig(
        id="profile",
        data_dir=directory,
        port=0,
        coordinator_urls=("unused",),
        credential_file=Path("unused"),
        fleet=FleetSettings(fleet_id="profile", model=spec, deadline_ms=deadline_ms),
    )


def _prepare_server(
    config: BoxConfig, model_file: Path, listener: socket.socket, cores: list[int]
) -> Callable[[], None]:
    os.sched_setaffinity(0, cores)
    model, content = load_model(config.fleet.model), model_file.read_bytes()
    model.read_architecture(content).deserialize(content)  # the server would only log a mismatch
    path = config.data_dir / "model.safetensors"
    path.symlink_to(model_file.absolute())
    shared_state = SharedState(model)
    shared_state.announce_model(1, path)
    return functools.partial(run_server, config, model, shared_state, BoxHooks(), listener)


class _FrameLoad:
    def __init__(
        self, settings: ProfileSettings, endpoint: Endpoint, count_servers: Callable[[], int]
    ) -> None:
        self._endpoint = endpoint
        self._count_servers = count_servers
        self._deadline_ms = settings.deadline_ms
        self._task_count = len(settings.frame.spec.tasks)
        self._encoder = messages.InferenceEncoder(settings.frame)
        self._request_id = messages.create_first_request_id()
        self._client = HttpClient()
        self._generator = np.random.default_rng(0)
        self._latencies_ms: list[float] = []
        self._refused_count = 0
        self._refusal = b""

    def wait_for_answer(self) -> None:
        end_s = time.monotonic() + _STARTUP_TIMEOUT_S
        while not self._latencies_ms:
            if time.monotonic() > end_s:
                raise OperationError(
                    f"the server gave no answer in {_STARTUP_TIMEOUT_S:g} s; its last refusal was "
                    f"{self._refusal.decode(errors='replace') or 'none'}"
                )
            self.offer_frames(10, 0.1)

    def offer_frames(self, rate_per_s: float, duration_s: float) -> Step:
        """Send on schedule whatever the server does, and time each answer from its schedule."""
        self._latencies_ms, self._refused_count, client = [], 0, self._client
        frame_count, lag_ns_max = max(round(rate_per_s * duration_s), 1), 0
        duration_s = frame_count / rate_per_s
        offsets_ns = np.sort(self._generator.random(frame_count) * duration_s * 1e9).astype(int)
        times_ns = collections.deque((offsets_ns + time.monotonic_ns()).tolist())
        timeout_ns = round(1e6 * self._deadline_ms + 1e9 * _REPLY_GRACE_S)
        while times_ns or client.pending_count:
            for _ in range(_SEND_COUNT_MAX):
                now_ns = time.monotonic_ns()
                if not times_ns or times_ns[0] > now_ns:
                    time.sleep(_TICK_S)
                    break
                self._request_id += 1
                context = (self._request_id, times_ns.popleft())
                lag_ns_max = max(lag_ns_max, now_ns - context[1])
                message = self._encoder.encode_request(self._task_count, 0, self._request_id)
                client.send_request(self._endpoint, message, self._record_reply, context, now_ns)
            client.poll_replies()
            client.expire_requests(now_ns - timeout_ns)
        if not self._count_servers():
            raise OperationError("the server exited")
        latencies_ms = self._latencies_ms
        on_time_count = sum(latency_ms <= self._deadline_ms for latency_ms in latencies_ms)
        return Step(
            offered_per_s=rate_per_s,
            on_time_per_s=rate_per_s * on_time_count / frame_count,
            refused_count=self._refused_count,
            late_count=frame_count - on_time_count - self._refused_count,
            latency_p99_ms=float(np.percentile(latencies_ms, 99)) if latencies_ms else None,
            send_lag_ms_max=lag_ns_max / 1e6,
        )

    def _record_reply(
        self, context: tuple[int, int], status: int, body: bytes, received_ns: int
    ) -> None:
        request_id, scheduled_ns = context
        status = messages.parse_reply(status, body, request_id, self._task_count)[0]
        if status == STATUS_ANSWERED:
            self._latencies_ms.append((received_ns - scheduled_ns) / 1e6)
        elif status == STATUS_REFUSED:
            self._refused_count += 1
            self._refusal = body
        elif status not in _ALLOWED_STATUSES:
            error = InputError if 400 <= status < 500 else OperationError
            raise error(f"the frame got status {status}: {body[:500].decode(errors='replace')}")
