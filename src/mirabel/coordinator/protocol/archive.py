"""Committed models and manifests: reads from any replica that has them, catch-up and pruning."""

import asyncio
import weakref
from collections.abc import Mapping

import msgspec

from mirabel.common.files import compute_digest
from mirabel.coordinator.protocol.messages import ModelDelta, ReadBlob, StoreBlob, UnavailableError
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.records import Catalog, Head
from mirabel.coordinator.storage.blobs import BlobKey, BlobKind, BlobStore
from mirabel.wire.manifest import Manifest

CACHE_BYTES_MAX = 16 << 20
CACHE_BLOB_COUNT_MAX = 12  # the models and deltas of one version
# Each catch-up fetches at most this many, so that an empty disk still follows the head.
FETCHED_HISTORY_COUNT_MAX = 8
# A replica beyond the majority that misses this fetches the blobs after the commit.
STORE_LINGER_S = 0.05
MISSING_BLOB_MESSAGE = "no reachable replica has an intact copy of"  # `mirabel backup` matches it


class NewBlobs:
    """The blobs that one change of the head adds. `round_number` is not decided yet.

    Datasets and bases, which are large, are not pruned before `retention_round` is decided too.
    """

    def __init__(self, round_number: int, retention_round: int = 0) -> None:
        self._round = round_number
        self._retention_round = max(round_number, retention_round)
        self.contents: dict[BlobKey, bytes] = {}
        self.deltas: dict[BlobKey, ModelDelta] = {}  # of some models in `contents`

    def add_blob(self, kind: BlobKind, content: bytes, round_number: int | None = None) -> BlobKey:
        default_round = self._retention_round if kind in ("dataset", "base") else self._round
        key = BlobKey.from_content(round_number or default_round, kind, content)
        self.contents[key] = content
        return key

    def add_gate_data(self, content: bytes, replaced: BlobKey | None) -> BlobKey:
        """The key's round exceeds that of `replaced`, so no earlier key is committed again."""
        round_number = max(self._retention_round, replaced.round + 1 if replaced else 0)
        return self.add_blob("dataset", content, round_number)


class Archive:
    def __init__(self, blobs: BlobStore, replicas: ReplicaSet) -> None:
        self._blobs = blobs
        self._replicas = replicas
        self._cache: dict[BlobKey, bytes] = {}  # the least recently used first
        self._reads: dict[BlobKey, asyncio.Task[bytes | UnavailableError]] = {}
        self._views = weakref.WeakValueDictionary[BlobKey, memoryview]()
        self._catalog: tuple[BlobKey, Catalog] | None = None
        self._gate_data_round = 0  # the datasets of earlier rounds have been pruned

    def describe_unproven_files(self) -> str | None:
        """Return why this replica does not yet count as a copy of every manifest, or `None`."""
        if count := self._blobs.count_unproven_histories():
            return (
                f"{self._replicas.own_id} has yet to verify or fetch {count} history files; "
                "replace no other replica's disk until it has"
            )
        return None

    async def read_blob(self, key: BlobKey) -> bytes:
        """Return the verified content. Concurrent readers share one copy in memory."""
        content = self._cache.pop(key, None)
        if content is None:
            if key not in self._reads:
                self._reads[key] = asyncio.create_task(self._read_any_replica(key))
                self._reads[key].add_done_callback(lambda _: self._reads.pop(key))
            result = await asyncio.shield(self._reads[key])
            if isinstance(result, UnavailableError):
                raise UnavailableError(str(result))
            content = result
        self._cache[key] = content
        while len(self._cache) > CACHE_BLOB_COUNT_MAX or (
            len(self._cache) > 2 and sum(map(len, self._cache.values())) > CACHE_BYTES_MAX
        ):
            del self._cache[next(iter(self._cache))]
        return content

    async def open_blob(self, key: BlobKey) -> memoryview:
        """Like `read_blob`, for slow downloads: they share one copy for as long as any lasts."""
        if (view := self._views.get(key)) is None:
            view = self._views.setdefault(key, memoryview(await self.read_blob(key)))
        return view

    async def read_catalog(self, head: Head) -> Catalog:
        if self._catalog is None or self._catalog[0] != head.catalog:
            content = await self.read_uncached_blob(head.catalog)
            self._catalog = (head.catalog, msgspec.json.decode(content, type=Catalog))
        return self._catalog[1]

    async def read_manifest(self, key: BlobKey) -> Manifest:
        return msgspec.json.decode(await self.read_uncached_blob(key), type=Manifest)

    async def replicate_blobs(
        self, contents: Mapping[BlobKey, bytes], deltas: Mapping[BlobKey, ModelDelta] | None = None
    ) -> None:
        """Return once every blob is durable on a majority."""
        requests = {key: StoreBlob(key, delta=(deltas or {}).get(key)) for key in contents}
        results = await asyncio.gather(
            *(
                self._replicas.write_majority(requests[key], content, linger_s=STORE_LINGER_S)
                for key, content in contents.items()
            ),
            return_exceptions=True,
        )
        for result in results:
            if isinstance(result, BaseException):
                raise result

    async def catch_up(self, head: Head) -> None:
        """Remove what `head` no longer names, and fetch what it names and this replica lacks."""
        catalog = await self.read_catalog(head)
        keys = [head.catalog, *catalog.list_keys()]
        await self._blobs.prune_blobs(head.round - 1, set(keys))
        # A frozen fleet decides no round. This runs once for each dataset, since a replica of an
        # older release may give the next one an earlier round.
        if catalog.gate_data and catalog.gate_data.round > self._gate_data_round:
            await self._blobs.prune_blobs(catalog.gate_data.round - 1, (), "dataset")
            self._gate_data_round = catalog.gate_data.round
        await self._blobs.verify_next_blobs()
        failures = []
        history_count = 0
        for key in keys:
            if key not in self._blobs and history_count < FETCHED_HISTORY_COUNT_MAX:
                result = await self._read_any_replica(key)
                if isinstance(result, UnavailableError):
                    failures.append(result)
                else:
                    await self._blobs.write_blob(key, result)
                    history_count += key.kind == "history"
        if failures:
            raise failures[0]

    async def read_uncached_blob(self, key: BlobKey) -> bytes:
        result = await self._read_any_replica(key)
        if isinstance(result, UnavailableError):
            raise result
        return result

    async def try_read_blob(self, key: BlobKey) -> bytes | None:
        result = await self._read_any_replica(key)
        return None if isinstance(result, UnavailableError) else result

    async def _read_any_replica(self, key: BlobKey) -> bytes | UnavailableError:
        for replica_id in self._replicas.list_by_preference():
            try:
                _, content = await self._replicas.call_unless_bypassed(replica_id, ReadBlob(key))
            except UnavailableError:
                continue
            if compute_digest(content) == key.digest:
                return bytes(content)
        return UnavailableError(f"{MISSING_BLOB_MESSAGE} {key.file_name}")
