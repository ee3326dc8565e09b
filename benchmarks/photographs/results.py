"""results.py DIRECTORY...: the figures of finished runs, from the load generator's records."""

import json
import sys
from datetime import datetime
from pathlib import Path

import numpy as np

from mirabel.harness.events import Drift
from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files
from mirabel.harness.history.run import read_run_info
from mirabel.harness.scenario import load_scenario

BIN_S = 20
RECOVERY_WINDOW_S = (220, 260)  # around four minutes into the drift
STATUS_QUEUE_FULL = 429  # mosec's refusal


def compute_percentage(values):
    return round(100 * float(np.mean(values)), 2) if len(values) else None


def summarize_history(directory):
    """Rates are per cent of the offered answers from the onset on, and errors of the given ones."""
    scenario, run = load_scenario(directory / "scenario.toml"), read_run_info(directory / "part")
    drift = scenario.select_events(Drift)[0]
    files = list_request_files(directory / "part")
    requests = np.concatenate([block for file in files for block in file.read_blocks()])
    outcomes = classify_outcomes(requests, run.deadline_ms)
    outcomes[requests["status"] == STATUS_QUEUE_FULL] = Outcome.REFUSED
    times_s = requests["scheduled_us"] / 1e6 - drift.start_s
    is_drifted = np.isin(requests["box_index"], drift.select_boxes(run.box_count))
    is_answered, offered = outcomes <= Outcome.WRONG, outcomes[times_s >= 0]

    def compute_error(start_s, end_s, mask):
        selected = mask & is_answered & (start_s <= times_s) & (times_s < end_s)
        return compute_percentage(outcomes[selected] == Outcome.WRONG)

    def compute_task_errors(start_s, end_s):
        return {
            name: compute_error(start_s, end_s, is_drifted & (requests["task_index"] == index))
            for index, name in enumerate(run.task_names)
        }

    starts_s = np.arange(0, run.duration_s - drift.start_s, BIN_S)
    versions = np.unique(requests["version"][requests["version"] > 1]).tolist()
    return {
        "bad": compute_percentage(offered != Outcome.CORRECT),
        "refused": compute_percentage(offered == Outcome.REFUSED),
        "missed_requests": int(np.count_nonzero(outcomes >= Outcome.LATE)) // len(run.task_names),
        "requests": len(outcomes) // len(run.task_names),
        "error_before": compute_task_errors(-drift.start_s, 0),
        "error_at_4_minutes": compute_task_errors(*RECOVERY_WINDOW_S),
        "quiet_error_before": compute_error(-drift.start_s, 0, ~is_drifted),
        "quiet_error": compute_error(0, run.duration_s, ~is_drifted),
        "errors": [compute_error(start_s, start_s + BIN_S, is_drifted) for start_s in starts_s],
        "unanswered": [
            compute_percentage(~is_answered[(start_s <= times_s) & (times_s < start_s + BIN_S)])
            for start_s in starts_s
        ],
        "version_times_s": [round(times_s[requests["version"] == v].min(), 1) for v in versions],
        "send_lag_ms_max": int(requests["send_lag_us"].max()) / 1000,
        "kilobytes_per_box_per_round": measure_kilobytes(directory, run),
    }


def measure_kilobytes(directory, run):
    """Return a box's mean traffic per round period, from the end of its first round on.

    That round includes the download of version 1.
    """
    rates = []
    for path in directory.glob("logs/box-*.log"):
        lines = [line for line in path.read_text().splitlines() if '"round_traffic"' in line]
        if len(entries := list(map(json.loads, lines))) > 1:
            first, last = (datetime.fromisoformat(entries[i]["time"]) for i in (0, -1))
            byte_count = sum(
                e.get("sent_bytes", 0) + e.get("received_bytes", 0) for e in entries[1:]
            )
            rates.append(byte_count / 1000 * run.round_period_s / (last - first).total_seconds())
    return round(np.mean(rates)) if rates else None


if __name__ == "__main__":
    for path in sys.argv[1:]:
        print(path, json.dumps(summarize_history(Path(path))))
