"""The replica's side of `gateway_messages`."""

import asyncio
import contextlib
import itertools
import secrets
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from aiohttp import hdrs, web
from msgspec.structs import replace

from mirabel.common.files import Bytes
from mirabel.common.structs import PositiveInt
from mirabel.coordinator.api.bodies import read_large_body, read_small_body
from mirabel.coordinator.api.box_routes import BoxRoutes, list_files
from mirabel.coordinator.api.gateway_messages import (
    LEASE_DURATION_S,
    REPORTS_PATH,
    VERDICTS_PATH,
    VIEW_INTERVAL_S,
    VIEW_PATH,
    Cursor,
    FleetView,
    Offer,
    OfferedFile,
    OpenRound,
    Refusal,
    ViewRequest,
)
from mirabel.coordinator.api.replies import RequestError, classify_error, parse_parameter
from mirabel.coordinator.fleet.gateways import GATEWAY_REPORT_PATH
from mirabel.coordinator.fleet.small_steps import SmallSteps
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.monitoring.report_batches import decode_report
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Head
from mirabel.coordinator.protocol.replica import index_statuses
from mirabel.security.credentials import (
    AuthenticationError,
    AuthorizationError,
    Identity,
    verify_authorization,
)
from mirabel.wire.operator import GatewayReport

BODY_BYTES_MAX = 64 << 20
STATUS_BYTES_MAX = 4 << 10
_LEASE_CHECK_INTERVAL_S = 0.005
_NO_BOX_ID = ""  # what is not withheld from it is withheld from no box


class _Lease(NamedTuple):
    generation_count: int  # that the gateway is known to have
    end_s: float


