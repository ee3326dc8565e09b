"""Drive the scheduler and the meter for one box in virtual time."""

import math
from dataclasses import dataclass

import numpy as np

from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.latency import calibrate_latency
from mirabel.scheduling.meter import Meter
from mirabel.scheduling.scheduler import BatchScheduler
from mirabel.scheduling.settings import ServingSettings

DEADLINE_S = 0.15
BUDGET_UNITS_PER_S = 350.0


@dataclass
class Outcomes:
    arrivals_s: np.ndarray
    task_indices: np.ndarray
    latencies_s: np.ndarray  # NaN if refused, infinity if expired
    leftover_units_per_s: float

    def get_refused_fraction(self, selection=slice(None)):
        return np.isnan(self.latencies_s[selection]).mean()


def create_scheduler(task_count=3, **settings):
    settings = ServingSettings(**settings)
    meter = Meter(BUDGET_UNITS_PER_S, ComputeCosts(), settings.serving_share)
    latency = calibrate_latency(meter.get_batch_duration, DEADLINE_S, settings.batch_rows_max)
    return BatchScheduler(settings, DEADLINE_S, task_count, latency), meter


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
    get_factor=None,
    get_wake_delay_s=None,
    **settings,
):
    scheduler, meter = create_scheduler(**settings)
    times_s, tasks = [*arrivals_s.tolist(), math.inf], task_indices.tolist()
    latencies_s = np.full(len(tasks), math.nan)
    index, now_s, completion_s = 0, 0.0, math.inf
    running, duration_s = [], 0.0
    while True:
        now_s = min(times_s[index], completion_s, max(now_s, scheduler.get_start_time()))
        if now_s == math.inf:
            break
        if now_s == times_s[index]:
            row_count = row_counts[index] if row_counts else 1
            timeout_s = timeouts_s[index] if timeouts_s else None
            if not scheduler.admit(index, tasks[index], row_count, now_s, now_s, timeout_s):
                latencies_s[index] = -1  # stays negative if the scheduler loses the request
            index += 1
        elif now_s == completion_s:
            scheduler.finish_batch(duration_s, now_s)
            latencies_s[running] = now_s - arrivals_s[running]
            completion_s = math.inf
        else:
            running, row_count, expired = scheduler.start_batch(now_s)
            latencies_s[expired] = math.inf
            if row_count:
                if get_factor:
                    meter.set_budget(BUDGET_UNITS_PER_S * get_factor(now_s), now_s)
                completion_s = meter.start_batch(row_count, now_s)
                duration_s = completion_s - now_s
                if get_wake_delay_s:
                    completion_s += get_wake_delay_s(now_s)
    end_s = max(arrivals_s[-1], 1e-9)
    return Outcomes(arrivals_s, task_indices, latencies_s, meter.get_idle_units(end_s) / end_s)
