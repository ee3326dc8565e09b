"""The kinds of event in a scenario file. docs/scenarios.md defines each key."""

import math
import re
from collections.abc import Sequence
from typing import Annotated, Literal, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.box.serving.outputs import ALL_TASKS as ALL_TASKS
from mirabel.common.structs import Fraction, PrintableText, Settings

DURATION_S_MAX = 7 * 86_400

Seconds = Annotated[float, msgspec.Meta(ge=0, le=DURATION_S_MAX)]
PositiveSeconds = Annotated[float, msgspec.Meta(gt=0, le=DURATION_S_MAX)]
RequestRate = Annotated[float, msgspec.Meta(ge=0, le=100_000)]
LinkRate = Annotated[float, msgspec.Meta(ge=0, le=100_000)]  # Mbit/s; 0 is unlimited
FileKind = Literal[
    "any",
    "etcd_log",
    "etcd_database",
    "etcd_snapshot",
    "log_record",
    "upload_log",
    "blob",
    "second_record",
]

ALL_BOXES = (0.0, 1.0)
_TARGET_PATTERN = re.compile(r"coordinator:([0-9]{1,9}|leader|all)|box|trainer")


def select_task_indices(task: str, task_names: Sequence[str]) -> list[int]:
    return list(range(len(task_names))) if task == ALL_TASKS else [task_names.index(task)]


class BaseEvent(Settings, frozen=True, kw_only=True, tag_field="kind"):
    start_s: Seconds
    duration_s: Seconds

    @property
    def kind(self) -> str:
        return str(self.__struct_config__.tag)

    @property
    def end_s(self) -> float:
        return self.start_s + self.duration_s

    def is_active(self, time_s: float) -> bool:
        return self.start_s <= time_s < self.end_s

    def select_boxes(self, box_count: int) -> range:
        """Return the indices of the boxes that the event applies to."""
        return range(box_count)


class BoxEvent(BaseEvent, frozen=True, kw_only=True):
    boxes: tuple[Fraction, Fraction] = ALL_BOXES

    def __post_init__(self) -> None:
        if self.boxes[0] > self.boxes[1]:
            raise ValueError(f"boxes = {list(self.boxes)}: the start exceeds the end")

    def select_boxes(self, box_count: int) -> range:
        # Rounding first keeps 0.07 * 100 = 7.000000000000001 at index 7.
        start, stop = (math.ceil(round(fraction * box_count, 6)) for fraction in self.boxes)
        return range(start, stop)


class TaskEvent(BoxEvent, frozen=True, kw_only=True):
    task: PrintableText  # a task, or ALL_TASKS
    ramp_s: Seconds = 0.0

    def compute_strength(self, times_s: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return 0 outside the event, 1 inside it, and a linear value on its ramps."""
        if self.ramp_s == 0:
            return ((times_s >= self.start_s) & (times_s < self.end_s)).astype(np.float64)
        edge_distance_s = np.minimum(times_s - self.start_s, self.end_s - times_s)
        return np.asarray(np.clip(edge_distance_s, 0, self.ramp_s) / self.ramp_s)


class NodeEvent(BoxEvent, frozen=True, kw_only=True):
    target: str

    def __post_init__(self) -> None:
        super().__post_init__()
        if not _TARGET_PATTERN.fullmatch(self.target):
            raise ValueError(
                f"target = {self.target[:80]!r}: expected 'coordinator:N', 'coordinator:leader', "
                "'coordinator:all', 'box' or 'trainer'"
            )
        if self.coordinator is not None and self.boxes != ALL_BOXES:
            raise ValueError(f"boxes = {list(self.boxes)}: not valid with target {self.target!r}")

    @property
    def coordinator(self) -> str | None:
        """An index in decimal, "leader" or "all"; `None` if the target is on the boxes."""
        return self.target.partition(":")[2] or None

    def select_boxes(self, box_count: int) -> range:
        return super().select_boxes(box_count) if self.coordinator is None else range(0)


class Surge(TaskEvent, frozen=True, kw_only=True, tag="surge"):
    rate_per_s: RequestRate


class Drift(TaskEvent, frozen=True, kw_only=True, tag="drift"):
    severity: Fraction = 1.0
    name: PrintableText | None = None

    def affects_route(self, route_name: str) -> bool:
        return self.task in (route_name, ALL_TASKS)


class Throttle(BoxEvent, frozen=True, kw_only=True, tag="throttle"):
    factor: Annotated[float, msgspec.Meta(ge=0.001, le=1000)]


class CpuShortage(BoxEvent, frozen=True, kw_only=True, tag="cpu_shortage"):
    stop_ms: Annotated[float, msgspec.Meta(gt=0, le=60_000)]
    period_ms: Annotated[float, msgspec.Meta(ge=10, le=60_000)]

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.stop_ms >= self.period_ms:
            raise ValueError(
                f"stop_ms = {self.stop_ms:g}: expected less than period_ms = {self.period_ms:g}"
            )


class Offline(BoxEvent, frozen=True, kw_only=True, tag="offline"):
    pass


class SlowLink(BoxEvent, frozen=True, kw_only=True, tag="slow_link"):
    uplink_mbit_s: LinkRate = 0.0
    downlink_mbit_s: LinkRate = 0.0
    reset_probability: Fraction = 0.0


class ReportDelay(BoxEvent, frozen=True, kw_only=True, tag="report_delay"):
    delay_s: Seconds
    jitter_s: Seconds = 0.0


class UploadFlood(BaseEvent, frozen=True, kw_only=True, tag="upload_flood"):
    window_s: PositiveSeconds = 5.0


class ClockSkew(NodeEvent, frozen=True, kw_only=True, tag="clock_skew"):
    offset_s: Annotated[float, msgspec.Meta(ge=-1e9, le=1e9)]


class Crash(NodeEvent, frozen=True, kw_only=True, tag="crash"):
    disk: Literal["kept", "empty", "old", "damaged"] = "kept"
    file: FileKind = "any"  # what a "damaged" disk loses
    waits_for_round: bool = False  # the start moves to the next decision of a round

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.target == "trainer" and self.disk != "kept":
            raise ValueError(f"disk = {self.disk!r}: a trainer has no disk; use target 'box'")
        if self.disk == "damaged" and self.coordinator is None:
            raise ValueError(f"disk = 'damaged': target = {self.target!r} is not a coordinator")
        if self.file != "any" and self.disk != "damaged":
            raise ValueError(f"file = {self.file!r}: disk = {self.disk!r}, expected 'damaged'")


class Pause(NodeEvent, frozen=True, kw_only=True, tag="pause"):
    pass


class Partition(NodeEvent, frozen=True, kw_only=True, tag="partition"):
    includes_etcd: bool = True

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.coordinator is None:
            raise ValueError(f"target = {self.target!r}: expected a coordinator; use 'offline'")


class DiskHang(NodeEvent, frozen=True, kw_only=True, tag="disk_hang"):
    includes_etcd: bool = True

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.coordinator is None:
            raise ValueError(f"target = {self.target!r}: expected a coordinator")


class BadUpdate(BoxEvent, frozen=True, kw_only=True, tag="bad_update"):
    mode: Literal["nan", "scaled", "reversed", "duplicate", "mislabel"]


Event = (
    Surge
    | Drift
    | Throttle
    | CpuShortage
    | Offline
    | SlowLink
    | ReportDelay
    | UploadFlood
    | ClockSkew
    | Crash
    | Pause
    | Partition
    | DiskHang
    | BadUpdate
)
EVENT_KINDS = tuple(str(kind.__struct_config__.tag) for kind in get_args(Event))
