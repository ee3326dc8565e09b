"""The operator's endpoints about the fleet as a whole, and the health check."""

import asyncio
import heapq

import msgspec
from aiohttp import web

from mirabel.common.structs import NonNegativeInt, PositiveInt
from mirabel.coordinator.api.privacy_routes import list_privacy_warnings
from mirabel.coordinator.api.replies import (
    RequestError,
    create_json_reply,
    parse_parameter,
    parse_precondition,
)
from mirabel.coordinator.fleet.mismatches import LISTED_ID_COUNT_MAX, format_ids
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.monitoring.box_states import count_states
from mirabel.coordinator.node import Node
from mirabel.coordinator.replication.witness import remove_witness_id
from mirabel.coordinator.rounds.closing_rule import BACKLOG_DURATION_MIN_S
from mirabel.wire.boxes import Health
from mirabel.wire.operator import ReplicaStatus

MANIFEST_PAGE_BYTES = 4 << 20  # a page ends with the manifest that reaches this size
STATUS_AUTHENTICATION_TIMEOUT_S = 1.0


class OperatorRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._replica = node.replica

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/livez", self._get_liveness),
            web.get("/readyz", self._get_readiness),
            web.get("/v1/health", self._get_health),
            web.get("/v1/status", self._get_status),
            web.get("/v1/manifests", self._get_manifests),
            web.get(
                "/v1/admin/{action:freeze|resume|publish|promote|gate-data}",
                self._get_fleet_revision,
            ),
            web.get("/v1/admin/rollback/{version}", self._get_fleet_revision),
            web.get("/v1/admin/rollout/{action:advance|abort}", self._get_fleet_revision),
            web.get("/v1/admin/small-steps/{value:on|off}", self._get_fleet_revision),
            web.post("/v1/admin/{action:freeze|resume}", self._post_freeze_or_resume),
        ]

    async def _get_liveness(self, _: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _get_readiness(self, _: web.Request) -> web.Response:
        reason = remove_witness_id(self._node.waiting_reason)
        if self._node.prefers_peer():
            reason = "its disk is faulty, and another replica takes uploads"
        if reason:
            raise RequestError(503, "unavailable", f"{self._node.config.id} is not ready: {reason}")
        return web.Response(text="ok\n")

    async def _get_health(self, _: web.Request) -> web.Response:
        status = self._node.get_status()
        if reason := remove_witness_id(status.blocked_reason):
            raise RequestError(503, "rounds_blocked", f"no round can commit: {reason}")
        if reason := remove_witness_id(status.waiting_reason):
            raise RequestError(503, "unavailable", f"{status.id} is not ready: {reason}")
        if status.fault:
            raise RequestError(503, "replica_fault", f"{status.id}: {status.fault}")
        # An upload that waits in a silent gateway should reconnect.
        pool = self._node.port.pool
        is_busy = self._node.ingest.has_backlog or pool.get_lag_s() > BACKLOG_DURATION_MIN_S
        return create_json_reply(Health(has_upload_backlog=is_busy and not pool.has_silent_process))

    async def _get_status(self, request: web.Request) -> web.Response:
        # The status matters most without a quorum. This error follows the signature check.
        try:
            async with asyncio.timeout(STATUS_AUTHENTICATION_TIMEOUT_S):
                await self._node.authenticate(request, "operator")
        except (MetadataUnavailableError, TimeoutError):
            return create_json_reply(self._get_restricted_status())
        box_counts = self._node.monitor.count_boxes_by_version()
        telemetry = self._node.monitor.telemetry
        lacks_floor = telemetry.has_reported & ~telemetry.statuses["has_version_floor"]
        box_ids = telemetry.box_ids[lacks_floor].tolist()
        status = self._node.get_status()
        status = msgspec.structs.replace(
            status,
            warnings=(*status.warnings, *self._list_operator_warnings()),
            box_counts_by_version=box_counts,
            box_counts_by_state={**count_states(self._node.monitor.classify_boxes())},
            gateways=self._node.gateways.list_statuses(),
            live_errors=tuple(self._node.monitor.compare_variants()),
            canary=self._node.monitor.canary.status,
            box_count_without_record=len(box_ids),
            box_ids_without_record=tuple(heapq.nsmallest(LISTED_ID_COUNT_MAX, box_ids)),
        )
        return create_json_reply(status)

    def _list_operator_warnings(self) -> list[str]:
        monitor = self._node.monitor
        warnings = list_privacy_warnings(self._node)
        warnings += monitor.live_errors.list_warnings(monitor.known_task_names)
        entries = self._node.registry.entries
        if box_ids := [box_id for box_id, entry in entries.items() if entry.is_state_unknown]:
            warnings.append(
                "a restore kept the credential that release 0.3.0 or older recorded, but not "
                f"whether the box is revoked; repeat `revoke` or `enroll`: {format_ids(box_ids)}"
            )
        return warnings

    def _get_restricted_status(self) -> ReplicaStatus:
        """Return what a credential that may have been revoked is allowed to read."""
        status = msgspec.structs.replace(self._node.get_status(), warnings=())  # they name boxes
        if self._node.has_public_monitoring:
            return status
        return msgspec.structs.replace(status, fleet=None, task_weights=None, stored_models=())

    async def _get_manifests(self, request: web.Request) -> web.Response:
        await self._node.authenticate(request, "operator")
        query = request.query
        after_round = parse_parameter("after", query.get("after", "0"), NonNegativeInt)
        limit = parse_parameter("limit", query.get("limit", "1000"), PositiveInt)
        since_s = parse_parameter("since", query["since"], float) if "since" in query else None
        self._node.check_ready()
        head, _ = await self._replica.head_store.read_existing_head()
        if "newest" in query:
            count = parse_parameter("newest", query["newest"], PositiveInt)
            after_round = await self._replica.history.find_round_before_newest(head, count)
        page: list[msgspec.Raw] = []
        size = 0
        async for content in self._replica.history.iterate_manifests(head, after_round, since_s):
            page.append(msgspec.Raw(content))
            size += len(content)
            if len(page) == limit or size >= MANIFEST_PAGE_BYTES:
                break
        return create_json_reply(page)

    async def _get_fleet_revision(self, request: web.Request) -> web.Response:
        await self._node.authenticate(request, "operator")
        head, _ = await self._replica.head_store.read_existing_head()
        return create_json_reply(head.command_count)

    async def _post_freeze_or_resume(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        frozen = request.match_info["action"] == "freeze"
        await self._replica.operations.set_frozen(frozen, parse_precondition(request))
        return create_json_reply(self._node.get_fleet_state())
