import os

import pytest

from mirabel.common import cores

VERSION_1 = "5:cpuset:/other\n4:cpu,cpuacct:/pod/box\n0::/\n"


def create_version_1_files(directory, quota_us):
    return {
        f"{directory}/cpu.cfs_quota_us": f"{quota_us}\n",
        f"{directory}/cpu.cfs_period_us": "100000\n",
    }


@pytest.mark.parametrize(
    ("membership", "files", "expected_count"),
    [
        ("0::/pod/box\n", {"pod/cpu.max": "250000 100000", "pod/box/cpu.max": "max 100000"}, 2),
        ("0::/\n", {"cpu.max": "50000 100000"}, 1),
        (VERSION_1, create_version_1_files("cpu/pod/box", 300000), 3),
        (VERSION_1, create_version_1_files("cpu", 200000), 2),  # as mounted in a container
        (VERSION_1, create_version_1_files("cpu/pod/box", -1), 8),
    ],
)
def test_cgroup_quota_limits_the_core_count(
    tmp_path, monkeypatch, membership, files, expected_count
):
    for name, text in (files | {"membership": membership}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(cores, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(cores, "_MEMBERSHIP_FILE", tmp_path / "membership")
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    assert cores.count_available_cores() == expected_count
