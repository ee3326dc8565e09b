"""Finds the label marks of a box's counted updates, for a box that may have an old disk."""

import asyncio
import contextlib

import msgspec

from mirabel.common.structs import Message
from mirabel.coordinator.protocol.history import ManifestHistory
from mirabel.coordinator.protocol.records import Head
from mirabel.learning.exchange.updates import LabelMark
from mirabel.wire.boxes import CountedLabels

_MANIFEST_COUNT_MAX = 2048  # that one search reads
_UPDATE_COUNT_MAX = 64  # in one reply


class _Update(Message, frozen=True, gc=False):
    box_id: str
    label_marks: tuple[LabelMark, ...] = ()


class _Round(Message, frozen=True):
    round: int
    updates: tuple[_Update, ...] = ()


_decode_round = msgspec.json.Decoder(_Round).decode


class LabelMarkFinder:
    """Nearly every box knows its last counted update, and is answered from memory."""

    def __init__(self, history: ManifestHistory) -> None:
        self._history = history
        self._lock = asyncio.Lock()
        self._counted_rounds: dict[str, int] = {}  # each box's last, among the rounds read
        self._first_round = self._last_round = 0  # it has read those after the first

    async def find_marks(self, head: Head, box_id: str, after_round: int) -> CountedLabels:
        """Read the first updates after `after_round`, or the recent ones if that is 0.

        Raise `UnavailableError` if a manifest cannot be read.
        """
        async with self._lock:
            await self._read_new_rounds(head)
            if (last_round := self._counted_rounds.get(box_id, 0)) <= after_round:
                return CountedLabels()
            updates: list[_Update] = []
            manifests = self._history.iterate_manifests(head, after_round or self._first_round)
            async with contextlib.aclosing(manifests):
                for _ in range(_MANIFEST_COUNT_MAX):
                    if not (text := await anext(manifests, b"")):
                        break
                    manifest = _decode_round(text)
                    updates += [item for item in manifest.updates if item.box_id == box_id]
                    if manifest.round >= last_round or len(updates) >= _UPDATE_COUNT_MAX:
                        break
                    await asyncio.sleep(0)
        return CountedLabels(last_round, tuple(x for item in updates for x in item.label_marks))

    async def _read_new_rounds(self, head: Head) -> None:
        if self._last_round >= head.round - 1:
            return
        first_round = await self._history.find_round_before_newest(head, _MANIFEST_COUNT_MAX)
        self._first_round = first_round
        async for text in self._history.iterate_manifests(head, max(self._last_round, first_round)):
            manifest = _decode_round(text)
            self._counted_rounds |= {item.box_id: manifest.round for item in manifest.updates}
            self._last_round = manifest.round
            await asyncio.sleep(0)
