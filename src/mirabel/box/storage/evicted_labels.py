"""The positions of evicted labels that are neither counted nor reported as dropped yet.

The trainer or the stored update may still count such a label. So the log's writer leaves a
tombstone for each segment that it evicts with unused labels, and only the agent removes one.
"""

import contextlib
import os
from pathlib import Path

import numpy as np

from mirabel.common.files import write_atomically
from mirabel.learning.model.backbone import Array
from mirabel.learning.training.unused_labels import UsedLabels

_SUFFIX = ".evicted"


def write_tombstone(segment_path: Path, positions: Array) -> None:
    """On a full disk, take the space from the segment. Its name keeps the log's start unchanged."""
    try:
        _write_positions(segment_path, positions)
    except OSError:
        os.truncate(segment_path, 0)
        _write_positions(segment_path, positions)


def read_evicted_positions(data_dir: Path) -> Array:
    return np.concatenate([np.zeros(0, np.int64), *_read_tombstones(data_dir).values()])


def settle_evicted_labels(
    data_dir: Path, end_position: int, used: UsedLabels, next_used: UsedLabels
) -> int:
    """Remove the labels before `end_position`, and return how many of them are dropped.

    Those that only `next_used` has remain, since they await the verdict on the stored update.
    """
    dropped_count = 0
    for path, positions in _read_tombstones(data_dir).items():
        if positions.max(initial=0) >= end_position:
            break
        unused = positions[used.find_unused(positions)]
        remaining = unused[~next_used.find_unused(unused)]
        with contextlib.suppress(OSError):  # the next call tries again
            if len(remaining) == 0:
                path.unlink()
            elif len(remaining) < len(unused):
                _write_positions(path, remaining)
            dropped_count += len(unused) - len(remaining)
    return dropped_count


def _read_tombstones(data_dir: Path) -> dict[Path, Array]:
    """Return them oldest first."""
    paths, tombstones = [], {}
    with contextlib.suppress(OSError):
        paths = sorted(path for path in (data_dir / "labels").iterdir() if path.suffix == _SUFFIX)
    for path in paths:
        with contextlib.suppress(OSError):
            content = path.read_bytes()
            tombstones[path] = np.frombuffer(content, "<i8", len(content) // 8)
    return tombstones


def _write_positions(segment_path: Path, positions: Array) -> None:
    content = positions.astype("<i8").tobytes()
    write_atomically(segment_path.with_suffix(_SUFFIX), content, mode=0o600)
