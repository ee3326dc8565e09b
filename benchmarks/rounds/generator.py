"""Many boxes' coordinator traffic from one process, through the boxes' own client.

Each box has its own credential, connections and update. Times are on `time.monotonic`, which the
processes of one machine share.
"""

import asyncio
import contextlib
import functools
import gc
import socket
import time
from dataclasses import dataclass, field
from random import Random

import blake3
import numpy as np

from mirabel.cluster.plan import format_box_id
from mirabel.common.files import compute_digest
from mirabel.common.processes import raise_open_file_limit
from mirabel.coordinator.transport.listener import create_event_loop
from mirabel.learning.exchange.updates import decode_update
from mirabel.learning.model.model import load_model
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.upload_timing import UploadPlanner
from mirabel.security.credentials import Identity, issue_credential
from mirabel.security.tls import create_client_context
from mirabel.wire.boxes import Report
from mirabel.wire.client import (
    CoordinatorClient,
    RefusedError,
    UnavailableError,
    Upload,
    create_session,
    order_replicas,
)

# Box i's update is noise that all boxes share, plus this value at parameter i. So the committed
# model shows how often each update was summed. Compressed updates have no marker.
MARKER = 0.01
REPORT_INTERVAL_S = 10.0
ANNOUNCEMENT_WINDOW_S = 1.0
COMMIT_POLL_INTERVAL_S = 0.01
ROUND_TIMEOUT_S = 300.0
# Real boxes each have a kernel. These share one with the replicas, and 12 GB of unsent uploads
# would exceed its `tcp_mem`, which makes it drop packets on every connection.
UNSENT_BYTES_MAX = 128 << 10
SO_MAX_PACING_RATE, TCP_NOTSENT_LOWAT = 47, 25  # Linux; some builds of Python lack these names
CELLULAR_SEGMENT_BYTES = 1400


@dataclass(frozen=True)
class RoundOrder:
    round: int
    base_version: int
    ends_at: float
    # Uploads start at times drawn uniformly from this interval, or when the coordinators ask.
    upload_window: tuple[float, float] | None
    sends_reports: bool = False


@dataclass
class BoxOutcome:
    box_id: str
    digest: str
    upload_started_at: float = 0.0
    upload_ended_at: float = 0.0
    refusal: str | None = None  # `None` means a receipt
    commit_seen_at: float = 0.0
    download_ended_at: float = 0.0
    report_latencies_s: list[float] = field(default_factory=list)
    failed_report_count: int = 0


def create_socket(uplink_mbit_s, address_info):
    box_socket = socket.socket(*address_info[:3])
    box_socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, UNSENT_BYTES_MAX)
    if uplink_mbit_s is not None:
        box_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, CELLULAR_SEGMENT_BYTES)
        box_socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, round(uplink_mbit_s * 1e6 / 8))
    return box_socket


