"""The queue of admitted requests, already divided into batches."""

import math
from collections.abc import Callable
from typing import Generic, TypeVar

import msgspec

from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import DEFAULT_PRIORITY

R = TypeVar("R")

# A batch is full once its rows take so many times its overhead, or the time of waking up for it.
_BATCH_OVERHEADS_MAX, OVERHEAD_MIN_S = 15, 0.001
# A delayed plan is divided again with the first of these fractions of the margin that suffices.
_MARGIN_FRACTIONS = (1.0, 0.5, 0.1)


class Entry(msgspec.Struct, Generic[R], gc=False):
    request: R
    camera: int
    row_count: int
    decode_s: float
    deadline_s: float
    margin_factor: float
    due_s: float  # its deadline less its margin at admission
    is_pipelined: bool = False  # its reply waits for those of earlier requests
    spare_s: float = 0.0  # the part of `decode_s` that only protects other requests
    priority: int = DEFAULT_PRIORITY


class Batch(msgspec.Struct, Generic[R], gc=False):
    entries: list[Entry[R]]  # none, in a probe of the device's speed
    row_count: int = 0
    decode_s: float = 0.0
    due_s: float = math.inf  # the earliest deadline less its margin
    is_closed: bool = False  # no request joins it
    start_s: float = math.inf  # once it has started; in the past, if the device is replayed
    end_s: float = math.inf  # as predicted at its start
    timed_from_s: float = math.inf  # its start, or with batches in line the end of the previous one
    stalled_s: float = 0.0  # the stalls that it has met
    is_stable: bool = False  # all of its requests are for the second model
    second_pass_s: float = 0.0  # the part of `decode_s` that is reserved to run two models
    is_mixed: bool = False  # only some are, and there is no time to run them apart
    is_reservation: bool = False  # the caller uses the device for up to `decode_s`


