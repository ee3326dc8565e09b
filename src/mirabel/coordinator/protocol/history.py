"""The manifests of past rounds. The newest are blobs of their own, and the rest are packed.

90 days have 65,000 rounds. Packing keeps the catalog, the blob directory and a replica's start
about as small as they are after one day.
"""

import asyncio
import itertools
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from datetime import datetime
from typing import Literal

import msgspec
import zstandard
from msgspec.structs import replace

from mirabel.common.structs import Message
from mirabel.coordinator.protocol.archive import Archive, NewBlobs
from mirabel.coordinator.protocol.records import Catalog, Head, StoredHistory
from mirabel.wire.manifest import Manifest

PACKED_MANIFEST_COUNT = 32  # in one history; at least as many newer ones stay unpacked
LOOSE_MANIFEST_COUNT_MAX = 720  # packing waits this long for a manifest that cannot be read


class _History(Message, frozen=True, array_like=True):
    format: Literal[1]
    frames: dict[int, bytes]  # by round: the manifest's JSON as a Zstandard frame


class _Dated(Message, frozen=True):
    decided_at: datetime | None = None


def read_decision_time_s(manifest_json: bytes) -> float | None:
    decided_at = msgspec.json.decode(manifest_json, type=_Dated).decided_at
    return decided_at.timestamp() if decided_at else None


class ManifestHistory:
    def __init__(self, archive: Archive, retention_s: float, round_period_s: float) -> None:
        self._archive = archive
        self._retention_s = retention_s
        self._round_period_s = round_period_s

    async def read_manifest(self, head: Head, round_number: int) -> Manifest | None:
        """Return `None` unless the round is decided and its manifest is retained."""
        catalog = await self._archive.read_catalog(head)
        if key := catalog.find_manifest(round_number):
            return await self._archive.read_manifest(key)
        history = next(
            (item for item in catalog.histories if item.last_round >= round_number), None
        )
        if history is None or not (frame := (await self._read_frames(history)).get(round_number)):
            return None
        return msgspec.json.decode(zstandard.decompress(frame), type=Manifest)

    async def is_round_lost(self, head: Head, round_number: int, restored_round: int) -> bool:
        """Return whether a round with no manifest followed the backup, and so was not pruned."""
        if round_number >= restored_round:
            return False
        catalog = await self._archive.read_catalog(head)
        histories, loose = catalog.histories, catalog.manifests
        early_round = histories[0].last_round if histories else loose[0].round
        # The restore's own manifest is the first if the backup had none.
        return early_round < round_number or early_round == restored_round

    async def find_round_before_newest(self, head: Head, count: int) -> int:
        """Return the round after which `count` manifests remain. A restore leaves gaps."""
        catalog = await self._archive.read_catalog(head)
        rounds = [key.round for key in catalog.manifests]
        if count < len(rounds):
            return rounds[-count - 1]
        count -= len(rounds)
        for history in reversed(catalog.histories):
            if count < history.manifest_count:
                return [0, *await self._read_frames(history)][-count - 1]
            count -= history.manifest_count
        return 0

    async def iterate_manifests(
        self, head: Head, after_round: int, since_s: float | None = None
    ) -> AsyncGenerator[bytes, None]:
        """Yield each later round's JSON, from the first that was decided at or after `since_s`."""
        catalog = await self._archive.read_catalog(head)
        async for content in self._iterate_contents(catalog, after_round, since_s or 0.0):
            if since_s is None or (read_decision_time_s(content) or 0.0) >= since_s:
                since_s = None
                yield content

    async def compact_catalog(self, catalog: Catalog, blobs: NewBlobs, now_s: float) -> Catalog:
        """Pack the oldest loose manifests into `blobs` when due, and drop expired ones."""
        histories, loose = list(catalog.histories), catalog.manifests
        if len(loose) >= 2 * PACKED_MANIFEST_COUNT:
            packed, loose = loose[:PACKED_MANIFEST_COUNT], loose[PACKED_MANIFEST_COUNT:]
            # A manifest of which no replica has a copy must not stop the rounds.
            results = await asyncio.gather(*map(self._archive.try_read_blob, packed))
            contents = {key.round: item for key, item in zip(packed, results, strict=True) if item}
            if len(contents) < len(packed) and len(loose) < LOOSE_MANIFEST_COUNT_MAX:
                return catalog
            key = blobs.add_blob("history", await asyncio.to_thread(encode_history, contents))
            last_content = contents.get(packed[-1].round, b"{}")
            decided_at_s = read_decision_time_s(last_content) or now_s
            histories.append(
                StoredHistory(
                    key, packed[-1].round, len(contents), decided_at_s, catalog.unpacked_s
                )
            )
            catalog = replace(catalog, unpacked_s=0.0)
        while histories and self._is_expired(histories, len(loose), catalog.unpacked_s, now_s):
            del histories[0]
        return replace(catalog, manifests=loose, histories=tuple(histories))

    def _is_expired(
        self, histories: Sequence[StoredHistory], loose_count: int, unpacked_s: float, now_s: float
    ) -> bool:
        """The later rounds' count and duration must agree, so a wrong clock deletes nothing."""
        later_count = loose_count + sum(item.manifest_count for item in histories[1:])
        age_s = min(now_s - histories[0].decided_at_s, later_count * self._round_period_s)
        if age_s <= self._retention_s:
            return False
        intervals_s = itertools.starmap(self._get_interval_s, itertools.pairwise(histories))
        return sum(intervals_s) + unpacked_s > self._retention_s

    def _get_interval_s(self, previous: StoredHistory, history: StoredHistory) -> float:
        """Without a measurement, the recorded dates still exclude today's clock."""
        if history.interval_s is not None:
            return history.interval_s
        interval_s = max(history.decided_at_s - previous.decided_at_s, 0.0)
        return min(interval_s, history.manifest_count * self._round_period_s)

    async def _iterate_contents(
        self, catalog: Catalog, after_round: int, since_s: float
    ) -> AsyncIterator[bytes]:
        for history in catalog.histories:
            if history.last_round > after_round and history.decided_at_s >= since_s:
                for round_number, frame in (await self._read_frames(history)).items():
                    if round_number > after_round:
                        yield zstandard.decompress(frame)
        for key in catalog.manifests:
            if key.round > after_round:
                yield await self._archive.read_uncached_blob(key)

    async def _read_frames(self, history: StoredHistory) -> dict[int, bytes]:
        content = await self._archive.read_uncached_blob(history.key)
        return msgspec.msgpack.decode(content, type=_History).frames


def encode_history(contents: dict[int, bytes]) -> bytes:
    frames = {number: zstandard.compress(content, 1) for number, content in contents.items()}
    return msgspec.msgpack.encode(_History(1, frames))
