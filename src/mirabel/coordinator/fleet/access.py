"""Authentication with revocation.

The metadata store holds the one valid generation of each identity that was ever enrolled or
revoked; any other identity has generation 0. A generation's high bits count the identity's
changes, so a restore can tell the later of two. Its low bits are a keyed hash of the command's
random id, so a restored store never makes a generation valid a second time, and only the command's
own client can repeat it and so get the credential.
"""

import asyncio
import contextlib
import functools
import hmac
import secrets
from typing import Literal

from mirabel.coordinator.metadata import Entry, MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.fences import (
    OPERATOR_FENCE_KEYS,
    FenceWriter,
    confirm_operator,
    swap_if_authorized,
)
from mirabel.coordinator.protocol.records import HEAD_KEY
from mirabel.coordinator.rounds.commands import COMMAND_ID_BITS, NO_PRECONDITION, Precondition
from mirabel.security.credentials import (
    OPERATOR_NAME,
    AuthenticationError,
    Identity,
    Role,
    compute_key_id,
    issue_credential,
    verify_authorization,
)

GENERATIONS_PREFIX = "v1/generations/"
# By key id: 1 if that key of the secret no longer signs for the operator or a replica.
SUPERSEDED_KEYS_PREFIX = f"{GENERATIONS_PREFIX}secret/"
REFRESH_PERIOD_S = 1.0
CACHE_AGE_MAX_S = 5.0  # long enough for an election
READ_INTERVAL_MIN_S = 0.02  # bounds the load on the store when many requests need a read
# Release 0.1.0 drew generations at random up to this value, so those have no order.
UNORDERED_GENERATION_MAX = 2**48
_NO_QUORUM_MESSAGE = "cannot read credential revocations without a quorum"


class InvalidGenerationError(AuthenticationError):
    """The fleet's secret signed the credential, but its generation is not the valid one."""

    def __init__(self, identity: Identity) -> None:
        super().__init__(f"the credential of {identity.name} was revoked or replaced")
        self.identity = identity


