"""Closed-loop peaks of a box's server on one core, with the reference perceptron.

    python -m benchmarks.serving.peaks --work-dir DIR [--cores 0 1 2 3] [--baseline CHECKOUT]

The first core runs the server and the others run load generators. A shared host changes speed
within seconds, so the two builds alternate every second, and the ratio is of their totals.
"""

import argparse
import contextlib
import os
import statistics
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from benchmarks.serving import processes, workload

CASES = ("binary-1", "json-1", "binary-16", "json-16")  # the encoding, and rows per request
QUEUED_ROW_COUNT = 512  # enough to fill the batches, but too few to queue for 150 ms
STEP_S = 0.5


def measure_case(arguments, generator, case):
    encoding, row_count = case.split("-")
    directory, (server_core, *generator_cores) = arguments.work_dir, arguments.cores
    workload.write_requests(directory / "requests", int(row_count), encoding == "binary")
    load = (directory / "requests", 0, QUEUED_ROW_COUNT // int(row_count), 1, STEP_S)
    checkouts = {"this build": processes.CHECKOUT, "baseline": arguments.baseline}
    with contextlib.ExitStack() as stack:
        ports = {
            name: stack.enter_context(
                processes.run_server("serve_mirabel.py", server_core, directory, {}, checkout)
            )[0]
            for name, checkout in checkouts.items()
            if checkout
        }
        peaks = {name: [] for name in ports}
        for _ in range(arguments.repeats):
            for name, port in ports.items():
                outcomes = processes.generate_load(generator, generator_cores, port, *load)
                peaks[name].append(outcomes["on_time"])
    for name, values in peaks.items():
        print(
            f"{case:10} {name:10} {statistics.mean(values):7,.0f} requests/s "
            f"({min(values):,.0f}-{max(values):,.0f}), "
            f"this build is {sum(peaks['this build']) / sum(values):.2f}x",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-dir", type=lambda text: Path(text).absolute(), required=True)
    parser.add_argument("--cores", type=int, nargs="+", default=sorted(os.sched_getaffinity(0))[:4])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--baseline", type=Path, help="another checkout of Mirabel to measure too")
    parser.add_argument("--repeats", type=int, default=20)
    arguments = parser.parse_args()
    generator = processes.build_generator(arguments.work_dir)
    for case in arguments.cases:
        measure_case(arguments, generator, case)


if __name__ == "__main__":
    main()
