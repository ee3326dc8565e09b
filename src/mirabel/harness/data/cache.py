"""A cache of derived files, shared safely among concurrent processes."""

import fcntl
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from mirabel.common.files import compute_digest, sync_directory

# Raise this whenever the same key would give other content.
FORMAT_VERSION = 6
CACHE_BYTES_MAX = 4 << 30
# A run may be about to open an entry that was used this recently.
_EVICTION_AGE_MIN_S = 3600


def get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "mirabel"


def get_cached_directory(kind: str, key: object, create_files: Callable[[Path], None]) -> Path:
    """Return the entry for the JSON-encodable `key`. If it is absent, `create_files` fills it."""
    root = get_cache_directory()
    root.mkdir(parents=True, exist_ok=True)
    directory = root / f"{kind}-{compute_digest(msgspec.json.encode([FORMAT_VERSION, key]))[:24]}"
    with directory.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not directory.is_dir():
            _evict_entries(root)
            _create_entry(directory, create_files)
        os.utime(directory)
    return directory


def _create_entry(directory: Path, create_files: Callable[[Path], None]) -> None:
    partial_directory = directory.with_suffix(".partial")
    shutil.rmtree(partial_directory, ignore_errors=True)
    partial_directory.mkdir()
    create_files(partial_directory)
    for path in partial_directory.iterdir():
        with path.open("rb") as file:
            os.fsync(file.fileno())
    sync_directory(partial_directory)
    partial_directory.rename(directory)


def _evict_entries(root: Path) -> None:
    """Remove the least recently used entries above `CACHE_BYTES_MAX`."""
    entries = []
    for directory in root.iterdir():
        try:
            size = sum(path.stat().st_size for path in directory.iterdir())
            entries.append((directory.stat().st_mtime, size, directory))
        except (FileNotFoundError, NotADirectoryError):
            continue  # a lock file, or an entry that another process just renamed or removed
    total_bytes = 0
    for used_at_s, size, directory in sorted(entries, reverse=True):
        total_bytes += size
        if total_bytes > CACHE_BYTES_MAX and time.time() - used_at_s > _EVICTION_AGE_MIN_S:
            shutil.rmtree(directory, ignore_errors=True)
