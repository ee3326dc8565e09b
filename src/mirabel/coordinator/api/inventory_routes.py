"""The operator's endpoints about boxes: the list, credentials, tags and missed rounds."""

import asyncio
import contextlib
import logging
from datetime import UTC, datetime

import msgspec
import numpy as np
from aiohttp import hdrs, web

from mirabel.common.structs import Identifier, NonNegativeInt, PositiveInt
from mirabel.coordinator.api.change_checks import check_canary_tags
from mirabel.coordinator.api.peer_client import encode_frame_header
from mirabel.coordinator.api.replies import (
    RequestError,
    create_command_reply,
    create_json_reply,
    parse_parameter,
    parse_precondition,
)
from mirabel.coordinator.api.revocation_sync import RevocationSync
from mirabel.coordinator.fleet.box_commands import BoxCommands
from mirabel.coordinator.fleet.explanation import (
    Absences,
    describe_later_report,
    describe_unnamed_box,
    explain_decided_round,
    find_corrections,
)
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.monitoring.box_states import BOX_STATES, count_box_cameras, summarize_boxes
from mirabel.coordinator.monitoring.last_reports import (
    LAST_REPORTS_PATH,
    encode_figures,
    list_reports,
)
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.records import Head
from mirabel.coordinator.transport.transfers import abort_on_error
from mirabel.security.credentials import (
    VIEWER_NAME,
    Identity,
    Role,
    issue_credential,
    verify_authorization,
)
from mirabel.wire.boxes import CameraState
from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import (
    BoxExplanation,
    BoxState,
    BoxSummary,
    Enrollment,
    parse_tags,
)

logger = logging.getLogger(__name__)

_SUMMARIES_PER_ITERATION = 2000
_CANCEL_PATH = "/v1/admin/cancel/{role:box|viewer|operator}/{name}"


