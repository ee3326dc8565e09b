"""Alternate rounds of 1,000 x 2 MB between Mirabel and Flower, on the same cores, over loopback.

    python -m benchmarks.rounds.versus_flower

Flower is installed into an environment of its own. Both systems run unreported rounds first,
because Flower's first rounds are several times slower than its later ones. `--checkout` adds the
replicas of another checkout to the alternation.
"""

import contextlib
import copy
import json
import os
import socket
import statistics
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.rounds.flood import measure_floods
from benchmarks.rounds.measurement import ResourceMeter, create_parser, print_result, use_cores
from mirabel.common.processes import raise_open_file_limit

FLOWER_REQUIREMENT = "flwr==1.42.0"
FLOWER_WARMUP_ROUND_COUNT = 4
FLOWER_VARIABLES = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "FLWR_DISABLE_RUNTIME_DEPENDENCY_INSTALLATION": "1",
    "no_proxy": "127.0.0.1",
}


def install_flower(environment):
    python = environment / "bin" / "python"
    uv = [sys.executable, "-m", "uv", "--quiet"]
    if not python.exists():
        subprocess.run([*uv, "venv", "--python", sys.executable, environment], check=True)
    subprocess.run([*uv, "pip", "install", "--python", python, FLOWER_REQUIREMENT], check=True)
    return python


def measure_flower_rounds(options):
    """Yield the figures of each round, forever."""
    environment = options.flower_environment.absolute()
    python = install_flower(environment)
    raise_open_file_limit()
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with contextlib.ExitStack() as stack:
        log = stack.enter_context((environment / "flower.log").open("w"))

        def start_node(role, cores, *numbers):
            script = Path(__file__).with_name("flower_node.py")
            with use_cores(cores):
                process = subprocess.Popen(
                    [python, "-P", script, role, f"127.0.0.1:{port}", *map(str, numbers)],
                    env=os.environ | FLOWER_VARIABLES | {"FLWR_HOME": str(environment)},
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=log,
                    bufsize=0,
                )
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        server = start_node("server", options.server_cores, options.boxes)
        wait_for_listener(server, port)
        process_count = 2 * len(options.client_cores)
        for index in range(process_count):
            start_node("clients", options.client_cores, index, options.boxes, process_count)
        while server.stdout.readline():
            with ResourceMeter([server.pid]) as meter:
                server.stdin.write(b"\n")
                figures = json.loads(server.stdout.readline())
            yield figures | {"server_cpu_s": meter.cpu_s, "server_peak_rss_mb": meter.peak_rss_mb}
        raise RuntimeError(f"Flower's server exited; see {log.name}")


def wait_for_listener(server, port):
    while server.poll() is None:
        with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.1)


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--boxes", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--flower-environment", type=Path, default=Path(".tools/flower"))
    options = parser.parse_args()
    other, options.checkout = copy.copy(options), None
    systems = {
        "flower": measure_flower_rounds(options),
        "mirabel": measure_floods(options, options.boxes, options.rounds),
        "mirabel_tls": measure_floods(options, options.boxes, options.rounds, tls=True),
    }
    if other.checkout:
        systems["checkout_tls"] = measure_floods(other, options.boxes, options.rounds, tls=True)
    durations_s = {name: [] for name in systems}
    with contextlib.ExitStack() as stack:
        for rounds in systems.values():
            stack.callback(rounds.close)
        for _ in range(FLOWER_WARMUP_ROUND_COUNT):
            print_result(system="flower_warmup", **next(systems["flower"]))
        for _ in range(options.rounds):
            for name, rounds in systems.items():
                figures = next(rounds)
                durations_s[name].append(figures["round_s"])
                print_result(system=name, **figures)
    medians_s = {name: statistics.median(values) for name, values in durations_s.items()}
    for name, values in durations_s.items():
        speedup = medians_s["flower"] / medians_s[name]
        print_result(system=name, median_s=medians_s[name], worst_s=max(values), speedup=speedup)


if __name__ == "__main__":
    main()
