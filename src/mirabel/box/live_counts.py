"""Counts labels by the model that gave the answer, and reports them until they are acknowledged.

The server only adds to `LiveCounters`. The agent's `LiveCountLedger` lists a model in every report
until it is retired. A replica adds the difference from the box's previous report, so a lost or
repeated report changes no sum. Labels that follow a retirement start a new generation from zero.
"""

import itertools
import mmap
from typing import Protocol

import msgspec
import numpy as np

from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX
from mirabel.learning.model.spec import TASK_COUNT_MAX
from mirabel.wire.boxes import EarlierModelCounts, Report

VERSION_COUNT_MAX = 64  # replicas keep no counts of older versions either
LISTED_MODEL_COUNT_MAX = 16  # the limit of `Report.earlier_counts`
# A replica relays a report only after its reply, and may crash or skip it for a newer one.
ACKNOWLEDGEMENT_COUNT = 3

_SHAPE = (TASK_COUNT_MAX, 2, VARIANT_COUNT_MAX + 1, VERSION_COUNT_MAX)
_COUNT_BITS = 28  # leaves 41 bits for the version, which a restore can raise to 10**12
LEDGER_BYTES_MAX = (VARIANT_COUNT_MAX + 1) * VERSION_COUNT_MAX * (64 + 4 * 9 * TASK_COUNT_MAX)

ModelKey = tuple[int, int]  # version and variant
Counts = list[int]  # for each task, its labels and then its wrong answers


class LiveCounters:
    """Counts since boot, in shared memory, indexed by the version modulo `VERSION_COUNT_MAX`.

    Each word has that division's quotient above its count, so reusing an index needs no reset.
    """

    def __init__(self) -> None:
        memory = mmap.mmap(-1, 8 * int(np.prod(_SHAPE)))
        self._words = np.frombuffer(memory, np.int64).reshape(_SHAPE)
        self._cells = memoryview(memory).cast("q", _SHAPE)  # indexed faster than the array

    def add_label(self, version: int, variant: int, task_index: int, is_wrong: bool) -> None:
        quotient, remainder = divmod(int(version), VERSION_COUNT_MAX)
        for column in range(1 + bool(is_wrong)):
            index = (task_index, column, variant, remainder)
            word = max(self._cells[index], quotient << _COUNT_BITS)
            self._cells[index] = word + (word >> _COUNT_BITS == quotient)

    def read_counts(self, task_count: int) -> dict[ModelKey, Counts]:
        words = self._words[:task_count].reshape(2 * task_count, _SHAPE[2] * _SHAPE[3])
        maxima = np.maximum.reduce(words[::2], initial=0)  # a wrong answer is also a label
        (indices,), totals = maxima.nonzero(), {}
        for index, row in zip(indices.tolist(), words.take(indices, 1).T.tolist(), strict=True):
            quotient, (variant, remainder) = max(row) >> _COUNT_BITS, divmod(index, _SHAPE[3])
            base = quotient << _COUNT_BITS
            if any(counts := [word - base if word > base else 0 for word in row]):
                totals[quotient * VERSION_COUNT_MAX + remainder, variant] = counts
        return totals


class _Entry(msgspec.Struct, array_like=True):
    retired: Counts = []
    reported: Counts = []  # this includes `retired`, and differs from it while the model is listed
    acknowledgement_count: int = 0  # of samples that had `reported`

    @property
    def is_listed(self) -> bool:
        return self.reported != self.retired and any(_subtract_counts(self.reported, self.retired))


class _Storage(Protocol):
    def read(self) -> bytes: ...

    def write(self, content: bytes) -> None: ...


class LiveCountLedger:
    """What the agent has reported. `storage` outlives the agent, as `counters` does."""

    def __init__(self, counters: LiveCounters, storage: _Storage) -> None:
        self._counters = counters
        self._storage = storage
        self._entries: dict[ModelKey, _Entry] = {}
        if content := storage.read():
            self._entries = msgspec.msgpack.decode(content, type=dict[ModelKey, _Entry])
        self._sequence: int | None = None
        self._is_acknowledged = False

    def attach_counts(self, report: Report) -> Report:
        """Reports of one demand sample have no order, so they all get the same counts."""
        serving_key = (report.serving_version, report.serving_variant)
        task_count = len(report.demand.labelled)
        if report.demand.sequence != self._sequence:
            self._sequence, self._is_acknowledged = report.demand.sequence, False
            used_keys = {(report.serving_version, item.variant) for item in report.drift.cameras}
            self._update_entries(self._counters.read_counts(task_count), serving_key, used_keys)
        serving_counts, earlier_counts = (0, 0) * task_count, []
        for key, entry in self._entries.items():
            if not entry.is_listed:
                continue
            counts = _subtract_counts(entry.reported, entry.retired)
            if key == serving_key:  # it is listed too, since only the list has a generation
                serving_counts = counts
            earlier_counts.append(
                EarlierModelCounts(*key, sum(entry.retired), counts[::2], counts[1::2])
            )
        return msgspec.structs.replace(
            report,
            model_labelled=serving_counts[::2],
            model_wrong=serving_counts[1::2],
            earlier_counts=tuple(earlier_counts),
        )

    def record_acknowledgement(self) -> None:
        """Call this if a replica that is in contact with its peers has accepted the last report."""
        if not self._is_acknowledged:
            self._is_acknowledged = True
            for entry in self._entries.values():
                entry.acknowledgement_count += entry.is_listed

    def _update_entries(
        self, totals: dict[ModelKey, Counts], serving_key: ModelKey, used_keys: set[ModelKey]
    ) -> None:
        """`used_keys` are the cameras' models. Like the served one, they are not retired."""
        keys = sorted(totals, key=lambda key: (key != serving_key, key))
        entries = self._entries = {key: self._entries.get(key) or _Entry() for key in keys}
        served_keys = {serving_key, *used_keys}
        for key, entry in entries.items():
            if entry.acknowledgement_count >= ACKNOWLEDGEMENT_COUNT and key not in served_keys:
                entry.retired, entry.acknowledgement_count = entry.reported, 0
        listed = [key for key in keys if entries[key].is_listed]
        changed = [key for key in keys if totals[key] != entries[key].reported]
        changed = [x for x in changed if any(_subtract_counts(totals[x], entries[x].reported))]
        waiting = [key for key in changed if key not in listed]
        waiting.sort(key=lambda key: (key != serving_key, sum(entries[key].retired)))
        free_count = LISTED_MODEL_COUNT_MAX - len(listed)
        for key in changed:
            # While some must wait, listed counts stay constant, so that they can be retired.
            is_updated = key in listed and (key == serving_key or len(waiting) <= free_count)
            if is_updated or key in waiting[:free_count]:
                entries[key].reported, entries[key].acknowledgement_count = totals[key], 0
        self._storage.write(msgspec.msgpack.encode(entries))


def _subtract_counts(counts: Counts, earlier: Counts) -> tuple[int, ...]:
    pairs = itertools.zip_longest(counts, earlier, fillvalue=0)
    return tuple([new - old if new > old else 0 for new, old in pairs]) if earlier else (*counts,)
