"""The agent's process: connects the reporter, the installer, the uploader and the trainer."""

import asyncio
import contextlib
import functools
import logging
import os
import random
import signal
import ssl
import time
from collections import Counter
from typing import Any

from mirabel import __version__
from mirabel.box.agent.byte_budget import ByteBudget, Priority
from mirabel.box.agent.camera_history import CameraHistory
from mirabel.box.agent.concurrency import DiskThread, Signal
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.drift_recorder import DriftRecorder
from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.agent.installer import ModelInstaller
from mirabel.box.agent.label_observer import LabelObserver
from mirabel.box.agent.label_review import LabelReviewer
from mirabel.box.agent.reporter import REPORT_BYTES, Reporter
from mirabel.box.agent.swap_recorder import SwapRecorder
from mirabel.box.agent.traffic import TrafficMeter
from mirabel.box.agent.uploader import Uploader
from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.shared_state import SharedState
from mirabel.box.training.channel import TrainerChannel
from mirabel.common.allocator import release_large_blocks_on_free
from mirabel.common.backoff import generate_backoffs
from mirabel.learning.model.model import Model
from mirabel.learning.model.model_files import NEWEST_FORMAT
from mirabel.learning.variants.trials import TrialResult
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.report_timing import (
    FLUSH_LABEL_COUNT,
    URGENT_TICK_FRACTION,
    get_tick_interval_s,
    is_flush_due,
)
from mirabel.scheduling.upload_timing import scale_to_period
from mirabel.security.attestations import AttestationVerifier
from mirabel.security.credentials import read_credential
from mirabel.security.tls import check_url, create_client_context
from mirabel.wire.attested_models import ModelVerifier
from mirabel.wire.boxes import Directive, Report
from mirabel.wire.client import RefusedError, UnavailableError, create_session, order_replicas
from mirabel.wire.fleet import compute_settings_checksums

logger = logging.getLogger(__name__)


