"""The peak memory of one real box through a labelled surge, with rounds and swaps.

    mirabel init --output-dir FLEET --node-data-dir DATA --coordinator 127.0.0.1 --boxes 1 \\
        --round-period 15 --model resnet18:create_backbone --weights FILE --validation DATASET
    python benchmarks/box/peak_memory.py FLEET DATASET

The figures are PSS as on a machine of its own: a library's pages count once for the box, whatever
other processes map them. They are sampled ten times a second.
"""

import argparse
import collections
import contextlib
import http.client
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil

from mirabel.box.config import BoxConfig
from mirabel.common.toml_files import read_toml
from mirabel.harness.data.pools import ScenePools
from mirabel.harness.load import messages
from mirabel.harness.load.client import Endpoint, HttpClient
from mirabel.learning.datasets.datasets import read_dataset_for_model

PROCESS_NAMES = ("supervisor", "server", "agent", "trainer")
LABEL_INTERVAL = 5  # frames


def read_private_mb(process, fields=("Pss_Anon", "Pss_Shmem")):
    """The server's figure includes its decoders."""
    members = [process, *(process.children() if process.ppid() != os.getpid() else ())]
    lines = "".join(Path(f"/proc/{x.pid}/smaps_rollup").read_text() for x in members).splitlines()
    return sum(int(x.split()[1]) for x in lines if x.startswith(fields)) / 976.6


def read_library_mb(processes):
    """Each mapping counts with the most pages that one of the processes has."""
    sizes = collections.Counter()
    for process in processes:
        for item in process.memory_maps(grouped=False):
            if item.path.startswith("/") and not item.path.startswith(("/memfd", "/dev")):
                key = (item.path, item.perms, item.size)
                sizes[key] = max(sizes[key], item.rss - item.anonymous)
    return sum(sizes.values()) / 1e6


def sample_memory(processes, samples, is_done):
    while not is_done.wait(0.1):
        samples.append([read_private_mb(process) for process in processes])


def print_sample(name, sample, library_mb):
    parts = ", ".join(f"{key} {mb:.0f}" for key, mb in zip(PROCESS_NAMES, sample, strict=True))
    print(f"{name}: {sum(sample) + library_mb:.0f} MB ({parts}, libraries {library_mb:.0f})")


def wait_until_ready(port, coordinator):
    while coordinator.status() != psutil.STATUS_ZOMBIE:
        time.sleep(0.5)
        with contextlib.suppress(OSError):
            connection = http.client.HTTPConnection("127.0.0.1", port)
            connection.request("GET", "/v2/health/ready")
            if connection.getresponse().status == 200:
                return
    sys.exit("the coordinator has exited")


def send_frames(config, data, rate_per_s, duration_s, label_delay_s):
    """Return the count of replies by status and version."""
    tasks, client, counts = config.fleet.model.tasks, HttpClient(), collections.Counter()
    endpoint, labels = Endpoint(2, ("127.0.0.1", config.port)), collections.deque()
    encoder = messages.InferenceEncoder(ScenePools(config.fleet.model, data.inputs, None, {}))
    first_id, start_s = messages.create_first_request_id(), time.monotonic()

    def record_reply(index, status, body, _):
        status, version, _, token = messages.parse_reply(status, body, first_id + index, len(tasks))
        counts[status, version] += 1
        if token and index % LABEL_INTERVAL == 0:
            for task, column in zip(tasks, data.labels, strict=True):
                label = task.decode_label(int(column[index % len(data)]))
                due_s = time.monotonic() + label_delay_s
                labels.append((due_s, messages.LabelEntry(task.name, label, token)))

    for index in range(round(rate_per_s * duration_s)):
        time.sleep(max(start_s + index / rate_per_s - time.monotonic(), 0))
        request = encoder.encode_request(len(tasks), index % len(data), first_id + index)
        client.send_request(endpoint, request, record_reply, index, 0)
        client.poll_replies()
        if len(labels) >= 60 and labels[59][0] <= time.monotonic():
            request = messages.encode_labels([labels.popleft()[1] for _ in range(60)])
            client.send_request(endpoint, request, lambda *_: None, None, 0)
    return counts


@contextlib.contextmanager
def run_node(arguments, cores):
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m", "mirabel"]
    with subprocess.Popen([*command, *arguments]) as process:
        try:
            yield psutil.Process(process.pid)
        finally:
            process.terminate()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=Path, help="a new one, whose nodes have not run")
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--cores", type=int, default=2, help="of the box")
    parser.add_argument("--rate", type=float, default=250)
    parser.add_argument("--seconds", type=float, default=50)
    parser.add_argument("--label-delay", type=float, default=0, help="seconds")
    arguments = parser.parse_args()
    box_file, coordinator_file = sorted(arguments.fleet.glob("nodes/*/config.toml"))
    config, cores = read_toml(box_file, BoxConfig), sorted(os.sched_getaffinity(0))
    data = read_dataset_for_model(arguments.dataset, config.fleet.model)
    other_cores = cores[arguments.cores :]
    with (
        run_node(["coordinator", coordinator_file, "--bootstrap"], other_cores) as coordinator,
        run_node(["box", box_file], cores[: arguments.cores]) as box,
    ):
        while len(box.children()) < len(PROCESS_NAMES) - 1:
            time.sleep(0.1)
        processes = [box, *sorted(box.children(), key=lambda child: child.pid)]
        samples, is_done = [], threading.Event()
        sampler = threading.Thread(target=sample_memory, args=(processes, samples, is_done))
        sampler.daemon = True
        sampler.start()
        wait_until_ready(config.port, coordinator)
        time.sleep(3)
        print_sample("boot", max(samples, key=sum), read_library_mb(processes))
        print_sample("idle", samples[-1], read_library_mb(processes))
        del samples[:-1]
        counts = send_frames(config, data, arguments.rate, arguments.seconds, arguments.label_delay)
        is_done.set()
        sampler.join()
        library_mb = read_library_mb(processes)
        print_sample("peak", max(samples, key=sum), library_mb)
        print_sample("each process's peak", list(map(max, *samples)), library_mb)
        print_sample("end", samples[-1], library_mb)
        shared_mb = sum(read_private_mb(process, "Pss_File") for process in processes)
        print(f"peak of the kernel's PSS: {max(map(sum, samples)) + shared_mb:.0f} MB")
        print("replies by status and version:", dict(counts))


if __name__ == "__main__":
    main()
