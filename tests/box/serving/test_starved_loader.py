"""Real-time servers that fill a core still load new versions.

The levels are mocked, since busy real-time threads would stall other tests.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from mirabel.box.serving import reservations, server
from mirabel.box.serving.background import BackgroundWorker
from mirabel.box.serving.models import ModelLoader
from mirabel.box.serving.priority import SERVER_REAL_TIME_PRIORITY, set_real_time_level
from tests.support.serving import create_images, encode_inference, run_server_process


@pytest.fixture
def changes(monkeypatch):
    """The thread and level of each change of a level."""
    changes = []

    def record_change(thread_id, parameters):
        thread_id = thread_id or threading.get_native_id()
        changes.append((thread_id, parameters.sched_priority))

    monkeypatch.setattr(os, "sched_getscheduler", lambda _: os.SCHED_RR)
    monkeypatch.setattr(os, "sched_setparam", record_change)
    return changes


def wait_for_turns(changes, turn_count):
    """Use no CPU time until the calling thread has been above every server so many times."""
    start, own = len(changes), (threading.get_native_id(), SERVER_REAL_TIME_PRIORITY + 1)
    while sum(change == own for change in changes[start:]) < turn_count:
        time.sleep(0.01)


@pytest.mark.parametrize("device", ["native", "metered"])
@pytest.mark.parametrize(
    ("owner", "name"),
    [(ModelLoader, "_read_model"), (reservations.InterleavedMeasurer, "_measure_first_row")],
)
def test_version_is_served_if_its_loader_runs_only_above_other_servers(
    owner, name, device, changes, tmp_path, monkeypatch
):
    def run_after_turns(*arguments):
        wait_for_turns(changes, 3 if (tmp_path / "9.safetensors").exists() else 0)
        return function(*arguments)

    function = getattr(owner, name)
    monkeypatch.setattr(owner, name, run_after_turns)
    monkeypatch.setattr(server, "has_same_runtime", lambda *_: False)
    with run_server_process(tmp_path, device=device) as process:
        process.serve_model(9)
        reply = process.connect().send_request(encode_inference(create_images(1)))
        assert reply.document["model_version"] == "9"


@pytest.mark.parametrize("is_starved", [False, True])
def test_only_a_starved_loader_gets_turns_and_each_ends(is_starved, changes, monkeypatch):
    worker = BackgroundWorker(os.eventfd(0), niceness=1)
    thread_id = worker.submit(threading.get_native_id).result()
    if not is_starved:
        monkeypatch.setattr(worker, "_read_cpu_time", time.monotonic)
    future = worker.submit(lambda: wait_for_turns(changes, 2) if is_starved else time.sleep(0.3))
    with ThreadPoolExecutor(1) as executor:
        executor.submit(worker.prevent_starvation, future).result()
    assert [level for thread, level in changes if thread == thread_id] == [
        1,
        *[3, 1, 3, 1] * is_starved,
    ]
    assert changes[-1][1] == SERVER_REAL_TIME_PRIORITY


def test_level_is_the_highest_that_the_limit_permits(monkeypatch):
    monkeypatch.setattr(os, "sched_setparam", Mock(side_effect=[PermissionError, None]))
    set_real_time_level(0, 4)
    assert os.sched_setparam.call_args.args[1].sched_priority == 3


@pytest.mark.parametrize(("row_s", "policy"), [(0.0001, os.SCHED_RR), (0.007, os.SCHED_OTHER)])
def test_server_of_a_slow_model_is_not_real_time(row_s, policy, tmp_path, monkeypatch):
    def record_policy(thread_id, policy, _):
        (tmp_path / f"policy-{thread_id or os.getpid()}").write_text(str(policy))

    monkeypatch.setattr(os, "sched_getscheduler", lambda _: os.SCHED_RR)
    monkeypatch.setattr(os, "sched_setscheduler", record_policy)
    monkeypatch.setattr("mirabel.box.serving.models.measure_row_times", lambda *_: [row_s])
    with run_server_process(tmp_path, device="metered") as process:
        assert (tmp_path / f"policy-{process.pid}").read_text() == str(policy)
