"""Print where the time of a run goes, as Markdown.

python benchmarks/timeline/report.py node*/timeline.json.xz --round-trip-ms 60
"""

import argparse
from collections import Counter
from pathlib import Path

import numpy as np
import phases
from records import Run

from mirabel.harness.history.requests import Outcome
from mirabel.learning.exchange.variants import STABLE

# Upload, copy to a peer, store the version, swap the head, push (one way) and download.
EXCHANGE_ROUND_TRIP_COUNT = 5.5
START_ROUND_TRIP_COUNT = 4  # TCP, TLS, the read of the head and the download
MACHINE_SHARES = ("computing_s", "network_stack_s", "disk_wait_s", "stolen_s", "idle_s")
ROLES = ("server", "agent", "trainer", "generator", "coordinator", "etcd")


def print_table(title, header, rows):
    print(f"\n{title}\n")
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")


def format_quantiles(values):
    return [f"{x:.1f}" for x in np.percentile(values, (50, 90, 100))] if values else [""] * 3


def format_counts(counts):
    return "; ".join(f"{count} {name}" for name, count in counts.most_common(3))


def list_times_s(traces, phase, start_time):
    return [trace[phase] - start_time for trace in traces.values() if phase in trace]


def trace_start(run):
    times = {key: run.find_time(key, "model_swapped") for key in run.box_machines}
    return {
        key: time - run.box_machines[key].box_start_times[key]
        for key, time in times.items()
        if time
    }


def print_start(run, arguments):
    durations_s, causes, cpu_s = trace_start(run), Counter(), []
    median_s, limit_s = np.percentile(list(durations_s.values()), (50, 90))
    for machine in filter(lambda item: item.box_start_times, run.machines):
        start_time = min(machine.box_start_times.values())
        end_time = start_time + max(durations_s.get(key, 0) for key in machine.box_start_times)
        cpu_s.append(machine.sum_counter("computing_s", start_time, end_time) / machine.core_count)
    for box_id in (key for key, value in durations_s.items() if value > limit_s):
        start_time = run.box_machines[box_id].box_start_times[box_id]
        end_time, excess_s = start_time + durations_s[box_id], durations_s[box_id] - median_s
        causes[phases.explain_delay(run, box_id, "start-up", start_time, end_time, excess_s)] += 1
    transfer_s = len(durations_s) * arguments.model_bytes / arguments.replica_bytes_per_s
    round_trips_s = START_ROUND_TRIP_COUNT * arguments.round_trip_ms / 1000
    print(
        f"\nStart-up of {len(durations_s)} boxes: half, 90% and the last served after "
        f"{', '.join(format_quantiles(list(durations_s.values())))} s. The limit is "
        f"{max(np.median(cpu_s), transfer_s) + round_trips_s:.1f} s: {np.median(cpu_s):.1f} s of "
        f"every core beside {transfer_s:.1f} s of downloads, and {round_trips_s:.2f} s of round "
        f"trips. The last tenth: {format_counts(causes)}."
    )


def compute_exchange_limit_s(run, traces, decision, arguments):
    """Return the least time from the end of training until the model is served, by part."""
    uploads = [run.list_entries(key, "upload_ended", round=decision["round"]) for key in run.logs]
    sizes = [entries[0]["bytes"] for entries in uploads if entries]
    byte_count = 2 * sum(sizes) + len(traces) * np.median(sizes)  # a delta has an update's size
    return {
        "round trips": EXCHANGE_ROUND_TRIP_COUNT * arguments.round_trip_ms / 1000,
        "bytes": byte_count / arguments.replica_bytes_per_s,
        "sum and gate": arguments.close_s,
    }


def print_limit(name, times_s, parts_s):
    limit_s = sum(parts_s.values())
    terms = " + ".join(f"{value:.2f} {key}" for key, value in parts_s.items())
    print(
        f"\n**{name}:** half, 90% and the last after {', '.join(format_quantiles(times_s))} s. "
        f"The limit is {limit_s:.1f} s ({terms}), so the 90% took "
        f"{np.percentile(times_s, 90) / limit_s:.1f} times the limit."
    )


