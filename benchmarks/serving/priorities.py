"""How many hazard frames one box answers within 60 ms while another task overloads it.

    taskset -c 0-1 python benchmarks/serving/priorities.py --surge-per-s 640
    SIZE=224 taskset -c 0-1 python benchmarks/serving/priorities.py --device native

The box gets the first core. With SIZE it serves ResNet-18 at that many pixels.
"""

import argparse
import contextlib
import gc
import os
import signal
import socket
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

import msgspec
import numpy as np
from serve_mirabel import load_workload, serve_model

from mirabel.cluster.ports import PortReservation
from mirabel.common.processes import fork_process
from mirabel.harness.load.client import Endpoint, HttpClient
from mirabel.learning.model.spec import ModelSpec

HAZARD_RATE_PER_S, HAZARD_TIMEOUT_MS, DEADLINE_MS = 30, 60, 150
WARM_UP_S = 2


def encode_request(spec, task_name, parameters):
    rows = np.random.default_rng(0).integers(0, 256, (1, *spec.input_shape), np.uint8)
    tensor = {"name": spec.input_name, "datatype": "UINT8", "shape": rows.shape}
    tensor["parameters"] = {"binary_data_size": rows.nbytes}
    text = msgspec.json.encode({"inputs": [tensor], "parameters": parameters})
    return (
        f"POST /v2/models/{task_name}/infer HTTP/1.1\r\nHost: box\r\n"
        f"Inference-Header-Content-Length: {len(text)}\r\n"
        f"Content-Length: {len(text) + rows.nbytes}\r\n\r\n"
    ).encode() + (text + rows.tobytes())


def play_load(endpoint, requests, surge_per_s, duration_s):
    """The surge is a Poisson process, and the hazards' camera has a fixed frame rate."""
    surge_s = np.random.default_rng().uniform(0, duration_s, int(surge_per_s * duration_s))
    hazards_s = np.arange(0, duration_s, 1 / HAZARD_RATE_PER_S)
    schedule = sorted([(s, 0) for s in surge_s.tolist()] + [(s, 1) for s in hazards_s.tolist()])
    client, outcomes, start_ns = HttpClient(), ([], []), time.monotonic_ns()

    def record_reply(context, status, _body, received_ns):
        stream, sent_ns = context
        if sent_ns > start_ns + WARM_UP_S * 1e9:
            outcomes[stream].append((status, (received_ns - sent_ns) / 1e6))

    for time_s, stream in schedule:
        time_ns = start_ns + int(time_s * 1e9)
        client.poll_replies()
        time.sleep(max(0.0, (time_ns - time.monotonic_ns()) / 1e9))
        client.send_request(endpoint, requests[stream], record_reply, (stream, time_ns), time_ns)
    while client.pending_count:
        time.sleep(0.01)
        client.poll_replies()
    return map(np.array, outcomes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="metered")
    parser.add_argument("--surge-per-s", type=float, default=300)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--priority", type=int, default=1)
    arguments = parser.parse_args()
    box_core, *client_cores = sorted(os.sched_getaffinity(0))
    with PortReservation() as ports, tempfile.TemporaryDirectory() as directory:
        port, (read_end, write_end) = ports.reserve_port(), os.pipe()

        def run_box():
            os.sched_setaffinity(0, {box_core})
            spec = load_workload()[0].spec
            os.write(write_end, msgspec.json.encode(spec))
            serve_model(port, Path(directory), arguments.device)

        pid = fork_process(run_box)
        os.close(write_end)  # so that a box that fails ends the read
        try:
            os.sched_setaffinity(0, client_cores)
            spec = msgspec.json.decode(os.read(read_end, 1 << 16), type=ModelSpec)
            parameters = {"priority": arguments.priority, "timeout": 1000 * HAZARD_TIMEOUT_MS}
            requests = [
                encode_request(spec, spec.task_names[0], {}),
                encode_request(spec, spec.task_names[-1], parameters),
            ]
            wait_until_ready(port)
            gc.disable()
            endpoint = Endpoint(socket.AF_INET, ("127.0.0.1", port))
            duration_s = WARM_UP_S + arguments.seconds
            outcomes = play_load(endpoint, requests, arguments.surge_per_s, duration_s)
        finally:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
    limits_ms = {"surge": DEADLINE_MS, "hazards": HAZARD_TIMEOUT_MS}
    for (name, limit_ms), records in zip(limits_ms.items(), outcomes, strict=True):
        statuses, latencies_ms = records.T
        on_time_count = np.sum((statuses == 200) & (latencies_ms <= limit_ms))
        late_count = np.sum((statuses == 504) | (latencies_ms > limit_ms))
        print(
            f"{name:8} {on_time_count} of {len(records)} answered within {limit_ms} ms "
            f"({on_time_count / arguments.seconds:.0f}/s), {late_count} late"
        )


def wait_until_ready(port):
    while True:
        with contextlib.suppress(OSError):
            urllib.request.urlopen(f"http://127.0.0.1:{port}/v2/health/ready").close()
            return
        time.sleep(0.2)


if __name__ == "__main__":
    main()
