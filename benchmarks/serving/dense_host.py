"""On-time answers, late requests and CPU time per answer of `mirabel run`, by interval.

    taskset -c 0-1 python benchmarks/serving/dense_host.py --boxes 90
    taskset -c 0-1 python benchmarks/serving/dense_host.py --boxes 70 --hog-at-s 20
    python benchmarks/serving/dense_host.py --scenario benchmarks/serving/uneven_surges.toml

Without a scenario, three boxes in ten surge from the fifth second on. Further options go to
`mirabel run`. Run it as root. The output ends with a summary, in which the surge is the intervals
with nearly the highest offered rate.
"""

import argparse
import contextlib
import functools
import itertools
import json
import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
from stalls import DEADLINE_MS, count_causes, play_run, read_stalls

from mirabel.box.serving.priority import raise_priority
from mirabel.harness.history.events import (
    AcceptanceObservation,
    Injection,
    ManifestObservation,
    read_events,
)
from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files

HOG_PRIORITY, SAMPLER_PRIORITY = 40, 2
HOG_DURATION_S = 2
STEAL_PERIOD_S = 0.02
STALL_DURATIONS_S = (0.008, 0.016)
BOX_ROLES = ("server", "agent", "trainer")
ROLES = (*BOX_ROLES, "supervisor", "generator", "coordinator", "runner")
SURGE_RATE_FRACTION = 0.9
SURGE_SCENARIO = """
name = "dense_host"
duration_s = 40

[[events]]
kind = "surge"
start_s = 5
duration_s = 35
boxes = [0.0, 0.3]
task = "stop_crowding"
rate_per_s = 250
"""


def sleep_until(clock, time_s):
    time.sleep(max(0.0, time_s - clock.get_time_s()))


def occupy_core(core, start_s, clock):
    os.sched_setaffinity(0, {core})
    raise_priority(0, HOG_PRIORITY)
    sleep_until(clock, start_s)
    while clock.get_time_s() < start_s + HOG_DURATION_S:
        pass


def steal_time(core, fraction, clock):
    """Take `fraction` of the core at random times, as a hypervisor does."""
    os.sched_setaffinity(0, {core})
    raise_priority(0, HOG_PRIORITY)
    generator = np.random.default_rng(core)
    while True:
        period_s = STEAL_PERIOD_S * generator.uniform(0.5, 1.5)
        time.sleep((1 - fraction) * period_s)
        end_s = clock.get_time_s() + fraction * period_s
        while clock.get_time_s() < end_s:
            pass


def stall_core(core, fraction, clock):
    """Take `fraction` of the core in long slices. Every core has the same, so no thread escapes."""
    os.sched_setaffinity(0, {core})
    raise_priority(0, HOG_PRIORITY)
    generator, end_s = np.random.default_rng(0), 0.0
    while True:
        duration_s = generator.uniform(*STALL_DURATIONS_S)
        start_s = end_s + generator.exponential(duration_s * (1 - fraction) / fraction)
        end_s = start_s + duration_s
        sleep_until(clock, start_s)
        while clock.get_time_s() < end_s:
            pass


def separate_generator(directory, core_count, _clock):
    """Move the generator to the last `core_count` cores, and the fleet to the others."""
    cores = sorted(os.sched_getaffinity(0))
    for pid, role in (find_harness_roles() | find_node_roles(directory)).items():
        role_cores = cores[-core_count:] if role == "generator" else cores[:-core_count]
        for path in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(path.name), role_cores)


def list_descendants(pid):
    children = []
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            children += map(int, path.read_text().split())
    return [pid, *itertools.chain.from_iterable(map(list_descendants, children))]


def find_harness_roles():
    """Return the role of the runner's process and of its children: the launcher, and its forks."""
    siblings = psutil.Process().parent().children()
    runner = next(item for item in siblings if is_run(item))
    roles = {item.pid: "generator" if is_run(item) else "runner" for item in runner.children()}
    return roles | {runner.pid: "runner"}


def is_run(process):
    return process.cmdline()[1:4] == ["-m", "mirabel", "run"]


def find_node_roles(directory):
    nodes, roles = json.loads((directory / "cluster" / "cluster.json").read_text()), {}
    for node in nodes["coordinators"]:
        for pid in node["pids"][:1]:
            roles |= dict.fromkeys(list_descendants(pid), "coordinator")
    for box in nodes["boxes"]:
        roles |= dict.fromkeys(box["pids"], "supervisor")
        roles |= {box[f"{role}_pid"]: role for role in BOX_ROLES if box[f"{role}_pid"]}
    return roles