class Agent:
    def __init__(
        self,
        context: AgentContext,
        channel: TrainerChannel,
        meter: TrafficMeter,
        tasks: asyncio.TaskGroup,
    ) -> None:
        config = context.config
        self._context = context
        self._channel = channel
        self._meter = meter
        self._tasks = tasks
        self._settings_checksums = compute_settings_checksums(config.fleet)
        self._installer = ModelInstaller(context, self._update_job)
        self._uploader = Uploader(
            context, self._installer.planner, channel, tasks, self._update_job
        )
        self._machine = self._uploader.machine
        self._reporter = Reporter(
            context, self._create_report, self._accept_directive, self._uploader
        )
        self._observed_label_count = 0
        self._swaps = SwapRecorder(config.data_dir, context.shared_state)
        self._selector = self._installer.planner.selector
        self._cameras = CameraHistory(
            config.data_dir, lambda: context.shared_state.get_last_swap().version > 0
        )
        self._drift = DriftRecorder(self._selector, context.shared_state, self._cameras)
        self._labels = LabelObserver(self._selector, context.shared_state)
        self._reviewer = LabelReviewer(context, self._selector, self._machine, self._flush_state)
        self._flush_time_s = 0.0
        self._tick_interval_s = get_tick_interval_s(config.fleet.round_period_s)
        self._is_job_due = False  # it waits for the reply to a report, or for the next tick
        self._has_idle_job = False  # the last one sent
        self._has_open_job = False  # the same job, whose round still takes an update
        self._round_bytes: Counter[str] = Counter()
        self._usage_failures = FailureLog("traffic_file_write")
        self._usage_signal, self._directive_signal = Signal(), Signal()
        self._urgency_signal = Signal()

    async def run(self) -> None:
        """Run until cancelled, and then save what is still only in memory."""
        loop = asyncio.get_running_loop()
        loop.add_reader(self._channel.agent_socket, self._receive_messages)
        loop.add_reader(self._context.shared_state.agent_descriptor, self._report_error_rise)
        self._tasks.create_task(self._installer.run())
        self._tasks.create_task(self._reporter.run())
        self._tasks.create_task(self._reviewer.run())
        self._tasks.create_task(self._labels.run(self._flush_state))
        self._tasks.create_task(self._swaps.sync_periodically(self._context.disk))
        self._tasks.create_task(self._save_usage_on_signal())
        self._tasks.create_task(self._flush_urgent_labels())
        self._tasks.create_task(self._cameras.save_on_change(self._context.disk))
        if self._context.config.server.stored_frames is not None:
            self._tasks.create_task(self._read_coordinator_clock())
        interval_s = self._tick_interval_s
        try:
            # Boxes that boot together must not tick together.
            await asyncio.sleep(interval_s * random.uniform(0.5, 1.5))
            while True:
                self._run_tick()
                await asyncio.sleep(interval_s)
        finally:
            loop.remove_reader(self._channel.agent_socket)
            loop.remove_reader(self._context.shared_state.agent_descriptor)
            self._uploader.cancel_timer()
            self._reporter.unreported.store_position()
            self._flush_state()
            await self._swaps.finish_recording(self._measure_clock_offset())
            await self._save_usage()

    def _run_tick(self) -> None:
        context, now_s = self._context, time.monotonic()
        was_job_due = self._is_job_due
        self._drift.observe_cameras(now_s)
        if self._is_flush_due(now_s):
            self._observe_labels()
        else:
            self._review_choice(time.monotonic())
        self._installer.review_read_failures()
        self._swaps.start_recording(self._measure_clock_offset())
        is_reporting = self._reporter.sample_demand(
            self._machine.is_awaiting_directive(time.monotonic())
        )
        # The reply would wake the trainer again, a round trip later.
        if self._is_job_due and (was_job_due or not (is_reporting and context.client.is_connected)):
            self._send_job()
        if context.budget.get_unsaved_usage():
            self._usage_signal.notify()

    def _is_flush_due(self, now_s: float) -> bool:
        period_s, elapsed_s = self._context.config.fleet.round_period_s, now_s - self._flush_time_s
        return is_flush_due(period_s, self._count_waiting_labels(), elapsed_s, self._is_idle())

    def _count_waiting_labels(self) -> int:
        return sum(self._context.shared_state.labelled) - self._observed_label_count

    async def _flush_urgent_labels(self) -> None:
        """A doubtful alignment waits for labels, and a shortened round may end within one tick."""
        while True:
            await self._urgency_signal.wait()
            while self._has_open_job and self._machine.is_urgent:
                await asyncio.sleep(URGENT_TICK_FRACTION * self._tick_interval_s)
                if self._count_waiting_labels() >= FLUSH_LABEL_COUNT:
                    self._flush_state()

    def _is_idle(self) -> bool:
        """Return whether the trainer has nothing to do, and a new job would not change that."""
        return self._has_idle_job and self._machine.skips_round() and not self._selector.has_drift

    def _report_error_rise(self) -> None:
        """The server has labels that probably raise an alarm, which must not wait for a tick."""
        os.eventfd_read(self._context.shared_state.agent_descriptor)
        self._drift.observe_cameras(time.monotonic())
        self._flush_state()
        self._reporter.sample_demand(self._machine.is_awaiting_directive(time.monotonic()))

    def _flush_state(self) -> None:
        """Observe new labels, wake the trainer with its job, and count the traffic.

        A wake-up with cold caches costs more than this work, so it mostly follows a directive or a
        checkpoint, for which the agent is awake already.
        """
        self._observe_labels()
        self._send_job()

    def _update_job(self) -> None:
        """As `_flush_state`, but labels that followed a recent flush wait for the next."""
        if time.monotonic() < self._flush_time_s + self._tick_interval_s:
            self._review_choice(time.monotonic())
            self._uploader.observe_labels()
            self._send_job()
        else:
            self._flush_state()

    def _observe_labels(self) -> None:
        self._flush_time_s = now_s = time.monotonic()
        self._observed_label_count = sum(self._context.shared_state.labelled)
        self._labels.observe_labels(now_s)
        self._review_choice(now_s)
        self._uploader.observe_labels()
        self._is_job_due = True

    def _send_job(self) -> None:
        self._is_job_due = False
        job = self._machine.get_job()
        self._channel.send_job(None if self._selector.awaits_unused_labels else job)
        self._has_open_job = job is not None and job.stop_time_s is not None
        has_work = job is None or job.stop_time_s or job.trial or job.turn
        self._has_idle_job = not (has_work or self._selector.has_drift)
        if not self._labels.is_flushing:
            self._reviewer.review_labels(job, time.monotonic())
        self._count_traffic()

    def _review_choice(self, now_s: float) -> None:
        self._installer.planner.review_choice(now_s)
        self._drift.record_changes(now_s)
        self._installer.review_choice()

    def _measure_clock_offset(self) -> float:
        return time.time() + self._context.hooks.get_wall_clock_offset_s() - time.monotonic()

    async def _read_coordinator_clock(self) -> None:
        """Stored frames expire by it. Directives have no date, and a boot may get nothing else."""
        context = self._context
        await self._directive_signal.wait()
        for backoff_s in generate_backoffs(1.0, context.config.fleet.round_period_s):
            if context.shared_state.read_coordinator_clock() is not None:
                return
            with contextlib.suppress(UnavailableError, RefusedError):
                if context.budget.allows_transfer(Priority.REPORT, REPORT_BYTES):
                    await context.client.read_current_model()
            await asyncio.sleep(backoff_s)

    def _create_report(self, demand: DemandReport) -> Report:
        state = self._context.shared_state
        swap = state.get_last_swap()
        return Report(
            self._context.config.id,
            demand,
            swap.version,
            state.get_serving_s(),
            state.get_training_s(),
            self._machine.last_result.round,
            self._machine.last_result.code,
            serving_variant=swap.variant,
            late_count=state.late_count[0],
            software_version=__version__,
            settings_checksums=self._settings_checksums,
            model_format=NEWEST_FORMAT,
            has_version_floor=self._context.config.version_floor_file is not None,
            drift=self._drift.create_status(time.monotonic()),
            hang_age_s=state.get_hang_age_s(),
            refuses_label_ids=state.has_refused_label_ids(),
            announced_round=self._uploader.get_announced_round(),
            candidacy=self._machine.invitation.candidacy,
            load_failure=self._installer.find_load_failure(),
        )

    def _accept_directive(self, directive: Directive) -> bool:
        machine = self._machine
        self._directive_signal.notify()
        if machine.is_stale(directive):
            self._installer.offer_newer_pointer(directive.model)
            return False
        if is_new_round := directive.round != machine.key.round:
            self._log_round_traffic(machine.key.round)
        is_routine = not is_new_round and directive.model == self._installer.planner.pointer
        was_urgent = machine.is_urgent
        self._uploader.accept_directive(directive)
        # The alarm may be by labels alone, or of a view from before the drift. The alignment and
        # the signature need the present view, and the round may end before the next tick.
        if machine.is_urgent and not was_urgent:
            self._drift.observe_cameras(time.monotonic())
            is_routine = False
            if directive.model.trains_scales:
                self._urgency_signal.notify()
        if is_new_round:
            is_early = machine.is_early() and not directive.frozen
            self._installer.defer_unchanged_model(directive.remaining_s if is_early else 0.0)
        self._installer.review_plan()
        if is_routine and self._is_idle() and not self._is_job_due:
            self._uploader.observe_labels()
            self._count_traffic()
        elif is_routine and time.monotonic() < self._flush_time_s + self._tick_interval_s / 2:
            self._send_job()
        else:
            self._flush_state()
        return True

    def _log_round_traffic(self, round_number: int) -> None:
        if round_number:
            self._count_traffic()
            logger.info("round_traffic", extra={"round": round_number, **self._round_bytes})
            self._round_bytes.clear()

    def _receive_messages(self) -> None:
        while message := self._channel.receive_message():
            if isinstance(message, TrialResult):
                self._selector.record_trial(message, time.monotonic())
                self._flush_state()
                continue
            checkpoint = self._context.hooks.alter_checkpoint(message)
            self._uploader.perform_effects(
                self._machine.accept_checkpoint(checkpoint, time.monotonic())
            )
            self._update_job()

    def _count_traffic(self) -> None:
        context = self._context
        sent_bytes, received_bytes = self._meter.collect_bytes()
        if sent_bytes or received_bytes:
            self._round_bytes.update(sent_bytes=sent_bytes, received_bytes=received_bytes)
            context.budget.add_bytes(sent_bytes + received_bytes)
            context.hooks.on_bytes_transferred(sent_bytes, received_bytes)

    async def _save_usage_on_signal(self) -> None:
        while True:
            await self._usage_signal.wait()
            await self._save_usage()

    async def _save_usage(self) -> None:
        context = self._context
        if usage := context.budget.get_unsaved_usage():
            try:
                await context.disk.run(context.budget.write_usage, usage)
            except OSError as error:
                self._usage_failures.record_failure(error)
            else:
                self._usage_failures.record_success()


