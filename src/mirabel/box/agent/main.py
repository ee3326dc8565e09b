"""The agent's process: connects the reporter, the installer, the uploader and the trainer."""

import asyncio
import logging
import random
import signal
import ssl
import time
from collections import Counter

from mirabel.box.agent.byte_budget import ByteBudget
from mirabel.box.agent.concurrency import DiskThread
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.agent.installer import ModelInstaller
from mirabel.box.agent.reporter import Reporter
from mirabel.box.agent.traffic import TrafficMeter
from mirabel.box.agent.uploader import RoundUpload, Uploader
from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.training.channel import Assignment, RoundKey, TrainerChannel
from mirabel.common.allocator import release_free_memory, release_large_blocks_on_free
from mirabel.learning.model import Model
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.report_timing import get_report_interval_s, get_tick_interval_s
from mirabel.scheduling.upload_timing import scale_to_period
from mirabel.security.credentials import read_credential
from mirabel.security.tls import check_url, create_client_context
from mirabel.wire.boxes import Directive, Report
from mirabel.wire.client import CoordinatorClient, create_session, order_replicas
from mirabel.wire.fleet import compute_settings_checksums

logger = logging.getLogger(__name__)

# A tick saves the labels once this many are waiting.
FLUSH_LABEL_COUNT = 16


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
        self._installer = ModelInstaller(context, self._finish_install)
        self._uploader = Uploader(context)
        self._reporter = Reporter(
            context, self._create_report, self._accept_directive, self._uploader.unresolved
        )
        self._round: RoundUpload | None = None
        self._round_task: asyncio.Task[None] | None = None
        self._label_log = LabelLogWriter(config.data_dir, config.label_log_bytes_max)
        self._unsaved_labels: LabelRecord | None = None
        self._flush_time_s = 0.0
        self._flushed_label_count = 0
        self._round_bytes: Counter[str] = Counter()
        self._label_failures = FailureLog("label_log_write")
        self._usage_failures = FailureLog("traffic_file_write")

    async def run(self) -> None:
        """Run until cancelled, and then save what is still only in memory."""
        loop = asyncio.get_running_loop()
        loop.add_reader(self._channel.agent_socket, self._receive_checkpoints)
        self._tasks.create_task(self._installer.run())
        self._tasks.create_task(self._reporter.run())
        period_s = self._context.config.fleet.round_period_s
        interval_s = get_tick_interval_s(period_s)
        try:
            # Boxes that boot together must not tick together.
            await asyncio.sleep(interval_s * random.uniform(0.5, 1.5))
            while True:
                self._reporter.sample_demand()
                label_count = sum(self._context.shared_state.labelled) - self._flushed_label_count
                is_overdue = time.monotonic() > self._flush_time_s + get_report_interval_s(period_s)
                if label_count >= FLUSH_LABEL_COUNT or is_overdue:
                    self._flush_state()
                await self._save_usage()
                await asyncio.sleep(interval_s)
        finally:
            loop.remove_reader(self._channel.agent_socket)
            self._flush_state()
            await self._save_usage()

    def _flush_state(self) -> None:
        """Save new labels, wake the trainer with its assignment, and count the traffic.

        A wake-up with cold caches costs more than this work, so it mostly follows a directive or a
        checkpoint, for which the agent is awake already.
        """
        self._flush_time_s = time.monotonic()
        self._flushed_label_count = sum(self._context.shared_state.labelled)
        self._save_labels()
        self._send_assignment()
        self._count_traffic()

    def _create_report(self, demand: DemandReport) -> Report:
        state = self._context.shared_state
        swap, model_labelled, model_wrong = state.read_live_error()
        return Report(
            self._context.config.id,
            demand,
            swap.version,
            state.get_serving_s(),
            state.get_training_s(),
            *self._uploader.result,
            serving_variant=swap.variant,
            late_count=state.late_count[0],
            model_labelled=model_labelled,
            model_wrong=model_wrong,
            settings_checksums=self._settings_checksums,
            has_version_floor=self._context.config.version_floor_file is not None,
        )

    def _accept_directive(self, directive: Directive) -> None:
        self._installer.offer_model(directive.model)
        key = RoundKey(directive.round, directive.model.version)
        if self._round is not None and self._round.key == key:
            self._round.accept_directive(directive)
        else:
            self._finish_round()
            self._round = RoundUpload(self._uploader, directive, self._has_base)
            self._round_task = self._tasks.create_task(self._round.run())
        self._flush_state()

    def _finish_round(self) -> None:
        if self._round is not None and self._round_task is not None:
            self._round_task.cancel()
            self._count_traffic()
            logger.info(
                "round_traffic", extra={"round": self._round.key.round, **self._round_bytes}
            )
            self._round_bytes.clear()

    def _finish_install(self) -> None:
        self._flush_state()
        release_free_memory()

    def _has_base(self, key: RoundKey) -> bool:
        held = self._installer.held
        return held is not None and held.version == key.base_version

    def _send_assignment(self) -> None:
        current, held = self._round, self._installer.held
        assignment = None
        is_open = current is not None and current.is_training and not current.directive.frozen
        if current and held and is_open and self._has_base(current.key):
            assignment = Assignment(
                current.key,
                str(held.path),
                current.directive.guidance,
                current.get_stop_time_s(),
                compress=current.forced_lead_s is None,
            )
        self._channel.send_assignment(assignment)

    def _receive_checkpoints(self) -> None:
        while checkpoint := self._channel.receive_checkpoint():
            if self._round is not None:
                self._round.accept_checkpoint(checkpoint)
        # The checkpoint's size may have moved the stop time.
        self._flush_state()

    def _save_labels(self) -> None:
        # While the disk is full, newer labels wait in the server's bounded ring.
        if self._unsaved_labels is not None:
            self._append_labels(self._unsaved_labels)
        if self._unsaved_labels is None and (
            examples := self._context.shared_state.read_examples()
        ):
            self._append_labels(LabelRecord(time.time(), examples, self._get_label_round()))

    def _get_label_round(self) -> int:
        """Return the round whose update counts the labels that are saved now."""
        current = self._round
        if current is None:
            return 0
        is_training = current.is_training and time.monotonic() < current.get_stop_time_s()
        return current.key.round + (not is_training)

    def _append_labels(self, record: LabelRecord) -> None:
        try:
            self._label_log.append_record(record)
        except OSError as error:
            self._label_failures.record_failure(error)
            self._unsaved_labels = record
        else:
            self._label_failures.record_success()
            self._unsaved_labels = None

    def _count_traffic(self) -> None:
        context = self._context
        sent_bytes, received_bytes = self._meter.collect_bytes()
        if sent_bytes or received_bytes:
            self._round_bytes.update(sent_bytes=sent_bytes, received_bytes=received_bytes)
            context.budget.add_bytes(sent_bytes + received_bytes)
            context.hooks.on_bytes_transferred(sent_bytes, received_bytes)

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
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    await asyncio.wait([task])
    if not task.cancelled():
        task.result()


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
        model.file_bytes,
        lambda: time.time() + hooks.get_wall_clock_offset_s(),
    )
    urls = order_replicas(config.id, config.coordinator_urls)
    timeout_s = scale_to_period(config.fleet.round_period_s, 0.05, 1.0, 2.0)
    async with create_session(load_tls_context(config), meter.create_socket) as session:
        client = CoordinatorClient(
            session, urls, read_credential(config.credential_file), timeout_s
        )
        context = AgentContext(config, model, shared_state, hooks, client, budget, DiskThread())
        async with asyncio.TaskGroup() as tasks:
            await Agent(context, channel, meter, tasks).run()
