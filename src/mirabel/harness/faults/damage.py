"""Damage to one file of a dead coordinator."""

import os
import random
import re
from pathlib import Path

from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.protocol.records import HEAD_KEY
from mirabel.harness.events import FileKind

_PAGE_BYTES = 4096
_SECTOR_BYTES = 512
_TAIL_SECTOR_COUNT_MAX = 6
_NEWEST_FILE_COUNT = 4  # older uploads and blobs are seldom read again
_PATTERNS: dict[FileKind, str] = {
    "etcd_log": "etcd-wal*/*/*.wal",
    "etcd_database": "etcd*/*/member/snap/db",
    "etcd_snapshot": "etcd*/*/member/snap/*.snap",
    "log_record": "metadata*.copy",
    "upload_log": "spool/*",
    "blob": "blobs/[!.]*",
    "second_record": "progress*",
}
_GENERIC_MODES = ["zero_page", "flip_bit", "truncate"]
# etcd notices neither of these, so they make up most of the damage to their kind of file.
_SILENT_MODES: dict[FileKind, list[str]] = {
    "etcd_log": ["zero_tail"],
    "etcd_database": ["flip_version"],
}
_VERSION_PATTERN = re.compile(rb'%b.{0,200}?"version":[0-9]*([0-9])' % HEAD_KEY.encode(), re.DOTALL)


def damage_file(config: CoordinatorConfig, kind: FileKind, generator: random.Random) -> str | None:
    """Return what was done, or `None` if the coordinator has no file of that kind."""
    groups = _list_file_groups(config, kind)
    if not groups:
        return None
    path = generator.choice(generator.choice(groups))
    mode = generator.choice(_GENERIC_MODES + 5 * _SILENT_MODES.get(kind, []))
    with path.open("r+b") as file:
        # A log is preallocated, and its unwritten part holds nothing to damage.
        used_bytes = os.lseek(file.fileno(), 0, os.SEEK_HOLE) if path.stat().st_size else 0
        content = os.pread(file.fileno(), used_bytes, 0).rstrip(b"\0") or b"\0"
        offset = generator.randrange(len(content))
        if mode == "zero_page":
            offset -= offset % _PAGE_BYTES
            os.pwrite(file.fileno(), bytes(len(content[offset : offset + _PAGE_BYTES])), offset)
        elif mode == "zero_tail":
            sector = len(content) // _SECTOR_BYTES - generator.randrange(_TAIL_SECTOR_COUNT_MAX)
            offset = max(sector, 0) * _SECTOR_BYTES
            os.pwrite(file.fileno(), bytes(len(content) - offset), offset)
        elif mode == "flip_version":
            # Free pages hold earlier copies, so the live one can only be hit by changing them all.
            for match in _VERSION_PATTERN.finditer(content):
                offset = match.start(1)
                os.pwrite(file.fileno(), bytes([content[offset] ^ 1]), offset)
        elif mode == "flip_bit":
            os.pwrite(file.fileno(), bytes([content[offset] ^ 1 << generator.randrange(8)]), offset)
        else:
            file.truncate(offset)
    return f"{mode} at byte {offset} of {path}"


def _list_file_groups(config: CoordinatorConfig, kind: FileKind) -> list[list[Path]]:
    directories = [path for path in (config.data_dir, config.progress_dir) if path]
    if kind != "any":
        paths = [path for directory in directories for path in directory.glob(_PATTERNS[kind])]
        paths.sort(key=lambda path: path.stat().st_mtime_ns)
        return [paths[-_NEWEST_FILE_COUNT:]] if paths else []
    # Each subdirectory is equally likely, so that etcd's few files are hit as often as the blobs.
    return [
        group
        for directory in directories
        for parent, _, names in sorted(os.walk(directory))
        if (group := [Path(parent, name) for name in sorted(names) if name != "FORMAT"])
    ]
