"""A metered device is calibrated by the limit of its large batches: the meter or the CPU."""

import json
import threading
import time

import pytest

from mirabel.box.serving import device
from tests.support.serving import run_server_process
from tests.support.waiting import wait_until


def test_calibration_follows_the_cpu_only_while_it_is_slower_than_the_meter(tmp_path, monkeypatch):
    """The meter takes 8.6 ms for one row and 17.1 ms for four. The CPU's clock is mocked."""
    compute_batch, thread = device.compute_batch, threading.local()
    cpu_row_s_by_version = {1: 0.0015, 2: 0.0045, 3: 0.004, 4: 0.0015}

    def read_cpu_time():
        return getattr(thread, "cpu_s", 0.0)

    def compute_slow_batch(loaded, requests):
        row_count = sum(request.row_count for request in requests)
        thread.cpu_s = read_cpu_time() + cpu_row_s_by_version[loaded.version] * row_count
        return compute_batch(loaded, requests)

    monkeypatch.setattr(device, "compute_batch", compute_slow_batch)
    monkeypatch.setattr(time, "thread_time", read_cpu_time)
    monkeypatch.setattr("mirabel.box.serving.server.has_same_runtime", lambda *_: False)
    with run_server_process(tmp_path, version=None, device="metered") as server:
        for version in cpu_row_s_by_version:
            server.serve_model(version)
        wait_until(lambda: server.read_log().count("model_swapped") == len(cpu_row_s_by_version))
        lines = server.read_log().splitlines()
    fits = [json.loads(line) for line in lines if "device_calibrated" in line]
    assert [fit["row_ms"] for fit in fits] == pytest.approx([2.86, 4.5, 4, 2.86], abs=0.01)
    assert all(fit["overhead_ms"] + fit["row_ms"] > 8.5 for fit in fits)  # the meter's one row
