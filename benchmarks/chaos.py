"""Run many seeded chaos runs side by side, and report the faults injected and the violations.

    python benchmarks/chaos.py --output-dir results/chaos --first-seed 0 --seed-count 200

Each run has its own cores. Odd seeds use TLS, every other pair of seeds has the second record, and
every fifth seed has five coordinators. With `--damage`, a run lasts 60 s and three of one
coordinator's files are damaged, each while a peer lags.
A round must be decided within 15 s of the end of a fault.
Each result has the CPU time that a hypervisor stole, and the measured causes of its late requests.
Only the directories of failed runs are kept. `runs.jsonl` has one line per seed; to combine several
machines, concatenate those files and pass the result to `--report`.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import shutil
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np
import psutil
from serving.stalls import DEADLINE_MS, count_causes, play_run

from mirabel.common.toml_files import encode_toml
from mirabel.harness.checks.exemptions import NO_CAUSE, Exemptions
from mirabel.harness.checks.progress import RESUME_TIMEOUT_S, measure_resume_delays
from mirabel.harness.events import Drift, FileKind
from mirabel.harness.faults.chaos import add_damage
from mirabel.harness.history.events import Injection, read_events
from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files
from mirabel.harness.history.run import read_run_info
from mirabel.harness.scenario import DEFAULT_TASK_MIX, load_scenario

DRIFT_DURATION_S = 20
# etcd's log and database have no checksums that cover all damage, so they count twice.
DAMAGED_FILE_KINDS = ["etcd_log", "etcd_database"] * 2
DAMAGED_FILE_KINDS += ["etcd_snapshot", "log_record", "upload_log", "blob"]


def build_command(seed, directory, arguments):
    scenario, has_second_record = load_scenario(arguments.scenario), bool(seed // 2 % 2)
    if seed % 5 == 4:
        scenario = msgspec.structs.replace(scenario, coordinator_count=5)
    if arguments.damage or arguments.only:
        # Without a drift most rounds have no updates, and so no receipt or version to lose.
        drifts = [
            Drift(start_s=start_s, duration_s=DRIFT_DURATION_S, task=task)
            for start_s, task in zip(itertools.count(0, DRIFT_DURATION_S), DEFAULT_TASK_MIX)
        ]
        scenario = msgspec.structs.replace(
            scenario, duration_s=len(drifts) * DRIFT_DURATION_S, events=(*scenario.events, *drifts)
        )
        kinds = DAMAGED_FILE_KINDS + ["second_record"] * has_second_record
        scenario = add_damage(scenario, seed, [arguments.only] if arguments.only else kinds)
    scenario_file = directory / "scenario.toml"
    scenario_file.write_bytes(encode_toml(scenario))
    command = [sys.executable, "-m", "mirabel", "run", str(scenario_file)]
    command += [] if arguments.only else ["--chaos", str(seed)]
    options = ["--tls"] * (seed % 2) + ["--second-record"] * has_second_record
    return [*command, "--output-dir", str(directory), "--device", arguments.device, *options]


def name_fault(injection):
    target = injection.target if injection.kind in ("crash", "pause", "clock_skew") else ""
    disk = "" if injection.disk == "kept" else f"({injection.disk} disk)"
    return " ".join(filter(None, [injection.kind, target, disk]))


def count_damage(directory):
    counts = Counter()
    for path in directory.glob("cluster/logs/coordinator*.log"):
        for line in path.read_bytes().splitlines():
            if (
                line.startswith(b'{"event":"damage_injected"')
                and (item := json.loads(line))["what"]
            ):
                counts[f"damaged {item['file']}: {item['what'].split()[0]}"] += 1
            counts["etcd member replaced"] += b'"event":"etcd_member_added"' in line
    return counts


def count_late_requests(directory, injections):
    """Count the late requests that no fault exempts, by cause."""
    files = list_request_files(directory)
    requests = np.concatenate([block for file in files for block in file.read_blocks()])
    late = requests[classify_outcomes(requests, DEADLINE_MS) == Outcome.LATE]
    exemptions = Exemptions(read_run_info(directory), injections)
    return count_causes(directory, late[exemptions.find_causes(late) == NO_CAUSE])


def read_result(directory):
    """A traceback in a node's log fails the run even if every promise held."""
    problems = [
        f"traceback in {path.name}"
        for path in sorted(directory.glob("cluster/logs/*.log"))
        if b"Traceback (most recent call last)" in path.read_bytes()
    ]
    if not (directory / "summary.json").exists():
        last_line = (directory / "output.log").read_text().strip().rpartition("\n")[2]
        return {"problems": [f"unfinished: {last_line}", *problems], "faults": {}, "totals": {}}
    summary = json.loads((directory / "summary.json").read_text())
    problems += [
        f"{item['promise']} {item['rule']} x{item['count']}: {item['example']}"
        for item in summary["violations"]
    ]
    events = read_events(directory)
    resume_s = max((delay_s for _, delay_s in measure_resume_delays(events)), default=0.0)
    if resume_s > RESUME_TIMEOUT_S:
        problems.append(f"rounds resumed {resume_s:.1f} s after a fault")
    return {
        "problems": problems,
        "resume_s": round(resume_s, 2),
        "faults": Counter(map(name_fault, events.get_events(Injection))) + count_damage(directory),
        "totals": {key: summary[key] for key in ("offered", "rounds_committed", "rounds_skipped")}
        | count_late_requests(directory, events.get_events(Injection)),
    }


