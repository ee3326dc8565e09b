import asyncio

import pytest

from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.fleet.access import AccessControl
from mirabel.coordinator.fleet.box_commands import BoxCommands
from mirabel.coordinator.fleet.registry import BoxRegistry
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.rounds.commands import NO_PRECONDITION
from mirabel.security.credentials import (
    AuthenticationError,
    Identity,
    generate_secret,
    issue_credential,
)

SECRET = generate_secret()
BOX = Identity("box", "box-0001")
HEADER = f"Bearer {issue_credential(SECRET, BOX)}"


class DelayedStore(SqliteStore):
    """Counts prefix reads, and withholds their results until `may_reply` is set."""

    def __init__(self, path):
        super().__init__(path)
        self.read_count = 0
        self.has_read = asyncio.Event()
        self.may_reply = asyncio.Event()
        self.may_reply.set()

    async def read_prefix(self, prefix, after_revision=0):
        entries = await super().read_prefix(prefix, after_revision)
        self.read_count += 1
        self.has_read.set()
        await self.may_reply.wait()
        return entries


@pytest.fixture
async def store(tmp_path):
    store = DelayedStore(tmp_path / "metadata.sqlite")
    yield store
    await store.close()


async def test_enrollment_replaces_the_credential_on_every_replica(store):
    issuer, other = AccessControl(SECRET, store), AccessControl(SECRET, store)
    await other.refresh_cache()
    assert await other.authenticate(HEADER, "box") == BOX
    first, second = await issuer.enroll(BOX.name, "box"), await issuer.enroll(BOX.name, "box")
    assert (await other.authenticate(f"Bearer {second}")).name == BOX.name
    for header in (HEADER, f"Bearer {first}"):
        with pytest.raises(AuthenticationError, match="revoked or replaced"):
            await other.authenticate(header)


async def test_confirmation_never_shares_a_read_that_began_before_it(store, tmp_path):
    access = AccessControl(SECRET, store)
    store.may_reply.clear()
    early = asyncio.create_task(access.confirm(BOX))
    await store.has_read.wait()
    other_store = SqliteStore(tmp_path / "metadata.sqlite")
    commands = BoxCommands(
        other_store, AccessControl(SECRET, other_store), BoxRegistry(other_store)
    )
    await commands.revoke_box(BOX.name, NO_PRECONDITION)
    await other_store.close()
    late = asyncio.create_task(access.confirm(BOX))
    await asyncio.sleep(0)
    store.may_reply.set()
    await early
    with pytest.raises(AuthenticationError):
        await late


async def test_simultaneous_confirmations_share_one_read(store):
    access = AccessControl(SECRET, store)
    tasks = [asyncio.create_task(access.confirm(Identity("box", f"b{n}"))) for n in range(1000)]
    await asyncio.sleep(0)
    tasks[0].cancel()  # the caller that started the read disconnects
    await asyncio.gather(*tasks[1:])
    assert store.read_count == 1


async def test_without_the_store_only_a_loaded_cache_answers(store, monkeypatch):
    async def fail_read(*_):
        raise MetadataUnavailableError

    access = AccessControl(SECRET, store)
    with pytest.raises(MetadataUnavailableError):
        await access.authenticate(HEADER)
    await access.refresh_cache()
    monkeypatch.setattr(store, "read_prefix", fail_read)
    assert await access.authenticate(HEADER) == BOX
    with pytest.raises(MetadataUnavailableError):
        await access.confirm(BOX)