class SimulatedBox:
    def __init__(self, index, target, context, model, shared_update):
        self.id = format_box_id(index)
        self._task_count = model.task_count
        self._random = Random(index)
        self._sequence = 0
        self._payload = bytearray(shared_update)
        self._is_compressed = target.traffic.is_compressed
        if not self._is_compressed:
            np.asarray(decode_update(model, self._payload)[1])[index] += MARKER
        self._digest = compute_digest(self._payload)
        self.session = create_session(context, functools.partial(create_socket, None))
        credential = issue_credential(target.secret, Identity("box", self.id))
        urls = order_replicas(self.id, target.urls)
        self.client = CoordinatorClient(self.session, urls, credential)
        self._upload_lead_s = 0.0
        self._planner = UploadPlanner(target.round_period_s)

    async def send_report(self, announced_round=0):
        self._sequence += 1
        counts = [(self._sequence * factor,) * self._task_count for factor in (60, 0, 3, 1, 0)]
        demand = DemandReport(1, self._sequence, self._sequence * REPORT_INTERVAL_S, *counts)
        directive = await self.client.send_report(
            Report(self.id, demand, 1, 0.0, 0.0, announced_round=announced_round)
        )
        self._upload_lead_s = directive.upload_lead_s
        return directive

    async def play_round(self, order, commit):
        outcome = BoxOutcome(self.id, self._digest)
        reporting = (
            asyncio.create_task(self._send_reports(order, outcome)) if order.sends_reports else None
        )
        if not order.sends_reports:  # a real box has announced its update in an earlier report
            await asyncio.sleep(self._random.uniform(0, ANNOUNCEMENT_WINDOW_S))
            with contextlib.suppress(UnavailableError):
                await self.send_report(order.round)
        await self._wait_for_upload_time(order)
        upload = Upload(order.round, self.id, order.base_version, self._digest, self._payload)
        outcome.upload_started_at = time.monotonic()
        try:
            expected_s = self._planner.estimate_transfer_s(len(self._payload))
            await self.client.upload_update(upload, expected_s)
        except RefusedError as error:
            outcome.refusal = error.code
        outcome.upload_ended_at = time.monotonic()
        duration_s = outcome.upload_ended_at - outcome.upload_started_at
        self._planner.record_upload(len(self._payload), duration_s, completed=not outcome.refusal)
        # Like a real box, it learns within a report interval that the replicas lost its update.
        while not (await asyncio.wait([commit], timeout=REPORT_INTERVAL_S))[0]:
            with contextlib.suppress(UnavailableError, RefusedError):
                if (await self.client.read_upload_status(upload)).state in ("unknown", "partial"):
                    await self.client.upload_update(upload, expected_s)
        pointer, outcome.commit_seen_at = await commit
        try:
            await self.client.wait_for_receipt(upload, COMMIT_POLL_INTERVAL_S)
        except RefusedError as error:
            outcome.refusal = error.code
        await self._download_model(pointer)
        outcome.download_ended_at = time.monotonic()
        if reporting:
            reporting.cancel()
        return outcome

    async def _wait_for_upload_time(self, order):
        if order.upload_window is not None:
            await asyncio.sleep(self._random.uniform(*order.upload_window) - time.monotonic())
            return
        while True:
            schedule = self._planner.plan_upload(self._upload_lead_s, len(self._payload))
            if (delay_s := order.ends_at - schedule.start_lead_s - time.monotonic()) <= 0:
                return
            await asyncio.sleep(min(delay_s, REPORT_INTERVAL_S))

    async def _send_reports(self, order, outcome):
        await asyncio.sleep(self._random.uniform(0, REPORT_INTERVAL_S))
        while True:
            started_at = time.monotonic()
            try:
                await self.send_report(order.round)
                outcome.report_latencies_s.append(time.monotonic() - started_at)
            except UnavailableError:
                outcome.failed_report_count += 1
            await asyncio.sleep(started_at + REPORT_INTERVAL_S - time.monotonic())

    async def _download_model(self, pointer):
        content = DigestingSink()
        path = f"/v1/{'deltas' if self._is_compressed else 'models'}/{pointer.digest}"
        while True:
            with contextlib.suppress(UnavailableError):
                await self.client.download_file(path, content, 1 << 30)
                break
        if not self._is_compressed:
            content.check_digest(pointer.digest)


class DigestingSink:
    """Stands in for a download's `bytearray`, so that thousands of models need no memory."""

    def __init__(self):
        self.clear()

    def clear(self):
        self.hasher = blake3.blake3()
        self._size = 0

    def check_digest(self, digest):
        if self.hasher.hexdigest() != digest:
            raise ValueError(f"the downloaded bytes do not match {digest}")

    def __len__(self):
        return self._size

    def __iadd__(self, chunk):
        self.hasher.update(chunk)
        self._size += len(chunk)
        return self


async def wait_for_commit(box, order):
    """One box of each process polls for the commit, and tells the others."""
    await asyncio.sleep(order.ends_at - time.monotonic())
    while True:
        with contextlib.suppress(UnavailableError):
            directive = await box.send_report(order.round)
            if directive.round > order.round:
                return directive.model, time.monotonic()
        await asyncio.sleep(COMMIT_POLL_INTERVAL_S)


async def serve_orders(connection, indices, target):
    model = load_model(target.spec)
    context = create_client_context(target.ca_file) if target.ca_file else None
    shared_update = target.traffic.create_shared_update(model)
    boxes = [SimulatedBox(index, target, context, model, shared_update) for index in indices]
    for box in boxes:
        await box.send_report()
    gc.freeze()
    gc.set_threshold(50_000, 20, 20)
    connection.send("ready")
    while order := await asyncio.to_thread(connection.recv):
        commit = asyncio.create_task(wait_for_commit(boxes[0], order))
        actions = [box.play_round(order, commit) for box in boxes]
        async with asyncio.timeout(ROUND_TIMEOUT_S):
            connection.send(await asyncio.gather(*actions))
    await asyncio.gather(*(box.session.close() for box in boxes))


def run_generator(connection, indices, target):
    raise_open_file_limit()
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(serve_orders(connection, indices, target))