def read_stolen_s(cores):
    """Return how long a hypervisor has kept `cores` waiting, on average."""
    times = psutil.cpu_times(percpu=True)
    return sum(times[core].steal for core in cores) / len(cores)


def take_cores(core_sets):
    os.sched_setaffinity(0, core_sets.get())


def run_seed(seed, arguments):
    directory = arguments.output_dir / f"seed-{seed}"
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "summary.json").unlink(missing_ok=True)
    command = build_command(seed, directory, arguments)
    cores = os.sched_getaffinity(0)
    stolen_before_s = read_stolen_s(cores)
    play_run(command, directory)
    stolen_s = round(read_stolen_s(cores) - stolen_before_s, 1)
    result = {"seed": seed, "stolen_s": stolen_s} | read_result(directory)
    if not result["problems"]:
        shutil.rmtree(directory)
    return result


def run_seeds(arguments):
    cores, step = sorted(os.sched_getaffinity(0)), arguments.cores_per_run
    job_count = max(len(cores) // step, 1)
    core_sets = multiprocessing.SimpleQueue()
    for index in range(job_count):
        core_sets.put(cores[index * step : (index + 1) * step])
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    result_file = arguments.output_dir / "runs.jsonl"
    executor = ProcessPoolExecutor(job_count, initializer=take_cores, initargs=(core_sets,))
    try:
        futures = [executor.submit(run_seed, seed, arguments) for seed in seeds]
        with result_file.open("w") as file:
            for future in as_completed(futures):
                result = future.result()
                print(json.dumps(result), file=file, flush=True)
                verdict = "; ".join(result["problems"]) or "passed"
                print(
                    f"seed {result['seed']}: {verdict} ({result['stolen_s']} s stolen)", flush=True
                )
    finally:
        executor.shutdown(cancel_futures=True)
    return result_file


def print_report(result_file):
    """Return whether there were runs and all of them passed."""
    results = [json.loads(line) for line in result_file.read_text().splitlines()]
    for key in ("faults", "totals"):
        counts = sum((Counter(result[key]) for result in results), Counter())
        print()
        for name, count in sorted(counts.items()):
            print(f"{count:12,}  {name}")
    if delays_s := sorted(result["resume_s"] for result in results if "resume_s" in result):
        print(
            f"\nlongest time from the end of a fault to a decided round, per run: "
            f"median {delays_s[len(delays_s) // 2]:.1f} s, worst {delays_s[-1]:.1f} s"
        )
    failed_seeds = sorted(result["seed"] for result in results if result["problems"])
    print(f"\n{len(results)} runs, {len(failed_seeds)} failed", *failed_seeds)
    return bool(results) and not failed_seeds


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--output-dir", type=Path, default=Path("results/chaos"))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=20)
    parser.add_argument("--cores-per-run", type=int, default=2)
    parser.add_argument("--scenario", default="chaos")
    parser.add_argument("--device", choices=["metered", "native"], default="metered")
    parser.add_argument("--damage", action="store_true")
    parser.add_argument("--only", choices=get_args(FileKind), help="damage this, and add no chaos")
    parser.add_argument("--report", type=Path, help="only summarize this runs.jsonl")
    arguments = parser.parse_args()
    sys.exit(0 if print_report(arguments.report or run_seeds(arguments)) else 1)


if __name__ == "__main__":
    main()
