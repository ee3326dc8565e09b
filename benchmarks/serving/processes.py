"""Start and load the servers that the benchmarks compare."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from mirabel.cluster.ports import PortReservation

DIRECTORY = Path(__file__).resolve().parent
CHECKOUT = DIRECTORY.parents[1]
START_TIMEOUT_S = 60


def build_generator(work_directory):
    work_directory.mkdir(parents=True, exist_ok=True)
    executable = work_directory / "load_generator"
    subprocess.run(
        ["cc", "-O2", "-o", executable, DIRECTORY / "load_generator.c", "-lm"], check=True
    )
    return executable


@contextlib.contextmanager
def run_server(script, core, work_directory, variables, checkout=CHECKOUT):
    """Run the `script` and the package of `checkout`, all on `core`. Yield its port and pid."""
    scripts = checkout.absolute() / DIRECTORY.relative_to(CHECKOUT)
    paths = (scripts, checkout.absolute() / "src", CHECKOUT / "examples" / "resnet18")
    environment = os.environ | {
        "PYTHONPATH": ":".join([*map(str, paths), os.environ.get("PYTHONPATH", "")]),
        "OPENBLAS_NUM_THREADS": "1",
        "OMP_NUM_THREADS": "1",
        **{key: str(value) for key, value in variables.items()},
    }
    with PortReservation() as ports, tempfile.TemporaryDirectory(dir=work_directory) as directory:
        port = ports.reserve_port()
        with (work_directory / f"{Path(script).stem}.log").open("w") as log:
            process = subprocess.Popen(
                ["taskset", "-c", str(core), sys.executable, scripts / script, str(port)],
                cwd=directory,
                env=environment,
                stdout=log,
                stderr=log,
                process_group=0,
            )
        try:
            _wait_for_port(port, process)
            yield port, process.pid
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def _wait_for_port(port, process):
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while process.poll() is None and time.monotonic() < deadline_s:
        with contextlib.suppress(ConnectionRefusedError):
            socket.create_connection(("127.0.0.1", port)).close()
            time.sleep(1.5)  # models load after the port opens
            return
        time.sleep(0.1)
    raise RuntimeError(f"{process.args} did not listen; see its log in the work directory")


def generate_load(executable, cores, port, request_file, rate, connection_count, depth, duration_s):
    """Run one generator per core. Return outcomes per second and the worst latency percentiles."""
    arguments = (
        port,
        request_file,
        rate / len(cores),
        connection_count // len(cores),
        depth,
        duration_s,
    )
    generators = [
        subprocess.Popen(
            ["taskset", "-c", *map(str, (core, executable, *arguments, time.time_ns() % 10**9))],
            stdout=subprocess.PIPE,
        )
        for core in cores
    ]
    outputs = [generator.communicate()[0] for generator in generators]
    if any(generator.returncode for generator in generators):
        raise ConnectionError("the load generator failed")
    totals = Counter()
    for output in outputs:
        for key, value in json.loads(output).items():
            is_latency = key.endswith("_ms")
            totals[key] = (
                max(totals[key], value) if is_latency else totals[key] + value / duration_s
            )
    if totals["wrong"]:
        raise RuntimeError(f"the server gave {totals['wrong']} wrong answers a second")
    return totals
