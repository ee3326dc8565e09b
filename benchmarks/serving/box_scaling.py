"""ResNet-18 in INT8 on the same cores: the runtime alone, a whole box and mosec, in turns.

    pip install mosec==0.9.8 huggingface_hub
    python -m benchmarks.serving.box_scaling --work-dir DIR --size 96 --cores 0 1 2 3 --load-core 4

The runtime is one process for each core, which also decodes. Each server then gets Poisson arrivals
at `--load` times that rate. It prints the frames per second that were answered within 150 ms.
"""

import argparse
import collections
import contextlib
import json
import multiprocessing
import os
import struct
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.serving import processes

os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
sys.path.append(str(processes.CHECKOUT / "examples" / "resnet18"))
os.environ["PYTHONPATH"] = f"{sys.path[-1]}:{os.environ.get('PYTHONPATH', '')}"

import numpy as np
import psutil

from benchmarks.serving import resnet_workload
from mirabel.cluster.local import LocalCluster, plan_local_coordinator
from mirabel.cluster.plan import BoxPlan, FleetPlan
from mirabel.cluster.ports import PortReservation
from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.model import load_model
from mirabel.wire.fleet import FleetSettings

BATCH_SIZES = {96: 8, 224: 3}  # of the runtime and mosec; larger ones gain nothing


def write_model(path, size):
    model, weights = resnet_workload.load_resnet(size)
    path.write_bytes(model.serialize(weights))


def run_runtime(connection, core, prepared, batch_size):
    """For each list of frames or files that arrives, send the frames per second of one second."""
    os.sched_setaffinity(0, {core})
    shape = prepared.model.spec.input_shape
    while True:
        frames, start_s, row_count = connection.recv()[:batch_size], time.monotonic(), 0
        while time.monotonic() < start_s + 1:
            rows = [decode_image(x, shape) if isinstance(x, bytes) else x for x in frames]
            prepared.predict_all(np.stack(rows))
            row_count += batch_size
        connection.send(row_count / (time.monotonic() - start_s))


def write_requests(path, frames, prepared):
    """Write each frame's request, and the first task's label that its answer must have."""
    shape = prepared.model.spec.input_shape
    with path.open("wb") as file:
        for frame in frames:
            if isinstance(frame, bytes):
                tensor = {"name": "encoded_image", "datatype": "BYTES", "shape": [1]}
                content, pixels = struct.pack("<I", len(frame)) + frame, decode_image(frame, shape)
            else:
                tensor = {"name": "image", "datatype": "UINT8", "shape": [1, *shape]}
                content, pixels = frame.tobytes(), frame
            tensor["parameters"] = {"binary_data_size": len(content)}
            text = json.dumps({"inputs": [tensor]}).encode()
            head = (
                "POST /v2/models/_all/infer HTTP/1.1\r\nHost: box\r\n"
                f"Content-Length: {len(text) + len(content)}\r\n"
                f"Inference-Header-Content-Length: {len(text)}\r\n\r\n"
            )
            expected = b'"data":[%d]' % prepared.predict_all(pixels[None])[0, 0].argmax()
            for part in (head.encode() + text + content, expected):
                file.write(struct.pack("I", len(part)) + part)


@contextlib.contextmanager
def run_box(spec, model_file, cores, load_core):
    with PortReservation() as ports, tempfile.TemporaryDirectory(dir=model_file.parent) as path:
        plan = FleetPlan(
            fleet=FleetSettings(fleet_id="resnet", model=spec, round_period_s=3600),
            initial_model_file=model_file,
            validation_file=None,
            coordinators=(plan_local_coordinator(ports),),
            boxes=(BoxPlan(port=ports.reserve_port()),),
        )
        os.sched_setaffinity(0, cores)
        with LocalCluster(Path(path) / "fleet", plan) as cluster:
            os.sched_setaffinity(0, {load_core})
            for pid in cluster.read_nodes().coordinators[0].pids:
                for thread in psutil.Process(pid).threads():
                    os.sched_setaffinity(thread.id, {load_core})
            yield plan.boxes[0].port


@contextlib.contextmanager
def run_mosec(size, model_file, cores):
    variables = {"MODEL_FILE": model_file, "SIZE": size, "BATCH_SIZE": BATCH_SIZES[size]}
    options = (
        ",".join(map(str, cores)),
        model_file.parent,
        variables | {"WORKER_COUNT": len(cores)},
    )
    with processes.run_server("serve_mosec.py", *options) as (port, pid):
        while len([*Path(psutil.Process(pid).cwd()).glob("*.ready")]) < len(cores):
            time.sleep(0.2)
        yield port


def read_steal_time(cores):
    return sum(psutil.cpu_times(percpu=True)[core].steal for core in cores)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-dir", type=lambda text: Path(text).absolute(), required=True)
    parser.add_argument("--size", type=int, choices=BATCH_SIZES, required=True)
    parser.add_argument("--cores", type=int, nargs="+", required=True)
    parser.add_argument("--load-core", type=int, required=True)
    parser.add_argument("--inputs", nargs="+", default=["tensor", "jpeg"])
    parser.add_argument("--load", type=float, default=1.1)
    parser.add_argument("--seconds", type=float, default=2.5)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--no-mosec", action="store_true")
    arguments = parser.parse_args()
    directory, size, cores = arguments.work_dir, arguments.size, arguments.cores
    generator, model_file = processes.build_generator(directory), directory / f"{size}.safetensors"
    if not model_file.exists():
        writer = multiprocessing.Process(target=write_model, args=(model_file, size))
        writer.start()
        writer.join()
    model = load_model(resnet_workload.create_spec(size))
    prepared = model.prepare(model.deserialize(model_file.read_bytes()), 1)
    pipes = [multiprocessing.Pipe() for _ in cores]
    for core, (_, connection) in zip(cores, pipes, strict=True):
        options = (connection, core, prepared, BATCH_SIZES[size])
        multiprocessing.Process(target=run_runtime, args=options, daemon=True).start()
    with contextlib.ExitStack() as stack:
        ports = {
            "box": stack.enter_context(run_box(model.spec, model_file, cores, arguments.load_core))
        }
        if not arguments.no_mosec:
            ports["mosec"] = stack.enter_context(run_mosec(size, model_file, cores))
        for input_name in arguments.inputs:
            frames = list(resnet_workload.create_frames(size))
            if input_name == "jpeg":
                frames = list(map(resnet_workload.encode_camera_frame, frames))
            write_requests(directory / "requests", frames, prepared)
            results, steal_s = collections.defaultdict(list), read_steal_time(cores)
            for _ in range(arguments.repeats):
                for connection, _ in pipes:
                    connection.send(frames)
                rate_per_s = sum(connection.recv() for connection, _ in pipes)
                results["runtime"].append(round(rate_per_s))
                for name, port in ports.items():
                    load = (arguments.load * rate_per_s, 128 * len(cores), 1, arguments.seconds)
                    totals = processes.generate_load(
                        generator, [arguments.load_core], port, directory / "requests", *load
                    )
                    results[name].append(round(totals["on_time"]))
                    results[f"{name}_late"].append(round(totals["late"] * arguments.seconds))
            case = {"cores": len(cores), "size": size, "input": input_name}
            case["steal_s"] = round(read_steal_time(cores) - steal_s, 2)
            print(json.dumps(case | results), flush=True)


if __name__ == "__main__":
    main()
