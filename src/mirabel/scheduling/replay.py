"""Shortcuts for a replay's wake-up. They decide as `ServingCore` does, and touch less code."""

import math
from collections.abc import Callable, Sequence
from typing import Any

from mirabel.scheduling.core import (
    OVERLOAD_SLACK_FRACTION,
    ROUNDING_S,
    SLACK_FRACTION,
    Refusal,
    ServingCore,
)
from mirabel.scheduling.plan import Batch, Entry, R


class ReplayCore(ServingCore[R]):
    def submit_requests(
        self, requests: Sequence[Any], index: int, now_s: float, refusals: list[tuple[R, Refusal]]
    ) -> int:
        """Submit `requests[index:]` of a replay, and append those that are refused to `refusals`.

        A request has `task_indices`, `arrival_s`, `deadline_s`, `camera` and `route`, which is None
        unless it is one row with no decoding, timeout or priority. Return the index of the first
        that has no route, or that arrived after the start of a batch which is still planned.
        """
        batches = self._plan.batches
        while self.is_replaying and index < len(requests):
            if len(batches) < 2 and self.unchecked_age_s > 0.0:
                index = self._join_rows(requests, index, now_s)
                if index == len(requests):
                    break
            request = requests[index]
            tasks, arrival_s = request.task_indices, request.arrival_s
            is_due = (batches or self._needs_probe) and arrival_s >= self.idle_until_s
            if request.route is None or (
                is_due and not self._running and self._get_start_time(now_s) < arrival_s
            ):
                break
            if reason := (
                self.check_arrival(arrival_s, now_s)
                or self.check_overload(tasks)
                or self.submit(
                    request, tasks, 1, arrival_s, request.deadline_s, now_s, 0.0, request.camera
                )
            ):
                refusals.append((request, reason))
            index += 1
        return index

    def is_refusing_all(self) -> bool:
        """Return whether `check_arrival` refuses all. `record_refusals` may then replace it."""
        return self._is_shedding and not (self._plan.batches or self._needs_probe)

    def record_refusals(self, row_count: int, oldest_arrival_s: float, now_s: float) -> None:
        self._record_stall(max(oldest_arrival_s, self._read_at_s), now_s)
        self._arrivals.offered_row_count += row_count

    def replay_batch(
        self, now_s: float, until_s: float, get_duration: Callable[[int], float]
    ) -> Batch[R] | None:
        """Do `start_batch` and `finish_batch` at once, in a replay's usual case; else do nothing.

        That is the only batch, which has ended by `now_s`, on time, and took as long as predicted.
        """
        batches, latency = self._plan.batches, self.latency
        if len(batches) != 1 or self._running or self.stable_cameras or batches[0].decode_s:
            return None
        batch, start_s = batches[0], self._get_start_time(now_s)
        duration_s = latency.overhead_s + latency.row_s * batch.row_count
        if start_s >= until_s or not now_s >= (end_s := start_s + duration_s) <= batch.due_s:
            return None
        if not -ROUNDING_S < get_duration(batch.row_count) - duration_s < ROUNDING_S:
            return None
        self._record_wait(start_s)
        batch.start_s, batch.end_s, self._free_at_s = start_s, end_s, end_s
        self.idle_until_s, self._needs_probe = -math.inf, False
        self._overloading_tasks.clear()
        latency.confirm_estimates()
        return batches.pop()

    def _join_rows(self, requests: Sequence[Any], index: int, now_s: float) -> int:
        """Do `submit`'s usual case: a row joins the only waiting batch, and leaves it slack."""
        host, arrivals, batches = self.host, self._arrivals, self._plan.batches
        batch = batches[0] if batches else Batch([])
        if (
            self._offered_at_s < self._reserved_until_s
            or (host.is_stopping or self._priorities.is_active or self._needs_probe)
            or (batch.is_closed or batch.decode_s)
            or (self.reserves_second_pass and self.stable_cameras)
        ):
            return index
        row_s, free_at_s, running = self.latency.row_s, self._free_at_s, self._running
        fraction = OVERLOAD_SLACK_FRACTION if self._is_overloaded else SLACK_FRACTION
        first_index, checked_before_s = index, now_s - self.unchecked_age_s
        if now_s - self._read_at_s > host.stall_min_s:  # an older request shows a stall
            checked_before_s = max(checked_before_s, now_s - host.stall_min_s)
        for request in requests[index : index + self._plan.full_row_count - batch.row_count]:
            arrival_s, margin_s = request.arrival_s, host.margin_s
            if request.route is None or arrival_s < checked_before_s:
                break
            is_due = batches and arrival_s >= self.idle_until_s and not running
            if is_due and self._get_start_time(now_s) < arrival_s:
                break
            if self._target_s and (delay_s := arrivals.estimate_client_delay(arrival_s)) > margin_s:
                margin_s = delay_s
            time_s = arrival_s if arrival_s > self._offered_at_s else self._offered_at_s
            wait_s = self.latency.overhead_s + row_s * batch.row_count
            wait_s += (free_at_s if free_at_s > time_s else time_s) - arrival_s
            finish_s, due_s = arrival_s + wait_s + row_s, request.deadline_s - margin_s
            if finish_s > batch.due_s or finish_s + fraction * wait_s > due_s or now_s > due_s:
                break
            if batches or running:
                self._overlapped_at_s = time_s
            if not batches:
                self._planned_at_s = time_s
                batches.append(batch)
            if due_s < batch.due_s:
                batch.due_s, self.idle_until_s = due_s, -math.inf
            elif batch.row_count < self._waiting_row_count_max:
                self.idle_until_s -= row_s
            else:
                self.idle_until_s = -math.inf
            entry = Entry(request, request.camera, 1, 0.0, request.deadline_s, 1.0, due_s)
            batch.entries.append(entry)
            batch.row_count += 1
            arrivals.admitted_s[request.route] += row_s
            self._offered_at_s = time_s
            index += 1
        arrivals.offered_row_count += index - first_index
        arrivals.admitted_row_count += index - first_index
        return index