def load_tls_context(config: BoxConfig) -> ssl.SSLContext | None:
    """Check `coordinator_urls`, and return a context if any of them uses TLS."""
    for url in config.coordinator_urls:
        check_url(url, allow_plaintext=config.allow_plaintext)
    uses_tls = any(url.lower().startswith("https:") for url in config.coordinator_urls)
    return create_client_context(config.ca_file) if uses_tls else None


def run_agent(
    config: BoxConfig,
    model: Model,
    shared_state: SharedState,
    hooks: BoxHooks,
    channel: TrainerChannel,
) -> None:
    """Run until SIGTERM."""
    release_large_blocks_on_free()
    asyncio.run(_serve_until_signal(config, model, shared_state, hooks, channel))


async def _serve_until_signal(
    config: BoxConfig,
    model: Model,
    shared_state: SharedState,
    hooks: BoxHooks,
    channel: TrainerChannel,
) -> None:
    task = asyncio.create_task(serve_agent(config, model, shared_state, hooks, channel))
    errors: list[BaseException] = []

    def handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        """A callback that has failed leaves the state half updated, so the agent starts again."""
        if "handle" in context and "exception" in context:
            errors.append(context["exception"])
            task.cancel()
        else:
            loop.default_exception_handler(context)

    asyncio.get_running_loop().set_exception_handler(handle_exception)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    await asyncio.wait([task])
    if errors:
        raise errors[0]
    if not task.cancelled():
        task.result()


