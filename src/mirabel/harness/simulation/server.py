"""A simulated box's answers, the labels that come back, and its demand counters."""

import bisect
import math
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from mirabel.box.cameras import RING_FRAME_COUNT_MAX
from mirabel.box.storage.models import ModelFile
from mirabel.harness.history.requests import (
    REQUEST_DTYPE,
    STATUS_ANSWERED,
    STATUS_NO_CONNECTION,
    STATUS_REFUSED,
    Requests,
)
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.serving import ServingTrace
from mirabel.harness.simulation.versions import VersionCache
from mirabel.harness.traffic import LABEL_BATCH_S, NO_LABEL, WINDOW_S, Arrivals
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import CameraExamples
from mirabel.learning.training.adaptation import AdaptedHeads
from mirabel.learning.variants.camera_monitor import TICK_FRAME_COUNT_MAX
from mirabel.learning.variants.cameras import ALL_TASKS_CAMERA, SAMPLE_INTERVAL_S, get_task_mask
from mirabel.scheduling.demand import DemandReport


class Label(NamedTuple):
    time_s: float  # of its arrival
    row: int  # in the pools
    task_index: int
    label: int
    is_wrong: bool
    version: int
    variant: int
    camera: int


def build_examples(labels: list[Label], pool_inputs: Array) -> CameraExamples:
    _, rows, *columns = map(np.array, zip(*labels, strict=True))
    return CameraExamples(pool_inputs[rows], *columns)


