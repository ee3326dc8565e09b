"""Makes an embedded replica unable to confirm credentials, as a lost quorum does."""

import asyncio

from mirabel.coordinator import access, node
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.metadata import MetadataUnavailableError


async def expire_revocations(monkeypatch):
    """Also make the figures need a credential, as they do off loopback."""
    read_prefix = SqliteStore.read_prefix

    async def fail_read(store, prefix, *arguments):
        if prefix == access.GENERATIONS_PREFIX:
            raise MetadataUnavailableError("no quorum")
        return await read_prefix(store, prefix, *arguments)

    monkeypatch.setattr(node, "is_loopback", lambda _: False)
    monkeypatch.setattr(SqliteStore, "read_prefix", fail_read)
    await asyncio.sleep(access.CACHE_AGE_MAX_S + 0.1)  # on the replica's own event loop
