"""One native server on one core, by input format and rate: what it answers, and what it leaves.

    python -m benchmarks.serving.overload --inputs tensor 1920x1080.jpeg --rates 100 200 400
    python -m benchmarks.serving.overload --model-file int8.safetensors --rates 250 --drift --swap

The server gets the first core, which it shares with a busy process at the trainer's priority. The
client gets the second. Arrivals are Poisson, and the first 2 s of each rate are not counted.
Without `--model-file`, a ResNet-18 from `mirabel fit`, the model is a perceptron that costs little.
"""

import argparse
import functools
import gc
import heapq
import io
import json
import os
import signal
import socket
import struct
import sys
import tempfile
import time
from pathlib import Path

os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")  # before NumPy is imported
sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

import numpy as np
import psutil
from PIL import Image

from benchmarks.serving.bare_server import start_server
from mirabel.common.processes import fork_process, raise_open_file_limit
from mirabel.harness.load.client import Endpoint, HttpClient
from mirabel.learning.model.model import load_model
from mirabel.learning.model.model_files import decode_description
from mirabel.learning.model.spec import ModelSpec, TaskSpec

DEADLINE_S = 0.15
WARM_UP_S = 2
SWAP_INTERVAL_S = 5
RETRY_DELAY_S = 0.02
BESIDE_RATE_PER_S = 6
TASKS = (TaskSpec("crowding", 5), TaskSpec("doors", 4), TaskSpec("hazards", 3))


def create_frame(width, height):
    """Return a smooth image with noise, which compresses about as a photograph does."""
    generator = np.random.default_rng(0)
    smooth = Image.fromarray(generator.integers(0, 256, (18, 32, 3), np.uint8))
    pixels = smooth.resize((width, height)) + generator.integers(-6, 7, (height, width, 3))
    return pixels.clip(0, 255).astype(np.uint8)


def encode_request(input_name, size):
    """`input_name` is "tensor", "json", or a size and a format such as "320x180.jpeg"."""
    tensor = {"name": "image", "datatype": "UINT8", "shape": [1, size, size, 3]}
    binary = create_frame(size, size).tobytes()
    if input_name == "json":
        tensor["data"], binary = list(binary), b""
    elif input_name != "tensor":
        dimensions, image_format = input_name.split(".")
        image, file = Image.fromarray(create_frame(*map(int, dimensions.split("x")))), io.BytesIO()
        image.save(file, image_format, quality=85)
        tensor = {"name": "encoded_image", "datatype": "BYTES", "shape": [1]}
        binary = struct.pack("<I", file.tell()) + file.getvalue()
    if binary:
        tensor["parameters"] = {"binary_data_size": len(binary)}
    text = json.dumps({"inputs": [tensor]}).encode()
    head = b"POST /v2/models/_all/infer HTTP/1.1\r\nHost: box\r\nContent-Length: %d\r\n"
    head += b"Inference-Header-Content-Length: %d\r\n\r\n"
    return head % (len(text) + len(binary), len(text)) + text + binary


def run_trainer(core):
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    source = np.ones(8 << 20, np.uint8)
    while True:
        source.copy()  # evicts the server's weights from the cache, as training does


def play_load(client, endpoint, request, times_s, actions, retry_count):
    """Return the status and latency of each frame's last attempt. `actions` have a time each."""
    statuses, latencies_s = np.zeros(len(times_s), int), np.full(len(times_s), np.inf)
    attempts = [(time_s, index, 0) for index, time_s in enumerate(times_s)]

    def record_reply(attempt, status, body, received_ns):
        sent_s, index, attempt_index = attempt
        statuses[index], latencies_s[index] = status, received_ns / 1e9 - sent_s
        if status != 200 and attempt_index < retry_count:
            heapq.heappush(attempts, (received_ns / 1e9 + RETRY_DELAY_S, index, attempt_index + 1))

    while attempts or (client.pending_count and time.monotonic() < times_s[-1] + 5):
        client.poll_replies()
        while actions and actions[0][0] <= time.monotonic():
            actions.pop(0)[1]()
        if attempts and attempts[0][0] <= time.monotonic():
            attempt = heapq.heappop(attempts)
            client.send_request(endpoint, request, record_reply, attempt, time.monotonic_ns())
    return statuses, latencies_s


class Server:
    def __init__(self, arguments, directory, core):
        factory = "mirabel.learning.reference:create_small_backbone"
        factory = "resnet18:create_backbone" if arguments.model_file else factory
        tasks = TASKS
        if arguments.model_file:
            tasks = decode_description(arguments.model_file.read_bytes()).tasks
        model = load_model(ModelSpec(tasks, factory, input_shape=(arguments.size,) * 2 + (3,)))
        self.model_file = arguments.model_file or directory / "model.safetensors"
        if not arguments.model_file:
            self.model_file.write_bytes(model.serialize(model.initialize_weights(1)))
        process, port, self.state = start_server(model, directory, core)
        self.pid, self.endpoint = process.pid, Endpoint(socket.AF_INET, ("127.0.0.1", port))
        if arguments.drift:
            self.state.has_drift[0] = 1
        self.swap_model()
        while not self.state.get_serving_version():
            if os.waitpid(self.pid, os.WNOHANG)[0]:
                sys.exit("the server has exited")
            time.sleep(0.1)
        self.trainer_pid = fork_process(functools.partial(run_trainer, core))

    def swap_model(self):
        self.state.announce_model(self.state.get_serving_version() + 1, self.model_file)

    def read_trainer_time(self):
        return sum(psutil.Process(self.trainer_pid).cpu_times()[:2])


