"""How many cores this process can keep busy."""

import os
from pathlib import Path

_CGROUP_ROOT = Path("/sys/fs/cgroup")


def count_available_cores() -> int:
    """Return the size of the affinity mask, or the whole cores of a cgroup v2 quota if fewer."""
    core_count = len(os.sched_getaffinity(0))
    try:
        membership = Path("/proc/self/cgroup").read_text()
    except OSError:
        return core_count
    group = Path(membership.rpartition("0::/")[2].strip())
    for directory in (group, *group.parents):
        try:
            quota_us, period_us = map(
                int, (_CGROUP_ROOT / directory / "cpu.max").read_text().split()
            )
        except (OSError, ValueError):
            continue  # no CPU controller at this level, or a quota of "max"
        core_count = min(core_count, max(quota_us // period_us, 1))
    return core_count
