"""The server process: start-up, the main loop, model swaps and the drain on SIGTERM."""

import contextlib
import functools
import gc
import logging
import math
import os
import signal
import socket
import ssl
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.serving.acceptor import count_connection_descriptors
from mirabel.box.serving.arrival import SO_TIMESTAMPNS, ArrivalClock
from mirabel.box.serving.background import BackgroundWorker
from mirabel.box.serving.batches import Inference, LoadedModel, has_same_runtime
from mirabel.box.serving.decoders import Decoders
from mirabel.box.serving.device import Device
from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.event_loop import EventLoop
from mirabel.box.serving.frontend import HttpFrontend
from mirabel.box.serving.inputs import get_cpu_slowdown
from mirabel.box.serving.models import ModelLoader, count_workers
from mirabel.box.serving.priority import (
    SERVER_REAL_TIME_PRIORITY,
    compute_crowded_wait,
    generate_queue_waits,
    generate_spare_fractions,
    is_real_time,
    lock_mapped_memory,
    raise_priority,
    shorten_time_slice,
)
from mirabel.box.serving.protocol import accepts_encoded_images
from mirabel.box.serving.refusals import REFUSAL_ERRORS
from mirabel.box.serving.reservations import InterleavedMeasurer
from mirabel.box.serving.settings import ServerSettings
from mirabel.box.serving.task_defaults import TaskDefaults
from mirabel.box.serving.warm_up import warm_up
from mirabel.box.shared_state import SharedState
from mirabel.common.allocator import keep_freed_memory, release_free_memory
from mirabel.common.background_output import start_output_thread
from mirabel.common.errors import InputError, OperationError
from mirabel.common.extras import require_extra
from mirabel.common.processes import raise_open_file_limit
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.scheduling.latency import LatencyModel, calibrate_latency
from mirabel.scheduling.replay import ReplayCore
from mirabel.scheduling.settings import ServingSettings
from mirabel.security.label_credentials import read_label_credential
from mirabel.security.tls import create_server_context, is_loopback

logger = logging.getLogger(__name__)

# A pipeline's backlog must wait in this kernel, which timestamps it. Behind a full buffer it would
# wait in the client's, and look young when it is already late. net.core.rmem_max caps the size.
_RECEIVE_BUFFER_BYTES = 4 << 20
# After a transfer that takes several reads, input is read at once for this long.
_PROMPT_READ_S = 0.5
# Admission is restricted once pipelines or slow readers have delayed a swap for this long.
_SWAP_TIMEOUT_S = 2.0
# A draining server refuses requests for at least the first time, and at most the second.
_DRAIN_MIN_S = 0.2
_DRAIN_MAX_S = 2.0
_LINGER_S = 0.1  # after that, for its clients to close their connections
_RETRY_INTERVAL_S = 0.02
# A collection blocks the loop, for tens of milliseconds if it visits the whole label store.
# Young ones stay small and full ones never run, so nothing long-lived may be in a cycle.
_GC_THRESHOLDS = (500, 2, 2**31 - 1)
_NICENESS = -5
# With a latency target, a wait for a CPU sheds load, so only other servers may cause one. The
# longer slice lets a wake-up finish its batch.
_TIME_SLICE_S, _SHARED_TIME_SLICE_S = 0.0001, 0.001
# After each system call the loop may wait this long for a thread that runs Python code, such as a
# model's export. At Python's default of 5 ms, it would fall behind 200 requests a second.
_GIL_SWITCH_INTERVAL_S = 0.0002
# A change of the CPU's speed during a calibration looks like overhead per batch, which would make
# the box batch lazily until it restarts.
_NATIVE_CALIBRATION_COUNT = 3
# If one core needs more of the deadline for a row, all cores run each batch together.
_WORKER_ROW_FRACTION_MAX = 0.25


def create_listener(config: BoxConfig) -> socket.socket:
    """Bind a socket, on which the server listens later. Accepted sockets inherit its options."""
    family, _, _, _, address = socket.getaddrinfo(
        config.host, config.port, type=socket.SOCK_STREAM
    )[0]
    has_tls = _create_tls_context(config.server) is not None
    if not (has_tls or config.server.allow_plaintext or is_loopback(str(address[0]))):
        raise InputError(
            f"host = {config.host!r} is not loopback: set server.certificate_file and "
            "server.key_file, or server.allow_plaintext = true"
        )
    if config.server.label_credential_file and not is_loopback(str(address[0])):
        read_label_credential(config.server.label_credential_file)  # fails before the box starts
    count_connection_descriptors()  # fails before the box starts
    if config.server.grpc:
        require_extra("grpc", "server.grpc")
    fleet = config.fleet
    tasks = get_policy(fleet.policy, fleet.policy_overrides).serving.tasks
    TaskDefaults(tasks, fleet.deadline_ms / 1000).check_settings(fleet.model.task_names)
    listener = socket.socket(family, socket.SOCK_STREAM)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    if family == socket.AF_INET6:
        is_dual_stack = address[0] == "::" and socket.has_dualstack_ipv6()
        listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, not is_dual_stack)
    try:
        listener.bind(address)
    except OSError as error:
        listener.close()
        raise OSError(error.errno, f"{error.strerror} (while binding {address!r})") from None
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
    return listener


