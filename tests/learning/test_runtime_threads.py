"""The thread pool of an ONNX Runtime session."""

import statistics
from pathlib import Path

import onnx
import psutil

from mirabel.learning.runtime.onnx_runtime import OnnxSession
from tests.support.waiting import wait_until


def read_cpu_time_s(thread_id):
    return int(Path(f"/proc/self/task/{thread_id}/schedstat").read_text().split()[0]) / 1e9


def list_thread_ids():
    return {thread.id for thread in psutil.Process().threads()}


def test_idle_pool_thread_sleeps_without_spinning():
    """At real-time priority, a thread that spins blocks one that has a part of the batch."""
    graph = onnx.parser.parse_model(
        """<ir_version: 8, opset_import: ["": 17]>
        rectifier (float[4] inputs) => (float[4] outputs) { outputs = Relu(inputs) }"""
    )
    previous_ids = list_thread_ids()
    _session = OnnxSession(graph, {}, thread_count=4)
    pool_ids = list_thread_ids() - previous_ids
    wait_until(lambda: all(psutil.Process(item).status() == "sleeping" for item in pool_ids))
    # The median, because a stall of one core can count as CPU time.
    assert statistics.median(map(read_cpu_time_s, pool_ids)) < 0.003
