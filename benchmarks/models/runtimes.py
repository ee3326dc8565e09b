"""ResNet-18 in each runtime: CPU time per row, error of the features, and the cost of a version.

Run it on the cores that a box would have, with frames from `mirabel compose-frames`:

    taskset -c 0 python benchmarks/models/runtimes.py --weights MODEL --frames FRAMES.npz
"""

import argparse
import functools
import gc
import os
import statistics
import sys
import threading
import time
from pathlib import Path

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

import msgspec
import numpy as np
import safetensors.numpy
from PIL import Image

import mirabel
from mirabel.common.allocator import keep_freed_memory
from mirabel.learning.model.backbone import INT8_RANGES

BATCH_SIZES = (1, 2, 4, 8)


def measure_gil_hold(function):
    """Run `function` in a thread. Return its CPU time, and this thread's longest wait, in ms."""
    cpu_times_s = []

    def run_function():
        function()
        cpu_times_s.append(time.thread_time())

    thread, previous_s, gap_s = threading.Thread(target=run_function), time.perf_counter(), 0
    thread.start()
    while True:
        gap_s, previous_s = max(gap_s, time.perf_counter() - previous_s), time.perf_counter()
        if cpu_times_s:
            return 1000 * cpu_times_s[0], 1000 * gap_s
        time.sleep(0.0005)


def measure_preparation(model, weights, frames):
    builds, drops, prepared = [], [], []
    for _ in range(7):
        builds.append(measure_gil_hold(lambda: prepared.append(model.prepare(weights))))
        prepared[0].compute_features(frames[:4])
        drops.append(measure_gil_hold(prepared.clear)[1])
    cpu_times_ms, gaps_ms = zip(*builds, strict=True)
    return (
        f"preparing takes {statistics.median(cpu_times_ms):.0f} ms and holds the GIL for at most "
        f"{max(gaps_ms):.1f} ms, and freeing for {max(drops):.1f} ms"
    )


def measure_size(spec, weights, frames, side):
    frames = np.stack([Image.fromarray(frame).resize((side, side)) for frame in frames[:48]])
    model = mirabel.load_model(msgspec.structs.replace(spec, input_shape=(side, side, 3)))
    candidate = next(model.backbone.generate_int8_candidates(weights, frames[16:]))
    print(
        f"{side} px: {model.backbone.multiply_add_count / 1e6:.0f} million multiply-adds, "
        f"{candidate.layer_count} layers in INT8"
    )
    gc.freeze()  # as the server does
    module = model.backbone.create_module(weights).requires_grad_(False)
    runtimes = {"pytorch": functools.partial(model.backbone.call_module, module, is_batched=True)}
    for name, version in (("fp32", weights), ("int8", {**weights, INT8_RANGES: candidate.ranges})):
        runtimes[name] = model.prepare(version).compute_features
        print(f"{side} px {name}: {measure_preparation(model, version, frames)}")
    times_ms = {(name, size): [] for name in runtimes for size in BATCH_SIZES}
    for _ in range(15):
        for (name, size), samples in times_ms.items():
            runtimes[name](frames[:size])  # a box runs one runtime, whose weights stay in the cache
            started_at_s = time.perf_counter()
            runtimes[name](frames[:size])
            samples.append(1000 * (time.perf_counter() - started_at_s) / size)
    expected = runtimes["pytorch"](frames[:16]).numpy()
    for name, compute_features in runtimes.items():
        actual = np.asarray(compute_features(frames[:16]))
        medians = [f"{statistics.median(times_ms[name, size]):.2f}" for size in BATCH_SIZES]
        print(
            f"{side} px {name}: {', '.join(medians)} ms per row in batches of {BATCH_SIZES}; "
            f"error {np.linalg.norm(actual - expected) / np.linalg.norm(expected):.1e}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weights", type=Path, required=True, help="a float32 model file")
    parser.add_argument("--frames", type=Path, required=True)
    parser.add_argument("sides", type=int, nargs="*", default=[96, 224])
    arguments = parser.parse_args()
    keep_freed_memory()  # as the server does
    spec, data = mirabel.read_dataset(arguments.frames)
    spec = msgspec.structs.replace(spec, factory="resnet18:create_backbone")
    for side in arguments.sides:
        measure_size(spec, safetensors.numpy.load_file(arguments.weights), data.inputs, side)


if __name__ == "__main__":
    main()
