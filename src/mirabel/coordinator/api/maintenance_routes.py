"""The endpoints for backups and for replacing the operator's credential.

GET  /v1/backup                               BackupIndex
GET  /v1/backup/{round}/{digest}/{kind}       one blob of its catalog
POST /v1/replica/backup                       UnconfirmedIndex, which needs no quorum
GET  /v1/replica/backup/{round}/{digest}/{kind}   one blob of its catalog
POST /v1/replica/operator-credential          the operator's new credential, as text
GET  /v1/replica/keys                         DeployedKeys

A halted replica answers them, since the fleet continues from its own backup.
"""

import asyncio
import logging
import time

import msgspec
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from mirabel.common.files import compute_digest
from mirabel.coordinator.api.replies import create_json_reply, parse_precondition
from mirabel.coordinator.api.revocation_sync import RevocationSync
from mirabel.coordinator.fleet.access import GENERATIONS_PREFIX
from mirabel.coordinator.fleet.join_tokens import TOKENS_PREFIX, decode_token, read_authority_ids
from mirabel.coordinator.fleet.registry import REGISTRY_PREFIX, BoxEntry
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError
from mirabel.coordinator.monitoring.last_reports import encode_last_reports
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import HEAD_KEY, Catalog, Head
from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.coordinator.storage.backup import (
    SAVED_KEYS_PREFIX,
    UNCONFIRMED_BACKUP_PATH,
    BackupIndex,
    UnconfirmedIndex,
)
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.security.credentials import OPERATOR_NAME, compute_key_id, verify_authorization
from mirabel.wire.operator import KEYS_PATH, DeployedKeys

logger = logging.getLogger(__name__)


