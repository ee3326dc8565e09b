"""One server on one core: Mirabel against mosec and MLServer, with the same model.

    python benchmarks/serving/compare.py --work-dir DIR [--cores 0 1 2 3 4] [--baseline CHECKOUT]

The first core runs the server and the others run load generators. Each peer is installed into its
own virtual environment under DIR, and is tuned first. A server's rate is the highest open-loop rate
at which 99% of requests are answered correctly within 150 ms.
"""

import argparse
import contextlib
import functools
import json
import os
import sys
import time
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
import processes
import workload

from mirabel.common.processes import raise_open_file_limit

CASES = ("binary-1", "json-1", "binary-16", "json-16")  # the encoding, and rows per request
# Pairs of batch size in rows and wait in milliseconds. MLServer has no binary tensors.
PEER_SETTINGS = {
    "mosec": ((64, 5), (128, 10), (256, 10), (256, 20)),
    "mlserver": ((0, 0), (32, 10), (128, 20)),
}
SERVED_FRACTION_MIN = 0.99
PIPELINE = {"connection_count": 32, "depth": 256}


class Comparison:
    def __init__(self, arguments):
        raise_open_file_limit()
        self.arguments = arguments
        self.directory = arguments.work_dir.absolute()
        self.directory.mkdir(parents=True, exist_ok=True)
        self.generator = processes.build_generator(self.directory)

    @contextlib.contextmanager
    def start_server(self, name, case, settings=(0, 0)):
        """Yield a function that offers a rate to a new server, or a closed loop for a rate of 0."""
        encoding, row_count = case.split("-")
        request_file = self.directory / "requests"
        workload.write_requests(request_file, int(row_count), encoding == "binary")
        batch_size = settings[0] // int(row_count)
        variables = {"ENCODING": encoding, "BATCH_SIZE": batch_size, "WAIT_MS": settings[1]}
        server_core, *generator_cores = self.arguments.cores
        options = (server_core, self.directory, variables)
        if name == "baseline":
            server = processes.run_server("mirabel", *options, self.arguments.baseline.absolute())
        else:
            server = processes.run_server(name, *options)
        with server as port:
            yield functools.partial(
                processes.generate_load,
                self.generator,
                generator_cores,
                port,
                request_file,
                depth=1,
                duration_s=self.arguments.seconds,
            )

    def tune_peer(self, name, case):
        def measure_settings(settings):
            with self.start_server(name, case, settings) as offer_load:
                return measure_peak(offer_load, name, case)

        return max(PEER_SETTINGS[name], key=measure_settings)

    def measure_server(self, name, case, settings):
        try:
            return self.measure_rates(name, case, settings)
        except ConnectionError:
            if name not in PEER_SETTINGS:
                raise
            print(f"{name} stopped listening under load; starting it again", file=sys.stderr)
            return self.measure_rates(name, case, settings)

    def measure_rates(self, name, case, settings):
        with self.start_server(name, case, settings) as offer_load:
            peak = measure_peak(offer_load, name, case)
            result = {"server": name, "case": case, "rate": find_highest_rate(offer_load, peak)}
            result["at_twice_the_rate"] = measure_overload(offer_load, result["rate"], 8000)
            if name not in PEER_SETTINGS and case.endswith("-1"):
                result["pipelined"] = peak = round(offer_load(0, 16, depth=16)["on_time"])
                result["pipelined_at_twice"] = measure_overload(offer_load, peak, **PIPELINE)
        return result


def measure_peak(offer_load, name, case):
    """Use enough connections to fill the batches, but too few to queue for 150 ms."""
    connection_count = (128 if name == "mlserver" else 512) // int(case.split("-")[1])
    outcomes = offer_load(0, connection_count)
    if not outcomes["on_time"] and not outcomes["late"]:
        raise RuntimeError(f"{name} answered no {case} request; see its log in the work directory")
    return outcomes["on_time"]


def find_highest_rate(offer_load, peak):
    """Step down from above the closed-loop peak. One noisy step would mislead a bisection."""
    for percentage in range(115, 30, -7):
        rate = round(peak * percentage / 100)
        outcomes = offer_load(rate, min(8000, max(64, int(0.15 * rate))))
        total = outcomes["on_time"] + outcomes["refused"] + outcomes["late"]
        if outcomes["on_time"] >= SERVED_FRACTION_MIN * total:
            return rate
        time.sleep(1)  # a peer may still be working through its queue
    return 0


def measure_overload(offer_load, rate, connection_count, depth=1):
    """Return on-time answers as a percentage of `rate`, and late requests as one of the load."""
    if not rate:
        return None
    connection_count = min(connection_count, max(64, int(0.3 * rate)))
    outcomes = offer_load(2 * rate, connection_count, depth=depth)
    return {
        "on_time": round(100 * outcomes["on_time"] / rate),
        "late": round(100 * outcomes["late"] / (2 * rate), 2),
    }


def measure_model_us(core):
    """Return the forward pass's time per row in a full batch, which bounds every server."""
    os.sched_setaffinity(0, {core})
    rows = np.zeros((128, 28, 28), np.uint8)
    started_at_s = time.perf_counter()
    for _ in range(200):
        workload.predict_rows(rows)
    return (time.perf_counter() - started_at_s) / 200 / len(rows) * 1e6


def print_table(results, cases):
    print("case       server    requests/s: worst, best   worst Mirabel / best peer")
    for case in cases:
        rates = {}
        for result in results:
            if result["case"] == case:
                rates.setdefault(result["server"], []).append(result["rate"])
        for name, values in rates.items():
            ratio = f"{min(rates['mirabel']) / max(*values, 1):.1f}x" if name != "mirabel" else ""
            print(f"{case:10} {name:9} {min(values):17,} {max(values):7,}   {ratio}")


def parse_arguments(description, repeat_count, duration_s):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--work-dir", type=Path, required=True)
    parser.add_argument("--cores", type=int, nargs="+", default=sorted(os.sched_getaffinity(0))[:5])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--baseline", type=Path, help="another checkout of Mirabel to measure too")
    parser.add_argument("--repeats", type=int, default=repeat_count)
    parser.add_argument("--seconds", type=float, default=duration_s, help="of each load step")
    arguments = parser.parse_args()
    if len(arguments.cores) < 2:
        parser.error("--cores needs at least 2 cores")
    return arguments


def main():
    arguments = parse_arguments(__doc__, repeat_count=3, duration_s=3)
    comparison = Comparison(arguments)
    results = []
    for case in arguments.cases:
        peers = ("mosec", "mlserver") if case.startswith("json") else ("mosec",)
        builds = ("mirabel", "baseline") if arguments.baseline else ("mirabel",)
        settings = dict.fromkeys(builds, (0, 0))
        settings |= {name: comparison.tune_peer(name, case) for name in peers}
        print(f"{case}: batch rows and wait {settings}", file=sys.stderr)
        for _ in range(arguments.repeats):
            for name in settings:
                results.append(comparison.measure_server(name, case, settings[name]))
                print(json.dumps(results[-1]), flush=True)
    print(f"The model alone takes {measure_model_us(arguments.cores[0]):.1f} us a row")
    print_table(results, arguments.cases)


if __name__ == "__main__":
    main()
