"""A box's server on one core, in a surge, while new versions of ResNet-18 keep arriving.

    python -m benchmarks.models.swaps --weights INT8_MODEL --frames GATE.npz --cores 0 1

A process at idle priority stands in for the trainer. Runs with and without swaps alternate.
"""

import argparse
import gc
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

import msgspec
import numpy as np

import mirabel
from benchmarks.serving.bare_server import start_server
from benchmarks.serving.frame_load import FrameLoad
from mirabel.box.storage.models import get_base_path
from mirabel.common.files import compute_digest
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.model.base_weights import split_model
from mirabel.learning.policy.policies import get_policy


def swap_model(shared_state, path):
    """Announce `path` as the next version, and return the time until it is served."""
    version, started_at_s = shared_state.get_serving_version() + 1, time.monotonic()
    shared_state.announce_model(version, path)
    while shared_state.get_serving_version() != version:
        time.sleep(0.005)
    return time.monotonic() - started_at_s


def measure_run(load, rate, duration_s, swap):
    delays_s, stop = [], threading.Event()

    def swap_repeatedly():
        while swap and not stop.wait(2):
            delays_s.append(swap())

    thread = threading.Thread(target=swap_repeatedly)
    thread.start()
    outcomes = load.offer_frames(rate, duration_s)
    stop.set()
    thread.join()
    result = f"{outcomes['refused']} refused and {outcomes['late']} late of {outcomes.total()}"
    if delays_s:
        result += (
            f"; {len(delays_s)} swaps took {np.median(delays_s):.2f} s, at most {max(delays_s):.2f}"
        )
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weights", type=Path, required=True)
    parser.add_argument("--frames", type=Path, required=True)
    parser.add_argument("--cores", type=int, nargs=2, required=True, help="server, and load")
    parser.add_argument("--rates", type=float, nargs="+", default=[250, 800])
    parser.add_argument("--seconds", type=float, default=20)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, arguments.cores[1:])
    spec, data = mirabel.read_dataset(arguments.frames)
    model = mirabel.load_model(msgspec.structs.replace(spec, factory="resnet18:create_backbone"))
    weights = model.deserialize(arguments.weights.read_bytes())
    files = split_model(*anchor_model(model, weights, data, get_policy("dpp").training)[:2])
    with tempfile.TemporaryDirectory() as name:
        directory, path = Path(name), Path(name) / "version.safetensors"
        get_base_path(directory, compute_digest(files.base_content)).write_bytes(files.base_content)
        path.write_bytes(files.content)
        server, port, shared_state = start_server(model, directory, arguments.cores[0])
        command = ["chrt", "--idle", "0", "taskset", "-c", str(arguments.cores[0]), "yes"]
        trainer = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        try:
            print(f"the first version took {swap_model(shared_state, path):.2f} s")
            # Only a digest in its name shows the server that a file is unchanged.
            named_path = directory / f"1-{compute_digest(files.content)}.safetensors"
            named_path.hardlink_to(path)
            for kind, swapped_path in (("a changed", path), ("an unchanged", named_path)):
                swap_model(shared_state, swapped_path)
                cpu_s = sum(server.cpu_times())
                delays_s = [swap_model(shared_state, swapped_path) for _ in range(20)]
                print(
                    f"idle: a swap to {kind} model takes {np.median(delays_s):.2f} s, and "
                    f"{1000 * (sum(server.cpu_times()) - cpu_s) / 20:.0f} ms of CPU time"
                )
            tensor = {"name": "image", "datatype": "UINT8", "shape": [1, *spec.input_shape]}
            tensors = [(tensor, frame.tobytes()) for frame in data.inputs[:64]]
            load = FrameLoad(port, ["_all"], tensors, None, 0)
            gc.disable()
            for rate in arguments.rates:
                for swap in (None, lambda: swap_model(shared_state, path)):
                    result = measure_run(load, rate, arguments.seconds, swap)
                    memory_mb = server.memory_info().rss / 1e6
                    print(f"{rate:g}/s: {result}; {memory_mb:.0f} MB", flush=True)
        finally:
            trainer.kill()
            server.kill()


if __name__ == "__main__":
    main()
