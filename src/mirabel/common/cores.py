"""How many cores this process can keep busy."""

import contextlib
import os
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_MEMBERSHIP_FILE = Path("/proc/self/cgroup")


class CpuQuota(NamedTuple):
    """The processes of a cgroup are stopped once they have used `quota_s` in a period."""

    quota_s: float
    period_s: float
    directory: Path
    usage_file: Path | None  # of cgroup version 1, which counts CPU time in another controller

    def read_counters(self) -> tuple[int, float]:
        """Return the number of periods that have ended, and the CPU time in seconds."""
        words = (self.directory / "cpu.stat").read_text().split()
        counters = dict(zip(words[::2], map(int, words[1::2]), strict=True))
        if self.usage_file is None:
            return counters["nr_periods"], counters["usage_usec"] / 1e6
        return counters["nr_periods"], int(self.usage_file.read_text()) / 1e9


def find_lowest_quota() -> CpuQuota | None:
    return min(_list_quotas(), key=lambda item: item.quota_s / item.period_s, default=None)


def count_available_cores() -> int:
    """Return the size of the affinity mask, or the whole cores of a cgroup quota if fewer."""
    counts = [count for count, _ in _list_quota_core_counts()]
    return max(1, min([len(os.sched_getaffinity(0)), *counts]))


def restrict_cores_to_quota() -> None:
    """Shrink the affinity mask, so that this process and its children cannot exhaust the quota.

    A quota charges idle-priority time too, and then stops every process of the cgroup. Processes
    that share a quota choose the same cores, and those of different cgroups seldom do.
    """
    cores = sorted(os.sched_getaffinity(0))
    count, cgroup_id = min(_list_quota_core_counts(), default=(len(cores), 0))
    if count < len(cores):
        start = zlib.crc32(cgroup_id.to_bytes(8)) % len(cores)
        os.sched_setaffinity(0, (2 * cores)[start : start + max(count, 1)])


def _list_quota_core_counts() -> Iterator[tuple[int, int]]:
    """Yield the whole cores and the id of each cgroup that limits this process."""
    for quota in _list_quotas():
        core_count = round(1e6 * quota.quota_s) // round(1e6 * quota.period_s)
        yield core_count, quota.directory.stat().st_ino


def _list_quotas() -> Iterator[CpuQuota]:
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
                    usage_file = _CGROUP_ROOT / "cpuacct" / directory / "cpuacct.usage"
                    times_s = quota_us / 1e6, period_us / 1e6
                    yield CpuQuota(*times_s, root / directory, usage_file if controllers else None)