def measure_rate(arguments, server, client, input_name, rate):
    request, duration_s = encode_request(input_name, arguments.size), arguments.seconds
    other_request = arguments.beside and encode_request(arguments.beside, arguments.size)
    start_s = time.monotonic() + 0.5 + WARM_UP_S
    bounds_s, count = (start_s - WARM_UP_S, start_s + duration_s), rate * (WARM_UP_S + duration_s)
    times_s = np.sort(np.random.default_rng().uniform(*bounds_s, count))
    if arguments.even:
        times_s = np.linspace(*bounds_s, count)
    trainer_times_s, first_version = [], server.state.get_serving_version()
    actions = [(start_s, lambda: trainer_times_s.append(server.read_trainer_time()))]
    if arguments.pause_s:  # it ends two seconds before the counted part
        stop_s = bounds_s[0] + 0.1
        actions.insert(0, (stop_s, lambda: os.kill(server.pid, signal.SIGSTOP)))
        actions.insert(1, (stop_s + arguments.pause_s, lambda: os.kill(server.pid, signal.SIGCONT)))
    if arguments.swap:
        swap_times_s = np.arange(start_s + 1, bounds_s[1] - 1, SWAP_INTERVAL_S)
        actions += [(time_s, server.swap_model) for time_s in swap_times_s]
    if arguments.beside:
        send = functools.partial(
            client.send_request, server.endpoint, other_request, lambda *_: None, None, 0
        )
        actions += [(time_s, send) for time_s in np.arange(*bounds_s, 1 / BESIDE_RATE_PER_S)]
        actions.sort(key=lambda action: action[0])
    statuses, latencies_s = play_load(
        client, server.endpoint, request, times_s.tolist(), actions, arguments.retries
    )
    trainer_fraction = (server.read_trainer_time() - trainer_times_s[0]) / duration_s
    is_late = (latencies_s > DEADLINE_S) | ~np.isin(statuses, (200, 503))
    is_counted = times_s > start_s + arguments.pause_s
    is_on_time = (statuses == 200) & ~is_late
    late_count = is_late[is_counted if arguments.pause_s else slice(None)].sum()
    print(
        f"{input_name:16}{len(request) / 1000:6.0f}{rate:6}"
        f"{rate * is_on_time[is_counted].mean():11.1f}"
        f"{100 * (statuses == 503)[is_counted].mean():11.2f}{late_count:6}"
        f"{1000 * np.median(latencies_s[is_counted]):8.0f}{100 * trainer_fraction:11.1f}"
        f"{server.state.get_serving_version() - first_version:7}",
        flush=True,
    )
    if arguments.list_late:
        for index in np.flatnonzero(is_late):
            time_s, latency_ms = times_s[index] - start_s, 1000 * latencies_s[index]
            print(f"  late at {time_s:.3f} s: {statuses[index]} after {latency_ms:.0f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model-file", type=Path)
    parser.add_argument("--size", type=int, default=96)
    parser.add_argument("--inputs", nargs="+", default=["tensor", "320x180.jpeg"])
    parser.add_argument("--rates", nargs="+", type=int, default=[250])
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--even", action="store_true", help="space the arrivals evenly")
    parser.add_argument("--retries", type=int, default=0, help="of each refused frame")
    parser.add_argument("--pause-s", type=float, default=0, help="stop the server once")
    parser.add_argument("--drift", action="store_true", help="the box has a drift to learn")
    parser.add_argument("--swap", action="store_true", help="load a new version every 5 s")
    parser.add_argument("--beside", help="an input that is also sent, 6 times a second, uncounted")
    parser.add_argument("--list-late", action="store_true")
    arguments = parser.parse_args()
    server_core, client_core = sorted(os.sched_getaffinity(0))[:2]
    os.sched_setaffinity(0, {client_core})
    raise_open_file_limit()
    with tempfile.TemporaryDirectory() as name:
        server, client = Server(arguments, Path(name), server_core), HttpClient()
        gc.disable()
        client.open_connections(server.endpoint, 64)
        print("input               kB  rate  on time/s  refused %  late  p50 ms  trainer %  swaps")
        try:
            for input_name in arguments.inputs:
                for rate in arguments.rates:
                    measure_rate(arguments, server, client, input_name, rate)
        finally:
            for pid in (server.pid, server.trainer_pid):
                os.kill(pid, signal.SIGKILL)


if __name__ == "__main__":
    main()
