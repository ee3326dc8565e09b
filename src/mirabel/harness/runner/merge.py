"""Combines the parts of a run on several machines into one history."""

import contextlib
import re
import shutil
from collections import Counter
from collections.abc import Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from mirabel.cluster.plan import format_coordinator_id
from mirabel.common.errors import InputError
from mirabel.common.structs import Digest, Identifier, NonNegativeFloat, Settings
from mirabel.common.toml_files import read_toml
from mirabel.harness.history.events import (
    AcceptanceObservation,
    Event,
    EventWriter,
    Injection,
    ReceiptObservation,
    Transfer,
)
from mirabel.harness.history.run import (
    RunInfo,
    create_history,
    get_history_directory,
    read_run_info,
)
from mirabel.harness.injections import describe_event
from mirabel.harness.runner.remote_run import PART_FILE_NAME, Part
from mirabel.wire.boxes import Receipt


class ExternalFault(Settings, frozen=True, kw_only=True):
    kind: Identifier  # "crash", "pause" and "throttle" exempt a box as in a scenario
    nodes: Annotated[tuple[Identifier, ...], msgspec.Meta(min_length=1)]
    start_time: NonNegativeFloat  # Unix time, read before the fault
    end_time: NonNegativeFloat  # read once the nodes accept connections again
    disk: Literal["kept", "empty", "old"] = "kept"
    target: Literal["box", "trainer"] = "box"  # for the boxes in `nodes`

    def __post_init__(self) -> None:
        if self.end_time < self.start_time:
            raise ValueError(f"end_time = {self.end_time} is before start_time")


class _FaultFile(Settings, frozen=True):
    faults: tuple[ExternalFault, ...] = ()


class _LogEntry(msgspec.Struct, tag_field="event"):
    time: datetime
    node: Identifier


class _UploadEntry(_LogEntry, tag="upload_result"):
    round: int
    result: str


class _VerdictEntry(_LogEntry, tag="upload_verdict"):
    round: int
    receipt: Digest | None


class _TrafficEntry(_LogEntry, tag="round_traffic"):
    sent_bytes: int = 0
    received_bytes: int = 0


_LOG_DECODER = msgspec.json.Decoder(_UploadEntry | _VerdictEntry | _TrafficEntry)
_LOG_EVENT_PATTERN = re.compile(rb'"event":"(upload_result|upload_verdict|round_traffic)"')


def merge_parts(
    part_directories: Sequence[Path],
    directory: Path,
    fault_file: Path | None,
    box_log_files: Sequence[Path],
) -> None:
    """Write the combined history to `directory`."""
    if any(directory.resolve() == path.resolve() for path in part_directories):
        raise InputError(f"--output-dir {directory} is one of the parts; choose another directory")
    parts = {path: _read_part(path) for path in part_directories}
    _check_parts(parts)
    observer_directory, part = next(item for item in parts.items() if item[1].observes_coordinators)
    shard_count = sum(read_run_info(path).shard_count for path in parts if parts[path].box_indices)
    run = msgspec.structs.replace(read_run_info(observer_directory), shard_count=shard_count)

    events: list[Event] = [describe_event(part.scenario, event) for event in part.scenario.events]
    if fault_file is not None:
        events += _read_faults(fault_file, run, part.start_time)
    box_indices = {box_id: index for index, box_id in enumerate(run.box_ids)}
    for path in box_log_files:
        events += _read_box_log(path, box_indices, part.start_time)
    create_history(directory, run)
    for part_directory in parts:
        for pattern in ("*.requests", "*.events"):
            for path in get_history_directory(part_directory).glob(pattern):
                shutil.copy(path, get_history_directory(directory))
    with contextlib.closing(EventWriter(directory, "external")) as writer:
        for event in events:
            writer.append_event(event)


def _read_part(directory: Path) -> Part:
    read_run_info(directory)  # checks the format version
    path = get_history_directory(directory) / PART_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=Part)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{directory}: expected a finished `mirabel load`: {error}") from None


def _check_parts(parts: dict[Path, Part]) -> None:
    first_directory, first = next(iter(parts.items()))
    for directory, part in parts.items():
        # A dataset's path may differ between machines.
        scenario = msgspec.structs.replace(part.scenario, data=first.scenario.data)
        if (scenario, part.start_time) != (first.scenario, first.start_time):
            raise InputError(f"{directory}: scenario or start time differs from {first_directory}")
    counts = Counter(index for part in parts.values() for index in part.box_indices)
    for index in range(first.scenario.box_count):
        if counts[index] != 1:
            raise InputError(f"box index {index} is in {counts[index]} parts, expected 1")
    observer_count = sum(part.observes_coordinators for part in parts.values())
    if observer_count != 1:
        raise InputError(f"{observer_count} parts were run with --config, expected 1")


def _read_faults(path: Path, run: RunInfo, start_time: float) -> Iterator[Injection]:
    box_indices = {box_id: index for index, box_id in enumerate(run.box_ids)}
    replica_ids = set(map(format_coordinator_id, range(run.coordinator_count)))
    for index, fault in enumerate(read_toml(path, _FaultFile).faults):
        if unknown_ids := set(fault.nodes) - box_indices.keys() - replica_ids:
            raise InputError(f"{path}: faults[{index}].nodes: {min(unknown_ids)!r} is not a node")
        injection = Injection(
            kind=fault.kind,
            time_s=fault.start_time - start_time,
            end_s=fault.end_time - start_time,
            disk=fault.disk,
        )
        if injection.end_s < 0 or injection.time_s > run.duration_s:
            raise InputError(
                f"{path}: faults[{index}].start_time = {fault.start_time}: the fault is outside "
                f"the run, which started at Unix time {start_time}"
            )
        if boxes := tuple(box_indices[node] for node in fault.nodes if node in box_indices):
            yield msgspec.structs.replace(injection, target=fault.target, box_indices=boxes)
        if replicas := tuple(node for node in fault.nodes if node in replica_ids):
            yield msgspec.structs.replace(injection, target="coordinator", replica_ids=replicas)


def _read_box_log(path: Path, box_indices: dict[str, int], start_time: float) -> Iterator[Event]:
    try:
        lines = path.read_bytes().split(b"\n")[:-1]  # a power loss can cut the last line
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    for line_number, line in enumerate(lines, 1):
        if not _LOG_EVENT_PATTERN.search(line):
            continue
        try:
            entry = _LOG_DECODER.decode(line[line.rfind(b'{"time"') :])
        except msgspec.DecodeError as error:
            raise InputError(f"{path}: line {line_number}: {error}") from None
        time_s = entry.time.timestamp() - start_time
        if isinstance(entry, _UploadEntry):
            if entry.result == "uploaded":
                yield AcceptanceObservation(time_s=time_s, round=entry.round, box_id=entry.node)
        elif isinstance(entry, _VerdictEntry):
            if entry.receipt is not None:
                receipt = Receipt(entry.round, entry.node, entry.receipt)
                yield ReceiptObservation(time_s=time_s, receipt=receipt)
        elif entry.node in box_indices:
            yield Transfer(
                time_s=time_s,
                box_index=box_indices[entry.node],
                up_bytes=entry.sent_bytes,
                down_bytes=entry.received_bytes,
            )
