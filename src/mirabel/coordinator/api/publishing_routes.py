"""The endpoints of `mirabel.wire.publishing`."""

import asyncio
import functools

from aiohttp import hdrs, web

from mirabel.common.errors import InputError
from mirabel.coordinator.api.bodies import read_large_body
from mirabel.coordinator.api.replies import create_json_reply, parse_parameter, parse_precondition
from mirabel.coordinator.commands import CommandRefusedError
from mirabel.coordinator.mismatches import format_ids
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.commits import name_accuracies
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.operations import CheckTaskChange
from mirabel.coordinator.protocol.records import Tasks, VersionDetails
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.model_files import describe_model
from mirabel.wire.operator import parse_tags
from mirabel.wire.publishing import BODY_BYTES_MAX, GateData, Publication


class PublishingRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._replica = node.replica

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/architecture", self._get_architecture),
            web.post("/v1/admin/publish", self._post_model),
            web.post("/v1/admin/promote", self._post_promotion),
            web.post("/v1/admin/gate-data", self._post_gate_data),
        ]

    async def _get_architecture(self, request: web.Request) -> web.Response:
        await self._node.access.authenticate(request.headers.get(hdrs.AUTHORIZATION), "operator")
        return create_json_reply(
            self._node.aggregator.get_model(await self._read_known_tasks()).spec
        )

    async def _post_model(self, request: web.Request) -> web.Response:
        await self._authorize_change(request)
        content = await read_large_body(request, BODY_BYTES_MAX)
        tag = _parse_canary_tag(request)
        previous = await self._read_current_details()
        content = await asyncio.to_thread(
            self._node.aggregator.add_task_metadata, previous.tasks, content
        )
        await self._replica.operations.publish_model(
            content, tag, parse_precondition(request), self._create_task_check(request)
        )
        return await self._describe_publication("publish", previous, tag)

    async def _post_promotion(self, request: web.Request) -> web.Response:
        await self._authorize_change(request)
        previous = await self._read_current_details()
        await self._replica.operations.promote_canary(
            parse_precondition(request), self._create_task_check(request)
        )
        return await self._describe_publication("promote", previous, None)

    async def _post_gate_data(self, request: web.Request) -> web.Response:
        await self._authorize_change(request)
        content = await read_large_body(request, BODY_BYTES_MAX)
        aggregator, tasks = self._node.aggregator, await self._read_known_tasks()
        data = await asyncio.to_thread(aggregator.read_gate_data, tasks, content)
        names = aggregator.list_task_names(tasks)
        counts = {name: len(data.get_labelled_rows(index)) for index, name in enumerate(names)}
        del data
        if not any(counts.values()):
            raise InputError(f"the data has no label for any of the tasks {', '.join(names)}")
        await self._replica.operations.replace_gate_data(content, parse_precondition(request))
        return create_json_reply(GateData(counts))

    async def _describe_publication(
        self, command: str, previous: VersionDetails, tag: str | None
    ) -> web.Response:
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
        previous_names = node.aggregator.list_task_names(previous.tasks)
        publication = Publication(
            fleet=node.get_fleet_state(),
            version=manifest.version,
            variant=canary.variant if canary else STABLE,
            digest=(canary or manifest).model_digest,
            tagged_box_count=sum(item.tags.get(name) == value for item in entries) if tag else None,
            gate_accuracies=(canary or manifest).gate_accuracies or {},
            previous_gate_accuracies=name_accuracies(previous_names, previous.table.gate_reference)
            or {},
        )
        return create_json_reply(publication)

    def _create_task_check(self, request: web.Request) -> CheckTaskChange:
        is_forced = parse_parameter("force", request.query.get("force", "false"), bool)
        return functools.partial(self._check_task_change, is_forced)

    def _check_task_change(self, is_forced: bool, old: Tasks, new: Tasks) -> None:
        node = self._node
        old, new = (
            describe_model(node.aggregator.get_model(item).spec).tasks for item in (old, new)
        )
        revoked_ids = {box_id for box_id, entry in node.registry.entries.items() if entry.revoked}
        box_ids = [
            box_id
            for box_id, record in node.monitor.telemetry.boxes.items()
            if record.report.software_version is None and box_id not in revoked_ids
        ]
        if old != new and box_ids and not is_forced:
            raise CommandRefusedError(
                "the model changes the tasks or classes, which a box that runs 0.1.0 cannot load: "
                f"{format_ids(box_ids)}; upgrade or revoke them, or pass --force to leave them on "
                "the version that they have"
            )

    async def _read_current_details(self) -> VersionDetails:
        head, _ = await self._replica.head_store.read_existing_head()
        return await self._replica.versions.read_details(head.current)

    async def _read_known_tasks(self) -> Tasks:
        head, _ = await self._replica.head_store.read_existing_head()
        return (await self._replica.archive.read_catalog(head)).known_tasks

    async def _authorize_change(self, request: web.Request) -> None:
        await self._node.authorize_change(request.headers.get(hdrs.AUTHORIZATION), request.path)


def _parse_canary_tag(request: web.Request) -> str | None:
    if "canary" not in request.query:
        return None
    [(name, value)] = parse_tags([request.query["canary"]]).items()
    if not value:
        raise InputError(f"canary = {name}= has no value, expected KEY=VALUE")
    return f"{name}={value}"