def print_phases(run, traces, start_time):
    rows = []
    intervals = [phases.list_intervals(trace, start_time) for trace in traces.values()]
    end_time = start_time + np.percentile(list_times_s(traces, "install", start_time), 90)
    total_s = len(traces) * (end_time - start_time)
    for phase in phases.PHASES:
        if times_s := list_times_s(traces, phase, start_time):
            spent_s = np.diff(np.minimum([x[phase] for x in intervals if phase in x], end_time))
            causes = format_counts(phases.explain_tail(run, traces, start_time, phase))
            share = f"{spent_s.sum() / total_s:.0%}"
            rows.append([phase, len(times_s), *format_quantiles(times_s), share, causes])
    header = ["Phase", "Boxes", "Half, s", "90%", "Last", "Share of the time", "The last tenth"]
    print_table("The end of each phase, and its share of the time up to the 90%:", header, rows)
    print_machines(run, start_time, end_time)


def print_machines(run, start_time, end_time):
    rows, interval = [], (start_time, end_time)
    for name, has_boxes in (("With boxes", True), ("Others", False)):
        if not (machines := [x for x in run.machines if bool(x.box_start_times) == has_boxes]):
            continue
        machine_s = len(machines) * (end_time - start_time)
        core_s = sum(x.core_count for x in machines) * (end_time - start_time)
        totals = {
            key: sum(x.sum_counter(key, *interval) for x in machines)
            for key in machines[0].counters
        }
        roles = {x: np.vstack([y.sum_processes(x, *interval) for y in machines]) for x in ROLES}
        running = {key: value[:, 0].sum() / core_s for key, value in roles.items()}
        queued = {
            key: roles[key][:, 1].mean() / (end_time - start_time)
            for key in ("agent", "trainer", "coordinator")
            if len(roles[key])
        }
        rows.append(
            [
                f"{name}: {len(machines)}",
                *(f"{totals[key] / core_s:.1%}" for key in MACHINE_SHARES),
                f"{totals['disk_busy_s'] / machine_s:.0%}",
                f"{8e-6 * totals['sent_bytes'] / machine_s:.0f}",
                ", ".join(f"{key} {value:.1%}" for key, value in running.items() if value),
                ", ".join(f"{key} {value:.1%}" for key, value in queued.items()),
            ]
        )
    header = ["Machines", "Computing", "Network stack", "Waiting for disk", "Withheld", "Idle"]
    header += ["Disk busy", "Sent, Mbit/s", "Computing, by role", "A process waits for a core"]
    print_table("The cores' time up to the 90%:", header, rows)


def print_device(run, box_ids, number):
    rows = np.array([x for key in box_ids if (x := phases.measure_device(run, key, number))])
    total_s, serving_s, training_s = rows.sum(axis=0)
    print(
        f"\nFrom the invitation to the update, a device served {serving_s / total_s:.0%} of the "
        f"time, trained {training_s / total_s:.0%} and was otherwise idle."
    )


def print_repair(run, arguments):
    versions = [
        swap["version"] for key in run.drifted_ids if (swap := phases.find_repair(run, key))
    ]
    decision = next(x for _, x in sorted(run.decisions.items()) if x["version"] == min(versions))
    traces, number = phases.trace_repair(run, decision), decision["round"]
    updates = [x for key in traces for x in run.list_entries(key, "update_stored", round=number)]
    devices = np.array([x for key in traces if (x := phases.measure_device(run, key, number))])
    free_fraction = 1 - devices[:, 1].sum() / devices[:, 0].sum()
    parts_s = {
        "label delay": run.label_delay_s,
        "the same training in the time that serving leaves": np.median(devices[:, 2])
        / free_fraction,
    }
    print(f"\n## The repair: round {number}, {decision['update_count']} of {len(updates)} updates")
    print_limit(
        f"From the onset until {len(versions)} of {len(traces)} drifted boxes serve a variant",
        list_times_s(traces, "install", run.onset_time),
        parts_s | compute_exchange_limit_s(run, traces, decision, arguments),
    )
    print_phases(run, traces, run.onset_time)
    print_device(run, traces, number)