class InventoryRoutes:
    def __init__(self, node: Node, revocations: RevocationSync) -> None:
        self._node = node
        self._monitor = node.monitor
        self._revocations = revocations
        self._commands = BoxCommands(
            node.membership.store, node.access, node.registry, node.config.restored_version
        )

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/credential", self._check_credential),
            web.get("/v1/boxes", self._get_boxes),
            web.get("/v1/boxes/{box_id}", self._get_explanation),
            web.get("/v1/absences/{round}", self._get_absences),
            web.get("/v1/admin/{action:enroll|revoke|tag}/{box_id}", self._get_box_revision),
            web.get("/v1/admin/generation/{box_id}", self._get_generation),
            web.post("/v1/admin/enroll/{box_id}", self._post_enrollment),
            web.post("/v1/admin/revoke/{box_id}", self._post_revocation),
            web.post("/v1/admin/tag/{box_id}", self._post_tags),
            web.get("/v1/admin/viewer-credential", self._get_viewer_revision),
            web.post("/v1/admin/viewer-credential", self._post_viewer_credential),
            web.get(_CANCEL_PATH, self._get_credential_revision),
            web.post(_CANCEL_PATH, self._post_cancellation),
            web.post(LAST_REPORTS_PATH, self._post_last_reports),
            *self._revocations.list_routes(),
        ]

    async def _check_credential(self, request: web.Request) -> web.Response:
        await self._node.authenticate(request, "operator", "viewer")
        return web.Response(status=204)

    async def _get_boxes(self, request: web.Request) -> web.StreamResponse:
        await self._node.admit_request(request, "operator")
        query, monitor, registry = request.query, self._monitor, self._node.registry
        tags = _parse_tags(request).items()
        states = {parse_parameter("state", text, BoxState) for text in query.getall("state", [])}
        limit = parse_parameter("limit", query["limit"], PositiveInt) if "limit" in query else None
        text = query.get("search", "").lower()
        variants = {
            parse_parameter("variant", item, NonNegativeInt) for item in query.getall("variant", [])
        }
        with contextlib.suppress(MetadataUnavailableError):
            await registry.refresh_cache()
        telemetry, box_states = monitor.telemetry, monitor.classify_boxes()
        if "camera_fault" not in states and "format" not in query:  # see `BOX_PAGE_FORMAT`
            box_states[box_states == BOX_STATES.index("camera_fault")] = BOX_STATES.index("serving")
        mask = np.isin(box_states, [BOX_STATES.index(state) for state in states or BOX_STATES])
        if variants:
            mask &= telemetry.has_reported & np.isin(telemetry.statuses["variant"], list(variants))
        if camera_state := query.get("camera"):
            state = parse_parameter("camera", camera_state, CameraState)
            mask &= count_box_cameras(telemetry)[state] > 0
        matches = list(zip(box_states[mask].tolist(), telemetry.box_ids[mask], strict=True))
        if text or tags:
            matches = [
                (state, box_id)
                for state, box_id in matches
                if text in box_id.lower()
                and all(registry.get_tags(box_id).get(key) == value for key, value in tags)
            ]
        return await self._send_page(request, len(matches), sorted(matches)[:limit])

    async def _send_page(
        self, request: web.Request, count: int, matches: list[tuple[int, str]]
    ) -> web.StreamResponse:
        """Stream a `BoxPage`. A client that has asked several replicas leaves all but the first."""
        response, separator = web.StreamResponse(), b""
        response.content_type = "application/json"
        with abort_on_error(request):
            await response.prepare(request)
            await response.write(b'{"count":%d,"boxes":[' % count)
            for start in range(0, len(matches), _SUMMARIES_PER_ITERATION):
                await asyncio.sleep(0)
                part = matches[start : start + _SUMMARIES_PER_ITERATION]
                if boxes := self._summarize_boxes(part):
                    await response.write(separator + msgspec.json.encode(boxes)[1:-1])
                    separator = b","
            await response.write(b"]}")
        return response

    def _summarize_boxes(self, matches: list[tuple[int, str]]) -> list[BoxSummary]:
        """Each match is an index in `BOX_STATES` and a box's id."""
        monitor, get_tags = self._monitor, self._node.registry.get_tags
        matches = [item for item in matches if item[1] in monitor.telemetry.indices]
        box_ids = [box_id for _, box_id in matches]
        return summarize_boxes(
            monitor.telemetry,
            monitor.telemetry.find_indices(box_ids),
            np.array([state for state, _ in matches]),
            monitor.known_task_names,
            monitor.clock(),
            datetime.now(UTC),
            [dict(get_tags(box_id)) for box_id in box_ids],
        )

    async def _get_explanation(self, request: web.Request) -> web.Response:
        await self._node.authenticate(request, "operator")
        box_id = _parse_box_id(request)
        self._node.check_ready()
        head, _ = await self._node.replica.head_store.read_existing_head()
        default_round = str(max(head.round - 1, 1))
        round_number = parse_parameter(
            "round", request.query.get("round", default_round), PositiveInt
        )
        counted, text, later_report, decided_at = False, "The round is still open.", None, None
        if round_number != head.round:
            manifest, corrections = await self._read_round(head, round_number)
            counted, text = explain_decided_round(box_id, manifest)
            later_report = describe_later_report(box_id, manifest, corrections)
            telemetry = self._monitor.telemetry
            later_report = later_report or describe_unnamed_box(box_id, manifest, telemetry)
            decided_at = manifest.decided_at
        last_report = self._monitor.get_last_report(box_id)
        explanation = BoxExplanation(
            box_id=box_id,
            round=round_number,
            counted=counted,
            explanation=text,
            later_report=later_report,
            serving_version=last_report[0].serving_version if last_report else None,
            last_report_age_s=last_report[1] if last_report else None,
            decided_at=decided_at,
        )
        return create_json_reply(explanation)

    async def _get_absences(self, request: web.Request) -> web.Response:
        await self._node.admit_request(request, "operator")
        round_number = parse_parameter("round", request.match_info["round"], PositiveInt)
        head, _ = await self._node.replica.head_store.read_existing_head()
        _, corrections = await self._read_round(head, round_number)
        return create_json_reply(corrections)

    async def _read_round(self, head: Head, round_number: int) -> tuple[Manifest, Absences]:
        """Return a decided round's manifest, and the later corrections of its `absent`."""
        history = self._node.replica.history
        manifest = await history.read_manifest(head, round_number)
        if manifest is None:
            raise RequestError(
                404,
                "unknown_round",
                f"round {round_number} has no stored manifest; the open round is {head.round}",
            )
        if next_manifest := await history.read_manifest(head, round_number + 1):
            return manifest, next_manifest.previously_absent
        return manifest, find_corrections(self._monitor.telemetry, manifest)

    async def _get_box_revision(self, request: web.Request) -> web.Response:
        await self._node.authenticate(request, "operator")
        revision = await self._commands.read_revision(_parse_box_id(request), _parse_tags(request))
        return create_json_reply(revision)

    async def _get_generation(self, request: web.Request) -> web.Response:
        await self._node.authenticate(request, "operator")
        has_entry = parse_parameter("entry", request.query.get("entry", "false"), bool)
        snapshot = await self._commands.read_snapshot(_parse_box_id(request))
        return create_json_reply(snapshot if has_entry else snapshot.generation)

    async def _post_enrollment(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        box_id, tags = _parse_box_id(request), _parse_tags(request)
        await check_canary_tags(self._node, box_id, tags)
        snapshot = await self._commands.enroll_box(box_id, tags, parse_precondition(request))
        await self._revocations.wait_for_peers()
        identity = Identity("box", box_id, snapshot.generation)
        enrollment = Enrollment(box_id, issue_credential(self._node.secret, identity))
        return create_command_reply(request, enrollment, snapshot)

    async def _post_revocation(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        box_id, precondition = _parse_box_id(request), parse_precondition(request)
        snapshot = await self._commands.revoke_box(box_id, precondition)
        await self._revocations.wait_for_peers()
        return create_command_reply(request, None, snapshot)

    async def _post_tags(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        box_id, precondition = _parse_box_id(request), parse_precondition(request)
        await check_canary_tags(self._node, box_id, tags := _parse_tags(request))
        snapshot = await self._commands.tag_box(box_id, tags, precondition)
        return create_command_reply(request, snapshot.entry.tags, snapshot)

    async def _get_viewer_revision(self, request: web.Request) -> web.Response:
        await self._node.authenticate(request, "operator")
        return create_json_reply(await self._node.access.read_revision(VIEWER_NAME, "viewer"))

    async def _post_viewer_credential(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        credential = await self._node.access.enroll(
            VIEWER_NAME, "viewer", parse_precondition(request)
        )
        await self._revocations.wait_for_peers()
        return create_json_reply(credential)

    async def _admit_cancellation(self, request: web.Request) -> Identity:
        """The operator's credential must not cancel the command that replaces it."""
        is_own = request.match_info["role"] == "operator"
        roles: tuple[Role, ...] = ("replica",) if is_own else ("operator", "replica")
        return await self._node.admit_request(request, *roles, allows_halt=True)

    async def _get_credential_revision(self, request: web.Request) -> web.Response:
        await self._admit_cancellation(request)
        return create_json_reply(await self._node.access.read_revision(*_parse_identity(request)))

    async def _post_cancellation(self, request: web.Request) -> web.Response:
        """A cancellation is harmless at any time, so it has no precondition."""
        node = self._node
        await node.access.authorize_writes(identity := await self._admit_cancellation(request))
        logger.info("operator_request", extra={"operator": identity.name, "path": request.path})
        name, role = _parse_identity(request)
        generation = await node.access.cancel_commands(name, role)
        if role == "box":
            return create_json_reply(await self._commands.read_snapshot(name))
        return create_json_reply(generation)

    async def _post_last_reports(self, request: web.Request) -> web.Response:
        verify_authorization(self._node.secret, request.headers.get(hdrs.AUTHORIZATION), "replica")
        header = encode_frame_header(list_reports(self._monitor))
        return web.Response(body=header + encode_figures(self._monitor))


def _parse_box_id(request: web.Request) -> str:
    box_id: str = parse_parameter("box_id", request.match_info["box_id"], Identifier)
    return box_id


def _parse_identity(request: web.Request) -> tuple[str, Role]:
    name = parse_parameter("name", request.match_info["name"], Identifier)
    return name, parse_parameter("role", request.match_info["role"], Role)


def _parse_tags(request: web.Request) -> dict[str, str | None]:
    return parse_tags(request.query.getall("tag", []))
