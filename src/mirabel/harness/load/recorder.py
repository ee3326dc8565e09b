"""Scores a shard's replies, and records them for the history and for the live view."""

import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np

from mirabel.harness.data.pools import ScenePools
from mirabel.harness.history.requests import (
    REQUEST_DTYPE,
    STATUS_ANSWERED,
    Outcome,
    RequestWriter,
    classify_outcomes,
)
from mirabel.harness.load.messages import LabelEntry, describe_label, parse_reply
from mirabel.harness.load.schedule import decode_entries
from mirabel.harness.shared_arrays import create_shared_array
from mirabel.learning.model.detections import narrow_labels
from mirabel.learning.model.spec import NO_LABEL, TaskSpec, is_wrong

SentRequest = tuple[bytes, int, int]  # its entries in the schedule, its id and the time of the send


class LiveCounters:
    """Running totals in shared memory. Only a box's shard writes to that box's entries."""

    def __init__(self, box_count: int, task_count: int) -> None:
        self.outcome_counts = create_shared_array((box_count, task_count, len(Outcome)), np.int64)
        self.versions = create_shared_array(box_count, np.uint32)  # the highest that answered


class Recorder:
    """Scores the replies in batches, in which the code stays in the cache."""

    def __init__(
        self,
        writer: RequestWriter,
        counters: LiveCounters,
        tasks: Sequence[TaskSpec],
        deadline_ms: float,
        pools: ScenePools | None = None,
        image_size: tuple[int, int] = (1, 1),
    ) -> None:
        """Only a detection task needs `pools`, and the requests' width and height."""
        self._pools, self._image_size = pools, image_size
        self._writer = writer
        self._counters = counters
        self._tasks = tasks
        self._tolerances = np.array([task.tolerance for task in tasks])
        self._deadline_ms = deadline_ms
        self._replies: list[Any] = []  # the arguments of `add_reply`, in one flat list

    def add_reply(self, request: SentRequest, status: int, body: bytes, received_ns: int) -> None:
        self._replies += (*request, status, body, received_ns)

    def record_replies(self, origin_ns: int) -> list[tuple[int, int, LabelEntry]]:
        """Return the labels that the answers need, each after its answer's time and its box."""
        replies, self._replies = self._replies, []
        if not replies:
            return []
        contents, ids, sent_ns, statuses, bodies, received_ns = (replies[i::6] for i in range(6))
        box_indices, entries = decode_entries(b"".join(contents))
        task_counts = np.diff(entries.find_request_starts(), append=len(box_indices))
        results = map(
            parse_reply, statuses, bodies, ids, task_counts.tolist(), [self._image_size] * len(ids)
        )
        parsed_statuses, versions, answers, tokens = zip(*results, strict=True)
        reply_indices = np.arange(len(ids)).repeat(task_counts)
        sent, received, status, version = np.array(
            [sent_ns, received_ns, parsed_statuses, versions], np.int64
        )[:, reply_indices]
        is_answered = status == STATUS_ANSWERED
        true_labels, sent_labels = (
            self._pools.resolve_labels(column, entries.task_indices) if self._pools else column
            for column in (entries.labels, entries.sent_labels)
        )
        answer = np.fromiter(itertools.chain.from_iterable(answers), true_labels.dtype)
        tolerances = self._tolerances[entries.task_indices]
        requests = np.empty(len(box_indices), REQUEST_DTYPE)
        requests["scheduled_us"] = entries.time_s // 1000
        requests["send_lag_us"] = (sent - origin_ns - entries.time_s) // 1000
        requests["latency_us"] = (received - origin_ns - entries.time_s) // 1000 + 1
        requests["box_index"] = box_indices
        requests["version"] = version
        requests["status"] = status
        requests["task_index"] = entries.task_indices
        wrong = is_wrong(narrow_labels(answer), narrow_labels(true_labels), tolerances)
        for index, task in enumerate(self._tasks):
            if task.kind == "detection":
                rows = entries.task_indices == index
                wrong[rows] = task.find_wrong(answer[rows], true_labels[rows])
        requests["correct"] = is_answered & ~wrong
        self._writer.append_requests(requests)
        outcomes = classify_outcomes(requests, self._deadline_ms)
        np.add.at(self._counters.outcome_counts, (box_indices, entries.task_indices, outcomes), 1)
        np.maximum.at(self._counters.versions, box_indices, requests["version"])

        columns = np.array([reply_indices, box_indices, entries.task_indices, sent_labels])
        is_labelled = is_answered & (entries.sent_labels != NO_LABEL)
        labels = []
        for index, box_index, task_index, label in columns.T[is_labelled].tolist():
            task, token = self._tasks[task_index], tokens[index]
            request_id = None if token else str(ids[index])
            entry = LabelEntry(
                task.name, describe_label(task, label, self._image_size), token, request_id
            )
            labels.append((received_ns[index], box_index, entry))
        return labels

    def close(self, scheduled_count: int) -> None:
        self._writer.close(scheduled_count)