class SimulatedServer:
    """Combines a box's serving trace with the predictions of the model that it serves.

    The box calls `serve_until` at each of `tick_times_s`, and `swap_models` in between.
    """

    def __init__(self, context: SimulationContext, versions: VersionCache, box_index: int) -> None:
        self._context = context
        self._versions = versions
        self._box_index = box_index
        self._trace = trace = ServingTrace(context, box_index)
        self.tick_times_s = trace.tick_times_s
        self.model_file = versions.get_stable_file(1)
        self._stable_file: ModelFile | None = None
        self._stable_tasks: tuple[int, ...] = ()  # the cameras that it answers
        self._frames: list[tuple[Array, Array, Array]] = []  # cameras, times and rows; not sampled
        self._rings = defaultdict[int, deque[tuple[float, int]]](
            lambda: deque(maxlen=RING_FRAME_COUNT_MAX)
        )
        self._requests: list[Requests] = []
        self._labels_in_flight: list[Label] = []
        self._labels: list[Label] = []
        task_count = context.model.task_count
        self._offered, self._refused = np.zeros((2, task_count), np.int64)
        self._labelled, self._wrong = [0] * task_count, [0] * task_count
        self._answers: Array | None = None  # to the window's requests, by the present model
        self._heads: AdaptedHeads | None = None
        self._load_window(0)

    def serve_until(self, end_s: float) -> None:
        """Answer the requests that arrive before `end_s`, and receive the labels that do."""
        while True:
            self._answer_requests(int(self._arrivals.time_s.searchsorted(end_s)))
            if end_s <= (self._window_index + 1) * WINDOW_S:
                break
            self._load_window(self._window_index + 1)
        self._labels_in_flight.sort()
        count = sum(label.time_s < end_s for label in self._labels_in_flight)
        for label in self._labels_in_flight[:count]:
            self._labelled[label.task_index] += 1
            self._wrong[label.task_index] += label.is_wrong
            self._labels.append(label)
        del self._labels_in_flight[:count]
        self._trace.run_past(end_s)

    def swap_models(
        self, file: ModelFile, stable_file: ModelFile | None, tasks: tuple[int, ...], now_s: float
    ) -> None:
        """`stable_file` answers the cameras of `tasks`."""
        if (file, stable_file, tasks) != (self.model_file, self._stable_file, self._stable_tasks):
            self.serve_until(now_s)
            if file != self.model_file:
                self._answers = None
            self.model_file, self._stable_file, self._stable_tasks = file, stable_file, tasks
            self._trace.set_stable_tasks(tasks)

    def take_samples(self) -> Iterator[tuple[int, Array, Array]]:
        """Yield each camera that has new frames, with its `CameraTable.take_samples`."""
        frames, self._frames = self._frames, []
        if frames and self._context.policy.variants.enabled:
            routes, times_s, rows = map(np.concatenate, zip(*frames, strict=True))
            for route in np.unique(routes).tolist():
                indices = np.flatnonzero(routes == route)
                indices = indices[np.unique(times_s[indices] // SAMPLE_INTERVAL_S, True)[1]]
                camera = route if route < self._context.model.task_count else ALL_TASKS_CAMERA
                self._rings[camera] += zip(times_s[indices], rows[indices], strict=True)
                indices = indices[:: -math.ceil(len(indices) / TICK_FRAME_COUNT_MAX)][::-1]
                yield camera, times_s[indices], self._context.pools.inputs[rows[indices]]

    def take_frames(self, onsets_s: Iterable[tuple[int, float]]) -> tuple[Array, list[int]]:
        """As `CameraTable.take_frames`, up to the last tick."""
        samples = sorted(
            (*x, key)
            for key, onset_s in onsets_s
            for x in self._rings.pop(key, ())
            if x[0] >= onset_s
        )
        frames = self._context.pools.inputs[[row for _, row, _ in samples]]
        return frames, [get_task_mask(camera, -1) for *_, camera in samples]

    def replace_heads(self, heads: AdaptedHeads, now_s: float) -> None:
        self.serve_until(now_s)
        self._heads, self._answers = heads, None

    def get_idle_units(self, time_s: float) -> float:
        """Return the cumulative units that serving has left unused, up to the next tick."""
        trace = self._trace
        trace.run_past(time_s)
        first = min(bisect.bisect(trace.tick_times_s, time_s), len(trace.idle_units) - 1) - 1
        start_s, end_s = trace.tick_times_s[first : first + 2]
        start_units, end_units = trace.idle_units[first : first + 2]
        fraction = min(1.0, (time_s - start_s) / (end_s - start_s))
        return start_units + fraction * (end_units - start_units)

    def set_drift(self, has_drift: bool) -> None:
        self._trace.set_drift(has_drift)

    def get_busy_s(self, tick: int) -> float:
        return self._trace.busy_s[tick]

    def get_request_counts(self) -> tuple[int, ...]:
        return tuple(self._offered.tolist())

    def read_demand(self, tick: int, alarm_task_indices: tuple[int, ...]) -> DemandReport:
        """Call this after `serve_until` for the tick's time."""
        return DemandReport(
            0,
            tick,
            self.tick_times_s[tick],
            self.get_request_counts(),
            tuple(self._refused.tolist()),
            tuple(self._labelled),
            tuple(self._wrong),
            tuple(self._trace.backlogs[tick]),
            alarm_task_indices,
        )

    def get_label_counts(self) -> tuple[int, ...]:
        return tuple(self._labelled)

    def take_requests(self) -> Requests:
        requests, self._requests = self._requests, []
        return np.concatenate(requests) if requests else np.zeros(0, REQUEST_DTYPE)

    def take_labels(self) -> list[Label]:
        labels, self._labels = self._labels, []
        return labels

    def _load_window(self, index: int) -> None:
        self._arrivals = self._trace.take_window()
        self._window_index, self._answered_count = index, 0
        self._answers = None

    def _compute_answers(self) -> Array:
        """Answer the rest of the window at once, which is much faster than tick by tick."""
        arrivals, digest = self._arrivals, self.model_file.digest
        answers = np.zeros(len(arrivals.rows), self._context.model.label_dtype)
        is_open = np.arange(len(answers)) >= self._answered_count
        heads, file = self._heads, self.model_file
        if heads is not None and (heads.version, heads.variant) == (file.version, file.variant):
            rows, tensors = arrivals.rows[is_open], heads.get_tensors()
            answers[is_open] = self._versions.compute_adapted_answers(
                digest, rows, arrivals.task_indices[is_open], tensors
            )
            return answers
        self._write_answers(answers, file, arrivals, is_open)
        return answers

    def _write_answers(
        self, answers: Array, file: ModelFile, arrivals: Arrivals, is_selected: Array
    ) -> None:
        is_labelled = arrivals.sent_labels != NO_LABEL
        for mask, find_answers in (
            (is_selected & is_labelled, self._versions.compute_answers),
            (is_selected & ~is_labelled, self._versions.look_up_answers),
        ):
            if mask.any():
                answers[mask] = find_answers(
                    file.digest, arrivals.rows[mask], arrivals.task_indices[mask]
                )

    def _answer_requests(self, stop: int) -> None:
        if (count := stop - self._answered_count) <= 0:
            return
        if self._answers is None:
            self._answers = self._compute_answers()
        model, (version, variant, _) = self._context.model, self.model_file
        part, self._answered_count = slice(self._answered_count, stop), stop
        arrivals = Arrivals._make(column[part] for column in self._arrivals)
        times_s, tasks, rows, true_labels, sent_labels, routes = arrivals
        true_labels = self._context.pools.resolve_labels(true_labels, tasks)
        sent_labels = self._context.pools.resolve_labels(sent_labels, tasks)
        answers, variants = self._answers[part], np.full(count, variant)

        requests = np.zeros(count, REQUEST_DTYPE)
        requests["scheduled_us"] = times_s * 1e6
        requests["box_index"] = self._box_index
        requests["task_index"] = tasks
        starts = arrivals.find_request_starts()
        statuses, reply_times_s, is_mixed = self._trace.take_replies(times_s[starts])
        answer_counts = np.diff(starts, append=count)
        statuses, reply_times_s = (
            statuses.repeat(answer_counts),
            reply_times_s.repeat(answer_counts),
        )
        cameras = np.where(routes < model.task_count, routes, ALL_TASKS_CAMERA)
        if self._stable_file:
            is_stable = (cameras[:, None] == self._stable_tasks).any(axis=1)
            is_stable &= ~is_mixed.repeat(answer_counts)
            variants[is_stable] = STABLE
            self._write_answers(answers, self._stable_file, arrivals, is_stable)
        # Rounding the difference could end a request just before the crash that ended it.
        latencies_us = np.ceil(reply_times_s * 1e6) - requests["scheduled_us"]
        requests["latency_us"] = np.minimum(latencies_us, 2**32 - 1)
        requests["status"] = statuses
        is_answered = statuses == STATUS_ANSWERED
        requests["version"] = is_answered * version
        requests["correct"] = is_answered & ~model.find_wrong(answers, true_labels, tasks)
        self._requests.append(requests)
        self._frames.append((routes[is_answered], times_s[is_answered], rows[is_answered]))
        task_count = model.task_count
        self._offered += np.bincount(tasks[statuses != STATUS_NO_CONNECTION], minlength=task_count)
        self._refused += np.bincount(tasks[statuses == STATUS_REFUSED], minlength=task_count)

        labelled = np.flatnonzero(is_answered & (sent_labels != NO_LABEL))
        if len(labelled):
            tasks, sent_labels = tasks[labelled], sent_labels[labelled]
            batched_s = np.ceil(reply_times_s[labelled] / LABEL_BATCH_S) * LABEL_BATCH_S
            columns = (
                batched_s + self._context.scenario.traffic.label_delay_s,
                rows[labelled],
                tasks,
                sent_labels,
                model.find_wrong(answers[labelled], sent_labels, tasks),
                np.full(len(labelled), version),
                variants[labelled],
                cameras[labelled],
            )
            values = zip(*(column.tolist() for column in columns), strict=True)
            self._labels_in_flight += map(Label._make, values)
