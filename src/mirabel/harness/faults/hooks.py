"""The faults and observers that run inside the nodes of a scenario's cluster."""

import math
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.cluster.hooks import ClusterHooks
from mirabel.common.files import Bytes
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.harness.clock import RunClock
from mirabel.harness.conditions import BoxConditions
from mirabel.harness.events import ClockSkew, Throttle
from mirabel.harness.history.events import EventWriter, ReceiptObservation, Transfer
from mirabel.harness.scenario import RandomStream, Scenario
from mirabel.harness.shared_arrays import create_shared_array
from mirabel.learning.model import Model, preload_model
from mirabel.learning.updates import scale_update
from mirabel.wire.boxes import Receipt

HOOKS_CLASS = f"{__name__}:ScenarioClusterHooks"
_UPDATE_FACTORS = {"nan": math.nan, "scaled": 1000.0}
_DUPLICATE_COUNT = 3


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


class ScenarioHooks(BoxHooks):
    def __init__(
        self, scenario: Scenario, box_index: int, model: Model, clock: RunClock, writer: EventWriter
    ) -> None:
        self._box_index = box_index
        self._model = model
        self._clock = clock
        self._writer = writer
        self._duration_s = scenario.duration_s
        self._conditions = BoxConditions(scenario, box_index)
        self._generator = scenario.create_generator(RandomStream.REPORT_DELAY, box_index)
        self._is_server = False
        # The server calls these two hooks for every batch, and most boxes need neither.
        self._is_throttled = bool(scenario.select_events(Throttle, box_index))
        self._is_skewed = bool(scenario.select_events(ClockSkew, box_index))

    def _get_time_s(self) -> float:
        """Every event ends with the traffic."""
        time_s = self._clock.get_time_s()
        return time_s if time_s < self._duration_s else math.inf

    def on_process_started(self, name: str) -> None:
        self._is_server = name == "server"

    def get_budget_factor(self) -> float:
        return self._conditions.get_budget_factor(self._get_time_s()) if self._is_throttled else 1.0

    def get_wall_clock_offset_s(self) -> float:
        if not self._is_skewed:
            return 0.0
        return self._conditions.get_clock_offset_s(self._get_time_s(), is_server=self._is_server)

    def get_report_delay_s(self) -> float:
        return self._conditions.draw_report_delay_s(self._get_time_s(), self._generator)

    def get_forced_upload_lead_s(self, round_number: int, remaining_s: float) -> float | None:
        round_end_s = self._clock.get_time_s() + remaining_s
        return self._conditions.get_flood_lead_s(round_number, round_end_s)

    def tamper_update(self, round_number: int, payload: Bytes) -> Bytes:
        factor = _UPDATE_FACTORS.get(self._conditions.get_bad_update_mode(self._get_time_s()) or "")
        return payload if factor is None else scale_update(self._model, payload, factor)

    def get_duplicate_count(self, round_number: int) -> int:
        mode = self._conditions.get_bad_update_mode(self._get_time_s())
        return _DUPLICATE_COUNT if mode == "duplicate" else 0

    def on_receipt(self, receipt: Receipt) -> None:
        time_s = max(self._clock.get_time_s(), 0.0)
        self._writer.append_event(ReceiptObservation(time_s=time_s, receipt=receipt))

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
        offsets_s = self._files.open_clock_offsets(self._scenario.coordinator_count)
        _skew_wall_clock(offsets_s, _parse_node_index(config.id))


def _parse_node_index(node_id: str) -> int:
    return int(node_id.rpartition("-")[2])


def _skew_wall_clock(offsets_s: NDArray[np.float64], index: int) -> None:
    """Replace the `time` module's wall clock. The etcd member keeps the machine's clock."""
    read_time_ns = time.time_ns
    time.time_ns = lambda: read_time_ns() + round(offsets_s.item(index) * 1e9)
    time.time = lambda: time.time_ns() / 1e9
