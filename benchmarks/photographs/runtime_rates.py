"""runtime_rates.py FACTORY WEIGHTS GATE CORE...: a core's frames per second with no server."""

import json
import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

import mirabel
from mirabel.learning.fitting.precision import choose_precision

BATCH_SIZE = 8
DURATION_S = 2


def measure_rate(prepared, frames, core):
    os.sched_setaffinity(0, {int(core)})
    start_s, count = time.monotonic(), 0
    while time.monotonic() - start_s < DURATION_S:
        count += len(prepared.predict_all(frames))
    return count / (time.monotonic() - start_s)


def main():
    factory, weights_file, gate_file, *cores = sys.argv[1:]
    spec, gate = mirabel.read_dataset(Path(gate_file))
    model = mirabel.load_model(msgspec.structs.replace(spec, factory=factory))
    weights, rates = model.deserialize(Path(weights_file).read_bytes()), {}
    for precision in ("fp32", "int8"):
        prepared = model.prepare(choose_precision(model, weights, gate, precision)[0], 1)
        with ThreadPoolExecutor(len(cores)) as threads:
            measure = partial(measure_rate, prepared, gate.inputs[:BATCH_SIZE])
            rates[precision] = round(statistics.median(threads.map(measure, cores)))
    print(json.dumps(rates))


if __name__ == "__main__":
    main()
