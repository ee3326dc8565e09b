"""Keeps the host's other work and its stalls out of the verdict of a test of timing.

See journal/bug-flaky-timing-tests.md.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

from mirabel.harness.clock import RunClock
from mirabel.harness.history.requests import Outcome, classify_outcomes, list_request_files
from mirabel.harness.history.run import read_run_info
from mirabel.harness.results.summary import summarize_run
from tests.support.commands import COMMAND
from tests.support.waiting import wait_until
from tools.promise_check.history import Stall
from tools.promise_check.serving_checks import sum_stalls
from tools.promise_check.stalls import request_real_time_priority

ROOT = Path(__file__).parents[2]
MARGIN_S = 0.020  # a box must be on time through a shorter stall
# One stall can make a full queue late, which is 3% of the shortest test's requests.
EXCUSED_FRACTION_MAX = 0.05


@contextlib.contextmanager
def record_core_stalls():
    """Yield a list that, at the end, has the intervals in which a core ran no process."""
    command, stalls = [sys.executable, "-m", "tools.promise_check.stalls"], []
    watchers = [
        subprocess.Popen([*command, str(core)], stdout=subprocess.PIPE, text=True, cwd=ROOT)
        for core in os.sched_getaffinity(0)
    ]
    try:
        wait_until(lambda: all(len(os.sched_getaffinity(x.pid)) == 1 for x in watchers), 60)
        yield stalls
    finally:
        for watcher in watchers:
            watcher.terminate()
        lines = [line for item in watchers for line in item.communicate()[0].split("\n")[:-1]]
    if os.geteuid() == 0:  # without real-time priority, the product can delay a watcher
        for _, start, end, core in map(str.split, lines):
            start_s, end_s = float(start), float(end)
            stalls.append(Stall(f"core {core}", start_s, end_s, end_s - start_s))


def is_explained_by_stall(stalls, start_s, latency_s, deadline_s):
    """Return whether one core stalled for longer than both the margin and the reply's lateness."""
    stall_s = max(sum_stalls(stalls, start_s, start_s + latency_s).values(), default=0.0)
    return stall_s >= max(MARGIN_S, latency_s - deadline_s)


@contextlib.contextmanager
def use_real_time_priority():
    """Apply to this thread and those that it starts, so that a client waits for no other work."""
    request_real_time_priority(3)
    try:
        yield
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


def prioritize_session():
    """Trainers only get idle time. In a session of the highest weight, other work leaves some."""
    os.setsid()
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text("-20")


def run_scenario(scenario_file, output_directory, *options, cwd=None):
    """Return the summary of `mirabel run`, which must pass but for replies that a stall delayed."""
    return run_scenario_with_stalls(scenario_file, output_directory, *options, cwd=cwd)[0]


def run_scenario_with_stalls(scenario_file, output_directory, *options, cwd=None):
    """Also return the start and end of each core's stalls, in the time of the scenario."""
    arguments = ("run", scenario_file, "--output-dir", output_directory, "--keep-data", *options)
    with record_core_stalls() as stalls:
        result = subprocess.run(
            [*COMMAND, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=120,
            cwd=cwd,
            preexec_fn=prioritize_session,
        )
    output = result.stdout + result.stderr
    assert "Traceback" not in output
    assert (output_directory / "summary.json").exists(), output
    summary = summarize_run(output_directory)
    assert result.returncode == (0 if summary.passed else 1), output
    assert {item.rule for item in summary.violations} <= {"late", "sent_after_deadline"}, output
    explanations, request_count = explain_late_replies(output_directory, stalls)
    assert all(explanations), output
    assert len(explanations) <= EXCUSED_FRACTION_MAX * request_count, output
    origin_s = RunClock(output_directory / "cluster/clock").get_origin_s()
    return summary, [(stall.start_s - origin_s, stall.end_s - origin_s) for stall in stalls]


def explain_late_replies(output_directory, stalls):
    """Return whether a stall explains each late reply, and the number of all requests."""
    origin_s = RunClock(output_directory / "cluster/clock").get_origin_s()
    deadline_ms = read_run_info(output_directory).deadline_ms
    explanations, request_count = [], 0
    for file in list_request_files(output_directory):
        for requests in file.read_blocks():
            late = requests[classify_outcomes(requests, deadline_ms) == Outcome.LATE]
            starts_s, latencies_s = origin_s + late["scheduled_us"] / 1e6, late["latency_us"] / 1e6
            request_count += len(requests)
            explanations += (
                is_explained_by_stall(stalls, start_s, latency_s, deadline_ms / 1000)
                for start_s, latency_s in zip(starts_s, latencies_s, strict=True)
            )
    return explanations, request_count
