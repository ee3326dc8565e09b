"""The trainer's pacing against a model of the kernel's CPU quota, in virtual time."""

import signal
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.box import quota_pacer
from mirabel.common import cores

TICK_US, PERIOD_US, DURATION_US = 100, 100_000, 10_000_000


def simulate_quota(monkeypatch, quota_us, utilization, has_trainer=True, counts_periods=True):
    """Return the ticks in which the server ran, and the trainer's fraction of the core."""
    state = SimpleNamespace(time_us=37_000, usage_us=0, is_stopped=False)

    class Quota(cores.CpuQuota):
        def read_counters(self):
            return counts_periods * (state.time_us // PERIOD_US), state.usage_us / 1e6

    def send_signal(pid, signal_number):
        state.is_stopped = signal_number == signal.SIGSTOP

    quota = Quota(quota_us / 1e6, PERIOD_US / 1e6, None, None)
    monkeypatch.setattr(quota_pacer, "find_lowest_quota", lambda: quota)
    monkeypatch.setattr(quota_pacer, "time", SimpleNamespace(monotonic=lambda: state.time_us / 1e6))
    system = SimpleNamespace(kill=send_signal, sched_getaffinity=lambda pid: {0})
    monkeypatch.setattr(quota_pacer, "os", system)
    pacer, generator = quota_pacer.QuotaPacer(lambda: 1), np.random.default_rng(0)
    server_ticks, backlog_us, trainer_us, remaining_us, wake_time_s = [], 0, 0, quota_us, 0.0
    for draw in generator.random(DURATION_US // TICK_US):
        state.time_us += TICK_US
        remaining_us = remaining_us if state.time_us % PERIOD_US else quota_us
        backlog_us += 8000 * (draw < utilization * TICK_US / 8000)
        if remaining_us <= 0:
            continue
        if backlog_us:  # the server preempts the supervisor too
            backlog_us -= TICK_US
            server_ticks.append(state.time_us)
        else:
            if state.time_us / 1e6 >= wake_time_s:
                wake_time_s = pacer.pace_trainer()
            if state.is_stopped or not has_trainer:
                continue
            trainer_us += TICK_US
        remaining_us -= TICK_US
        state.usage_us += TICK_US
    return server_ticks, trainer_us / DURATION_US


@pytest.mark.parametrize(
    ("quota_us", "utilization"), [(50_000, 0), (50_000, 0.25), (90_000, 0.5), (20_000, 0.05)]
)
def test_server_runs_at_the_same_times_as_without_a_trainer(monkeypatch, quota_us, utilization):
    expected_ticks, _ = simulate_quota(monkeypatch, quota_us, utilization, has_trainer=False)
    server_ticks, trainer_fraction = simulate_quota(monkeypatch, quota_us, utilization)
    assert server_ticks == expected_ticks
    assert trainer_fraction > 0.5 * (quota_us / PERIOD_US - utilization)


def test_trainer_runs_if_the_quota_is_not_enforced(monkeypatch):
    assert simulate_quota(monkeypatch, 99_000, 0, counts_periods=False)[1] > 0.6


def test_quota_of_a_whole_core_never_stops_the_trainer(monkeypatch):
    assert simulate_quota(monkeypatch, PERIOD_US, 0)[1] == 1


@pytest.mark.parametrize(
    "files",
    [
        {
            "membership": "0::/box",
            "box/cpu.max": "50000 100000",
            "box/cpu.stat": "usage_usec 1500000\nnr_periods 7\n",
        },
        {
            "membership": "2:cpu,cpuacct:/box",
            "cpu/box/cpu.cfs_quota_us": "50000",
            "cpu/box/cpu.cfs_period_us": "100000",
            "cpu/box/cpu.stat": "nr_periods 7\nnr_throttled 0\n",
            "cpuacct/box/cpuacct.usage": "1500000000\n",
        },
    ],
)
def test_counters_are_read_under_both_cgroup_versions(tmp_path, monkeypatch, files):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(cores, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(cores, "_MEMBERSHIP_FILE", tmp_path / "membership")
    quota = cores.find_lowest_quota()
    assert (quota.quota_s, quota.period_s, quota.read_counters()) == (0.05, 0.1, (7, 1.5))


def test_trainer_that_another_process_has_continued_is_stopped_again(monkeypatch):
    quota = Mock(quota_s=0.05, period_s=0.1, **{"read_counters.return_value": (0, 0.0)})
    monkeypatch.setattr(quota_pacer, "find_lowest_quota", lambda: quota)
    monkeypatch.setattr(quota_pacer, "os", system := Mock(sched_getaffinity=lambda pid: {0}))
    pacer = quota_pacer.QuotaPacer(lambda: 1)
    pacer.pace_trainer()
    system.kill.reset_mock()
    pacer.pace_trainer()
    system.kill.assert_called_once_with(1, signal.SIGSTOP)
