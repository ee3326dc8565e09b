"""ResNet-18 with three tasks on one core: frames per second, all three answered within 150 ms.

    pip install mosec==0.9.8
    python -m benchmarks.serving.resnet --work-dir DIR --size 96 [--baseline CHECKOUT]

The three `--cores` run the server, the load and the coordinator. Arrivals are evenly spaced. The
peak is the highest rate at which 99% of frames are answered in time. Mirabel runs as a whole box:
its agent and its trainer share the server's core, and every fifth frame gets labels. It then runs
at its peak and at twice that, while a rollback makes it load and swap to a new version.
"""

import argparse
import contextlib
import gc
import io
import json
import os
import statistics
import struct
import sys
import tempfile
import threading
import time
from pathlib import Path

from benchmarks.serving import processes

os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
sys.path.append(str(processes.CHECKOUT / "examples" / "resnet18"))
os.environ["PYTHONPATH"] = f"{sys.path[-1]}:{os.environ.get('PYTHONPATH', '')}"

import numpy as np
import psutil
from PIL import Image

from benchmarks.serving.frame_load import DEADLINE_S, FrameLoad
from benchmarks.serving.resnet_workload import create_frames, load_resnet
from mirabel.cluster.local import LocalCluster, plan_local_coordinator
from mirabel.cluster.plan import BoxPlan, FleetPlan
from mirabel.cluster.ports import PortReservation
from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.wire.fleet import FleetSettings

SERVERS = ("mirabel", "int8", "jpeg", "baseline", "mosec-eager", "mosec-frozen", "mosec-mirabel")
MOSEC_SETTINGS = ((1, 1), (4, 1), (4, 20))  # rows per batch, and the wait for them in milliseconds
SERVED_FRACTION_MIN = 0.99
ALTERNATION_COUNT = 10


class Comparison:
    def __init__(self, arguments, name):
        self.arguments, self.name = arguments, name
        self.model, self.weights = load_resnet(arguments.size)
        frames = create_frames(arguments.size)
        if name == "int8":
            candidates = self.model.backbone.generate_int8_candidates(self.weights, frames)
            self.weights[INT8_RANGES] = next(candidates).ranges
        tensor = {"name": "image", "datatype": "UINT8", "shape": [1, *frames.shape[1:]]}
        self.tensors = [(tensor, frame.tobytes()) for frame in frames]
        if name == "jpeg":
            files = [encode_camera_frame(frame) for frame in frames]
            frames = np.stack([decode_image(file, frames.shape[1:]) for file in files])
            tensor = {"name": "encoded_image", "datatype": "BYTES", "shape": [1]}
            self.tensors = [(tensor, struct.pack("<I", len(file)) + file) for file in files]
        self.frames, self.prepared = frames, self.model.prepare(self.weights, 1)
        self.expected = self.prepared.predict_all(frames)
        gc.freeze()

    def measure_direct_rate(self):
        """Call the runtime on the server's core, at the best batch size for the deadline."""
        os.sched_setaffinity(0, self.arguments.cores[:1])
        rates = [0.0]
        for row_count in (1, 2, 4):
            durations_s = []
            for _ in range(9):
                started_at_s = time.perf_counter()
                self.prepared.predict_all(self.frames[:row_count])
                durations_s.append(time.perf_counter() - started_at_s)
            batch_s = statistics.median(durations_s)
            if batch_s * (2 - 1 / row_count) <= DEADLINE_S:  # its first frame waits for the others
                rates.append(row_count / batch_s)
        os.sched_setaffinity(0, self.arguments.cores[1:2])
        return max(rates)

    def create_load(self, port, model_names=("_all",), **options):
        return FrameLoad(port, model_names, self.tensors, self.expected, 1e-3, **options)

    def find_peak(self, load, direct_rate):
        """Step down from the runtime's rate. One noisy step would mislead a bisection."""
        rate = 1.02 * direct_rate
        while rate > 0.5:
            outcomes = load.offer_frames(rate, self.arguments.seconds)
            if outcomes["on_time"] >= SERVED_FRACTION_MIN * outcomes.total():
                return rate
            # Far above its peak, a server that queues answers almost nothing in time.
            rate *= 0.97 if outcomes["on_time"] > 0.5 * outcomes.total() else 0.9
            time.sleep(0.3)
        return 0.0

    def measure_load(self, load, rate):
        outcomes = load.offer_frames(rate, self.arguments.long_seconds)
        return {
            "on_time_per_s": round(outcomes["on_time"] / self.arguments.long_seconds, 1),
            "late": outcomes["late"],
            "frames": outcomes.total(),
        }

    def measure_script(self, script, variables, checkout, model_names, direct_rate):
        arguments = self.arguments
        variables = variables | {"SIZE": arguments.size}
        options = (arguments.cores[0], arguments.work_dir, variables, checkout)
        with processes.run_server(script, *options) as (port, pid):
            load = self.create_load(port, model_names)
            if not wait_for_answers(load, pid):
                return {"peak": 0.0}
            peak = self.find_peak(load, direct_rate)
            return {"peak": round(peak, 1), "twice": peak and self.measure_load(load, 2 * peak)}

    def measure_server(self):
        direct_rate, arguments = self.measure_direct_rate(), self.arguments
        if self.name == "baseline":
            names = self.model.spec.task_names
            options = ({}, arguments.baseline, names, direct_rate / 3)
            result = self.measure_script("serve_mirabel.py", *options)
        elif self.name.startswith("mosec"):
            results = []
            for batch_size, wait_ms in MOSEC_SETTINGS:
                variables = {"RUNTIME": self.name[6:], "BATCH_SIZE": batch_size, "WAIT_MS": wait_ms}
                options = (variables, processes.CHECKOUT, ["_all"], direct_rate)
                results.append(self.measure_script("serve_mosec.py", *options) | variables)
            result = max(results, key=lambda result: result["peak"])
        else:
            result = self.measure_box()
        return {
            "server": self.name,
            "size": arguments.size,
            "direct": round(direct_rate, 1),
        } | result

    def measure_box(self):
        with self.run_box() as (cluster, port):
            box, operator = cluster.read_nodes().boxes[0], cluster.create_operator_client()
            load = self.create_load(port, sends_labels=True)
            wait_for_answers(load, box.server_pid)
            with pause_process(box.trainer_pid):
                direct_rate = self.measure_direct_rate()
            trainer = psutil.Process(box.trainer_pid)
            trainer_cpu_s = sum(trainer.cpu_times()[:2])
            peak = self.find_peak(load, direct_rate)
            result = {"direct": round(direct_rate, 1), "peak": round(peak, 1)}
            for name, rate in (("peak_with_swap", peak), ("twice_with_swap", 2 * peak)):
                load.versions.clear()
                threading.Timer(3, operator.roll_back, [1]).start()
                result[name] = self.measure_load(load, rate) | {"swaps": len(load.versions) - 1}
            result["twice"] = self.measure_load(load, 2 * peak)
            result["of_direct"] = self.compare_with_direct(load, box.trainer_pid)
            return result | {
                "trainer_cpu_s": round(sum(trainer.cpu_times()[:2]) - trainer_cpu_s, 1)
            }

    def compare_with_direct(self, load, trainer_pid):
        """Offer the runtime's own rate in short steps, as a shared host's speed keeps changing."""
        direct_total = on_time_total = 0
        for _ in range(ALTERNATION_COUNT):
            with pause_process(trainer_pid):
                direct_total += (rate := self.measure_direct_rate())
            on_time_total += load.offer_frames(rate, 2)["on_time"] / 2
        return round(on_time_total / direct_total, 2)

    @contextlib.contextmanager
    def run_box(self):
        server_core, load_core, coordinator_core = self.arguments.cores
        with (
            PortReservation() as ports,
            tempfile.TemporaryDirectory(dir=self.arguments.work_dir) as path,
        ):
            model_file, port = Path(path) / "version-1.safetensors", ports.reserve_port()
            model_file.write_bytes(self.model.serialize(self.weights))
            plan = FleetPlan(
                # No round ends during a run, so every version has the same weights.
                fleet=FleetSettings(fleet_id="resnet", model=self.model.spec, round_period_s=3600),
                initial_model_file=model_file,
                validation_file=None,
                coordinators=(plan_local_coordinator(ports),),
                boxes=(BoxPlan(port=port),),
            )
            os.sched_setaffinity(0, {server_core})
            with LocalCluster(Path(path) / "fleet", plan) as cluster:
                os.sched_setaffinity(0, {load_core})
                for pid in cluster.read_nodes().coordinators[0].pids:
                    for thread in psutil.Process(pid).threads():
                        os.sched_setaffinity(thread.id, {coordinator_core})
                yield cluster, port


