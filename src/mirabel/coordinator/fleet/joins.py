"""Admits a box that enrolls itself.

One transaction takes a use of the token, and writes the box's generation and its entry. So a crash
or a concurrent join can neither exceed the limit nor waste a use.
"""

import asyncio
import hmac
import logging
import re
import secrets
from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from mirabel.common.files import compute_digest
from mirabel.common.structs import Message
from mirabel.coordinator.api.replies import RequestError
from mirabel.coordinator.fleet.access import compute_next_generation
from mirabel.coordinator.fleet.box_commands import BoxCommands
from mirabel.coordinator.fleet.join_tokens import (
    TOKENS_PREFIX,
    Authorities,
    StoredToken,
    read_authority_ids,
    read_token,
)
from mirabel.coordinator.fleet.registry import BoxEntry, JoinRecord
from mirabel.coordinator.metadata import Entry
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.rounds.commands import COMMAND_ID_BITS
from mirabel.security.attestations import AttestationSigner
from mirabel.security.certificates import has_rotated_issuer
from mirabel.security.credentials import AuthenticationError, Identity, issue_credential
from mirabel.security.join_tokens import hash_key
from mirabel.wire.joins import JoinReply, JoinRequest

logger = logging.getLogger(__name__)

QUEUE_TIMEOUT_S = 10.0
_NODE_ID_PATTERN = re.compile(r"(?:coordinator|gateway)-[0-9]+|box-([0-9]{4,})")


class _Certificate(Message, frozen=True):
    box_id: str
    record: JoinRecord
    tags: dict[str, str]
    restored_version: int


