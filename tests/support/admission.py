"""The serving core in virtual time, on any kind of device and with any kind of request."""

import heapq
import math
from typing import NamedTuple

import numpy as np

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.support.scheduling import DEADLINE_S, list_requests


class Device(NamedTuple):
    overhead_s: float
    row_s: float
    worker_count: int = 1
    is_replaying: bool = False

    @property
    def rows_per_s(self):
        return self.worker_count / self.row_s


METERED = Device(2 / 350, 1 / 350, is_replaying=True)


class Request(NamedTuple):
    arrival_s: float
    task: int = 0
    priority: int = 3
    timeout_s: float = DEADLINE_S
    row_count: int = 1


def draw_requests(generator, rows_per_s, duration_s, template):
    count = generator.poisson(rows_per_s * duration_s / template.row_count)
    times_s = generator.uniform(0, duration_s, count).tolist()
    return [template._replace(arrival_s=time_s) for time_s in times_s]


def simulate_requests(device, requests, get_slowdown=lambda start_s: 1.0):
    """Return the latency of each of the sorted `requests`: NaN if refused, infinity if expired."""
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(*device[:3]))
    core.is_replaying = device.is_replaying
    latencies_s, running, index, now_s = np.full(len(requests), math.inf), [], 0, 0.0

    def run_device(until_s):
        while True:
            while running and running[0][0] <= now_s:
                end_s, _, batch = heapq.heappop(running)
                core.finish_batch(end_s - batch.start_s, now_s, batch=batch)
                for answered in list_requests(batch):
                    latencies_s[answered] = now_s - requests[answered].arrival_s
            if not (batch := core.start_batch(now_s, until_s)):
                return
            duration_s = device.overhead_s + device.row_s * batch.row_count
            end_s = batch.start_s + duration_s * get_slowdown(batch.start_s)
            heapq.heappush(running, (end_s, list_requests(batch), batch))

    while True:
        completion_s = running[0][0] if running else math.inf
        arrival_s = requests[index].arrival_s if index < len(requests) else math.inf
        wake_s = core.plan_wait(now_s, completion_s, False)[0]
        if (now_s := max(now_s, min(wake_s, completion_s, arrival_s))) == math.inf:
            return latencies_s
        core.record_wake(now_s)
        run_device(now_s if device.is_replaying else -math.inf)
        if arrival_s <= now_s:
            _, task, priority, timeout_s, row_count = requests[index]
            times_s = (arrival_s, arrival_s + timeout_s, now_s)
            if core.submit(index, (task,), row_count, *times_s, priority=priority):
                latencies_s[index] = math.nan
            index += 1
        run_device(math.inf)


def compute_goodput(requests, latencies_s, start_s, end_s):
    """Return the answered rows per second of the requests that arrived in that interval."""
    pairs = zip(requests, np.isfinite(latencies_s), strict=True)
    answered = [request for request, is_answered in pairs if is_answered]
    return sum(x.row_count for x in answered if start_s <= x.arrival_s < end_s) / (end_s - start_s)
