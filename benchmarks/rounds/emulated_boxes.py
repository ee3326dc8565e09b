"""Boxes that run the real client, its streams and its timing rules, but serve and train nothing.

Each reports, joins cohorts, uploads, asks for its receipt and downloads every version by itself.
Times are on `time.monotonic`, which the processes of one machine share.
"""

import asyncio
import contextlib
import functools
import gc
import math
import multiprocessing
import socket
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from benchmarks.rounds.generator import DigestingSink, create_socket
from mirabel import __version__
from mirabel.cluster.plan import format_box_id
from mirabel.common.backoff import generate_backoffs
from mirabel.common.files import compute_digest
from mirabel.common.processes import raise_open_file_limit
from mirabel.coordinator.transport.listener import TLS_BUFFER_BYTES, create_event_loop
from mirabel.scheduling.cohorts import Candidacy, compute_probability
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.report_timing import PollPlanner, get_report_interval_s
from mirabel.scheduling.upload_timing import UploadPlanner
from mirabel.security.credentials import Identity, issue_credential
from mirabel.security.tls import create_client_context, is_loopback
from mirabel.wire.boxes import CameraStatus, DriftStatus, EarlierModelCounts, Report
from mirabel.wire.client import (
    CoordinatorClient,
    RefusedError,
    UnavailableError,
    Upload,
    create_session,
    order_replicas,
)
from mirabel.wire.fleet import FleetSettings, compute_settings_checksums
from mirabel.wire.stream_keeper import StreamKeeper

BOXES_PER_PROCESS_MAX = 5000  # each has up to three sockets
# Real boxes each have a processor. With more at once, this process's own lag would cause timeouts.
DOWNLOADS_PER_PROCESS_MAX = 256
LAG_INTERVAL_S = 0.1
IP_BIND_ADDRESS_NO_PORT = 24  # Linux; some builds of Python lack this name
DRIFTED_FRACTION = 0.05  # they report a variant, and no alarm, which would shorten the rounds
FILE_BYTES_MAX = 1 << 30


@dataclass(frozen=True)
class Target:
    urls: tuple[str, ...]
    secret: bytes
    ca_file: Path | None
    fleet: FleetSettings
    update: bytes
    has_model: bool  # each box starts with the current version
    has_streams: bool = True  # otherwise the boxes only poll, as in release 0.4.0
    uplink_mbit_s: tuple[float, float] | None = None  # each box draws log-uniformly from the range
    burst_s: float | None = None  # uploads start within this time of the end, and are not paced


@dataclass
class Observations:
    """Since they were last collected. The times are by version."""

    heard_at: dict = field(default_factory=lambda: defaultdict(list))
    delivered_at: dict = field(default_factory=lambda: defaultdict(list))
    drifted_delivered_at: dict = field(default_factory=lambda: defaultdict(list))
    started_at: list = field(default_factory=list)  # when each box got its first version
    receipts: list = field(default_factory=list)  # each a round and a box
    report_latencies_s: list = field(default_factory=list)
    upload_durations_s: list = field(default_factory=list)
    lag_s: float = 0.0  # the longest of the emulator's own event loops
    counts: Counter = field(default_factory=Counter)

    def add_observations(self, other):
        for name in ("heard_at", "delivered_at", "drifted_delivered_at"):
            for version, times_s in getattr(other, name).items():
                getattr(self, name)[version] += times_s
        self.started_at += other.started_at
        self.receipts += other.receipts
        self.report_latencies_s += other.report_latencies_s
        self.upload_durations_s += other.upload_durations_s
        self.lag_s = max(self.lag_s, other.lag_s)
        self.counts += other.counts


@dataclass
class _Shard:
    target: Target
    observations: Observations = field(default_factory=Observations)

    def __post_init__(self):
        self.context = create_client_context(self.target.ca_file) if self.target.ca_file else None
        self.checksums = compute_settings_checksums(self.target.fleet)
        self.downloads = asyncio.Semaphore(DOWNLOADS_PER_PROCESS_MAX)
        self.digest = compute_digest(self.target.update)