class JoinService:
    def __init__(self, node: Node, has_small_steps: Callable[[], Awaitable[bool]]) -> None:
        self._node = node
        self._has_small_steps = has_small_steps
        self._store, self._restored_version = node.membership.store, node.config.restored_version
        self._commands = BoxCommands(self._store, node.access, node.registry)
        tls = node.config.tls
        self._ca_pem = tls.ca_file.read_text(encoding="utf-8-sig") if tls else None
        signer = tls and AttestationSigner.load(tls.certificate_file, tls.key_file)
        claims = compute_digest((self._ca_pem or "").encode()).encode()
        self._attestation = signer.sign_claims("authorities", claims) if signer else b""
        is_rotated = tls and has_rotated_issuer(tls.certificate_file.read_bytes())
        self.authorities = Authorities(read_authority_ids(tls), bool(signer or is_rotated))
        # Joins conflict on their token's key. This also bounds what strangers ask of the store.
        self._lock = asyncio.Lock()

    async def join_box(self, request: JoinRequest, key: str) -> JoinReply:
        """The repeat of a join, which every boot makes, is answered from the caches."""
        node, box_id, key_hash = self._node, request.box_id, hash_key(key)
        await node.access.check_cache()
        entry = node.registry.entries.get(box_id, BoxEntry())
        generation = node.access.get_box_generation(box_id)
        if not (record := _match_record(entry.join, key_hash, generation)):
            try:
                async with asyncio.timeout(QUEUE_TIMEOUT_S):
                    await self._lock.acquire()
            except TimeoutError:
                raise UnavailableError("too many boxes are joining; try again") from None
            try:
                record, entry = await self._write_join(request, key_hash)
            finally:
                self._lock.release()
        certificate = _Certificate(box_id, record, entry.tags, self._restored_version)
        claims = msgspec.json.encode(certificate).decode()
        return JoinReply(
            issue_credential(node.secret, Identity("box", box_id, record.generation)),
            f"{_compute_signature(node.secret.split()[0], claims)}.{claims}",
            self._ca_pem,
            self._attestation,
        )

    async def _write_join(self, request: JoinRequest, key_hash: str) -> tuple[JoinRecord, BoxEntry]:
        box_id, certificate = request.box_id, self._verify_certificate(request, key_hash)
        while True:
            entries = await self._commands.read_entries(box_id)
            (generation_key, stored_generation), (entry_key, stored_entry) = entries.items()
            generation = int(stored_generation.value)
            entry = msgspec.json.decode(stored_entry.value, type=BoxEntry)
            if record := _match_record(entry.join, key_hash, generation):
                return record, entry
            is_new, changes = not (generation or stored_entry.revision), {}
            if certificate and self._was_join_lost(certificate, entry, generation):
                await self._check_lost_join(certificate)
                record = certificate.record
                tags = certificate.tags | ({} if entry.join else entry.tags)
            else:
                try:
                    token_id, token, revision = await self._read_valid_token(request)
                except RequestError:
                    # An earlier attempt may have just taken the last use, on another replica.
                    if await self._commands.read_entries(box_id) != entries:
                        continue
                    raise
                self._check_unused_id(box_id, is_new)
                generation = compute_next_generation(0, secrets.randbits(COMMAND_ID_BITS))
                record, tags = (
                    JoinRecord(token_id, key_hash, generation, self._restored_version),
                    token.tags,
                )
                token = replace(token, remaining_uses=token.remaining_uses - 1)
                changes[TOKENS_PREFIX + token_id] = Entry(msgspec.json.encode(token), revision)
            entry = BoxEntry(tags=tags, restored_version=self._restored_version, join=record)
            changes[generation_key] = Entry(b"%d" % record.generation, stored_generation.revision)
            changes[entry_key] = Entry(msgspec.json.encode(entry), stored_entry.revision)
            if await self._store.swap_entries(changes):
                logger.info("box_joined", extra={"box_id": box_id, "token_id": record.token_id})
                return record, entry

    def _was_join_lost(self, certificate: _Certificate, entry: BoxEntry, generation: int) -> bool:
        """Return whether a restore has lost the certificate's join. Nothing else gives it a say."""
        record = certificate.record
        if certificate.restored_version >= self._restored_version or not record.generation:
            return False
        if entry.join is None:
            is_restored = entry.restored_version < self._restored_version
            return generation == 0 or (generation == record.generation and is_restored)
        # Another box took the id while it was free, and the earlier join wins.
        is_earlier = record.restored_version < entry.join.restored_version
        return is_earlier and entry.join.generation == generation

    async def _check_lost_join(self, certificate: _Certificate) -> None:
        """The operator who revoked its token after the restore could not see this box."""
        token_id = certificate.record.token_id
        token, _ = await read_token(self._store, token_id)
        if token and token.revoked_restored_version > certificate.restored_version:
            message = (
                f"join token {token_id} was revoked after a restore had lost the join of "
                f"{certificate.box_id}; only `mirabel enroll` admits that box again"
            )
            raise RequestError(403, "revoked", message)

    async def _read_valid_token(self, request: JoinRequest) -> tuple[str, StoredToken, int]:
        if request.token_id is None or request.token_secret is None:
            raise AuthenticationError(
                f"the fleet has no valid join of {request.box_id} with this key: the box was "
                "revoked, `mirabel enroll` replaced its credential, or this is another fleet"
            )
        token, revision = await read_token(self._store, request.token_id)
        if not (token and hmac.compare_digest(token.secret_hash, hash_key(request.token_secret))):
            raise AuthenticationError(f"the fleet has no join token {request.token_id}")
        if (state := token.get_state(self._restored_version, self.authorities)) != "valid":
            remedy = "; see `mirabel join-token --renew`" * (state != "revoked")
            raise RequestError(403, state, f"join token {request.token_id} is {state}{remedy}")
        if not token.accepts_small_steps and await self._has_small_steps():
            message = (
                "the fleet has shared steps of one or two boxes, so a join needs a token that was "
                "created or renewed with --accept-small-steps"
            )
            raise RequestError(403, "small_steps", message)
        return request.token_id, token, revision

    def _check_unused_id(self, box_id: str, is_new: bool) -> None:
        """The store has no record of the credentials that `init`, `up` or `add-gateway` wrote."""
        reason, count = None, self._node.config.initial_box_count
        match = _NODE_ID_PATTERN.fullmatch(box_id)
        if not is_new or self._node.monitor.get_last_report(box_id):
            reason = "is already enrolled or revoked; only `mirabel enroll` replaces its credential"
        elif match and match[1] is None:
            reason = "is reserved for a coordinator or a gateway; choose another id"
        elif match and count is None:
            reason = (
                "may have been enrolled when the fleet was created; choose an id that is not "
                "box-NUMBER, or set initial_box_count in each replica's config.toml"
            )
        elif match and count is not None and int(match[1]) < count:
            reason = "was enrolled when the fleet was created; choose another id"
        if reason:
            raise RequestError(409, "id_taken", f"{box_id} {reason}")

    def _verify_certificate(self, request: JoinRequest, key_hash: str) -> _Certificate | None:
        signature, _, claims = (request.certificate or "").partition(".")
        for key in self._node.secret.split():
            if hmac.compare_digest(signature.encode(), _compute_signature(key, claims).encode()):
                certificate = msgspec.json.decode(claims, type=_Certificate)
                if (certificate.box_id, certificate.record.key_hash) == (request.box_id, key_hash):
                    return certificate
        return None


def _match_record(record: JoinRecord | None, key_hash: str, generation: int) -> JoinRecord | None:
    """`enroll` and `revoke` change the generation, after which the box's key is worthless."""
    is_match = record is not None and (record.key_hash, record.generation) == (key_hash, generation)
    return record if is_match else None


def _compute_signature(key: bytes, claims: str) -> str:
    # No credential starts with this prefix, so neither signature can pass for the other.
    return hmac.digest(key, f"joined1.{claims}".encode(), "sha256").hex()