class AccessControl:
    def __init__(self, secret: bytes, store: MetadataStore, is_restored: bool = False) -> None:
        """With `is_restored`, the generations are incomplete until the store has a head."""
        self._awaits_head = is_restored
        self._secret = secret
        self._keys = {SUPERSEDED_KEYS_PREFIX + compute_key_id(key): key for key in secret.split()}
        self._store = store
        self._generations: dict[str, int] = {}
        self.changed_box_ids: list[str] = []  # it only grows, so a reader can keep its position
        self._revision = 0
        self._loaded_at_s: float | None = None  # when the last successful read began
        self._has_read_failed = False
        self._read_lock = asyncio.Lock()
        self._next_read_time_s = 0.0
        self._pending_read: asyncio.Task[bool] | None = None

    async def authenticate(self, header: str | None, *roles: Role) -> Identity:
        """Check an `Authorization` header against the cached generations.

        The cache is up to `REFRESH_PERIOD_S` old, or `CACHE_AGE_MAX_S` without a quorum, so call
        `confirm` before a change. An older cache, or a generation that differs, causes a read.
        """
        identity = verify_authorization(self._secret, header, *roles)
        await self.check_cache()
        await self.check_identity(identity)
        return identity

    def check_signing_key(self, header: str | None) -> None:
        """Raise if a superseded key has signed an operator's or a replica's credential.

        The key with which this replica signs is never refused, whatever a backup has recorded.
        """
        for name, key in list(self._keys.items())[1:]:
            if self._generations.get(name) and _is_command_credential(key, header):
                raise AuthenticationError(
                    "the credential was signed with a key that `rotate operator` has superseded"
                )

    async def supersede_keys(self) -> None:
        """Leave commands to the key with which this replica signs. Every replica must sign so."""
        for index, name in enumerate(self._keys):
            value = b"%d" % (index > 0)
            while (entry := await self._store.read_key(name) or Entry(b"0", 0)).value != value:
                await self._store.swap_entries({name: Entry(value, entry.revision)})
        await self.refresh_cache()

    async def check_cache(self) -> float:
        """Return for how much longer the cached generations may be used, or raise."""
        if self._loaded_at_s is None:
            raise MetadataUnavailableError("this replica has not read the revocations yet")
        loop = asyncio.get_running_loop()
        if loop.time() - self._loaded_at_s > CACHE_AGE_MAX_S:
            if self._has_read_failed:  # waiting for a read would delay a failover
                raise MetadataUnavailableError(_NO_QUORUM_MESSAGE)
            await self.refresh_cache()
        return max(self._loaded_at_s + CACHE_AGE_MAX_S - loop.time(), 0.0)

    async def confirm(self, identity: Identity) -> None:
        """Check linearizably that `identity` is not revoked. Concurrent calls share one read."""
        await self.refresh_cache()
        if not self.is_valid(identity):
            raise InvalidGenerationError(identity)

    async def check_identity(self, identity: Identity) -> None:
        """Raise if `identity` is known to be revoked. It reads only if the cache disagrees."""
        if not self.is_valid(identity):
            await self.confirm(identity)

    async def authorize_writes(self, identity: Identity) -> None:
        """Confirm `identity` now, and again with each write that the current task commits."""
        await self.confirm(identity)
        confirm_operator.set(functools.partial(self.confirm, identity))

    async def read_revision(self, name: str, role: Role) -> int:
        """Return a number that changes whenever `name` is enrolled or revoked."""
        entry = await self._store.read_key(get_generation_key(role, name))
        return entry.revision if entry else 0

    async def enroll(
        self, name: str, role: Role, precondition: Precondition = NO_PRECONDITION
    ) -> str:
        """Return a credential that replaces every earlier one. `BoxCommands` enrolls a box."""
        key = get_generation_key(role, name)
        while True:
            entry = await self._store.read_key(key)
            revision, stored = (entry.revision, int(entry.value)) if entry else (0, 0)
            generation = self.plan_generation("enroll", stored, revision, precondition)
            credential = issue_credential(self._secret, Identity(role, name, generation))
            changes = {key: Entry(b"%d" % generation, revision)}
            if generation == stored or await swap_if_authorized(self._store, changes):
                if role == "operator":
                    await FenceWriter(self._store, OPERATOR_FENCE_KEYS).advance_fences()
                await self.refresh_cache()
                return credential

    async def cancel_commands(self, name: str, role: Role) -> int:
        """Make every delayed command for `name` fail its precondition. Return the generation."""
        key = get_generation_key(role, name)
        while True:
            entry = await self._store.read_key(key) or Entry(b"0", 0)
            if await swap_if_authorized(self._store, {key: entry}):
                return int(entry.value)

    def plan_generation(
        self,
        action: Literal["enroll", "revoke"],
        stored_generation: int,
        revision: int,
        precondition: Precondition,
    ) -> int:
        """Return the next generation, or `stored_generation` if an earlier attempt wrote it."""
        command_id = precondition.command_id
        message = f"{action} {secrets.token_hex() if command_id is None else command_id}".encode()
        hashes: list[int] = [
            int.from_bytes(hmac.digest(key, message, "sha256")) % 2**COMMAND_ID_BITS
            for key in self._secret.split()
        ]
        is_repeat = stored_generation % 2**COMMAND_ID_BITS in hashes
        if not precondition.check_revision(revision, command_id if is_repeat else None):
            return stored_generation
        return compute_next_generation(stored_generation, hashes[0])

    async def refresh_periodically(self) -> None:
        """Keep the cache fresh until cancelled."""
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                await self.refresh_cache()
            await asyncio.sleep(0 if self._has_read_failed else REFRESH_PERIOD_S)

    async def refresh_cache(self) -> None:
        """Update the cache from a read that starts after this call."""
        if self._pending_read is None:
            self._pending_read = asyncio.create_task(self._read_changes())
        self._has_read_failed = not await asyncio.shield(self._pending_read)
        if self._has_read_failed:
            raise MetadataUnavailableError(_NO_QUORUM_MESSAGE)

    async def _read_changes(self) -> bool:
        async with self._read_lock:
            loop = asyncio.get_running_loop()
            await asyncio.sleep(max(0.0, self._next_read_time_s - loop.time()))
            started_s = loop.time()
            self._next_read_time_s = started_s + READ_INTERVAL_MIN_S
            # A caller that arrives from now on needs a later read than this one.
            self._pending_read = None
            try:
                if self._awaits_head and await self._store.read_key(HEAD_KEY) is None:
                    return False
                self._awaits_head = False
                entries = await self._store.read_prefix(GENERATIONS_PREFIX, self._revision)
            except MetadataUnavailableError:
                return False
            for key, entry in entries.items():
                self._generations[key] = int(entry.value)
                if key.startswith(prefix := get_generation_key("box", "")):
                    self.changed_box_ids.append(key.removeprefix(prefix))
                self._revision = max(self._revision, entry.revision)
            self._loaded_at_s = started_s
            return True

    def get_box_generation(self, box_id: str) -> int:
        return self._generations.get(get_generation_key("box", box_id), 0)

    def is_valid(self, identity: Identity) -> bool:
        key = get_generation_key(identity.role, identity.name)
        # Only a thief of the secret has another operator, which `rotate operator` would not end.
        is_forged = identity.role == "operator" and identity.name != OPERATOR_NAME
        return identity.generation == self._generations.get(key, 0) and not is_forged


def _is_command_credential(key: bytes, header: str | None) -> bool:
    try:
        return verify_authorization(key, header).role in ("operator", "replica")
    except AuthenticationError:
        return False


def compute_next_generation(generation: int, command_hash: int = 0) -> int:
    """With the default `command_hash`, no command has issued a credential for the result."""
    change_count = (max(generation, UNORDERED_GENERATION_MAX) >> COMMAND_ID_BITS) + 1
    return change_count << COMMAND_ID_BITS | command_hash


def get_generation_key(role: Role, name: str) -> str:
    """Gateways share the boxes' names, so the same command revokes either, also after a restore."""
    return f"{GENERATIONS_PREFIX}{'box' if role == 'gateway' else role}/{name}"
