"""The endpoints for backups and for replacing the operator's credential.

GET  /v1/backup                               BackupIndex
GET  /v1/backup/{round}/{digest}/{kind}       one blob of its catalog
POST /v1/replica/operator-credential          the operator's new credential, as text

A halted replica answers them, since the fleet continues from its own backup.
"""

import logging
import time

import msgspec
from aiohttp import web

from mirabel.coordinator.access import GENERATIONS_PREFIX
from mirabel.coordinator.api.replies import create_json_reply, parse_precondition
from mirabel.coordinator.backup import BackupIndex
from mirabel.coordinator.node import Node
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.security.credentials import OPERATOR_NAME

logger = logging.getLogger(__name__)


class MaintenanceRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/backup", self._get_index),
            web.get("/v1/backup/{round}/{digest}/{kind}", self._get_blob, allow_head=False),
            web.get("/v1/replica/operator-credential", self._get_operator_revision),
            web.post("/v1/replica/operator-credential", self._post_operator_credential),
        ]

    async def _get_index(self, request: web.Request) -> web.Response:
        node = self._node
        await node.access.confirm(
            await self._node.admit_request(request, "operator", allows_halt=True)
        )
        head, _ = await node.replica.head_store.read_existing_head()
        entries = await node.membership.store.read_prefix(GENERATIONS_PREFIX)
        await node.registry.refresh_cache()
        index = BackupIndex(
            fleet_id=node.config.fleet.fleet_id,
            model=node.config.fleet.model,
            head=head,
            catalog=await node.replica.archive.read_catalog(head),
            generations={key: int(entry.value) for key, entry in entries.items()},
            boxes=node.registry.entries,
            created_at_s=time.time(),
        )
        return create_json_reply(index)

    async def _get_blob(self, request: web.Request) -> web.StreamResponse:
        await self._node.admit_request(request, "operator", allows_halt=True)
        fields = [request.match_info[name] for name in ("round", "digest", "kind")]
        key = msgspec.convert(fields, BlobKey, strict=False)
        content = await self._node.replica.archive.read_uncached_blob(key)
        return await self._node.frontend.transfers.send_content(request, key.digest, content)

    async def _get_operator_revision(self, request: web.Request) -> web.Response:
        await self._node.admit_request(request, "replica", allows_halt=True)
        return create_json_reply(await self._node.access.read_revision(OPERATOR_NAME, "operator"))

    async def _post_operator_credential(self, request: web.Request) -> web.Response:
        """This takes a replica's credential, so that a lost reply cannot lock the operator out."""
        await self._node.admit_request(request, "replica", allows_halt=True)
        precondition = parse_precondition(request)
        credential = await self._node.access.enroll(OPERATOR_NAME, "operator", precondition)
        logger.warning("operator_credential_replaced")
        return web.Response(text=credential)