class GatewayRoutes:
    """The gateway in the replica's own process calls the public methods directly."""

    def __init__(self, node: Node, small_steps: SmallSteps, box_routes: BoxRoutes) -> None:
        self._node = node
        self._small_steps = small_steps
        self._box_routes = box_routes
        self._boot_id = secrets.token_hex(8)
        self._view_numbers = itertools.count(1)
        self._offer: tuple[int, object, Offer | None] = (0, None, None)  # its number and its source
        self._held: tuple[object, frozenset[str], int] = (None, frozenset(), 0)
        self._leases: dict[str, _Lease] = {}  # by process
        self._has_news = asyncio.Event()

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post(VIEW_PATH, self._post_view),
            web.post(REPORTS_PATH, self._post_reports),
            web.post(GATEWAY_REPORT_PATH, self._post_status),
            web.get(VERDICTS_PATH + "/{round}", self._get_verdicts),
        ]

    async def follow_head(self) -> None:
        """Answer the waiting gateways as soon as the head changes, forever."""
        view, loop = self._node.replica.view, asyncio.get_running_loop()
        while True:
            head = view.head
            await view.wait_for_change(head, VIEW_INTERVAL_S)
            if view.head is not head:
                self._announce_news()
            if self._node.outages.has_just_resumed(loop.time()):
                continue  # no gateway could renew its lease
            for key in [key for key, item in self._leases.items() if item.end_s < loop.time()]:
                del self._leases[key]
                self._node.record_failure()  # its boxes are moving

    async def wait_for_gateways(self) -> None:
        """Return once no gateway can use a view that lacks the revocations read so far."""
        count, loop = len(self._node.access.changed_box_ids), asyncio.get_running_loop()
        self._announce_news()
        end_s = loop.time() + LEASE_DURATION_S
        while loop.time() < end_s and any(
            item.generation_count < count and item.end_s > loop.time()
            for item in self._leases.values()
        ):
            await asyncio.sleep(_LEASE_CHECK_INTERVAL_S)

    async def submit_reports(self, batch: bytes) -> None:
        self._node.accept_batch(batch)

    async def fetch_file(self, path: str, authorization: str) -> tuple[str, Bytes]:
        """Return the digest and the content of what a box may download from `path`."""
        identity = await self._node.access.authenticate(authorization, "box")
        key = await self._box_routes.find_file(path, identity)
        return key.digest, await self._node.replica.archive.open_blob(key)

    async def fetch_view(self, request: ViewRequest) -> FleetView:
        node, loop = self._node, asyncio.get_running_loop()
        started_s, cursor = loop.time(), request.cursor
        if cursor.boot_id != self._boot_id:
            cursor = Cursor(self._boot_id)
        if lease := self._leases.get(request.process_id):
            count = max(lease.generation_count, cursor.generation_count)
            self._leases[request.process_id] = lease._replace(generation_count=count)
        head = node.replica.view.head
        is_current = (cursor.head_sequence, cursor.generation_count) == (
            head.sequence if head else 0,
            len(node.access.changed_box_ids),
        )
        if request.is_waiting and is_current:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(VIEW_INTERVAL_S):
                    await self._has_news.wait()
        identities = await self._verify_boxes(request.authorizations)
        await asyncio.gather(*map(self._check_report, request.reports))
        if request.reads_head:
            await node.replica.head_store.read_existing_head()
        view = await self._create_view(cursor)
        if request.has_lease and view.lease_s > 0:
            known = self._leases.get(request.process_id, _Lease(cursor.generation_count, 0.0))
            self._leases[request.process_id] = known._replace(end_s=loop.time() + view.lease_s)
        lease_s = view.lease_s and view.lease_s + loop.time() - started_s
        return replace(view, identities=identities, lease_s=lease_s)

    def _announce_news(self) -> None:
        self._has_news.set()
        self._has_news = asyncio.Event()

    async def _verify_boxes(self, authorizations: Sequence[str]) -> tuple[Identity | Refusal, ...]:
        """Check the signatures. The gateway compares the generations with those of the view."""
        access, results = self._node.access, list[Identity | Refusal]()
        for authorization in authorizations:
            try:
                results.append(verify_authorization(self._node.secret, authorization, "box"))
            except (AuthenticationError, AuthorizationError) as error:
                results.append(Refusal(*classify_error(error), str(error)))
        if not all(access.is_valid(item) for item in results if isinstance(item, Identity)):
            await access.refresh_cache()
        return tuple(results)

    async def _check_report(self, content: bytes) -> None:
        try:
            report = decode_report(content)
        except ValueError as error:
            raise RequestError(400, "invalid_report", str(error)) from None
        if await self._node.witnesses.check_report(report):
            now_s = asyncio.get_running_loop().time()
            self._node.guidance.mismatches.observe_unsigned_claim(report.box_id, now_s)

    async def _create_view(self, cursor: Cursor) -> FleetView:
        node, access, registry = self._node, self._node.access, self._node.registry
        loop, head, offer_error, access_error = asyncio.get_running_loop(), None, None, None
        try:
            lease_end_s = min(await access.check_cache(), LEASE_DURATION_S) + loop.time()
        except MetadataUnavailableError as error:
            lease_end_s, access_error = 0.0, node.explain_access_error(error)
        try:
            while head is not node.replica.view.get_head():
                await self._update_offer(head := node.replica.view.get_head())
        except (UnavailableError, MetadataUnavailableError) as error:
            offer_error = str(error)
        reason = node.waiting_reason and f"{node.config.id} is not ready: {node.waiting_reason}"
        if node.guidance.guidance is None:
            offer_error = "the controller has not started"
        offer_number, _, offer = self._offer
        open_round = None if offer_error or head is None else self._describe_round(head)
        _, held_ids, held_checksum = self._held
        counts = len(access.changed_box_ids), len(registry.changed_ids)
        sequence = node.replica.view.head.sequence if node.replica.view.head else 0
        return FleetView(
            cursor=Cursor(self._boot_id, sequence, *counts, offer_number, held_checksum),
            number=next(self._view_numbers),
            lease_s=max(lease_end_s - loop.time(), 0.0),
            access_error=access_error,
            waiting_reason=reason or offer_error,
            prefers_peer=node.prefers_peer(),
            round=open_round,
            offer=offer if offer_number != cursor.offer_number else None,
            generations={
                box_id: access.get_box_generation(box_id)
                for box_id in access.changed_box_ids[cursor.generation_count :]
            },
            tags={
                box_id: dict(registry.get_tags(box_id))
                for box_id in registry.changed_ids[cursor.tag_count :]
            },
            held_box_ids=held_ids if held_checksum != cursor.held_checksum else None,
        )

    async def _update_offer(self, head: Head) -> None:
        node, version = self._node, head.current
        table = (await node.replica.versions.read_details(version)).table
        if self._offer[1] == (source := (head.sequence, table.gate_reference)):
            return
        await self._box_routes.refresh_canary_tags(version)
        files = [
            OfferedFile(path, variant, key.digest)
            for variant, model in version.models.items()
            for path, key in list_files(model).items()
            if not await self._small_steps.is_file_withheld(head, key, _NO_BOX_ID)
        ]
        if head is node.replica.view.head:
            signature = node.witnesses.sign_version(version.pointer)
            attestation = self._box_routes.attest_version(version)
            offer = Offer(version, table, signature, tuple(files), head.rollout, attestation)
            self._offer = (self._offer[0] + 1, source, offer)

    def _describe_round(self, head: Head) -> OpenRound | None:
        node, replica, service = self._node, self._node.replica, self._node.guidance
        if service.guidance is None:
            return None
        uploads = replica.uploads.get_uploads(head.round)
        source = (
            head.round,
            len(uploads),
            replica.uploads.added_at,
            len(node.access.changed_box_ids),
        )
        if source != self._held[0]:
            box_ids = [key for key in uploads if replica.find_valid_upload(head.round, key)]
            checksum = zlib.crc32(" ".join(box_ids).encode()) + 1
            self._held = (source, frozenset(box_ids), checksum)
        return OpenRound(
            number=head.round,
            remaining_s=replica.view.get_remaining_s(),
            period_s=node.config.fleet.round_period_s,
            is_frozen=head.frozen,
            is_early=node.is_round_early,
            guidance=service.guidance,
            update_bytes=service.update_bytes,
            uploader_count=service.count_uploaders(has_alarm=False, is_early=node.is_round_early),
            alarmed_count=service.count_uploaders(has_alarm=True),
            row_settings=node.monitor.telemetry.settings,
            settings_checksums=service.mismatches.settings_checksums,
        )

    async def _authenticate(self, request: web.Request) -> Identity:
        """A replica's own gateways have its credential, and get an answer in every state."""
        header, node = request.headers.get(hdrs.AUTHORIZATION), self._node
        identity = verify_authorization(node.secret, header, "gateway", "replica")
        if identity.role == "gateway":
            await node.authenticate(request, "gateway")
        return identity

    async def _read_body(self, request: web.Request) -> bytes:
        """A body can be slow enough to outlast its sender's revocation."""
        identity = await self._authenticate(request)
        body = await read_large_body(request, BODY_BYTES_MAX)
        await self._node.access.check_identity(identity)
        return body

    async def _post_view(self, request: web.Request) -> web.Response:
        body = await self._read_body(request)
        view = await self.fetch_view(msgspec.msgpack.decode(body, type=ViewRequest))
        return web.Response(body=msgspec.msgpack.encode(view))

    async def _post_reports(self, request: web.Request) -> web.Response:
        body = await self._read_body(request)
        try:
            await self.submit_reports(body)
        except ValueError as error:
            raise RequestError(400, "invalid_batch", str(error)) from None
        return web.Response(status=204)

    async def _post_status(self, request: web.Request) -> web.Response:
        identity = await self._node.authenticate(request, "gateway")
        body = await read_small_body(request, STATUS_BYTES_MAX)
        await self._node.access.check_identity(identity)
        report = msgspec.json.decode(body, type=GatewayReport)
        self._node.gateways.observe_report(identity.name, report)
        return web.Response(status=204)

    async def _get_verdicts(self, request: web.Request) -> web.Response:
        await self._authenticate(request)
        replica = self._node.replica
        number = parse_parameter("round", request.match_info["round"], PositiveInt)
        head = replica.view.get_head()
        manifest = number == head.round - 1 and await replica.history.read_manifest(head, number)
        if not manifest:
            raise RequestError(404, "unknown_round", f"round {number} is not the last decided one")
        return web.Response(body=msgspec.msgpack.encode(index_statuses(manifest)))