def record_cpu_times(directory, interval_s, clock):
    """Append the totals of each role, and the cores' stolen and idle time, at each interval."""
    raise_priority(0, SAMPLER_PRIORITY)
    roles, cpu_times_s = find_harness_roles(), {}
    with (directory / "cpu_times").open("w", buffering=1) as file:
        for index in itertools.count():
            sleep_until(clock, index * interval_s)
            cores = [(item.steal, item.idle + item.iowait) for item in psutil.cpu_times(True)]
            with contextlib.suppress(OSError):  # the cluster has stopped
                roles |= find_node_roles(directory)
            totals_s = dict.fromkeys(ROLES, 0.0)
            for pid, role in roles.items():
                with contextlib.suppress(OSError):  # a dead process keeps its last reading
                    cpu_times_s[pid] = time.clock_gettime(~pid << 3 | 2)  # its POSIX CPU clock
                totals_s[role] += cpu_times_s.get(pid, 0.0)
            core_times_s = np.array(cores)[list(os.sched_getaffinity(0))].sum(axis=0)
            print(*totals_s.values(), *core_times_s, file=file)


def read_outcomes(directory):
    """Return the counts by second and outcome, and the late requests."""
    counts, late = np.zeros(10_000 * len(Outcome), np.int64), []
    for file in list_request_files(directory):
        for block in file.read_blocks():
            outcomes = classify_outcomes(block, DEADLINE_MS).astype(np.int64)
            cells = block["scheduled_us"] // 1_000_000 * len(Outcome) + outcomes
            counts += np.bincount(cells, minlength=len(counts))
            late.append(block[outcomes == Outcome.LATE])
    counts = counts.reshape(-1, len(Outcome))
    return counts[: np.flatnonzero(counts.any(axis=1))[-1] + 1], np.concatenate(late)


def print_row(name, counts, cpu_times_s, duration_s):
    correct, wrong, refused, late, lost, unreachable = counts
    *roles_s, stolen_s, idle_s = cpu_times_s
    total_s = duration_s * len(os.sched_getaffinity(0))
    costs_s = [*roles_s, total_s - sum(cpu_times_s)]
    print(
        f"{name:>6}{counts.sum() / duration_s:10.0f}{(correct + wrong) / duration_s:10.0f}"
        f"{100 * refused / counts.sum():9.2f}{late:8}{lost + unreachable:7} |"
        + "".join(f"{1e6 * cost_s / max(correct + wrong, 1):8.1f}" for cost_s in costs_s)
        + f" |{100 * stolen_s / total_s:8.2f}{100 * idle_s / total_s:6.1f}"
    )


def print_header():
    names = "".join(f"{role[:7]:>8}" for role in (*ROLES, "other"))
    print(f"from s offered/s on time/s refused%    late   lost |{names} | stolen% idle%")


