"""`ServingCore`'s decisions for all the requests of a replay's wake-up, with less code for each."""

from collections.abc import Sequence
from typing import Any

from mirabel.scheduling.core import Refusal, ServingCore
from mirabel.scheduling.plan import R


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
                index = self.submit_rows(requests, index, now_s)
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
