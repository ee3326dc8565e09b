"""Thread priorities and memory locks."""

import os
import re
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from mirabel.box.serving.background import BackgroundWorker
from mirabel.box.serving.priority import (
    SERVER_REAL_TIME_PRIORITY,
    WorkerPlacement,
    compute_crowded_wait,
    generate_spare_fractions,
    leave_occupied_core,
    raise_priority,
)
from tests.support.serving import run_server_process


def test_niced_worker_has_a_lower_priority_under_either_scheduling_policy():
    def get_priority():
        return os.sched_getparam(0).sched_priority or -os.nice(0)

    def compare_priorities():
        raise_priority(0, SERVER_REAL_TIME_PRIORITY)
        worker = BackgroundWorker(os.eventfd(0), niceness=1)
        return get_priority() - worker.submit(get_priority).result()

    with ThreadPoolExecutor(1) as executor:
        assert executor.submit(compare_priorities).result() == 1


@pytest.mark.parametrize(("policy", "wait_ms"), [(os.SCHED_OTHER, 1.5), (os.SCHED_RR, 0.75)])
def test_only_real_time_threads_expect_shorter_waits_on_more_cores(policy, wait_ms, monkeypatch):
    monkeypatch.setattr(os, "sched_getscheduler", lambda _: policy)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(8))
    assert 1000 * compute_crowded_wait() == pytest.approx(wait_ms)


def test_library_code_is_resident_before_the_first_request(tmp_path):
    with run_server_process(tmp_path) as server:
        status = Path(f"/proc/{server.pid}/status").read_text()
        mappings = psutil.Process(server.pid).memory_maps(grouped=False)
    if int(re.search(r"VmLck:\s*(\d+)", status)[1]) < 64 << 10:
        pytest.skip("RLIMIT_MEMLOCK does not permit mlockall")
    code = [item for item in mappings if item.perms == "r-xp" and "_multiarray" in item.path]
    assert code
    assert all(item.rss == item.size for item in code)


@pytest.mark.parametrize(("niceness", "expected"), [(0, 0.2), (5, 0.1)])
def test_spare_time_is_the_idle_and_niced_time_of_the_allowed_cores(
    tmp_path, monkeypatch, niceness, expected
):
    def write_ticks(*lines):
        path.write_text("\n".join(["cpu  9 9 9 9 9 9 9 9", *lines, "intr 5 0"]))

    path = tmp_path / "stat"
    monkeypatch.setattr("mirabel.box.serving.priority.Path", lambda _: path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {1})
    monkeypatch.setattr(os, "nice", lambda _: niceness)
    write_ticks("cpu0 0 0 0 50 0 0 0 0", "cpu1 10 0 0 30 0 0 0 0")
    fractions = generate_spare_fractions()
    assert next(fractions) == 0.75
    write_ticks("cpu0 0 0 0 150 0 0 0 0", "cpu1 60 10 20 35 5 0 0 10")
    assert next(fractions) == expected


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it needs two cores")
def test_worker_leaves_the_core_of_another_and_stays_unpinned(monkeypatch):
    cores, masks, set_affinity = os.sched_getaffinity(0), [], os.sched_setaffinity
    monkeypatch.setattr("mirabel.box.serving.priority._get_current_core", lambda: min(cores))
    monkeypatch.setattr(
        os, "sched_setaffinity", lambda pid, mask: (set_affinity(pid, mask), masks.append(mask))
    )
    leave_occupied_core({max(cores)})
    leave_occupied_core(cores)
    assert masks == []
    leave_occupied_core({min(cores)})
    assert masks == [cores - {min(cores)}, cores]


@pytest.mark.parametrize(
    ("cpu_s", "wait_s", "expected_s"),
    [(0.005, 0.05, [1, 40]), (0.001, 0.005, [1, 2, 40]), (0.03, 0.03, [1, 2, 40])],
)
def test_workers_stop_moving_for_a_while_after_a_move_has_starved_one(
    monkeypatch, cpu_s, wait_s, expected_s
):
    placement, moves_s, clock = WorkerPlacement(), [], types.SimpleNamespace(now_s=0, cpu_s=0)
    clock.monotonic, clock.thread_time = lambda: clock.now_s, lambda: clock.cpu_s
    monkeypatch.setattr("mirabel.box.serving.priority.time", clock)
    monkeypatch.setattr("mirabel.box.serving.priority._get_current_core", lambda: 0)
    monkeypatch.setattr(
        "mirabel.box.serving.priority.leave_occupied_core",
        lambda cores: moves_s.append(clock.now_s) or 1,
    )
    for clock.now_s in (1, 2, 40):
        with placement.occupy_core(), placement.occupy_core():
            clock.now_s += cpu_s + wait_s
            clock.cpu_s += cpu_s
    assert moves_s == expected_s