class MaintenanceRoutes:
    def __init__(self, node: Node, revocations: RevocationSync) -> None:
        self._node = node
        self._revocations = revocations
        secret_ids = tuple(map(compute_key_id, node.secret.split()))
        self._keys = DeployedKeys(secret_ids, read_authority_ids(node.config.tls))

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/backup", self._get_index),
            web.get("/v1/backup/{round}/{digest}/{kind}", self._get_blob, allow_head=False),
            web.post(UNCONFIRMED_BACKUP_PATH, self._post_unconfirmed_index),
            web.get(
                UNCONFIRMED_BACKUP_PATH + "/{round}/{digest}/{kind}",
                self._get_unconfirmed_blob,
                allow_head=False,
            ),
            web.get(KEYS_PATH, self._get_keys),
            web.post(KEYS_PATH + "/{name}", self._post_command_key),
            web.get("/v1/replica/operator-credential", self._get_operator_revision),
            web.post("/v1/replica/operator-credential", self._post_operator_credential),
        ]

    async def _get_index(self, request: web.Request) -> web.Response:
        node = self._node
        await node.access.confirm(
            await self._node.admit_request(request, "operator", allows_halt=True)
        )
        head, _ = await node.replica.head_store.read_existing_head()
        # One read, because a command changes a box's generation and its entry together.
        entries = await node.membership.store.read_prefix(SAVED_KEYS_PREFIX)
        catalog = await node.replica.archive.read_catalog(head)
        return create_json_reply(await self._create_index(head, catalog, entries))

    async def _post_unconfirmed_index(self, request: web.Request) -> web.Response:
        """Without a quorum an operator's credential may be revoked, so this takes a replica's."""
        node = self._node
        verify_authorization(node.secret, request.headers.get(hdrs.AUTHORIZATION), "replica")
        entries = await node.membership.read_unconfirmed_entries()
        if HEAD_KEY not in entries:
            raise MetadataUnavailableError(f"{node.config.id} has no committed version")
        head = msgspec.json.decode(entries[HEAD_KEY].value, type=Head)
        index = await self._create_index(head, await self._read_any_catalog(head), entries)
        return create_json_reply(UnconfirmedIndex(index.fleet_revision[1], index))

    async def _read_any_catalog(self, head: Head) -> Catalog:
        """If the head's has not arrived, return the oldest here: a later one may be uncommitted."""
        replica = self._node.replica
        try:
            return await replica.archive.read_catalog(head)
        except UnavailableError:
            keys = [key for key in replica.blobs.list_keys() if key.kind == "catalog"]
            for key in sorted(keys, key=lambda item: item.round):
                if content := await replica.archive.try_read_blob(key):
                    return msgspec.json.decode(content, type=Catalog)
            raise

    async def _create_index(
        self, head: Head, catalog: Catalog, entries: dict[str, Entry]
    ) -> BackupIndex:
        node = self._node
        revision = max((entry.revision for entry in entries.values()), default=0)
        index = BackupIndex(
            fleet_id=node.config.fleet.fleet_id,
            model=node.config.fleet.model,
            head=head,
            catalog=catalog,
            generations={
                key: int(entry.value)
                for key, entry in entries.items()
                if key.startswith(GENERATIONS_PREFIX)
            },
            boxes={
                key.removeprefix(REGISTRY_PREFIX): msgspec.json.decode(entry.value, type=BoxEntry)
                for key, entry in entries.items()
                if key.startswith(REGISTRY_PREFIX)
            },
            join_tokens={
                key: decode_token(entry.value)
                for key, entry in entries.items()
                if key.startswith(TOKENS_PREFIX)
            },
            fleet_revision=(node.config.restored_version, revision),
            created_at_s=time.time(),
            keys=self._keys,
        )
        last_reports = encode_last_reports(node.monitor, msgspec.json.encode(index))
        return msgspec.structs.replace(index, last_reports=last_reports)

    async def _get_blob(self, request: web.Request) -> web.StreamResponse:
        await self._node.admit_request(request, "operator", allows_halt=True)
        return await self._send_blob(request)

    async def _get_unconfirmed_blob(self, request: web.Request) -> web.StreamResponse:
        verify_authorization(self._node.secret, request.headers.get(hdrs.AUTHORIZATION), "replica")
        return await self._send_blob(request)

    async def _send_blob(self, request: web.Request) -> web.StreamResponse:
        fields = [request.match_info[name] for name in ("round", "digest", "kind")]
        key = msgspec.convert(fields, BlobKey, strict=False)
        try:
            content = await self._node.replica.archive.read_uncached_blob(key)
        except UnavailableError:
            content = self._node.aggregator.initial_model  # a further copy of version 1
            if await asyncio.to_thread(compute_digest, content) != key.digest:
                raise
        return await self._node.port.transfers.send_content(request, key.digest, content)

    async def _get_keys(self, request: web.Request) -> web.Response:
        verify_authorization(self._node.secret, request.headers.get(hdrs.AUTHORIZATION), "replica")
        return create_json_reply(self._keys)

    async def _post_command_key(self, request: web.Request) -> web.Response:
        await self._node.admit_request(request, "replica", allows_halt=True)
        if request.match_info["name"] != self._keys.secret_ids[0]:
            raise CommandRefusedError(f"{self._node.config.id} signs with another key")
        await self._node.access.supersede_keys()
        logger.warning("keys_superseded", extra={"key_ids": self._keys.secret_ids[1:]})
        return web.Response(status=204)

    @web.middleware
    async def refuse_superseded_keys(
        self, request: web.Request, handler: Handler
    ) -> web.StreamResponse:
        self._node.access.check_signing_key(request.headers.get(hdrs.AUTHORIZATION))
        return await handler(request)

    async def _get_operator_revision(self, request: web.Request) -> web.Response:
        await self._node.admit_request(request, "replica", allows_halt=True)
        return create_json_reply(await self._node.access.read_revision(OPERATOR_NAME, "operator"))

    async def _post_operator_credential(self, request: web.Request) -> web.Response:
        """This takes a replica's credential, so that a lost reply cannot lock the operator out."""
        await self._node.admit_request(request, "replica", allows_halt=True)
        precondition = parse_precondition(request)
        credential = await self._node.access.enroll(OPERATOR_NAME, "operator", precondition)
        logger.warning("operator_credential_replaced")
        await self._revocations.wait_for_peers()
        return web.Response(text=credential)
