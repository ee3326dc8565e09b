"""Start the fleets that are compared, each box on its own cores."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

import msgspec
import tomli_w

from benchmarks.photographs.ordinary_settings import SETTINGS_VARIABLE, Settings
from mirabel.cluster.ports import PortReservation
from mirabel.common.files import write_atomically
from mirabel.learning.datasets.datasets import write_dataset

CHECKOUT = Path(__file__).resolve().parents[2]
START_TIMEOUT_S = 240
COORDINATOR_COUNT = 3


class Processes(contextlib.ExitStack):
    """Runs Python modules with the package of `checkout`, and stops them on exit."""

    def __init__(self, log_directory, checkout=CHECKOUT):
        super().__init__()
        log_directory.mkdir(parents=True, exist_ok=True)
        self.log_directory, self.children = log_directory, []
        paths = [checkout / "src", CHECKOUT, CHECKOUT / "examples" / "resnet18"]
        self.environment = os.environ | {
            "PYTHONPATH": ":".join([*map(str, paths), os.environ.get("PYTHONPATH", "")]),
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
        }

    def start_module(self, name, cores, *arguments):
        command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m", *arguments]
        with (self.log_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                env=self.environment,
                stdout=log,
                stderr=log,
                process_group=0,
            )
        self.children.append(process)
        self.callback(stop_process_group, process)
        return process

    def run_module(self, name, cores, *arguments):
        process = self.start_module(name, cores, *arguments)
        if self.children.pop().wait():
            raise RuntimeError(f"{process.args} failed; see {self.log_directory / name}.log")

    def wait_until(self, is_met):
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while not is_met():
            if time.monotonic() > deadline_s or any(p.poll() is not None for p in self.children):
                raise RuntimeError(f"the fleet did not start; see {self.log_directory}")
            time.sleep(0.2)


def stop_process_group(process):
    process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(5)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def is_ready(url):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/v2/health/ready", timeout=1):
        return True
    return False


@contextlib.contextmanager
def run_mirabel(setup, checkout, init_options):
    """Deploy as the runbook does. Yield the boxes' URLs, and what starts the rounds."""
    scenario = setup.scenario
    with (
        tempfile.TemporaryDirectory(dir=setup.directory) as directory,
        PortReservation() as ports,
        Processes(setup.directory / "logs", checkout) as processes,
    ):
        fleet = Path(directory, "fleet")
        processes.run_module(
            *("init", setup.all_cores, "mirabel", "init", "--output-dir", fleet, "--frozen"),
            *(f"--coordinator=127.0.0.1:{setup.port + 3 * i}" for i in range(COORDINATOR_COUNT)),
            *("--boxes", scenario.box_count, "--node-data-dir", Path(directory, "data")),
            *("--model", setup.spec.factory, "--weights", setup.weights_file),
            *("--dataset", setup.gate_file, "--round-period", scenario.round_period_s),
            *init_options,
        )
        for path in sorted(fleet.glob("nodes/coordinator-*/config.toml")):
            arguments = ("mirabel", "coordinator", path, "--bootstrap")
            processes.start_module(path.parent.name, setup.shared_cores, *arguments)
        urls = []
        for path, cores in zip(
            sorted(fleet.glob("nodes/box-*/config.toml")), setup.box_cores, strict=True
        ):
            port = ports.reserve_port()
            path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | {"port": port}))
            processes.start_module(path.parent.name, cores, "mirabel", "box", path)
            urls.append(f"http://127.0.0.1:{port}")
        processes.wait_until(lambda: all(map(is_ready, urls)))
        yield urls, lambda _start_time: ["--config", fleet / "operator" / "config.toml"]


@contextlib.contextmanager
def run_local_fleet(spec, gate, model_file, box_count, round_period_s):
    """Run `mirabel up` with native boxes of one core. Yield its directory and the boxes' URLs."""
    with tempfile.TemporaryDirectory() as name:
        directory, gate_file = Path(name) / "fleet", Path(name) / "gate.npz"
        write_dataset(gate_file, spec, gate)
        options = {
            "data-dir": directory,
            "boxes": box_count,
            "coordinators": 1,
            "device": "native",
            "cores-per-box": 1,
            "round-period": round_period_s,
            "model": spec.factory,
            "weights": model_file,
            "validation": gate_file,
        }
        arguments = [f"--{key}={value}" for key, value in options.items()]
        command = [sys.executable, "-m", "mirabel", "up", *arguments]
        cluster_file, deadline_s = directory / "cluster.json", time.monotonic() + START_TIMEOUT_S
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as fleet:
            try:
                while not cluster_file.exists():
                    if fleet.poll() is not None or time.monotonic() > deadline_s:
                        raise RuntimeError(f"{command} did not start the fleet")
                    time.sleep(0.2)
                boxes = json.loads(cluster_file.read_text())["boxes"]
                yield directory, [box["url"] for box in boxes]
            finally:
                fleet.terminate()


@contextlib.contextmanager
def run_ordinary_stack(setup, tuning):
    """Yield as `run_mirabel` does."""
    scenario, package = setup.scenario, __package__
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        PortReservation() as ports,
        Processes(setup.directory / "logs") as processes,
    ):
        settings = Settings(
            tuning,
            setup.spec,
            directory,
            str(setup.gate_file),
            scenario.box_count,
            scenario.round_period_s,
        )
        processes.environment[SETTINGS_VARIABLE] = msgspec.json.encode(settings).decode()
        settings.get_model_file(0).symlink_to(setup.weights_file)
        processes.start_module("aggregator", setup.shared_cores, f"{package}.ordinary_fedavg")
        processes.wait_until(settings.get_model_file(1).exists)
        urls = []
        for index, cores in enumerate(setup.box_cores):
            settings.open_frame_ring(index, "w+")
            port = ports.reserve_port()
            processes.start_module(
                f"server-{index}", cores, f"{package}.ordinary_server", index, port
            )
            processes.start_module(f"trainer-{index}", cores, f"{package}.ordinary_fedavg", index)
            urls.append(f"http://127.0.0.1:{port}")
        processes.wait_until(
            lambda: all(
                settings.get_example_file(index).exists()
                and "ready" in (processes.log_directory / f"trainer-{index}.log").read_text()
                for index in range(scenario.box_count)
            )
        )

        def start_rounds(start_time):
            write_atomically(settings.get_start_file(), str(start_time).encode())
            return []

        yield urls, start_rounds
