"""Caches the files that boxes download. A replica's rules decide who may have each."""

import asyncio
import weakref

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.gateway.follower import FleetFollower, Upstream
from mirabel.learning.exchange.variants import STABLE

# Content stays cached this long after it was fetched, and then while any download of it lasts.
CACHE_DURATION_S = 30.0

Fetch = asyncio.Task[tuple[str, Bytes]]


class FileCache:
    def __init__(self, follower: FleetFollower, upstream: Upstream) -> None:
        self._follower = follower
        self._upstream = upstream
        self._running: set[Fetch] = set()  # each continues after its boxes have given up
        self._fetches = weakref.WeakValueDictionary[str, Fetch]()  # by the content's digest

    def find_offered_digest(self, path: str, box_id: str) -> str | None:
        """Return `None` unless `path` is of the current version, and the box may download it."""
        try:
            _, offer = self._follower.get_state()
        except UnavailableError:
            return None
        for file in offer.files:
            if file.path == path and (
                file.variant == STABLE
                or file.variant in self._follower.create_pointer(box_id).models
            ):
                return file.digest
        return None

    async def fetch_file(self, path: str, digest: str, authorization: str) -> Fetch:
        """The box may download `path`. The content stays cached while the caller has the result."""
        if (fetch := self._fetches.get(digest)) is not None:
            await asyncio.wait([fetch])
        if fetch is None or not _has_content(fetch, digest):
            # Another box's fetch may have failed for a reason of that box's own.
            if (newer := self._fetches.get(digest)) is None or newer is fetch:
                newer = asyncio.create_task(self._upstream.fetch_file(path, authorization))
                self._running.add(newer)
                newer.add_done_callback(self._finish_fetch)
            fetch = self._fetches[digest] = newer
            await asyncio.wait([fetch])
        if not _has_content(fetch, digest):
            raise UnavailableError(f"the replica did not send {path}")
        return fetch

    def _finish_fetch(self, fetch: Fetch) -> None:
        self._running.remove(fetch)
        if not (fetch.cancelled() or fetch.exception()):
            asyncio.get_running_loop().call_later(CACHE_DURATION_S, fetch.done)  # a reference


def _has_content(fetch: Fetch, digest: str) -> bool:
    return not fetch.cancelled() and not fetch.exception() and fetch.result()[0] == digest
