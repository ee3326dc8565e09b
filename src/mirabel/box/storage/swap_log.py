"""Which model the box served when. The agent appends to the log, and `mirabel served` reads it.

It is two files of JSON lines, the older of which is replaced when the newer is full. An entry is
identified by its boot and uptime. When the wall clock is corrected, the agent writes the entries of
this boot again, and the reader takes the last date of each.
"""

import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

# At least 100,000 swaps: 135 days with a new version every two minutes.
FILE_BYTES_MAX = 12 << 20


class SwapEntry(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    boot_id: int
    uptime_s: float
    time: float  # Unix time
    version: int  # 0 while the box does not serve
    variant: int


class ServingPeriod(NamedTuple):
    start_time: float
    end_time: float | None  # `None` for the latest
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


def read_periods(data_dir: Path) -> list[ServingPeriod]:
    """Return the periods in which the box served, oldest first.

    After a crash or a power loss, a period ends at the next boot.
    """
    decode = msgspec.json.Decoder(SwapEntry).decode
    entries: dict[tuple[int, float], SwapEntry] = {}
    for path in _get_paths(data_dir):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            for line in file:
                with contextlib.suppress(ValueError):
                    entry = decode(line)
                    entries[entry.boot_id, entry.uptime_s] = entry
    end_times = [*(entry.time for entry in entries.values()), None][1:]
    return [
        ServingPeriod(entry.time, end_time, entry.version, entry.variant)
        for entry, end_time in zip(entries.values(), end_times, strict=True)
        if entry.version
    ]
