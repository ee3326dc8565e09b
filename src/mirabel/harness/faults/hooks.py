"""The faults and observers that run inside the nodes of a scenario's cluster."""

import asyncio
import contextlib
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.training.messages import Checkpoint
from mirabel.cluster.hooks import ClusterHooks
from mirabel.common.files import Bytes
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus import etcd_process
from mirabel.harness.clock import RunClock
from mirabel.harness.conditions import BoxConditions
from mirabel.harness.events import ClockSkew, DiskHang, Throttle
from mirabel.harness.faults.disks import hang_disk_while
from mirabel.harness.faults.updates import UpdateFaults
from mirabel.harness.history.events import (
    AcceptanceObservation,
    EventWriter,
    ReceiptObservation,
    Transfer,
)
from mirabel.harness.scenario import RandomStream, Scenario
from mirabel.harness.shared_arrays import create_shared_array
from mirabel.learning.model.model import Model, preload_model
from mirabel.wire.boxes import Directive, Receipt, UploadStatus
from mirabel.wire.client import (
    CoordinatorClient,
    RefusedError,
    UnavailableError,
    Upload,
    find_receipt,
)

HOOKS_CLASS = f"{__name__}:ScenarioClusterHooks"


@dataclass(frozen=True)
class RunFiles:
    """The files through which the runner controls the nodes' hooks."""

    cluster_directory: Path  # a child of the results directory

    def write_scenario(self, scenario: Scenario) -> None:
        (self.cluster_directory / "scenario.json").write_bytes(msgspec.json.encode(scenario))

    def read_scenario(self) -> Scenario:
        content = (self.cluster_directory / "scenario.json").read_bytes()
        return msgspec.json.decode(content, type=Scenario)

    def open_clock(self) -> RunClock:
        return RunClock(self.cluster_directory / "clock")

    def open_clock_offsets(self, coordinator_count: int) -> NDArray[np.float64]:
        """Map each coordinator's wall-clock error, in seconds."""
        path = self.cluster_directory / "clock-offsets"
        return create_shared_array(coordinator_count, np.float64, path)

    def open_disk_hang_counts(self, coordinator_count: int) -> NDArray[np.int64]:
        """Map the number of active `disk_hang` events of each coordinator."""
        path = self.cluster_directory / "disk-hangs"
        return create_shared_array(coordinator_count, np.int64, path)


class ScenarioHooks(BoxHooks):
    def __init__(
        self, scenario: Scenario, box_index: int, model: Model, clock: RunClock, writer: EventWriter
    ) -> None:
        self._box_index = box_index
        self._clock = clock
        self._writer = writer
        self._duration_s = scenario.duration_s
        self._conditions = BoxConditions(scenario, box_index)
        self._generator = scenario.create_generator(RandomStream.REPORT_DELAY, box_index)
        self.faults = UpdateFaults(self._conditions, model)
        self._is_server = False
        # The server calls these two hooks for every batch, and most boxes need neither.
        self._is_throttled = bool(scenario.select_events(Throttle, box_index))
        self._is_skewed = bool(scenario.select_events(ClockSkew, box_index))

    def get_time_s(self) -> float:
        """Every event ends with the traffic."""
        time_s = self._clock.get_time_s()
        return time_s if time_s < self._duration_s else math.inf

    def on_process_started(self, name: str) -> None:
        self._is_server = name == "server"

    def get_budget_factor(self) -> float:
        return self._conditions.get_budget_factor(self.get_time_s()) if self._is_throttled else 1.0

    def get_wall_clock_offset_s(self) -> float:
        if not self._is_skewed:
            return 0.0
        return self._conditions.get_clock_offset_s(self.get_time_s(), is_server=self._is_server)

    def get_report_delay_s(self) -> float:
        return self._conditions.draw_report_delay_s(self.get_time_s(), self._generator)

    def create_client(
        self, session: aiohttp.ClientSession, urls: Sequence[str], credential: str, timeout_s: float
    ) -> CoordinatorClient:
        return _ScenarioClient(self, session, urls, credential, timeout_s)

    def alter_checkpoint(self, checkpoint: Checkpoint) -> Checkpoint:
        header, payload = checkpoint
        payload = self.faults.alter_update(payload, header.key.base_version, self.get_time_s())
        return Checkpoint(header, payload)

    def record_receipt(self, receipt: Receipt | None) -> None:
        if receipt is not None:
            time_s = max(self._clock.get_time_s(), 0.0)
            self._writer.append_event(ReceiptObservation(time_s=time_s, receipt=receipt))

    def record_acceptance(self, upload: Upload, stored_s: float) -> None:
        time_s = max(self._clock.get_time_s(), 0.0)
        event = AcceptanceObservation(
            time_s=time_s, round=upload.round, box_id=upload.box_id, stored_s=min(stored_s, time_s)
        )
        self._writer.append_event(event)

    def on_bytes_transferred(self, sent_bytes: int, received_bytes: int) -> None:
        # The first download of version 1 is installation, not the cost of a round.
        if (time_s := self._clock.get_time_s()) >= 0:
            self._writer.append_event(
                Transfer(
                    time_s=time_s,
                    box_index=self._box_index,
                    up_bytes=sent_bytes,
                    down_bytes=received_bytes,
                )
            )