class Plan(Generic[R]):
    def __init__(self, latency: LatencyModel, batch_rows_max: int) -> None:
        self.batches: list[Batch[R]] = []
        self.batch_rows_max = batch_rows_max
        self.is_draining = False  # the next batch starts once every running one has ended
        self._latency = latency
        self.limit_duration(math.inf)

    def limit_duration(self, duration_s: float) -> None:
        """Count a batch as full once it takes `duration_s`, if it is not full sooner."""
        latency = self._latency
        full_s = _BATCH_OVERHEADS_MAX * max(latency.calibrated_overhead_s, OVERHEAD_MIN_S)
        rows_s = (duration_s - latency.overhead_s) * latency.calibrated_row_s / latency.row_s
        self._full_s = min(full_s, max(rows_s, latency.calibrated_row_s / 2))
        full_row_count = math.ceil(self._full_s / latency.calibrated_row_s)
        self.full_row_count = min(full_row_count, self.batch_rows_max)  # with nothing to decode

    def find_batch(
        self, row_count: int, start_s: float, work_s: float, joining_s: float = 0.0
    ) -> tuple[Batch[R], float]:
        """Return the last batch or else a new one, and when it would end with `work_s` more.

        `joining_s` is the further time that the rows would take in the last batch.
        """
        latency, batch, finish_s = self._latency, None, start_s + work_s
        for batch in self.batches:  # `predict_duration`, without a call for each request
            finish_s += latency.overhead_s + latency.row_s * batch.row_count
            if batch.decode_s:
                finish_s += latency.decode_slowdown * batch.decode_s
        if (
            batch is not None
            and finish_s + joining_s <= batch.due_s
            and self.compute_room(batch, row_count) > 0.0
        ):
            return batch, finish_s + joining_s
        return Batch([]), finish_s + latency.overhead_s

    def add_entry(
        self, entry: Entry[R], batch: Batch[R], due_s: float, second_pass_s: float = 0.0
    ) -> None:
        if not batch.entries:
            self.batches.append(batch)
        elif second_pass_s:
            batch.second_pass_s = second_pass_s
            batch.decode_s += second_pass_s
        batch.entries.append(entry)
        batch.row_count += entry.row_count
        batch.decode_s += entry.decode_s
        if due_s < batch.due_s:
            batch.due_s = due_s

    def predict_second_pass(self, camera: int, cameras: tuple[int, ...]) -> float:
        """Return what `camera` adds to the last batch, if a second model answers `cameras`."""
        last = self.batches[-1] if self.batches else None
        if last is None or not last.entries or last.second_pass_s:
            return 0.0
        is_other_model = (camera in cameras) != (last.entries[0].camera in cameras)
        return is_other_model * self._latency.overhead_s

    def try_overtake(
        self,
        new: Entry[R],
        start_s: float,
        cameras: tuple[int, ...],
        reserve_s: float,
        is_by_priority: bool = False,
        latest_s: float = math.inf,
        slack_fraction: float = 0.0,
    ) -> bool:
        """Divide the queue again with `new`, earliest due time first, if all stay on time.

        With `is_by_priority`, due times order only the entries of one priority.
        `new` must end by `latest_s`, and those after it must keep `slack_fraction` of their wait as
        slack. The last entry must keep `reserve_s`, for priorities above that of `new`. A second
        pass is reserved for `cameras`. A reservation follows `new` and the entries before it.
        """
        previous = self.batches.copy()
        queue = [entry for batch in previous for entry in batch.entries]
        # A pipelined reply may wait for any earlier entry, which therefore inherits its due time.
        priority_max, limit_s, items = math.inf, math.inf, []
        for entry in reversed([*queue, new]):
            priority = min(is_by_priority * entry.priority, priority_max)
            items.append(((priority, min(entry.due_s, limit_s)), entry))
            if entry.is_pipelined:
                priority_max, limit_s = items[-1][0]
        items.reverse()
        items.sort(key=lambda item: item[0])  # stable, so that ties keep their order
        preceding, reservation = {id(new)}, None
        if any(batch.is_reservation for batch in previous):
            for reservation in previous:
                if reservation.is_reservation:
                    break
                preceding.update(map(id, reservation.entries))
        self.batches.clear()
        is_overtaken = False
        for (_, due_s), entry in items:
            pass_s = self.predict_second_pass(entry.camera, cameras) if cameras else 0.0
            work_s = self._latency.predict_work(entry.row_count, entry.decode_s)
            batch, finish_s = self.find_batch(entry.row_count, start_s, work_s, pass_s)
            slack_s = reserve_s if entry is items[-1][1] else 0.0
            slack_s += is_overtaken * slack_fraction * (finish_s - start_s - work_s)
            is_overtaken |= entry is new
            if finish_s + slack_s > due_s or (entry is new and finish_s > latest_s):
                self.batches[:] = previous
                return False
            self.add_entry(entry, batch, due_s, pass_s)
            preceding.discard(id(entry))
            if reservation and not preceding:
                self.batches.append(reservation)
                reservation = None
        return True

    def predict_end(self, start_s: float) -> float:
        """Return when every batch will have ended."""
        durations = [self._latency.predict_duration(x.row_count, x.decode_s) for x in self.batches]
        return start_s + sum(durations)

    def compute_room(self, batch: Batch[R], row_count: int) -> float:
        """Return the work that `batch` lacks to be full, or 0 if `row_count` cannot join it."""
        if batch.is_closed or batch.row_count + row_count > self.batch_rows_max:
            return 0.0
        return self._full_s - batch.row_count * self._latency.calibrated_row_s - batch.decode_s

    def compute_slack(self, start_s: float) -> float:
        """Return how much later the first batch could start, with none ending after it is due."""
        slack_s = math.inf
        for batch in self.batches:
            start_s += self._latency.predict_duration(batch.row_count, batch.decode_s)
            if batch.due_s - start_s < slack_s:
                slack_s = batch.due_s - start_s
        return slack_s

    def separate_cameras(self, cameras: tuple[int, ...], may_divide: bool, start_s: float) -> None:
        """Run the first batch's requests of a second model's `cameras` first."""
        first, *later = self.batches
        count = sum([entry.camera in cameras for entry in first.entries])
        first.is_stable = count == len(first.entries)
        first.is_mixed = 0 < count < len(first.entries)
        if (
            may_divide
            and first.is_mixed
            and (first.second_pass_s or self.compute_slack(start_s) > self._latency.overhead_s)
        ):
            stable, others = Batch[R]([], is_stable=True), Batch[R]([], is_closed=True)
            for entry in first.entries:
                self.add_entry(entry, stable if entry.camera in cameras else others, first.due_s)
            self.batches[:] = stable, others, *later

    def repair(self, compute_margin: Callable[[float], float], start_s: float) -> list[R]:
        """Divide the queue again after a delay, and return the requests that cannot finish.

        The oldest requests run in a smaller batch, and the newer ones move to the next. A
        reservation keeps its position, or the first later one that leaves all on time.
        """
        reservations = [item for item in enumerate(self.batches) if item[1].is_reservation]
        entries, expired = [entry for batch in self.batches for entry in batch.entries], []
        for fraction in _MARGIN_FRACTIONS:
            self.batches[:], missing = [], []
            for entry in entries:
                margin_s = fraction * entry.margin_factor * compute_margin(entry.deadline_s)
                work_s = self._latency.predict_work(entry.row_count, entry.decode_s)
                batch, finish_s = self.find_batch(entry.row_count, start_s, work_s)
                if finish_s <= entry.deadline_s - margin_s:
                    self.add_entry(entry, batch, entry.deadline_s - margin_s)
                else:
                    missing.append(entry)
            if not missing:
                break
        if self.batches and fraction < 1:  # a later request must not use up the smaller margin
            self.batches[-1].is_closed = True
        batch = Batch([])
        for entry in missing:  # these go last, where they delay no other
            if start_s + self._latency.get_shortest_duration(entry.row_count) > entry.deadline_s:
                expired.append(entry.request)
            else:
                batch = batch if self.compute_room(batch, entry.row_count) > 0 else Batch([])
                self.add_entry(entry, batch, -math.inf)
        for first_index, reservation in reservations:
            for index in range(first_index, len(self.batches)):
                self.batches.insert(index, reservation)
                if self.compute_slack(start_s) >= 0:
                    break
                del self.batches[index]
        return expired
