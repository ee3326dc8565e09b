"""One process of the load generator. It sends on schedule, whatever the boxes do."""

import gc
import itertools
import math
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from mirabel.box.serving.priority import (
    SERVER_REAL_TIME_PRIORITY,
    lock_mapped_memory,
    raise_priority,
)
from mirabel.common.errors import OperationError
from mirabel.harness.clock import RunClock
from mirabel.harness.data.pools import ScenePools
from mirabel.harness.history.events import ComputeSample, EventWriter
from mirabel.harness.history.requests import RequestWriter
from mirabel.harness.load import messages
from mirabel.harness.load.client import Endpoint, HttpClient
from mirabel.harness.load.recorder import LiveCounters, Recorder
from mirabel.harness.load.schedule import Schedule
from mirabel.harness.scenario import Scenario
from mirabel.harness.traffic import LABEL_BATCH_S, Traffic

_OVERDUE_NS = 1_500_000  # a shard that is further behind does not sleep
_POLL_INTERVAL_NS = 10_000_000  # the kernel times the replies, so this adds no latency
_MAINTENANCE_INTERVAL_NS = 60_000_000
_SEND_COUNT_MAX = 256  # between polls, so that a late shard reuses its connections
_REPLY_GRACE_S = 1.0  # after the deadline; a request is then lost
_LABEL_BATCH_NS = round(LABEL_BATCH_S * 1e9)
_LABEL_RETRY_DELAY_NS = 1_000_000_000
_LABEL_ATTEMPT_COUNT_MAX = 5
_SCRAPES_PER_S = 50  # at most, over the whole fleet
_LAG_S_MAX = 30  # far less fails the run; this ends one that is only occupying the machine
_NICENESS = -20


@dataclass(frozen=True, kw_only=True)
class Workload:
    """What all shards share."""

    scenario: Scenario
    pools: ScenePools
    traffic: Traffic
    directory: Path
    clock: RunClock
    counters: LiveCounters


def compute_timeout_s(scenario: Scenario) -> float:
    return scenario.deadline_ms / 1000 + _REPLY_GRACE_S


def estimate_connection_count(workload: Workload, box_index: int) -> int:
    """Return the requests in flight at the box's peak rate, plus three standard deviations."""
    scenario = workload.scenario
    mean = workload.traffic.get_peak_rate(box_index) * scenario.deadline_ms / 1000
    return min(math.ceil(mean + 3 * math.sqrt(mean * scenario.traffic.clump_size)) + 1, 128)


class _LabelPost(NamedTuple):
    box_index: int
    message: bytes
    attempt_count: int = 1


