"""Counts labels by the model that gave the answer, which the box may no longer serve."""

import msgspec

from mirabel.learning.model.spec import TASK_COUNT_MAX

MODEL_COUNT_MAX = 8
# Reports repeat an earlier model's counts for this long after its last label or its swap.
RETENTION_S = 60.0
ENCODED_BYTES_MAX = MODEL_COUNT_MAX * (64 + 2 * 9 * TASK_COUNT_MAX)


class LiveCounts(msgspec.Struct, array_like=True):
    key: tuple[int, int]  # version and variant
    generation: int  # as in `EarlierModelCounts`
    label_time_s: float
    labelled: list[int]  # by task, up to the last that has a label
    wrong: list[int]


_DECODER = msgspec.msgpack.Decoder(list[LiveCounts])


class LiveCountTable:
    """The counts of the served model, and of the others that had a label most recently."""

    def __init__(self, content: bytes, serving_key: tuple[int, int], now_s: float) -> None:
        self._serving_key = serving_key
        self._now_s = now_s
        self.entries = {
            item.key: item
            for item in (_DECODER.decode(content) if content else ())
            if item.key == serving_key or now_s - item.label_time_s <= RETENTION_S
        }

    def add_label(self, key: tuple[int, int], task_index: int, is_wrong: bool) -> None:
        generation = int(1000 * self._now_s) % (1 << 16)
        counts = self.entries.pop(key, None) or LiveCounts(key, generation, self._now_s, [], [])
        if len(self.entries) >= MODEL_COUNT_MAX:
            del self.entries[next(item for item in self.entries if item != self._serving_key)]
        for values, increment in ((counts.labelled, 1), (counts.wrong, int(is_wrong))):
            values.extend([0] * (task_index + 1 - len(values)))
            values[task_index] += increment
        counts.label_time_s = self._now_s
        self.entries[key] = counts

    def start_retention(self) -> None:
        """Call this when the served model is replaced."""
        if counts := self.entries.get(self._serving_key):
            counts.label_time_s = self._now_s

    def encode_entries(self) -> bytes:
        return msgspec.msgpack.encode(list(self.entries.values()))
