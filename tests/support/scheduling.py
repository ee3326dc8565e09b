"""One box in virtual time, through the simulator's server."""

import math
from dataclasses import dataclass

import numpy as np

from mirabel.harness.simulation.virtual_server import VirtualServer
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.meter import Meter
from mirabel.scheduling.settings import ServingSettings

DEADLINE_S = 0.15
BUDGET_UNITS_PER_S = 350.0
TICK_S = 0.5


@dataclass
class Outcomes:
    arrivals_s: np.ndarray
    task_indices: np.ndarray
    reply_delays_s: np.ndarray  # of every reply, whatever its status
    latencies_s: np.ndarray  # NaN if refused, infinity if expired
    leftover_units_per_s: float
    batch_count: int

    def get_refused_fraction(self, selection=slice(None)):
        return np.isnan(self.latencies_s[selection]).mean()

    def list_late_arrivals(self):
        return self.arrivals_s[(self.reply_delays_s > DEADLINE_S) | np.isinf(self.latencies_s)]


def create_server(
    budget=BUDGET_UNITS_PER_S, get_resume_time=None, costs=None, is_replaying=True, **settings
):
    """Without `is_replaying`, a batch starts only while the process runs, as on a CPU."""
    settings = ServingSettings(**settings)
    meter = Meter(budget, costs or ComputeCosts(), settings.serving_share)
    server = VirtualServer(settings, DEADLINE_S, meter, get_resume_time)
    server.core.is_replaying = is_replaying
    return server


def list_requests(batch):
    return [entry.request for entry in batch.entries]


def stop_periodically(stop_s, period_s, start_s=0.0, end_s=math.inf):
    """Return a `get_resume_time` for a process that is stopped at the start of each period."""

    def get_resume_time(time_s):
        phase_s = (time_s - start_s) % period_s
        return time_s + max(0.0, stop_s - phase_s) if start_s <= time_s < end_s else time_s

    return get_resume_time


def draw_arrivals(rates_per_s, duration_s, clump_size=1, seed=0):
    generator = np.random.default_rng(seed)
    count = int(sum(rates_per_s) * duration_s / clump_size)
    times_s = np.sort(generator.uniform(0, duration_s, count))
    tasks = generator.choice(len(rates_per_s), count, p=np.divide(rates_per_s, sum(rates_per_s)))
    return times_s.repeat(clump_size), tasks.repeat(clump_size)


def simulate_box(
    arrivals_s,
    task_indices,
    row_counts=None,
    timeouts_s=None,
    on_tick=None,
    priorities=(),
    **options,
):
    """`on_tick(server, now_s)` is called every `TICK_S`."""
    server, count = create_server(**options), len(arrivals_s)
    server.priorities.update(priorities)
    requests = list(
        zip(
            arrivals_s.tolist(),
            [(index,) for index in task_indices.tolist()],
            row_counts or [1] * count,
            [min(s, DEADLINE_S) for s in timeouts_s or [DEADLINE_S] * count],
            strict=True,
        )
    )
    end_s, first = max(arrivals_s[-1], 1e-9), 0
    for now_s in np.arange(TICK_S, end_s, TICK_S).tolist() if on_tick else ():
        stop = arrivals_s.searchsorted(now_s)
        server.run_until(now_s, requests[first:stop])
        on_tick(server, now_s)
        first = stop
    server.run_until(end_s + 10, requests[first:])
    delays_s, latencies_s = np.full(count, math.nan), np.zeros(count)
    for replies, offset_s in (
        (server.answered, 0.0),
        (server.expired, math.inf),
        (server.refused, math.nan),
    ):
        for indices, reply_s in replies:
            delays_s[indices] = reply_s - arrivals_s[indices]
            latencies_s[indices] = delays_s[indices] + offset_s
    assert not np.isnan(delays_s).any(), "a request got no reply"
    leftover = server.meter.get_idle_units(end_s) / end_s
    return Outcomes(arrivals_s, task_indices, delays_s, latencies_s, leftover, len(server.answered))