class _ScenarioClient(CoordinatorClient):
    """Holds a flood's upload back until its time, sends duplicates and records receipts."""

    def __init__(
        self,
        hooks: ScenarioHooks,
        session: aiohttp.ClientSession,
        urls: Sequence[str],
        credential: str,
        timeout_s: float,
    ) -> None:
        super().__init__(session, urls, credential, timeout_s)
        self._hooks = hooks
        self._duplicates: asyncio.Future[list[None]] | None = None

    def decode_directive(self, content: Bytes) -> Directive:
        directive = super().decode_directive(content)
        return self._hooks.faults.alter_directive(directive, self._hooks.get_time_s())

    async def upload_update(self, upload: Upload, expected_s: float = 0.0) -> Receipt | None:
        hooks = self._hooks
        stored_s = hooks.get_time_s()
        if hooks.faults.flood_time_s is not None:
            await asyncio.sleep(max(hooks.faults.flood_time_s - hooks.get_time_s(), 0.0))
        try:
            receipt = await super().upload_update(upload, expected_s)
        except RefusedError:
            self._start_duplicates(upload)
            raise
        hooks.record_receipt(receipt)
        if receipt is None:
            hooks.record_acceptance(upload, stored_s)
        self._start_duplicates(upload)
        return receipt

    async def read_upload_status(self, upload: Upload) -> UploadStatus:
        status = await super().read_upload_status(upload)
        self._hooks.record_receipt(find_receipt(upload, status))
        return status

    def _start_duplicates(self, upload: Upload) -> None:
        async def send_duplicate(url: str) -> None:
            with contextlib.suppress(UnavailableError, RefusedError):
                self._hooks.record_receipt(await self.put_update(url, upload))

        if self._duplicates is not None:
            self._duplicates.cancel()
        urls = self.urls * self._hooks.faults.get_duplicate_count(self._hooks.get_time_s())
        self._duplicates = asyncio.gather(*map(send_duplicate, urls))


class ScenarioClusterHooks(ClusterHooks):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._files = RunFiles(directory)
        self._scenario = self._files.read_scenario()
        self._clock = self._files.open_clock()
        self._writer = EventWriter(directory.parent, "boxes")

    def create_box_hooks(self, config: BoxConfig) -> BoxHooks:
        model = preload_model(config.fleet.model)
        box_index = _parse_node_index(config.id)
        return ScenarioHooks(self._scenario, box_index, model, self._clock, self._writer)

    def on_coordinator_started(self, config: CoordinatorConfig) -> None:
        scenario, index = self._scenario, _parse_node_index(config.id)
        _skew_wall_clock(self._files.open_clock_offsets(scenario.coordinator_count), index)
        if scenario.select_events(DiskHang):
            hang_counts = self._files.open_disk_hang_counts(scenario.coordinator_count)
            hang_disk_while(lambda: hang_counts.item(index) > 0)
        if scenario.etcd_snapshot_entry_count:
            etcd_process.SNAPSHOT_ENTRY_COUNT = scenario.etcd_snapshot_entry_count


def _parse_node_index(node_id: str) -> int:
    return int(node_id.rpartition("-")[2])


def _skew_wall_clock(offsets_s: NDArray[np.float64], index: int) -> None:
    """Replace the `time` module's wall clock. The etcd member keeps the machine's clock."""
    read_time_ns = time.time_ns
    time.time_ns = lambda: read_time_ns() + round(offsets_s.item(index) * 1e9)
    time.time = lambda: time.time_ns() / 1e9
