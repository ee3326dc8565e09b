"""Which model the box served when. The agent appends to the log, and `mirabel served` reads it.

It is two files of JSON lines, the older of which is replaced when the newer is full. An entry is
identified by its boot and uptime. When the wall clock is corrected, the agent writes the latest
entries of this boot again, and the reader takes the last date of each. It dates the older ones by
their uptime.

A box that crashes cannot log its end. So the agent keeps a provisional end, dated to the present,
in a third file, and the next boot moves it into the log.
"""

import contextlib
import os
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from mirabel.common.files import sync_directory

# At least 100,000 swaps: 135 days with a new version every two minutes.
FILE_BYTES_MAX = 12 << 20
# A provisional end that is younger than this, two of the agent's ticks, is of a running box.
RUNNING_AGE_MAX_S = 5.0
# Smaller steps of the wall clock correct the drift of the uptime, and leave earlier dates valid.
_CLOCK_ERROR_MIN_S = 10.0
_END_FILE_NAME = "swaps.end.jsonl"
_END_FILE_BYTES = 256


class SwapEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    format_version: Literal[1]
    boot_id: int
    uptime_s: float
    time: float  # Unix time
    version: int  # 0 while the box does not serve
    variant: int
    suspended_s: float | None = None  # since the previous entry; `uptime_s` does not count it


class ServingPeriod(NamedTuple):
    start_time: float
    end_time: float | None  # `None` while it lasts
    version: int
    variant: int


def _get_paths(data_dir: Path) -> tuple[Path, Path]:
    return data_dir / "swaps.1.jsonl", data_dir / "swaps.jsonl"


def append_swaps(data_dir: Path, entries: Sequence[SwapEntry]) -> None:
    older, newer = _get_paths(data_dir)
    with contextlib.suppress(FileNotFoundError):
        if newer.stat().st_size >= FILE_BYTES_MAX:
            newer.replace(older)
    with newer.open("ab") as file:
        # The leading newline ends a line that a power loss has torn.
        file.write(b"".join(b"\n" + msgspec.json.encode(entry) for entry in entries))


def write_provisional_end(data_dir: Path, entry: SwapEntry) -> None:
    """Overwrite in place, so that a power loss leaves this end or an earlier one."""
    descriptor = os.open(f"{data_dir}/{_END_FILE_NAME}", os.O_WRONLY | os.O_CREAT, 0o666)
    try:
        os.write(descriptor, msgspec.json.encode(entry).ljust(_END_FILE_BYTES))
    finally:
        os.close(descriptor)


def sync_swap_log(data_dir: Path) -> None:
    for path in (*_get_paths(data_dir), data_dir / _END_FILE_NAME):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.fsync(file.fileno())
    sync_directory(data_dir)


def read_provisional_ends(data_dir: Path) -> list[SwapEntry]:
    """Return one entry, or none if the file is missing or damaged."""
    return list(_read_entries(data_dir / _END_FILE_NAME))


def _read_entries(path: Path) -> Iterator[SwapEntry]:
    decode = msgspec.json.Decoder(SwapEntry).decode
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        for line in file:
            with contextlib.suppress(ValueError):
                # After a power loss, zeros or stale bytes may replace the next entry's newline.
                yield decode(line[: line.index(b"}") + 1])


def read_periods(data_dir: Path, now: float) -> list[ServingPeriod]:
    """Return the periods in which the box is known to have served, oldest first."""
    logged = [entry for path in _get_paths(data_dir) for entry in _read_entries(path)]
    ends = read_provisional_ends(data_dir)
    boots: dict[int, dict[float, SwapEntry]] = {}
    for entry in (*ends, *logged):
        boots.setdefault(entry.boot_id, {})[entry.uptime_s] = entry
    boot_ids = dict.fromkeys(entry.boot_id for entry in (*logged, *ends))
    entries = [entry for boot_id in boot_ids for entry in _date_entries(boots[boot_id].values())]
    if ends and entries[-1] == ends[0] and now - ends[0].time <= RUNNING_AGE_MAX_S:
        entries.pop()
    end_times = [*(entry.time for entry in entries), None][1:]
    return [
        ServingPeriod(
            entry.time, end_time and max(end_time, entry.time), entry.version, entry.variant
        )
        for entry, end_time in zip(entries, end_times, strict=True)
        if entry.version
    ]


def _date_entries(entries: Iterable[SwapEntry]) -> list[SwapEntry]:
    """Return the entries of one boot in order, all dated by that boot's latest wall clock."""
    *earlier, latest = sorted(entries, key=lambda entry: entry.uptime_s)
    dated = [latest]
    for entry in reversed(earlier):
        following = dated[-1]
        time = following.time - (following.suspended_s or 0) - following.uptime_s + entry.uptime_s
        is_misdated = abs(entry.time - time) > _CLOCK_ERROR_MIN_S
        dated.append(msgspec.structs.replace(entry, time=time) if is_misdated else entry)
    return dated[::-1]