class Shard:
    """Times are monotonic nanoseconds, except that the schedule counts from `_origin_ns`."""

    def __init__(
        self, workload: Workload, name: str, endpoints: dict[int, Endpoint], tick_ns: int
    ) -> None:
        """The shard sleeps for at least `tick_ns`, so that several requests share a wake-up."""
        scenario = self._scenario = workload.scenario
        self._clock = workload.clock
        self._endpoints = endpoints
        self._tick_ns = tick_ns
        self._schedule = Schedule(workload.traffic, list(endpoints), scenario.duration_s)
        self._encoder = messages.InferenceEncoder(workload.pools)
        writer, tasks = RequestWriter(workload.directory, name), workload.pools.spec.tasks
        height, width, *_ = (*workload.pools.spec.input_shape, 1, 1)
        image_size = scenario.traffic.jpeg_size or (width, height)
        self._recorder = Recorder(
            writer, workload.counters, tasks, scenario.deadline_ms, workload.pools, image_size
        )
        self._event_writer = EventWriter(workload.directory, name)
        self._request_ids = itertools.count(messages.create_first_request_id())
        self._origin_ns = 0
        # A batch is its opening time, its box and its labels.
        self._label_batches: deque[tuple[int, int, list[messages.LabelEntry]]] = deque()
        self._last_label_batches: dict[int, tuple[int, int, list[messages.LabelEntry]]] = {}
        self._label_retries: deque[tuple[int, _LabelPost]] = deque()  # with their due times
        self._compute_samples: list[ComputeSample] = []
        self._scrape_order = itertools.cycle(endpoints)
        self._scrape_count = 0
        self._client = HttpClient()
        for box_index, endpoint in endpoints.items():
            self._client.open_connections(endpoint, estimate_connection_count(workload, box_index))
        lock_mapped_memory()

    def run(self) -> None:
        """Wait for the clock to start, play the schedule and finish the history files."""
        gc.disable()  # a collection would delay requests, and requests create no cycles
        # Real clients have their own processors, so the boxes should not delay this one.
        raise_priority(_NICENESS, SERVER_REAL_TIME_PRIORITY + 1)
        while math.isinf(self._clock.get_origin_s()):
            time.sleep(0.005)
        self._origin_ns = round(self._clock.get_origin_s() * 1e9)
        self._play_schedule()
        self._recorder.record_replies(self._origin_ns)
        self._recorder.close(self._schedule.scheduled_count)
        # Written only now, because a write can block while the disk is busy.
        for sample in self._compute_samples:
            self._event_writer.append_event(sample)

    def _play_schedule(self) -> None:
        end_ns = self._origin_ns + round(self._scenario.duration_s * 1e9)
        poll_ns = maintenance_ns = 0
        while True:
            self._send_due_requests()
            now_ns = time.monotonic_ns()
            if now_ns >= poll_ns:
                poll_ns = now_ns + _POLL_INTERVAL_NS
                self._client.poll_replies()
            if now_ns >= maintenance_ns:
                maintenance_ns = now_ns + _MAINTENANCE_INTERVAL_NS
                self._run_maintenance(now_ns, now_ns < end_ns)
            arrivals = self._schedule.get_arrivals()
            if now_ns >= end_ns and not arrivals and not self._client.pending_count:
                return
            wake_ns = poll_ns
            if arrivals:
                wake_ns = min(wake_ns, self._origin_ns + arrivals[0][0])
            delay_ns = wake_ns - time.monotonic_ns()
            if delay_ns > -_OVERDUE_NS:
                time.sleep(max(delay_ns, self._tick_ns) / 1e9)

    def _send_due_requests(self) -> None:
        send_request, encode_request = self._client.send_request, self._encoder.encode_request
        add_reply, endpoints, origin_ns = self._recorder.add_reply, self._endpoints, self._origin_ns
        arrivals, deadline_ns = self._schedule.get_arrivals(), self._scenario.deadline_ms * 1e6
        for _ in range(_SEND_COUNT_MAX):
            if not arrivals and not self._schedule.get_arrivals():
                return
            now_ns = time.monotonic_ns()
            if origin_ns + arrivals[0][0] > now_ns:
                return
            _, box_index, route, row, entries = arrivals.popleft()
            request_id = next(self._request_ids)
            message = encode_request(route, row, request_id)
            request = (entries, request_id, now_ns)
            send_request(endpoints[box_index], message, add_reply, request, now_ns, deadline_ns)

    def _queue_label(self, answered_ns: int, box_index: int, entry: messages.LabelEntry) -> None:
        batch = self._last_label_batches.get(box_index)
        if batch is None or answered_ns >= batch[0] + _LABEL_BATCH_NS or not batch[2]:
            batch = self._last_label_batches[box_index] = (answered_ns, box_index, [])
            self._label_batches.append(batch)
        batch[2].append(entry)

    def _run_maintenance(self, now_ns: int, is_running: bool) -> None:
        arrivals = self._schedule.get_arrivals()
        if arrivals and now_ns - self._origin_ns - arrivals[0][0] > _LAG_S_MAX * 1e9:
            raise OperationError(
                f"the load generator fell more than {_LAG_S_MAX} s behind its schedule; "
                "this machine needs fewer boxes (--boxes) or a lower rate"
            )
        self._client.expire_requests(now_ns - round(compute_timeout_s(self._scenario) * 1e9))
        for label in self._recorder.record_replies(self._origin_ns):
            self._queue_label(*label)
        self._schedule.generate_ahead(now_ns - self._origin_ns)
        if is_running:
            self._send_due_labels(now_ns)
            self._scrape_metrics(now_ns)

    def _send_due_labels(self, now_ns: int) -> None:
        delay_ns = round(self._scenario.traffic.label_delay_s * 1e9) + _LABEL_BATCH_NS
        while self._label_batches and self._label_batches[0][0] + delay_ns <= now_ns:
            _, box_index, labels = self._label_batches.popleft()
            self._post_labels(_LabelPost(box_index, messages.encode_labels(labels)), now_ns)
            labels.clear()  # closes the batch, for an earlier answer that is read later
        while self._label_retries and self._label_retries[0][0] <= now_ns:
            self._post_labels(self._label_retries.popleft()[1], now_ns)

    def _post_labels(self, post: _LabelPost, now_ns: int) -> None:
        endpoint = self._endpoints[post.box_index]
        self._client.send_request(endpoint, post.message, self._handle_label_reply, post, now_ns)

    def _handle_label_reply(
        self, post: _LabelPost, status: int, body: bytes, received_ns: int
    ) -> None:
        if post.attempt_count < _LABEL_ATTEMPT_COUNT_MAX and messages.must_post_again(status, body):
            retry = post._replace(attempt_count=post.attempt_count + 1)
            self._label_retries.append((received_ns + _LABEL_RETRY_DELAY_NS, retry))

    def _scrape_metrics(self, now_ns: int) -> None:
        """Read each box's compute split in turn, at an even pace."""
        scenario = self._scenario
        interval_s = max(min(scenario.duration_s / 40, 10), scenario.box_count / _SCRAPES_PER_S, 1)
        elapsed_s = (now_ns - self._origin_ns) / 1e9
        while self._scrape_count < elapsed_s / interval_s * len(self._endpoints):
            self._scrape_count += 1
            box_index = next(self._scrape_order)
            self._client.send_request(
                self._endpoints[box_index],
                messages.METRICS_REQUEST,
                self._record_metrics,
                box_index,
                now_ns,
            )

    def _record_metrics(self, box_index: int, _status: int, body: bytes, received_ns: int) -> None:
        if times_s := messages.parse_device_times(body):
            self._compute_samples.append(
                ComputeSample(
                    time_s=(received_ns - self._origin_ns) / 1e9,
                    box_index=box_index,
                    serving_s=times_s[0],
                    training_s=times_s[1],
                )
            )
