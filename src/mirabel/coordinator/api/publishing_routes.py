"""The endpoints of `mirabel.wire.publishing`."""

import asyncio

from aiohttp import hdrs, web

from mirabel.common.errors import InputError
from mirabel.common.structs import PositiveInt
from mirabel.coordinator.api.change_checks import (
    create_change_check,
    create_rollout_check,
    describe_old_boxes,
    has_detection_task,
    measure_usage,
)
from mirabel.coordinator.api.command_leases import read_command_body
from mirabel.coordinator.api.privacy_routes import list_active_box_ids
from mirabel.coordinator.api.replies import (
    create_command_reply,
    create_json_reply,
    parse_parameter,
    parse_precondition,
)
from mirabel.coordinator.fleet.small_steps import SmallSteps
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.operations import CheckChange, RolloutPlan
from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.model_files import (
    INT8_METADATA,
    decode_metadata,
)
from mirabel.learning.model.spec import ModelSpec
from mirabel.wire.operator import parse_tags
from mirabel.wire.publishing import GateData, Publication
from mirabel.wire.rollouts import parse_stages


class PublishingRoutes:
    def __init__(self, node: Node, small_steps: SmallSteps) -> None:
        self._node = node
        self._small_steps = small_steps
        self._replica = node.replica

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/architecture", self._get_architecture),
            web.post("/v1/admin/publish", self._post_model),
            web.post("/v1/admin/promote", self._post_promotion),
            web.post("/v1/admin/rollback/{version}", self._post_rollback),
            web.post("/v1/admin/rollout/{action:advance|abort}", self._post_rollout_step),
            web.post("/v1/admin/gate-data", self._post_gate_data),
        ]

    async def _get_architecture(self, request: web.Request) -> web.Response:
        await self._node.access.authenticate(request.headers.get(hdrs.AUTHORIZATION), "operator")
        return create_json_reply(await self._read_known_spec())

    async def _post_model(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        content = await read_command_body(request)
        tag, plan = _parse_canary_tag(request), None
        if "stages" in request.query:
            if tag is not None:
                raise InputError("canary and stages each choose the boxes; pass only one")
            plan = RolloutPlan(
                parse_stages(request.query["stages"]), self._node.monitor.list_boxes()
            )
        head, _ = await self._replica.head_store.read_existing_head()
        tasks = (await self._replica.versions.read_details(head.current)).tasks
        content = await asyncio.to_thread(self._node.aggregator.add_task_metadata, tasks, content)
        metadata = await asyncio.to_thread(decode_metadata, content)
        note = await self._replica.operations.publish_model(
            content,
            tag,
            parse_precondition(request),
            self._create_check(request, allows_int8=INT8_METADATA.items() <= metadata.items()),
            plan,
            measure_usage(self._node),
        )
        publication = await self._describe_publication("publish", tag, note)
        return create_command_reply(request, publication, (await self._read_known_spec()).tasks)

    async def _post_promotion(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        await self._replica.operations.promote_canary(
            parse_precondition(request), self._create_check(request)
        )
        return create_json_reply(await self._describe_publication("promote", None))

    async def _post_rollback(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        version = parse_parameter("version", request.match_info["version"], PositiveInt)
        is_accepted = request.query.get("accept_small_steps", "false")
        if not parse_parameter("accept_small_steps", is_accepted, bool):
            head, _ = await self._replica.head_store.read_existing_head()
            await self._small_steps.check_rollback(head, version, list_active_box_ids(self._node))
        if not _parse_force(request):
            await self._check_rollback_format(version)
        await self._replica.operations.roll_back(version, parse_precondition(request))
        return create_json_reply(self._node.get_fleet_state())

    async def _check_rollback_format(self, version: int) -> None:
        """Refuse to restore a detection task to boxes that cannot load it."""
        head, _ = await self._replica.head_store.read_existing_head()
        old = (await self._replica.archive.read_catalog(head)).find_version(version)
        details = await self._replica.versions.read_details(head.current)
        tasks = self._node.aggregator.get_model(details.tasks).spec.tasks
        if old is None or any(task.kind == "detection" for task in tasks):
            return
        if (defect := describe_old_boxes(self._node)) and await has_detection_task(self._node, old):
            raise CommandRefusedError(f"{defect}, or pass --force to go ahead")

    async def _post_rollout_step(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        operations, precondition = self._replica.operations, parse_precondition(request)
        expected = request.query.get("from")
        if request.match_info["action"] == "advance":
            boxes, check = self._node.monitor.list_boxes(), create_rollout_check(self._node)
            await operations.advance_rollout(boxes, precondition, check, expected)
        else:
            version = None if expected is None else parse_parameter("from", expected, PositiveInt)
            await operations.withdraw_canary(precondition, expected_version=version)
        return create_json_reply(self._node.get_fleet_state())

    async def _post_gate_data(self, request: web.Request) -> web.Response:
        await self._node.authorize_change(request)
        content = await read_command_body(request)
        operations = self._replica.operations
        is_for_new_tasks = parse_parameter(
            "new_tasks", request.query.get("new_tasks", "false"), bool
        )
        counts = await operations.replace_gate_data(
            content, parse_precondition(request), is_for_new_tasks
        )
        return create_json_reply(GateData(counts))

    async def _describe_publication(
        self, command: str, tag: str | None, note: str | None = None
    ) -> Publication:
        """Read the outcome from its manifest, since an earlier attempt may have committed it."""
        node, archive = self._node, self._replica.archive
        for key in reversed((await archive.read_catalog(self._replica.view.get_head())).manifests):
            manifest = await archive.read_manifest(key)
            if manifest.status == "committed" and (manifest.reason or "").startswith(command):
                break
        else:
            raise UnavailableError(f"no recent manifest records a {command}")
        canary = next((item for item in manifest.variants if item.canary_tag), None)
        await node.registry.refresh_cache()
        name, _, value = (tag or "").partition("=")
        entries = node.registry.entries.values()
        return Publication(
            fleet=node.get_fleet_state(),
            version=manifest.version,
            variant=canary.variant if canary else STABLE,
            digest=(canary or manifest).model_digest,
            tagged_box_count=sum(item.tags.get(name) == value for item in entries) if tag else None,
            gate_accuracies=(canary or manifest).gate_accuracies or {},
            previous_gate_accuracies=manifest.previous_gate_accuracies or {},
            note=note,
        )

    def _create_check(self, request: web.Request, allows_int8: bool = True) -> CheckChange:
        remedy = None if _parse_force(request) else "pass --force to go ahead"
        return create_change_check(self._node, remedy, _parse_canary_tag(request), allows_int8)

    async def _read_known_spec(self) -> ModelSpec:
        head, _ = await self._replica.head_store.read_existing_head()
        catalog = await self._replica.archive.read_catalog(head)
        return self._node.aggregator.get_model(catalog.known_tasks).spec


def _parse_force(request: web.Request) -> bool:
    return bool(parse_parameter("force", request.query.get("force", "false"), bool))


def _parse_canary_tag(request: web.Request) -> str | None:
    if "canary" not in request.query:
        return None
    [(name, value)] = parse_tags([request.query["canary"]]).items()
    if not value:
        raise InputError(f"canary = {name}= has no value, expected KEY=VALUE")
    return f"{name}={value}"
