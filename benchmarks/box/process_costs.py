"""Measure each process of a box over whole rounds of a real run.

python benchmarks/box/process_costs.py OUTPUT_DIR [--scenario FILE] [OPTIONS OF mirabel run]
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil

from mirabel.cluster.layout import FleetLayout
from mirabel.harness.scenario import load_scenario

PROCESS_NAMES = ("supervisor", "server", "agent", "trainer")


def read_counters(pid):
    """Return the CPU seconds, wake-ups, page faults and bytes written, over all threads."""
    cpu_s = wakeup_count = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        cpu_s += int((thread / "schedstat").read_text().split()[0]) / 1e9
        status = (thread / "status").read_text()
        wakeup_count += int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])
    fault_count = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[7])
    return cpu_s, wakeup_count, fault_count, psutil.Process(pid).io_counters().write_bytes


def read_memory(pid):
    memory = psutil.Process(pid).memory_full_info()
    return memory.pss, memory.uss


def measure_boxes(pids, read):
    return np.mean([[read(pid) for pid in box_pids] for box_pids in pids], axis=0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", default=str(Path(__file__).with_name("steady.toml")))
    arguments, run_options = parser.parse_known_args()
    scenario = load_scenario(arguments.scenario)
    period_s = scenario.round_period_s
    # The first round is the warm-up.
    duration_s = (scenario.duration_s // period_s - 1) * period_s
    layout = FleetLayout(arguments.output_directory / "cluster")
    command = [sys.executable, "-m", "mirabel", "run", arguments.scenario]
    command += ["--output-dir", arguments.output_directory, *run_options]
    with subprocess.Popen(command) as run:
        while not layout.nodes_file.exists():
            if run.poll() is not None:
                return run.returncode
            time.sleep(0.2)
        pids = [box.pids for box in layout.read_nodes().boxes]
        time.sleep(period_s)
        before = measure_boxes(pids, read_counters)
        start_s, memory = time.monotonic(), []
        for sample_time_s in start_s + duration_s * np.arange(1, 9) / 8:
            time.sleep(max(sample_time_s - time.monotonic(), 0))
            memory.append(measure_boxes(pids, read_memory))
        rates = (measure_boxes(pids, read_counters) - before) / duration_s
    print("process     CPU ms/s  wake-ups/s  faults/s  written kB/round  PSS MB  private MB")
    for name, rate, (pss, private) in zip(PROCESS_NAMES, rates, np.mean(memory, 0), strict=True):
        print(
            f"{name:10} {1e3 * rate[0]:9.3f} {rate[1]:11.2f} {rate[2]:9.1f} "
            f"{rate[3] * period_s / 1e3:17.0f} {pss / 1e6:7.1f} {private / 1e6:11.1f}"
        )
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
