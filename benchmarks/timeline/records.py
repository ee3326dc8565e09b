"""The files of `collect.py`, combined and indexed. Every time is a Unix time."""

import json
import lzma
from collections import Counter, defaultdict

import numpy as np

from mirabel.harness.history.histogram import DurationHistogram


class Machine:
    def __init__(self, data):
        self.core_count, self.times = data["core_count"], np.array(data["times"])
        self.counters = {key: np.array(values) for key, values in data["machine"].items()}
        self.processes = {key: np.array(rows) / 100 for key, rows in data["processes"].items()}
        self.box_start_times = data["box_start_times"]

    def sum_interval(self, increments, start_time, end_time):
        totals = np.concatenate([[0], increments.cumsum()])
        return float(np.diff(np.interp([start_time, end_time], self.times, totals))[0])

    def sum_counter(self, name, start_time, end_time):
        return self.sum_interval(self.counters[name], start_time, end_time)

    def sum_processes(self, prefix, start_time, end_time):
        """Return the seconds on a core and in a run queue, by each process with this prefix."""
        rows = [
            [self.sum_interval(row, start_time, end_time) for row in value]
            for name, value in self.processes.items()
            if name.startswith(prefix)
        ]
        return np.array(rows).reshape(-1, 2)


class Run:
    def __init__(self, paths):
        files = [json.loads(lzma.decompress(path.read_bytes())) for path in paths]
        self.machines = [Machine(data) for data in files]
        self.box_machines = {key: x for x in self.machines for key in x.box_start_times}
        self.logs, self.decisions = defaultdict(list), {}
        for entry in (entry for data in files for entry in data["logs"]):
            self.logs[entry["node"]].append(entry)
            if entry["event"] == "round_decided":
                self.decisions[entry["round"]] = entry
        parts = [data["requests"] for data in files if data["requests"]]
        self.start_time, self.period_s = parts[0]["start_time"], parts[0]["round_period_s"]
        self.onset_time = self.start_time + parts[0]["onset_s"]
        self.label_delay_s = parts[0]["label_delay_s"]
        self.drifted_ids = [key for key in parts[0]["drifted_box_ids"] if key in self.box_machines]
        self.outcome_counts = np.sum([part["outcome_counts"] for part in parts], axis=0)
        self.latencies = DurationHistogram()
        self.latencies.counts = np.sum([part["latency_counts"] for part in parts], axis=0)
        self.latencies.max_ms = max(part["latency_max_ms"] for part in parts)
        self.counts_by_version = defaultdict(Counter)
        for part in parts:
            for version, (correct, wrong) in part["counts_by_version"].items():
                self.counts_by_version[int(version)].update(correct=correct, wrong=wrong)

    def list_entries(self, node_id, event, start_time=0.0, **fields):
        return [
            entry
            for entry in self.logs[node_id]
            if entry["event"] == event
            and entry["time"] >= start_time
            and all(entry.get(key) == value for key, value in fields.items())
        ]

    def find_time(self, node_id, event, start_time=0.0, **fields):
        """Return the time of the first such entry, or `None`."""
        entries = self.list_entries(node_id, event, start_time, **fields)
        return entries[0]["time"] if entries else None

    def find_round_end(self, round_number):
        entries = (self.list_entries(x, "round_scheduled", round=round_number) for x in self.logs)
        return float(np.median([x[-1]["time"] + x[-1]["remaining_s"] for x in entries if x]))