def run_server(
    config: BoxConfig,
    model: Model,
    shared_state: SharedState,
    hooks: BoxHooks,
    listener: socket.socket,
) -> None:
    """Serve on `listener`, from `create_listener`, until SIGTERM and the drain that follows."""
    keep_freed_memory()
    raise_open_file_limit()
    serving = get_policy(config.fleet.policy, config.fleet.policy_overrides).serving
    is_shared, is_metered = serving.target_latency_ms is not None, config.device.kind == "metered"
    if is_metered or is_shared:
        shorten_time_slice(_SHARED_TIME_SLICE_S if is_shared else _TIME_SLICE_S)
    # The native device of a bus can fill a core, and at real-time priority would starve the agent.
    raise_priority(_NICENESS, SERVER_REAL_TIME_PRIORITY if is_shared or is_metered else None)
    server = _Server(config, serving, model, shared_state, hooks, listener)
    gc.freeze()
    gc.set_threshold(*_GC_THRESHOLDS)
    gc.enable()
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL_S)
    lock_mapped_memory()
    start_output_thread()  # at a lower priority it could be preempted while it holds the GIL
    server.run()


def _create_tls_context(settings: ServerSettings) -> ssl.SSLContext | None:
    if settings.certificate_file is None or settings.key_file is None:
        return None
    context = create_server_context(settings.certificate_file, settings.key_file)
    if settings.grpc:  # a client that offers both, such as curl, gets the first
        context.set_alpn_protocols(["http/1.1", "h2"])
    return context