def _create_model_verifier(config: BoxConfig) -> ModelVerifier | None:
    verifier = AttestationVerifier.load(config.ca_file.read_bytes()) if config.ca_file else None
    return ModelVerifier(functools.partial(verifier.read_claims, "models")) if verifier else None


async def serve_agent(
    config: BoxConfig,
    model: Model,
    shared_state: SharedState,
    hooks: BoxHooks,
    channel: TrainerChannel,
) -> None:
    """Run until cancelled."""
    meter = TrafficMeter()
    budget = ByteBudget(
        config.data_dir,
        config.monthly_bytes_max,
        lambda: time.time() + hooks.get_wall_clock_offset_s(),
    )
    urls = order_replicas(config.id, config.coordinator_urls)
    timeout_s = scale_to_period(config.fleet.round_period_s, 0.05, 1.0, 2.0)
    async with create_session(load_tls_context(config), meter.create_socket) as session:
        client = hooks.create_client(
            session, urls, read_credential(config.credential_file), timeout_s
        )
        client.model_verifier = _create_model_verifier(config)
        client.on_coordinator_time = shared_state.record_coordinator_time
        context = AgentContext(config, model, shared_state, hooks, client, budget, DiskThread())
        async with asyncio.TaskGroup() as tasks:
            await Agent(context, channel, meter, tasks).run()