def read_intervals(directory, counts, interval_s):
    """Return the counts by outcome and the CPU times of each whole interval."""
    cpu_times_s = np.diff(np.loadtxt(directory / "cpu_times"), axis=0)[: len(counts) // interval_s]
    counts = counts[: len(cpu_times_s) * interval_s].reshape(len(cpu_times_s), interval_s, -1)
    return counts.sum(axis=1), cpu_times_s


def print_intervals(counts, cpu_times_s, interval_s):
    print("The middle columns are microseconds of CPU time per on-time answer.")
    print_header()
    for index, row in enumerate(zip(counts, cpu_times_s, strict=True)):
        print_row(index * interval_s, *row, interval_s)


def print_totals(counts, cpu_times_s, interval_s):
    offered = counts.sum(axis=1)
    is_surge = offered >= SURGE_RATE_FRACTION * offered.max()
    print_header()
    for name, rows in (("surge", is_surge), ("all", offered > 0)):
        print_row(name, counts[rows].sum(0), cpu_times_s[rows].sum(0), interval_s * rows.sum())
    shares = 100 * cpu_times_s[is_surge, -2:] / interval_s / len(os.sched_getaffinity(0))
    print(
        f"worst interval of the surge: {shares[:, 1].min():.1f}% idle, "
        f"{shares[:, 0].max():.2f}% stolen"
    )


def print_late_requests(directory, late, counts):
    offered_count = counts.sum()
    durations_ms = 1000 * np.diff(read_stalls(directory)[:, 1:])
    print(
        f"late: {len(late)} of {offered_count} ({len(late) / offered_count:.4%}); "
        f"lost: {counts[:, Outcome.LOST :].sum()}; "
        f"stalls over 20 ms: {(durations_ms > 20).sum()}, the longest "
        f"{durations_ms.max(initial=0):.0f} ms"
    )
    if len(late):
        seconds = Counter((late["scheduled_us"] // 1_000_000).tolist())
        print(count_causes(directory, late), "worst seconds:", dict(seconds.most_common(6)))


def print_recovery(counts):
    """Print the seconds after the offered rate's largest fall, if it fell by a fifth."""
    offered = counts.sum(axis=1)
    ratios = offered[1:] / np.maximum(offered[:-1], 1)
    if ratios.min() < 0.8:
        print_seconds(counts, ratios.argmin() + 1, "the overload's end")


def print_seconds(counts, start_s, event):
    rows = counts[start_s:][:14]
    percentages = 100 * rows[:, : Outcome.WRONG + 1].sum(axis=1) / rows.sum(axis=1)
    print(f"on time by second from {event}, %:", *percentages.round(1))


def print_rounds(events, summary):
    results = {item["round"]: item for item in summary["rounds"]}
    manifests = {
        item.manifest.round: item.manifest for item in events.get_events(ManifestObservation)
    }
    for number, manifest in sorted(manifests.items()):
        reasons = {box: reason for reason, boxes in manifest.absent.items() for box in boxes}
        if following := manifests.get(number + 1):
            items = following.previously_absent.items()
            reasons |= {box: reason for reason, boxes in items for box in boxes}
        reasons |= {item.box_id: f"rejected: {item.reason}" for item in manifest.rejected}
        if manifest.updates or reasons:
            counts = dict(sorted(Counter(item.variant for item in manifest.updates).items()))
            shares = [results[number][f"surging_{name}_share"] for name in ("weight", "request")]
            print(
                f"round {number} at {results[number]['time_s']:.0f} s: {manifest.status} after "
                f"{manifest.commit_delay_s:.1f} s; by variant {counts}; "
                f"{dict(Counter(reasons.values()))}",
                "" if None in shares else f"surge: weight {shares[0]:.0%}, load {shares[1]:.0%}",
            )


def print_acceptances(events):
    """Show how much of a flood was still to come at each fault of a coordinator."""
    acceptances = events.get_events(AcceptanceObservation)
    times_s, stored_s = ([getattr(x, key) for x in acceptances] for key in ("time_s", "stored_s"))
    for fault in events.get_events(Injection):
        if fault.target == "coordinator" and times_s:
            later_count = sum(time_s > fault.time_s for time_s in times_s)
            print(
                f"{fault.kind} at {fault.time_s:.1f} s: {later_count} of {len(times_s)} uploads "
                f"were accepted later, the last at {max(times_s):.1f} s"
            )
            for name, values_s in (("stored on their boxes", stored_s), ("accepted", times_s)):
                if None not in values_s:
                    print(
                        f"quartiles {name}, s:", *np.quantile(values_s, np.arange(5) / 4).round(1)
                    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--scenario")
    parser.add_argument("--interval-s", type=int, default=10)
    parser.add_argument("--hog-at-s", type=int, help="take half of the cores for 2 s at this time")
    parser.add_argument("--steal", type=float, help="take this fraction of every core throughout")
    parser.add_argument("--stall", type=float, help="the same, on all cores at once for 8-16 ms")
    parser.add_argument("--generator-cores", type=int, help="reserve this many for the generator")
    parser.add_argument("--python", default=sys.executable, help="runs another release")
    parser.add_argument("--output-dir", type=Path, help="a new directory that keeps the results")
    arguments, run_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as name:
        scenario = Path(name, "dense_host.toml")
        scenario.write_text(SURGE_SCENARIO)
        directory = arguments.output_dir or Path(name, "results")
        directory.mkdir(parents=True)
        command = [arguments.python, "-m", "mirabel", "run", arguments.scenario or scenario]
        tasks = [functools.partial(record_cpu_times, directory, arguments.interval_s)]
        for core in sorted(os.sched_getaffinity(0))[::2] if arguments.hog_at_s else ():
            tasks.append(functools.partial(occupy_core, core, arguments.hog_at_s))
        for core in os.sched_getaffinity(0) if arguments.steal else ():
            tasks.append(functools.partial(steal_time, core, arguments.steal))
        for core in os.sched_getaffinity(0) if arguments.stall else ():
            tasks.append(functools.partial(stall_core, core, arguments.stall))
        if core_count := arguments.generator_cores:
            tasks.append(functools.partial(separate_generator, directory, core_count))
        play_run([*command, "--output-dir", directory, *run_options], directory, tasks)
        output = (directory / "output.log").read_text()
        if not (directory / "summary.json").exists():
            sys.exit(output[-2000:])
        counts, late = read_outcomes(directory)
        intervals = (*read_intervals(directory, counts, arguments.interval_s), arguments.interval_s)
        print_intervals(*intervals)
        for line, details in itertools.pairwise(output.splitlines()):
            if line.startswith(("P1  ", "P2  ", "P3  ", "P4  ", "P5  ", "load  ")):
                print(*line.split()[:2], details.strip())
        print_acceptances(events := read_events(directory))
        summary = json.loads((directory / "summary.json").read_text())
        print_rounds(events, summary)
        print(f"bad answers: {summary['bad_answer_rate']:.2%}")
        print_totals(*intervals)
        print_late_requests(directory, late, counts)
        print_recovery(counts)
        if arguments.hog_at_s:
            print_seconds(counts, arguments.hog_at_s, "the hog's start")


if __name__ == "__main__":
    main()