def create_box_socket(index, uplink_mbit_s, address_info):
    """One pair of addresses has too few ports for a fleet, so each 1,000 boxes get an address."""
    box_socket = create_socket(uplink_mbit_s, address_info)
    if address_info[0] == socket.AF_INET and is_loopback(address_info[4][0]):
        box_socket.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        box_socket.bind((f"127.1.{index // 250_000}.{1 + index // 1000 % 250}", 0))
    return box_socket


class EmulatedBox:
    def __init__(self, index, shard):
        target, period_s = shard.target, shard.target.fleet.round_period_s
        self.id, self._shard, self._random = format_box_id(index), shard, Random(index)
        limits = target.uplink_mbit_s
        uplink_mbit_s = limits and math.exp(self._random.uniform(*map(math.log, limits)))
        factory = functools.partial(create_box_socket, index, uplink_mbit_s)
        self._client = CoordinatorClient(
            create_session(shard.context, factory),
            order_replicas(self.id, target.urls),
            issue_credential(target.secret, Identity("box", self.id)),
        )
        self._interval_s = get_report_interval_s(period_s)
        self._keeper = StreamKeeper(self._client, self, self._interval_s)
        self._polls = PollPlanner(period_s, self._random.random)
        self._uploads = UploadPlanner(period_s)
        self._rate_per_s = 20 * self._random.lognormvariate(0, 1)  # a few boxes are far busier
        self._is_drifted = self._random.random() < DRIFTED_FRACTION
        self._is_report_due, self._timer, self._tasks = asyncio.Event(), None, set()
        self._directive, self._end_s, self._draw, self._is_fetching = None, math.inf, 1.0, False
        self._version, self._digest, self._announced_round = 0, None, 0
        self._result, self._accepted, self._candidacy = (0, None), None, Candidacy(0, 1.0)
        self._booted_s = self._sample_s = self._next_sample_s = 0.0

    async def run(self, window_s):
        await asyncio.sleep(self._random.uniform(0, window_s))
        self._booted_s = time.monotonic()
        if self._shard.target.has_streams:
            self._start_task(self._keeper.run())
        if not self._shard.target.has_model:
            self._start_task(self._fetch_first_model())
        while True:
            await self._send_report()
            self._schedule_report()
            await self._is_report_due.wait()
            self._is_report_due.clear()

    def accept_push(self, directive):
        self._accept_directive(directive)
        self._schedule_report()

    def accept_notice(self, round_number, is_from_standby):
        if round_number > self._directive.round:
            self._polls.record_notice(time.monotonic(), is_from_standby)
            self._schedule_report()

    def accept_stream_loss(self):
        self._polls.record_notice(time.monotonic())
        self._schedule_report()

    def _start_task(self, coroutine):
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.remove)

    def _schedule_report(self):
        if self._timer is not None:
            self._timer.cancel()
        delay_s = min(self._polls.poll_time_s, self._next_sample_s) - time.monotonic()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._start_report)

    def _start_report(self):
        expects_push = self._keeper.is_complete and not self._announced_round
        if self._next_sample_s <= self._polls.poll_time_s or self._polls.take_poll(expects_push):
            self._is_report_due.set()
        else:
            self._schedule_report()

    def _create_report(self):
        uptime_s, task_count = (
            self._sample_s - self._booted_s,
            len(self._shard.target.fleet.model.tasks),
        )
        offered = round(self._rate_per_s * uptime_s)
        counts = [(offered // divisor,) * task_count for divisor in (1, 10_000, 20, 200)]
        labels = [(offered % 100 // divisor,) * task_count for divisor in (1, 10)]
        return Report(
            self.id,
            DemandReport(1, int(1e6 * uptime_s), uptime_s, *counts, (0,) * task_count),
            *(self._version, 0.3 * uptime_s, 0.5 * uptime_s, *self._result),
            serving_variant=int(self._is_drifted),
            model_labelled=labels[0],
            model_wrong=labels[1],
            software_version=__version__,
            settings_checksums=self._shard.checksums,
            witness_version=self._version,
            drift=DriftStatus(cameras=(CameraStatus(0, "ok", 0),)),
            earlier_counts=(
                EarlierModelCounts(self._version, int(self._is_drifted), offered // 100, *labels),
            ),
            announced_round=self._announced_round,
            candidacy=self._candidacy,
        )

    async def _send_report(self):
        started_s, self._polls.poll_time_s = time.monotonic(), math.inf
        if started_s >= self._next_sample_s - 0.01:
            self._sample_s, self._next_sample_s = started_s, started_s + self._interval_s
        try:
            directive = await self._client.send_report(self._create_report())
        except UnavailableError:
            self._shard.observations.counts["failed_reports"] += 1
            self._polls.record_failure(time.monotonic())
            return
        self._shard.observations.report_latencies_s.append(time.monotonic() - started_s)
        self._keeper.record_reply(directive)
        self._accept_directive(directive)

    def _accept_directive(self, directive):
        previous, now_s = self._directive, time.monotonic()
        if previous is not None and directive.round < previous.round:
            return
        self._directive = directive
        self._end_s = math.inf if directive.frozen else now_s + directive.remaining_s
        self._polls.record_reply(self._end_s - now_s, now_s, is_urgent=False)
        if previous is None and self._shard.target.has_model:
            self._version, self._digest = directive.model.version, directive.model.digest
            self._shard.observations.started_at.append(now_s)
        if previous is None or directive.round > previous.round:
            self._announced_round, self._draw = 0, self._random.random()
        if previous is not None and directive.model.version > previous.model.version:
            self._shard.observations.heard_at[directive.model.version].append(now_s)
        if self._digest is not None and directive.model.version > self._version:
            self._start_task(self._fetch_versions())
        self._review_invitation(directive, now_s)
        if (upload := self._accepted) and (
            directive.round > upload.round or directive.lacks_update
        ):
            self._accepted = None
            self._start_task(self._confirm_upload(upload))

    def _review_invitation(self, directive, now_s):
        """A box decides in a round's last third, once the thresholds know of every box."""
        thresholds, period_s = (
            directive.guidance.cohort_thresholds,
            self._shard.target.fleet.round_period_s,
        )
        probability = compute_probability(thresholds, 0, self._rate_per_s)
        self._candidacy = Candidacy(0, self._rate_per_s, probability)
        is_due = period_s / 6 < self._end_s - now_s < period_s / 3
        if is_due and self._draw < probability and self._announced_round != directive.round:
            self._announced_round = directive.round
            self._start_task(self._send_upload(directive))

    async def _send_upload(self, directive):
        payload, lead_s = self._shard.target.update, directive.upload_lead_s
        schedule = self._uploads.plan_upload(
            lead_s + directive.guidance.stable_lead_s, len(payload)
        )
        burst_s = self._shard.target.burst_s
        lead_s = self._random.uniform(0, burst_s) if burst_s else schedule.start_lead_s
        await asyncio.sleep(self._end_s - lead_s - time.monotonic())
        upload = Upload(
            directive.round, self.id, directive.model.version, self._shard.digest, payload
        )
        self._shard.observations.counts["uploads"] += 1
        with contextlib.suppress(RefusedError):
            await self._client.upload_update(
                upload, self._uploads.estimate_transfer_s(len(payload))
            )
            self._uploads.record_upload(
                len(payload), self._client.measure_upload_s(), completed=True
            )
            duration_s = time.monotonic() - self._client.upload_start_time_s
            self._shard.observations.upload_durations_s.append(duration_s)
            self._result, self._accepted = (upload.round, "uploaded"), upload

    async def _confirm_upload(self, upload):
        with contextlib.suppress(RefusedError):
            await self._client.wait_for_receipt(upload, self._interval_s / 10)
            self._shard.observations.receipts.append((upload.round, self.id))

    async def _fetch_first_model(self):
        for backoff_s in generate_backoffs(0.1, self._interval_s):
            with contextlib.suppress(UnavailableError):
                await self._download_model(await self._client.read_current_model())
                self._shard.observations.started_at.append(time.monotonic())
                return
            await asyncio.sleep(backoff_s)

    async def _fetch_versions(self):
        if not self._is_fetching:
            self._is_fetching, backoffs_s = True, generate_backoffs(0.1, self._interval_s)
            while self._version < self._directive.model.version:
                try:
                    await self._download_model(self._directive.model)
                except (UnavailableError, RefusedError):
                    await asyncio.sleep(next(backoffs_s))
            self._is_fetching = False

    async def _download_model(self, pointer):
        content = DigestingSink()
        if pointer.digest != self._digest:
            has_delta = self._digest is not None and pointer.delta_base_digest == self._digest
            path = f"/v1/{'deltas' if has_delta else 'models'}/{pointer.digest}"
            async with self._shard.downloads:
                await self._client.download_file(path, content, FILE_BYTES_MAX)
            if not has_delta:
                content.check_digest(pointer.digest)
        self._version, self._digest = pointer.version, pointer.digest
        observations = self._shard.observations
        observations.counts["downloaded_bytes"] += len(content)
        observations.delivered_at[pointer.version].append(time.monotonic())
        if self._is_drifted:
            observations.drifted_delivered_at[pointer.version].append(time.monotonic())


async def measure_lag(shard):
    while True:
        due_s = time.monotonic() + LAG_INTERVAL_S
        await asyncio.sleep(LAG_INTERVAL_S)
        shard.observations.lag_s = max(shard.observations.lag_s, time.monotonic() - due_s)


async def serve_shard(connection, indices, target):
    loop, shard = asyncio.get_running_loop(), _Shard(target)
    if shard.context is not None:  # a download would fill 0.5 MB of buffers for each connection
        sizes = dict.fromkeys(("ssl_incoming_bio_size", "ssl_outgoing_bio_size"), TLS_BUFFER_BYTES)
        loop.create_connection = functools.partial(loop.create_connection, **sizes)
    boxes = [EmulatedBox(index, shard) for index in indices]
    gc.freeze()
    gc.set_threshold(20_000, 1000, 1000)  # a real box has no other box's objects to traverse
    connection.send("ready")
    async with asyncio.TaskGroup() as tasks:
        window_s = await loop.run_in_executor(None, connection.recv)
        tasks.create_task(measure_lag(shard))
        for box in boxes:
            tasks.create_task(box.run(window_s))
        while await loop.run_in_executor(None, connection.recv):
            observations, shard.observations = shard.observations, Observations()
            connection.send(observations)


def run_shard(connection, indices, target):
    raise_open_file_limit()
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(serve_shard(connection, indices, target))


class EmulatedFleet:
    """A context manager. The processes inherit the caller's cores."""

    def __init__(self, target, indices, core_count):
        count = max(core_count, math.ceil(len(indices) / BOXES_PER_PROCESS_MAX))
        context = multiprocessing.get_context("spawn")
        self._connections, self.processes = [], []
        for shard_index in range(count):
            connection, child_connection = context.Pipe()
            arguments = (child_connection, indices[shard_index::count], target)
            self.processes.append(context.Process(target=run_shard, args=arguments))
            self.processes[-1].start()
            self._connections.append(connection)
            child_connection.close()

    def __enter__(self):
        for connection in self._connections:
            connection.recv()
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.join()

    def start_boxes(self, window_s):
        """Each boots at a time drawn uniformly from the next `window_s`."""
        for connection in self._connections:
            connection.send(window_s)

    def collect_observations(self, observations):
        for connection in self._connections:
            connection.send(True)
        for connection in self._connections:
            observations.add_observations(connection.recv())
