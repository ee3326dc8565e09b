"""A simulated box's answers, the labels that come back, and its demand counters."""

import dataclasses
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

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
from mirabel.harness.traffic import NO_LABEL
from mirabel.learning.backbone import Array
from mirabel.learning.examples import Examples


class Labels(NamedTuple):
    """Labelled answers in order of the labels' arrival, as parallel arrays."""

    time_s: Array
    rows: Array
    task_indices: Array
    labels: Array
    versions: Array
    variants: Array
    answers: Array
    is_wrong: Array

    def select_rows(self, rows: Array | slice) -> "Labels":
        return Labels(*(column[rows] for column in self))

    def build_examples(self, pool_inputs: Array) -> Examples:
        columns = self._asdict() | {"inputs": pool_inputs[self.rows]}
        return Examples(
            **{field.name: columns[field.name] for field in dataclasses.fields(Examples)}
        )


def concatenate_labels(parts: list[Labels]) -> Labels:
    return Labels(*map(np.concatenate, zip(*parts, strict=True)))


class ServedWindow(NamedTuple):
    requests: Requests
    labels: Labels  # those that arrived within the window
    ticks: range  # indices into the trace
    counters: NDArray[np.int64]  # [tick, (offered, refused, labelled, wrong), task], cumulative


class SimulatedServer:
    """Combines a box's serving trace with the predictions of the versions that it holds."""

    def __init__(
        self,
        context: SimulationContext,
        versions: VersionCache,
        box_index: int,
        trace: ServingTrace,
    ) -> None:
        self._context = context
        self._versions = versions
        self._box_index = box_index
        self._trace = trace
        self._request_count = 0
        self._pending_labels: Labels | None = None
        self._totals = np.zeros((4, context.model.task_count), np.int64)
        self.version = 1

    def serve_window(
        self, start_s: float, end_s: float, swap_s: float, new_version: int
    ) -> ServedWindow:
        """Answer the arrivals from `start_s` to `end_s`, with `new_version` from `swap_s` on."""
        arrivals = self._context.traffic.generate_arrivals(self._box_index, start_s, end_s)
        part = slice(self._request_count, self._request_count + len(arrivals.time_s))
        self._request_count = part.stop
        requests = np.zeros(len(arrivals.time_s), REQUEST_DTYPE)
        requests["scheduled_us"] = arrivals.time_s * 1e6
        requests["box_index"] = self._box_index
        requests["task_index"] = arrivals.task_indices
        requests["latency_us"] = self._trace.latencies_us[part]
        requests["status"] = statuses = self._trace.statuses[part]
        reply_times_s = (requests["scheduled_us"] + requests["latency_us"]) / 1e6
        is_answered = statuses == STATUS_ANSWERED
        versions = is_answered * np.where(reply_times_s < swap_s, self.version, new_version)
        requests["version"] = versions

        parts = [] if self._pending_labels is None else [self._pending_labels]
        for version in sorted({self.version, new_version}):
            is_labelled = arrivals.sent_labels != NO_LABEL
            unlabelled = np.flatnonzero((versions == version) & ~is_labelled)
            answers = self._versions.predict_labels(version, arrivals.rows[unlabelled])
            requests["correct"][unlabelled] = answers == arrivals.labels[unlabelled]
            labelled = np.flatnonzero((versions == version) & is_labelled)
            labels = self._predict_labelled(
                version,
                reply_times_s[labelled],
                arrivals.rows[labelled],
                arrivals.task_indices[labelled],
                arrivals.sent_labels[labelled],
            )
            requests["correct"][labelled] = labels.answers == arrivals.labels[labelled]
            parts.append(labels)
        if swap_s < end_s:
            self.version = new_version
        return self._count_events(requests, self._take_labels(parts, end_s), start_s, end_s)

    def _predict_labelled(
        self, version: int, reply_times_s: Array, rows: Array, task_indices: Array, labels: Array
    ) -> Labels:
        context, model = self._context, self._context.model
        probabilities = np.empty((0, model.class_count_max), np.float32)
        if len(rows):
            weights = self._versions.weights[version]
            prediction = model.predict(weights, context.pools.inputs[rows], task_indices)
            probabilities = prediction.probabilities
        times_s = reply_times_s + context.scenario.traffic.label_delay_s
        versions = np.full(len(rows), version)
        answers = model.decide_labels(probabilities, task_indices)
        is_wrong = model.find_wrong(answers, labels, task_indices)
        variants = np.zeros_like(versions)
        return Labels(times_s, rows, task_indices, labels, versions, variants, answers, is_wrong)

    def _take_labels(self, parts: list[Labels], end_s: float) -> Labels:
        """Return the labels that arrive before `end_s`, and keep the others for later."""
        labels = concatenate_labels(parts)
        order = np.argsort(labels.time_s, kind="stable")
        count = np.count_nonzero(labels.time_s < end_s)
        self._pending_labels = labels.select_rows(order[count:])
        return labels.select_rows(order[:count])

    def _count_events(
        self, requests: Requests, labels: Labels, start_s: float, end_s: float
    ) -> ServedWindow:
        first, stop = self._trace.tick_times_s.searchsorted((start_s, end_s))
        tick_times_s = self._trace.tick_times_s[first:stop]
        task_count = self._context.model.task_count
        shape = (len(tick_times_s) + 1, task_count)
        request_cells = tick_times_s.searchsorted(requests["scheduled_us"] / 1e6) * task_count
        request_cells += requests["task_index"]
        label_cells = tick_times_s.searchsorted(labels.time_s) * task_count + labels.task_indices
        cells = (
            request_cells[requests["status"] != STATUS_NO_CONNECTION],
            request_cells[requests["status"] == STATUS_REFUSED],
            label_cells,
            label_cells[labels.is_wrong],
        )
        counts = [np.bincount(cell, minlength=shape[0] * shape[1]).reshape(shape) for cell in cells]
        counters = self._totals + np.stack(counts, axis=1).cumsum(axis=0)
        self._totals = counters[-1]
        return ServedWindow(requests, labels, range(first, stop), counters[:-1])
