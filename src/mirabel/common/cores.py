"""How many cores this process can keep busy."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_MEMBERSHIP_FILE = Path("/proc/self/cgroup")


def count_available_cores() -> int:
    """Return the size of the affinity mask, or the whole cores of a cgroup quota if fewer."""
    return max(1, min([len(os.sched_getaffinity(0)), *_list_quota_core_counts()]))


def _list_quota_core_counts() -> Iterator[int]:
    """Yield the quota of each cgroup that contains this process, under version 1 or 2."""
    try:
        memberships = _MEMBERSHIP_FILE.read_text().splitlines()
    except OSError:
        return
    for membership in memberships:
        _, controllers, path = membership.split(":", 2)
        if not controllers:
            root, file_names = _CGROUP_ROOT, ["cpu.max"]
        elif "cpu" in controllers.split(","):
            root, file_names = _CGROUP_ROOT / "cpu", ["cpu.cfs_quota_us", "cpu.cfs_period_us"]
        else:
            continue
        group = Path(path.lstrip("/"))
        for directory in (group, *group.parents):
            # A level without a limit has no such file, or a quota of "max" or -1.
            with contextlib.suppress(OSError, ValueError):
                text = " ".join((root / directory / name).read_text() for name in file_names)
                quota_us, period_us = map(int, text.split())
                if quota_us > 0:
                    yield quota_us // period_us
