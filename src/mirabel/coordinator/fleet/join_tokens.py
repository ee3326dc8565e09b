"""The join tokens in the metadata store, which has only the hash of each secret."""

import time
from collections.abc import Callable
from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace

from mirabel.common.structs import Message
from mirabel.coordinator.config import TlsSettings
from mirabel.coordinator.metadata import Entry, MetadataStore
from mirabel.coordinator.protocol.fences import swap_if_authorized
from mirabel.security.certificates import list_key_ids
from mirabel.wire.joins import TokenState

TOKENS_PREFIX = "v1/join-tokens/"


class Authorities(NamedTuple):
    ids: tuple[str, ...]  # from `read_authority_ids`
    is_later: bool  # the first one began to sign after every token of release 0.5.0 was created


class StoredToken(Message, frozen=True, kw_only=True):
    secret_hash: str
    remaining_uses: int
    expires_at_s: float  # Unix time
    tags: dict[str, str]  # for each box that joins
    accepts_small_steps: bool
    restored_version: int  # of the last restore before it was created or renewed
    is_revoked: bool = False
    renewal_count: int = 0  # the revision for a `Precondition`, which no join changes
    last_command_id: int | None = None
    # Of the last restore before its last revocation, which listed only the boxes in that store.
    revoked_restored_version: int = 0
    authority_ids: tuple[str, ...] = ()  # that the fleet trusted at its creation; empty in 0.5.0

    def mark_revoked(self, restored_version: int) -> Self:
        """A repeated revocation counts, since the earlier one may have listed no boxes."""
        version = max(self.revoked_restored_version, restored_version)
        return replace(self, is_revoked=True, revoked_restored_version=version)

    def has_ended(self, authorities: Authorities) -> bool:
        """It ends when a later authority signs."""
        is_checked = bool(authorities.ids and (self.authority_ids or authorities.is_later))
        return self.is_revoked or (is_checked and authorities.ids[0] not in self.authority_ids)

    def get_state(self, restored_version: int, authorities: Authorities) -> TokenState:
        if self.has_ended(authorities):
            return "revoked"
        if not self.remaining_uses:
            return "exhausted"
        if time.time() >= self.expires_at_s:
            return "expired"
        return "valid" if self.restored_version == restored_version else "suspended"


def read_authority_ids(tls: TlsSettings | None) -> tuple[str, ...]:
    """Return the authorities that a replica trusts. The first has signed its certificate."""
    if tls is None:
        return ()
    return list_key_ids(tls.ca_file.read_bytes(), tls.certificate_file.read_bytes())


def decode_token(content: bytes) -> StoredToken:
    return msgspec.json.decode(content, type=StoredToken)


async def read_token(store: MetadataStore, token_id: str) -> tuple[StoredToken | None, int]:
    """Also return the key's revision."""
    entry = await store.read_key(TOKENS_PREFIX + token_id)
    return (decode_token(entry.value), entry.revision) if entry else (None, 0)


async def change_token(
    store: MetadataStore, token_id: str, plan_change: Callable[[StoredToken | None], StoredToken]
) -> StoredToken:
    while True:
        old, revision = await read_token(store, token_id)
        entry = Entry(msgspec.json.encode(new := plan_change(old)), revision)
        if new == old or await swap_if_authorized(store, {TOKENS_PREFIX + token_id: entry}):
            return new