class _Server:
    def __init__(
        self,
        config: BoxConfig,
        serving: ServingSettings,
        model: Model,
        shared_state: SharedState,
        hooks: BoxHooks,
        listener: socket.socket,
    ) -> None:
        settings = config.server
        self._config, self._shared_state = config, shared_state
        self._serving = serving
        self._deadline_s = config.fleet.deadline_ms / 1000
        # Announcements, background threads and signals all wake the loop through this eventfd.
        self._wake_descriptor = shared_state.announcement_descriptor

        has_own_cores = not (serving.target_latency_ms or serving.serving_share)
        may_use_workers = has_own_cores and config.device.kind == "native" and count_workers() > 1
        may_use_workers &= model.spec.factory != ModelSpec(model.spec.tasks).factory
        decoders = Decoders(may_use_workers * accepts_encoded_images(model.spec) * count_workers())

        clock = ArrivalClock(hooks.get_wall_clock_offset_s)
        self._loop = loop = EventLoop(clock.synchronize)
        self._worker = BackgroundWorker(self._wake_descriptor)
        row_s_max = may_use_workers * _WORKER_ROW_FRACTION_MAX * self._deadline_s
        self._loader = ModelLoader(model, shared_state, row_s_max)
        self._loader.on_load_started = self._monitor_load
        self._device = Device(
            config.device,
            self._serving.serving_share,
            hooks.get_budget_factor,
            shared_state,
        )
        self._engine = InferenceEngine(self._device, shared_state, self._deadline_s)
        self._engine.decoders = decoders
        self._frontend = HttpFrontend(
            config,
            model,
            shared_state,
            self._engine,
            loop,
            clock,
            listener,
            _create_tls_context(settings),
            serving,
        )
        self._pool, self._jobs = self._frontend.pool, self._frontend.jobs

        self._calibration: tuple[LoadedModel, Future[LatencyModel | str]] | None = None
        self._check_interval_s = min(settings.transfer_timeout_s, settings.idle_timeout_s) / 2
        self._check_at_s = 0.0
        self._next_loaded: LoadedModel | None = None  # the engine sees it once a swap is near
        self._next_latency: LatencyModel | None = None  # if that has another runtime or precision
        self._swap_by_s = math.inf
        self._is_terminating = False
        self._drain_started_at_s = math.inf

    def run(self) -> None:
        self._loop.register(self._wake_descriptor, self._handle_wake)
        signal.signal(signal.SIGTERM, self._handle_signal)
        signal.signal(signal.SIGCONT, lambda *_: self._loop.record_stop())
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGTERM})
        self._loader.build_backbone()
        engine, pool, loop = self._engine, self._pool, self._loop
        frontend, jobs, monotonic = self._frontend, self._jobs, time.monotonic
        acceptor, labels = frontend.acceptor, frontend.label_requests
        while True:
            jobs_at_s = frontend.run_jobs() if jobs.job_count or labels.is_busy else math.inf
            now_s = monotonic()
            may_defer_input = now_s > pool.waited_on_at_s + _PROMPT_READ_S
            wake_at_s, defers_input = engine.plan_wait(
                may_defer_input, jobs.job_count, loop.busy_since_s, now_s
            )
            wake_at_s = min(wake_at_s, jobs_at_s, acceptor.resume_at_s, self._check_at_s)
            core = engine.core
            loop.wait(wake_at_s, defers_input, core.read_delay_s if core else 0.0)
            if core and loop.delayed_until_s:
                core.record_delayed_read(loop.delayed_until_s)
            engine.run_batches(monotonic(), -math.inf)  # none starts before the input is read
            if self._next_loaded is not None:  # a replay may start the next batch with the input
                self._try_swap(monotonic())
            loop.handle_events()
            if monotonic() >= acceptor.resume_at_s:
                acceptor.accept_connections()
            if self._next_loaded is not None:
                self._try_swap(monotonic())
            now_s = monotonic()
            is_postponed = core and not core.is_replaying and core.can_postpone_batch(now_s)
            engine.run_batches(now_s, -math.inf if is_postponed else math.inf)
            if now_s >= self._check_at_s and not self._enforce_timeouts(now_s):
                break
        self._close_connections()

    def _close_connections(self) -> None:
        """A close with unread input is a reset, which could destroy the last reply."""
        self._frontend.acceptor.read_remaining_connections()
        connections, end_s = self._pool.connections, time.monotonic() + _LINGER_S
        for connection in list(connections):
            connection.refuse_next_request(REFUSAL_ERRORS["draining"])
        while connections and time.monotonic() < end_s:
            self._loop.wait(end_s, False)
            self._loop.handle_events()
        for connection in list(connections):
            connection.close()

    def _handle_signal(self, signal_number: int, frame: object) -> None:
        self._is_terminating = True
        os.eventfd_write(self._wake_descriptor, 1)

    def _handle_wake(self, mask: int) -> None:
        self._shared_state.acknowledge_wake()
        now_s = time.monotonic()
        if self._is_terminating and self._drain_started_at_s == math.inf:
            self._drain_started_at_s = self._check_at_s = now_s
            self._engine.closed_reason = "draining"
            self._frontend.start_drain()
        if self._calibration:
            calibrated, future = self._calibration
            if not future.done():
                return  # a newer model must not be served before this one
            self._calibration = None
            self._finish_calibration(calibrated, future.result())
        utilization = self._engine.core.utilization if self._engine.core else 0.0
        loaded = self._loader.poll_model(utilization)
        if self._loader.has_backbone:  # the model's factory can hold the GIL for any time
            self._frontend.acceptor.start_listening()
        if loaded and self._engine.loaded and has_same_runtime(self._engine.loaded, loaded):
            self._schedule_swap(loaded, None)
        elif loaded:
            self._start_calibration(loaded)

    def _monitor_load(self, worker: BackgroundWorker, future: Future[Any]) -> None:
        if is_real_time() and self._engine.core:
            self._worker.submit(lambda: worker.prevent_starvation(future))

    def _schedule_swap(self, loaded: LoadedModel, latency: LatencyModel | None) -> None:
        self._next_loaded, self._next_latency = loaded, latency
        self._swap_by_s = min(self._swap_by_s, time.monotonic() + _SWAP_TIMEOUT_S)
        self._check_at_s = min(self._check_at_s, self._swap_by_s)

    def _finish_calibration(self, loaded: LoadedModel, latency: LatencyModel | str) -> None:
        gc.freeze()  # the backbone's objects, which a collection would take long to visit
        if isinstance(latency, str):
            self._shared_state.record_load_failure(loaded.version, loaded.variant, latency)
            if self._engine.core is None:
                # A floor's version may be outdated, and an exit would end the next one's download.
                if self._config.version_floor_file is None:
                    raise OperationError(latency)
                self._engine.next_loaded = None
            logger.error("model_load_failed", extra={"version": loaded.version, "error": latency})
            return
        latency.worker_count = loaded.worker_count
        if self._engine.core:
            self._schedule_swap(loaded, latency)
        else:
            measure_wait = functools.partial(next, generate_queue_waits())
            core = ReplayCore[Inference](self._serving, self._deadline_s, latency, measure_wait)
            core.host.crowded_wait_s = compute_crowded_wait()
            core.host.measure_spare_fraction = functools.partial(next, generate_spare_fractions())
            core.has_backlog = self._frontend.has_backlog
            self._engine.start_serving(core)

    def _start_calibration(self, loaded: LoadedModel) -> None:
        engine, self._device.duration_min_s = self._engine, math.inf
        measure_batch: Callable[[int], float]
        if core := engine.core:
            worker = self._loader.select_worker(core.utilization)
            measure_batch = InterleavedMeasurer(
                loaded, self._device, core, worker, engine.post_reservation
            ).measure_batch
        else:
            engine.next_loaded = loaded
            measure_batch = functools.partial(self._device.measure_batch, loaded)
        calibrate = functools.partial(self._calibrate_device, loaded, measure_batch)
        self._calibration = loaded, self._worker.submit(calibrate)

    def _calibrate_device(
        self, loaded: LoadedModel, measure_batch: Callable[[int], float]
    ) -> LatencyModel | str:
        """Measure and warm the device. This runs in a thread.

        Return an error message if the model cannot meet the deadline.
        """
        get_cpu_slowdown()  # or the first request would wait for this measurement
        row_count_max = self._serving.batch_rows_max
        read_cpu_time = time.thread_time if self._device.is_metered else lambda: 0.0
        fits = [
            calibrate_latency(measure_batch, self._deadline_s, row_count_max, read_cpu_time)
            for _ in range(1 if self._device.is_metered else _NATIVE_CALIBRATION_COUNT)
        ]
        latency = min(fits, key=lambda fit: fit.overhead_s)
        # A busy CPU is no reason to exit: the box refuses requests until it gets enough time.
        row_ms = 1000 * self._device.duration_min_s
        margin_ms = min(self._serving.safety_margin_ms, 1000 * self._deadline_s / 3)
        if row_ms > 1000 * self._deadline_s - margin_ms:
            return (
                f"the model is too slow for this device: one row takes {row_ms:.0f} ms, but "
                f"deadline_ms is {1000 * self._deadline_s:g} with a margin of {margin_ms:g} ms"
            )
        details = {"overhead_ms": 1000 * latency.overhead_s, "row_ms": 1000 * latency.row_s}
        logger.info("device_calibrated", extra=details)
        if self._engine.core is None and self._serving.target_latency_ms:  # the host is shared
            with contextlib.suppress(OSError):
                warm_up(self._config, self._serving, loaded, latency)
        return latency

    def _try_swap(self, now_s: float) -> None:
        """Swap between batches, once every reply of the old version is in the kernel."""
        if (core := self._engine.core) is None or self._hold_withdrawn_model(now_s):
            return
        # A slow reader has `transfer_timeout_s`. Meanwhile the old version serves other clients.
        if now_s > self._swap_by_s + self._config.server.transfer_timeout_s:
            self._pool.close_blocked_versions()  # clients that take turns get no more than one
        is_blocked = self._pool.has_blocked_version()
        self._engine.is_swap_blocked |= is_blocked and now_s > self._swap_by_s
        self._engine.next_loaded = None if is_blocked else self._next_loaded
        if is_blocked or not self._engine.can_swap_model():
            return
        self._frontend.label_requests.poll_requests(is_swapping=True)
        if (
            self._pool.swap_delaying_connections
            or self._pool.has_blocked_version()
            or (self._next_latency and not core.try_replace_latency(self._next_latency, now_s))
        ):
            # The requests that delay the swap run next. If new ones keep replacing them,
            # admission stops, so that they drain within one deadline.
            self._engine.is_swap_overdue = now_s > self._swap_by_s
            return
        self._swap_by_s, self._next_loaded, self._engine.is_swap_blocked = math.inf, None, False
        self._engine.swap_model()
        if self._engine.loaded and self._engine.loaded.prepared.runtime == "onnxruntime":
            self._worker.submit(release_free_memory)  # ResNet-18's load leaves 60 MB

    def _hold_withdrawn_model(self, now_s: float) -> bool:
        """Return whether a command has withdrawn the next model since it was announced."""
        engine, new = self._engine, self._next_loaded
        old = engine.loaded
        if not (old and new) or (old.version, old.variant) == (new.version, new.variant):
            return False
        if is_withdrawn := self._shared_state.is_withdrawn(new.version, new.variant):
            engine.next_loaded, engine.is_swap_blocked, engine.is_swap_overdue = None, False, False
            self._swap_by_s = now_s + _SWAP_TIMEOUT_S
        return is_withdrawn

    def _enforce_timeouts(self, now_s: float) -> bool:
        """Enforce the timeouts, and return whether to keep running."""
        self._frontend.enforce_timeouts(now_s)
        if not self._is_terminating:
            swap_at_s = max(self._swap_by_s, now_s + _RETRY_INTERVAL_S)
            self._check_at_s = min(now_s + self._check_interval_s, swap_at_s)
            return True
        self._check_at_s = now_s + _RETRY_INTERVAL_S
        elapsed_s = now_s - self._drain_started_at_s
        if self._engine.pending_count:
            return True
        if self._frontend.has_unfinished_work():
            return elapsed_s < _DRAIN_MAX_S
        return bool(self._pool.connections) and elapsed_s < _DRAIN_MIN_S