def print_ordinary_round(run, arguments):
    """It is the first committed round that lasts a whole period, unless `--round` names one."""
    for number, decision in sorted(run.decisions.items()):
        start_time = run.decisions[number - 1]["time"] if number > 1 else run.start_time
        is_whole = decision["time"] - start_time > 0.9 * run.period_s
        is_chosen = number == arguments.round if arguments.round else is_whole
        if is_chosen and decision["status"] == "committed":
            traces = phases.trace_ordinary_round(run, decision)
            stop_time = np.median(list_times_s(traces, "training", 0.0))
            print(f"\n## An ordinary round: round {number}, {decision['update_count']} updates")
            print_limit(
                "From the median box's last step until the version is served",
                list_times_s(traces, "install", stop_time),
                compute_exchange_limit_s(run, traces, decision, arguments),
            )
            print_phases(run, traces, start_time)
            print_device(run, traces, number)
            return


def print_versions(run):
    rows = []
    for version, counts in sorted(run.counts_by_version.items()):
        swaps = [x for key in run.drifted_ids if (x := phases.find_swap(run, key, version))]
        times_s = [x["time"] - run.onset_time for x in swaps if x["time"] > run.onset_time]
        decisions = [x for _, x in sorted(run.decisions.items()) if x["version"] == version]
        update_count = decisions[0]["update_count"] if decisions else ""
        variant_count = sum(
            any(
                x["variant"] != STABLE
                for x in run.list_entries(key, "model_swapped", version=version)
            )
            for key in run.drifted_ids
        )
        error = f"{counts['wrong'] / counts.total():.1%}"
        rows.append([version, update_count, variant_count, *format_quantiles(times_s), error])
    header = ["Version", "Updates", "Boxes on a variant", "Half, s", "90%", "Last", "Wrong"]
    print_table("## Versions on the drifted task, from the onset", header, rows)
    onset_s = round(run.onset_time - run.start_time)
    for duration_s in (60, round(2 * run.period_s)):
        counts = run.outcome_counts[1, onset_s:][:duration_s].sum(axis=0)
        bad_fraction = 1 - counts[Outcome.CORRECT] / counts.sum()
        print(f"\nWrong or unanswered in up to {duration_s} s from the onset: {bad_fraction:.1%}.")


def print_requests(run):
    counts = run.outcome_counts.sum(axis=(0, 1))
    median_ms, slow_ms = map(run.latencies.compute_percentile_ms, (50, 99))
    print(
        f"\n{counts.sum():,} requests: p50 {median_ms:.0f} ms, p99 {slow_ms:.0f} ms; "
        f"{counts[Outcome.REFUSED] / counts.sum():.2%} refused, {counts[Outcome.LATE]:,} late, "
        f"{counts[Outcome.LOST :].sum():,} lost or unreachable, faults included."
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--round", type=int, help="the ordinary round")
    parser.add_argument("--round-trip-ms", type=float, default=0.0)
    parser.add_argument("--replica-bytes-per-s", type=float, default=1e9, help="of all replicas")
    parser.add_argument("--model-bytes", type=float, default=2e6)
    parser.add_argument("--close-s", type=float, default=0.2, help="the sum and gate, at best")
    arguments = parser.parse_args()
    run = Run(arguments.files)
    core_count = sum(machine.core_count for machine in run.machines)
    print(f"{len(run.box_machines)} boxes; {len(run.machines)} machines with {core_count} cores.")
    print_requests(run)
    print_start(run, arguments)
    print_repair(run, arguments)
    print_ordinary_round(run, arguments)
    print_versions(run)


if __name__ == "__main__":
    main()
