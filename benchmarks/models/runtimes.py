"""ResNet-18 in each runtime: time per row, error of the features, and the cost of a model swap.

Run it on the cores that a box would have, with a dataset of photographs:
`taskset -c 0 python benchmarks/models/runtimes.py photographs.npz`.
"""

import argparse
import functools
import gc
import json
import os
import statistics
import sys
import threading
import time
from pathlib import Path

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
sys.path.append(str(Path(__file__).parents[2] / "examples" / "resnet18"))

import numpy as np

import mirabel
from mirabel.common.allocator import keep_freed_memory
from mirabel.harness.data.sources import MosaicSource, Part, draw_part
from mirabel.learning.model.backbone import INT8_RANGES


def measure_gil_hold(function):
    """Run `function` in a thread. Return its duration, and this thread's longest wait, in ms."""
    thread = threading.Thread(target=function)
    started_at_s = previous_s = time.perf_counter()
    thread.start()
    gap_s = time.perf_counter() - started_at_s
    while thread.is_alive():
        time.sleep(0.0005)
        gap_s, previous_s = max(gap_s, time.perf_counter() - previous_s), time.perf_counter()
    return 1000 * (time.perf_counter() - started_at_s), 1000 * gap_s


def measure_size(dataset_file, side):
    shape = (side, side, 3)
    frames = draw_part(MosaicSource(dataset_file, side, 0), Part.VALIDATION, 144).inputs
    tasks = (mirabel.TaskSpec("hazard", 4),)
    model = mirabel.load_model(
        mirabel.ModelSpec(tasks, "resnet18:create_pretrained_backbone", input_shape=shape)
    )
    weights = model.initialize_weights(0)
    versions = {
        "fp32": weights,
        "int8": {
            **weights,
            INT8_RANGES: next(model.backbone.generate_int8_candidates(weights, frames[16:])).ranges,
        },
    }
    calibration = json.loads(versions["int8"][INT8_RANGES].tobytes())
    print(f"{side} px: {len(calibration['layers'])} layers in INT8")
    gc.freeze()  # as the server does
    runtimes = {"pytorch": functools.partial(model.backbone.compute_features, weights)}
    for name, version in versions.items():
        runtimes[name] = model.prepare(version).compute_features
        builds, drops, prepared = [], [], []
        for _ in range(5):
            builds.append(
                measure_gil_hold(lambda v=version, p=prepared: p.append(model.prepare(v)))
            )
            prepared[0].compute_features(frames[:4])
            drops.append(measure_gil_hold(prepared.clear)[1])
        build_ms, gap_ms = np.max(builds, axis=0)
        print(
            f"{side} px {name}: prepare {build_ms:.0f} ms, "
            f"GIL held for {gap_ms:.1f} ms, and for {max(drops):.1f} ms to free it"
        )
    times_ms = {(name, size): [] for name in runtimes for size in (1, 4)}
    for _ in range(15):
        for (name, size), samples in times_ms.items():
            started_at_s = time.perf_counter()
            runtimes[name](frames[:size])
            samples.append(1000 * (time.perf_counter() - started_at_s) / size)
    expected = runtimes["pytorch"](frames[:16])
    for name, compute_features in runtimes.items():
        error = np.linalg.norm(compute_features(frames[:16]) - expected) / np.linalg.norm(expected)
        medians = [statistics.median(times_ms[name, size]) for size in (1, 4)]
        print(
            f"{side} px {name}: {medians[0]:.1f} ms for one row, "
            f"{medians[1]:.1f} ms per row of four; error {error:.1e}"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset_file", type=Path)
    parser.add_argument("sides", type=int, nargs="*", default=[96, 224])
    keep_freed_memory()  # as the server does
    arguments = parser.parse_args()
    for image_side in arguments.sides:
        measure_size(arguments.dataset_file, image_side)
