"""When each box finished each phase, and why the last ones were last."""

import math
from collections import Counter
from itertools import pairwise

import numpy as np

from mirabel.learning.exchange.variants import STABLE

PHASES = (
    "alarm",
    "invitation",
    "training",
    "outbox",
    "upload",
    "round's end",
    "close, gate and swap",
    "notice",
    "download",
    "install",
)
DISK_PHASES = ("outbox", "install")
UNRELATED_WARNINGS = ("drift_alarm", "camera_state", "deadline_missed")
EXCESS_FRACTION_MIN = 0.5  # of a box's delay over the median, that a cause must explain


def find_repair(run, box_id):
    """Return the box's first swap to a variant since the onset, or `None`."""
    swaps = run.list_entries(box_id, "model_swapped", run.onset_time)
    return next((swap for swap in swaps if swap["variant"] != STABLE), None)


def find_swap(run, box_id, version):
    swaps = run.list_entries(box_id, "model_swapped")
    return next((swap for swap in swaps if swap["version"] >= version), None)


def trace_round(run, box_id, decision, end_time, swap):
    """Return when the box finished each phase of `decision`'s round. It may have skipped some."""
    number = decision["round"]
    times = {"round's end": end_time, "close, gate and swap": decision["time"]}
    if schedules := run.list_entries(box_id, "round_scheduled", round=number):
        times["invitation"] = schedules[-1]["time"]
    for stored in run.list_entries(box_id, "update_stored", round=number)[:1]:
        times |= {"training": stored["time"] - stored["duration_s"], "outbox": stored["time"]}
        times["upload"] = run.find_time(box_id, "upload_result", round=number, result="uploaded")
    times["notice"] = run.find_time(box_id, "round_traffic", round=number)
    if swap:
        model = {"version": swap["version"], "variant": swap["variant"]}
        times["download"] = run.find_time(box_id, "model_fetched", **model)
        times["install"] = swap["time"]
    return {phase: times[phase] for phase in PHASES if times.get(phase)}


def trace_repair(run, decision):
    end_time, traces = run.find_round_end(decision["round"]), {}
    for box_id in run.drifted_ids:
        alarm_time = run.find_time(box_id, "drift_alarm", run.onset_time)
        trace = trace_round(run, box_id, decision, end_time, find_repair(run, box_id))
        # A box that has moved to the variant by its inputs needs no alarm of its own.
        is_needed = alarm_time and alarm_time < trace.get("install", math.inf)
        traces[box_id] = ({"alarm": alarm_time} if is_needed else {}) | trace
    return traces


def trace_ordinary_round(run, decision):
    end_time, version = run.find_round_end(decision["round"]), decision["version"]
    return {
        box_id: trace_round(run, box_id, decision, end_time, find_swap(run, box_id, version))
        for box_id in run.box_machines
    }


def list_intervals(trace, start_time):
    """Return each phase's start and end. One that a box finished out of order takes no time."""
    ends = np.maximum.accumulate([start_time, *trace.values()])
    return dict(zip(trace, pairwise(ends), strict=True))


def measure_device(run, box_id, round_number):
    """Return the seconds from the invitation to the update: all, serving and training."""
    schedules = run.list_entries(box_id, "round_scheduled", round=round_number)
    updates = run.list_entries(box_id, "update_stored", round=round_number)
    if not (schedules and updates):
        return None
    return [updates[0][key] - schedules[-1][key] for key in ("time", "serving_s", "training_s")]


def measure_delays(run, box_id, phase, start_time, end_time):
    """Return the seconds of the interval that each cause accounts for."""
    machine, role = run.box_machines[box_id], "trainer" if phase == "training" else "agent"
    running_s, queued_s = machine.sum_processes(f"{role}/{box_id}", start_time, end_time).sum(0)
    stolen_s = machine.sum_counter("stolen_s", start_time, end_time) / machine.core_count
    disk_s = machine.sum_counter("disk_busy_s", start_time, end_time)
    return {
        "slower machine (run queue)": queued_s,
        "slower machine (hypervisor)": stolen_s,
        "slower machine (disk)": disk_s if phase in DISK_PHASES else 0.0,
        "more work": running_s,
    }


def explain_delay(run, box_id, phase, start_time, end_time, excess_s):
    for entry in run.logs[box_id]:
        is_fault = entry["level"] != "info" and entry["event"] not in UNRELATED_WARNINGS
        if is_fault and start_time <= entry["time"] <= end_time:
            return f"fault ({entry['event']})"
    delays_s = measure_delays(run, box_id, phase, start_time, end_time)
    cause = max(delays_s, key=delays_s.get)
    return cause if delays_s[cause] >= EXCESS_FRACTION_MIN * excess_s else "waiting"


def explain_tail(run, traces, start_time, phase):
    """Count the boxes after the 90% by cause, and by the phase in which they lost the most time."""
    intervals = {key: list_intervals(x, start_time) for key, x in traces.items() if phase in x}
    ends = {}
    for item in intervals.values():
        for name, (_, end_time) in item.items():
            ends.setdefault(name, []).append(end_time)
    medians, causes = {name: np.median(times) for name, times in ends.items()}, Counter()
    limit_time = np.percentile([traces[key][phase] for key in intervals], 90)
    for box_id in (key for key in intervals if traces[key][phase] > limit_time):
        names = list(intervals[box_id])[: list(intervals[box_id]).index(phase) + 1]
        # The commit is one event for all boxes, so no delay from before it carries over.
        names = names[names.index("close, gate and swap") :] if "notice" in names else names
        lags_s = [intervals[box_id][name][1] - medians[name] for name in names]
        index = int(np.argmax(excesses_s := np.diff(lags_s, prepend=0)))
        name = names[index]
        cause = explain_delay(run, box_id, name, *intervals[box_id][name], excesses_s[index])
        causes[cause if name == phase else f"{cause} in {name}"] += 1
    return causes
