"""Damage to the files of a dead node."""

import os
import random
import re
from pathlib import Path

# By kind, patterns below the node's `data_dir` or the directory of its second record.
REPLICA_FILES = {
    "etcd log": "etcd-wal*/*/*.wal",
    "etcd database": "etcd*/*/member/snap/db",
    "metadata copy": "metadata*.copy",
    "second record": "progress*",
    "uploads": "spool/*",
    "models": "blobs/*.model blobs/*.delta blobs/*.base",
    "metadata blobs": "blobs/*.catalog blobs/*.manifest blobs/*.details",
}
BOX_FILES = ("models/*", "selection.json", "witness.json", "update", "labels/*", "swaps*", "floor")
_NEWEST_FILE_COUNT = 4
_PAGE_BYTES = 4096
_VERSION_PATTERN = re.compile(rb'"version":[0-9]*([0-9])')


def damage_files(paths: list[Path], draw: random.Random) -> list[str]:
    """Damage the newest few of `paths`, and return a description of each change."""
    paths = sorted(filter(Path.is_file, paths), key=lambda path: path.stat().st_mtime_ns)
    return [damage_file(path, draw) for path in paths[-_NEWEST_FILE_COUNT:]]


def damage_file(path: Path, draw: random.Random) -> str:
    # etcd notices neither a log that lost its tail nor a changed value, so those are likelier.
    modes = ["flip_bit", "zero_page", "zero_tail", "truncate", "delete"]
    modes += 5 * ["zero_tail"] * (path.suffix == ".wal") + 5 * ["flip_version"] * (
        path.name == "db"
    )
    mode = draw.choice(modes)
    with path.open("r+b") as file:
        # A log is preallocated, and its unwritten part holds nothing to damage.
        used_bytes = os.lseek(file.fileno(), 0, os.SEEK_HOLE) if path.stat().st_size else 0
        content = bytearray(os.pread(file.fileno(), used_bytes, 0).rstrip(b"\0") or b"\0")
        offset = draw.randrange(len(content))
        if mode == "flip_bit":
            content[offset] ^= 1 << draw.randrange(8)
        elif mode == "flip_version":
            for offset in [match.start(1) for match in _VERSION_PATTERN.finditer(content)]:
                content[offset] ^= 1
        elif mode in ("zero_page", "zero_tail"):
            tail_offset = max(0, len(content) // 512 - draw.randrange(6)) * 512
            offset = tail_offset if mode == "zero_tail" else offset - offset % _PAGE_BYTES
            content[offset : offset + _PAGE_BYTES] = bytes(len(content[offset:][:_PAGE_BYTES]))
        os.pwrite(file.fileno(), content, 0)
        if mode == "truncate":
            file.truncate(offset)
    if mode == "delete":
        path.unlink()
    return f"{mode} at byte {offset} of {path.name}"