@contextlib.contextmanager
def pause_process(pid):
    psutil.Process(pid).suspend()
    yield
    psutil.Process(pid).resume()


def encode_camera_frame(frame):
    """Return a 1280x720 JPEG of about 150 kB."""
    pixels = np.asarray(Image.fromarray(frame).resize((1280, 720)), np.int16)
    noise = np.random.default_rng(0).integers(-8, 9, pixels.shape)
    file = io.BytesIO()
    Image.fromarray((pixels + noise).clip(0, 255).astype(np.uint8)).save(file, "JPEG", quality=85)
    return file.getvalue()


def wait_for_answers(load, pid):
    """Return False if the server exits, or answers nothing in time for a minute."""
    probe = FrameLoad(load.port, load.model_names[:1], load.tensors, None, None)
    for _ in range(30):
        if psutil.Process(pid).status() == psutil.STATUS_ZOMBIE:
            return False
        if probe.offer_frames(1, 1)["on_time"]:
            return True
        time.sleep(1)
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-dir", type=lambda text: Path(text).absolute(), required=True)
    parser.add_argument("--cores", type=int, nargs=3, default=sorted(os.sched_getaffinity(0))[:3])
    parser.add_argument("--size", type=int, choices=(96, 224), required=True)
    parser.add_argument("--servers", nargs="+", choices=SERVERS, default=SERVERS)
    parser.add_argument("--baseline", type=Path, help="a checkout of release 0.2.0")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=5, help="of each step of the search")
    parser.add_argument("--long-seconds", type=float, default=20, help="of the later runs")
    arguments = parser.parse_args()
    arguments.work_dir.mkdir(parents=True, exist_ok=True)
    names = [name for name in arguments.servers if name != "baseline" or arguments.baseline]
    comparisons = [Comparison(arguments, name) for name in names]
    for _ in range(arguments.repeats):
        for comparison in comparisons:
            print(json.dumps(comparison.measure_server()), flush=True)


if __name__ == "__main__":
    main()
