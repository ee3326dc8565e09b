"""Time stock tritonclient over HTTP and over gRPC, one request at a time, in alternating runs.

The server has one core and the client the others. The large input has the bytes of one 224x224x3
frame, as 192 rows of the reference model.
"""

import argparse
import contextlib
import os
import signal
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import tritonclient.grpc
import tritonclient.http
import workload
from serve_mirabel import serve_model

from mirabel.box.serving.settings import ServerSettings
from mirabel.cluster.ports import PortReservation
from mirabel.common.processes import fork_process

ROW_COUNTS = (1, 192)


def read_cpu_time(pids):
    paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def time_requests(module, port, pids, row_count, request_count):
    """Return the median and 99th percentile of the latency, and the servers' CPU time, in µs."""
    rows = np.random.default_rng(0).integers(256, size=(row_count, 28, 28), dtype=np.uint8)
    inputs = [module.InferInput("image", rows.shape, "UINT8").set_data_from_numpy(rows)]
    task, latencies_s = workload.MODEL.spec.task_names[0], []
    prediction = workload.MODEL.predict(workload.WEIGHTS, rows, np.zeros(row_count, int))
    expected = prediction.probabilities.argmax(1)
    with module.InferenceServerClient(f"127.0.0.1:{port}") as client:
        client.infer(task, inputs)
        cpu_s = read_cpu_time(pids)
        for index in range(request_count):
            start_s = time.perf_counter()
            result = client.infer(task, inputs, request_id=f"{index:08}")
            latencies_s.append(time.perf_counter() - start_s)
            assert np.array_equal(result.as_numpy("label"), expected)
        cpu_s = read_cpu_time(pids) - cpu_s
    return [round(1e6 * s) for s in (*np.percentile(latencies_s, [50, 99]), cpu_s / request_count)]


@contextlib.contextmanager
def run_server(core, has_grpc):
    """Yield its port and its pid."""

    def serve():
        os.sched_setaffinity(0, {core})
        serve_model(port, Path(directory), "native", ServerSettings(grpc=has_grpc))

    with PortReservation() as ports, tempfile.TemporaryDirectory() as directory:
        port = ports.reserve_port()
        pid = fork_process(serve)
        try:
            yield port, pid
        finally:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def wait_until_ready(port):
    for _ in range(300):
        time.sleep(0.1)
        with contextlib.suppress(OSError):
            if tritonclient.http.InferenceServerClient(f"127.0.0.1:{port}").is_server_ready():
                return
    raise TimeoutError(f"the server on port {port} is not ready")


def compare_cases(cases, cores, run_count, request_count):
    """`cases` maps a name to a client module, a port, and the pids whose CPU time counts."""
    print("rows, case, median µs, p99 µs, server CPU µs, withheld CPU s")
    for row_count in ROW_COUNTS:
        for _ in range(run_count):
            for name, case in cases.items():
                before = psutil.cpu_times(percpu=True)
                figures = time_requests(*case, row_count, request_count)
                after = psutil.cpu_times(percpu=True)
                steal_s = sum(after[core].steal - before[core].steal for core in cores)
                print(row_count, name, *figures, f"{steal_s:.2f}", sep=", ", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--requests", type=int, default=2000)
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    with run_server(cores[0], False) as plain, run_server(cores[0], True) as (port, pid):
        os.sched_setaffinity(0, cores[1:] or cores)
        wait_until_ready(plain[0])
        wait_until_ready(port)
        cases = {
            "HTTP with gRPC off": (tritonclient.http, plain[0], [plain[1]]),
            "HTTP": (tritonclient.http, port, [pid]),
            "gRPC": (tritonclient.grpc, port, [pid]),
        }
        compare_cases(cases, cores, options.runs, options.requests)


if __name__ == "__main__":
    main()
