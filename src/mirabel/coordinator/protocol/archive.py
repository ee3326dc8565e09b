"""Committed models and manifests: reads from any replica that has them, catch-up and pruning."""

import asyncio
from collections.abc import Mapping

import msgspec

from mirabel.common.files import compute_digest
from mirabel.coordinator.protocol.messages import ReadBlob, StoreBlob, UnavailableError
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.records import Catalog, Head
from mirabel.coordinator.storage.blobs import BlobKey, BlobStore
from mirabel.wire.manifest import Manifest

CACHE_BYTES_MAX = 16 << 20
CACHE_BLOB_COUNT_MAX = 4  # the model and the delta of the current and the previous version
# A replica beyond the majority that misses this fetches the blobs after the commit.
STORE_LINGER_S = 0.05


class Archive:
    def __init__(self, blobs: BlobStore, replicas: ReplicaSet) -> None:
        self._blobs = blobs
        self._replicas = replicas
        self._cache: dict[BlobKey, bytes] = {}  # the least recently used first
        self._reads: dict[BlobKey, asyncio.Task[bytes | UnavailableError]] = {}
        self._catalog: tuple[BlobKey, Catalog] | None = None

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

    async def read_catalog(self, head: Head) -> Catalog:
        if self._catalog is None or self._catalog[0] != head.catalog:
            content = await self.read_uncached_blob(head.catalog)
            self._catalog = (head.catalog, msgspec.json.decode(content, type=Catalog))
        return self._catalog[1]

    async def read_manifest(self, key: BlobKey) -> Manifest:
        return msgspec.json.decode(await self.read_uncached_blob(key), type=Manifest)

    async def replicate_blobs(self, contents: Mapping[BlobKey, bytes]) -> None:
        """Return once every blob is durable on a majority."""
        results = await asyncio.gather(
            *(
                self._replicas.write_majority(StoreBlob(key), content, linger_s=STORE_LINGER_S)
                for key, content in contents.items()
            ),
            return_exceptions=True,
        )
        for result in results:
            if isinstance(result, BaseException):
                raise result

    async def catch_up(self, head: Head) -> None:
        """Remove what `head` no longer names, and fetch what it names and this replica lacks."""
        keys = [head.catalog, *(await self.read_catalog(head)).list_keys()]
        await self._blobs.prune_blobs(head.round - 1, set(keys))
        failures = []
        for key in keys:
            if key not in self._blobs:
                result = await self._read_any_replica(key)
                if isinstance(result, UnavailableError):
                    failures.append(result)
                else:
                    await self._blobs.write_blob(key, result)
        if failures:
            raise failures[0]

    async def read_uncached_blob(self, key: BlobKey) -> bytes:
        result = await self._read_any_replica(key)
        if isinstance(result, UnavailableError):
            raise result
        return result

    async def _read_any_replica(self, key: BlobKey) -> bytes | UnavailableError:
        for replica_id in self._replicas.list_by_preference():
            try:
                _, content = await self._replicas.call_unless_bypassed(replica_id, ReadBlob(key))
            except UnavailableError:
                continue
            if compute_digest(content) == key.digest:
                return bytes(content)
        return UnavailableError(f"no reachable replica has an intact copy of {key.file_name}")
