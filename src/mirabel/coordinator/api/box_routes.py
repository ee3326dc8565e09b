"""The endpoints of `mirabel.wire.boxes`."""

import asyncio
from collections.abc import AsyncIterator, Callable
from http import HTTPStatus

import msgspec
from aiohttp import web

from mirabel.common.structs import Digest, Identifier, NonNegativeInt, PositiveInt
from mirabel.coordinator.api.bodies import get_content_length, read_small_body
from mirabel.coordinator.api.ingest import UploadClaim
from mirabel.coordinator.api.replies import (
    EXPECTED_ERRORS,
    RequestError,
    classify_error,
    create_json_reply,
    parse_parameter,
)
from mirabel.coordinator.fleet.offers import create_box_pointer
from mirabel.coordinator.fleet.small_steps import SmallSteps
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.operations import UnknownVersionError
from mirabel.coordinator.protocol.records import Head, StoredModel, StoredVersion
from mirabel.coordinator.rounds.old_boxes import adapt_directive
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.coordinator.transport.interim_replies import send_interim_replies
from mirabel.learning.exchange.variants import STABLE
from mirabel.security.credentials import AuthorizationError, Identity
from mirabel.wire.boxes import (
    BASE_VERSION_HEADER,
    DEFERRED_RECEIPT_HEADER,
    DIGEST_HEADER,
    OFFSET_HEADER,
    Directive,
    ModelPointer,
    Receipt,
    Report,
    UploadStatus,
)

REPORT_BYTES_MAX = 16 << 10

_REPORT_DECODER = msgspec.msgpack.Decoder(Report)


class BoxRoutes:
    def __init__(self, node: Node, small_steps: SmallSteps) -> None:
        self._node = node
        self._small_steps = small_steps
        self._replica = node.replica
        self._transfers = node.frontend.transfers
        self._tags_read_for_version = 0

    def list_routes(self) -> list[web.RouteDef]:
        upload_path = "/v1/rounds/{round}/updates/{box_id}"
        return [
            web.post("/v1/reports", self._post_report),
            web.get("/v1/model", self._get_current_model),
            web.get("/v1/versions/{version}", self._get_version),
            web.get("/v1/models/{digest}", self._get_model, allow_head=False),
            web.get("/v1/deltas/{digest}", self._get_delta, allow_head=False),
            web.put(upload_path, self._put_update),
            web.get(upload_path, self._get_upload_status),
        ]

    async def _post_report(self, request: web.Request) -> web.Response:
        node = self._node
        identity = await self._node.authenticate(request, "box")
        body = await read_small_body(request, REPORT_BYTES_MAX)
        node.check_ready()
        try:
            report = _REPORT_DECODER.decode(body)
            _check_owner(identity, report.box_id)
            node.guidance.accept_report(report)
        except (ValueError, RecursionError) as error:
            raise RequestError(400, "invalid_report", str(error)) from None
        if await node.witnesses.check_report(report):
            now_s = asyncio.get_running_loop().time()
            node.guidance.mismatches.observe_unsigned_claim(report.box_id, now_s)
        node.check_ready()
        if node.guidance.guidance is None:
            raise UnavailableError("the controller has not started")
        state = node.get_fleet_state()
        lacks_witness = (
            report.witness_version is not None and report.witness_version < state.model.version
        )
        current, checksum = self._replica.view.get_head().current, report.drift.reference_checksum
        pointer = await self._create_pointer(current, identity, checksum)
        directive = Directive(
            round=state.round,
            remaining_s=state.remaining_s,
            upload_lead_s=node.guidance.compute_upload_lead_s(report.box_id),
            frozen=state.frozen,
            model=pointer,
            guidance=node.guidance.guidance,
            signature=node.witnesses.sign_version(state.model) if lacks_witness else None,
            lacks_update=self._replica.find_valid_upload(state.round, report.box_id) is None,
        )
        period_s, update_bytes = node.config.fleet.round_period_s, node.guidance.update_bytes
        directive = adapt_directive(directive, report, node.is_round_early, period_s, update_bytes)
        return web.Response(body=msgspec.msgpack.encode(directive))

    async def _get_current_model(self, request: web.Request) -> web.Response:
        identity = await self._node.admit_request(request, "box", "operator")
        head, _ = await self._replica.head_store.read_existing_head()
        return create_json_reply(await self._create_pointer(head.current, identity))

    async def _get_version(self, request: web.Request) -> web.Response:
        identity = await self._node.authenticate(request, "box", "operator")
        version = parse_parameter("version", request.match_info["version"], PositiveInt)
        head = self._replica.view.get_head()
        if version > head.current.version:
            head, _ = await self._replica.head_store.read_existing_head()
        stored = (await self._replica.archive.read_catalog(head)).find_version(version)
        if stored is None:
            cause = "does not exist" if version > head.current.version else "is no longer stored"
            raise UnknownVersionError(
                f"version {version} {cause}; the current version is {head.current.version}"
            )
        return create_json_reply(await self._create_pointer(stored, identity))

    async def _create_pointer(
        self, version: StoredVersion, identity: Identity, reference_checksum: int | None = None
    ) -> ModelPointer:
        if identity.role == "operator":
            return version.pointer
        table = (await self._replica.versions.read_details(version)).table
        registry = self._node.registry
        canary = next((item for item in version.variants if item.canary_tag), None)
        # After a boot or just after a tag was set, the cache would take a box off its canary.
        if canary is not None and canary.created_version > self._tags_read_for_version:
            await registry.refresh_cache()
            self._tags_read_for_version = max(self._tags_read_for_version, canary.created_version)
        return create_box_pointer(
            version, table, identity.name, registry.get_tags(identity.name), reference_checksum
        )

    async def _get_model(self, request: web.Request) -> web.StreamResponse:
        def find_key(stored: StoredModel, digest: str) -> BlobKey | None:
            keys = (stored.model, stored.base)
            return next((key for key in keys if key and key.digest == digest), None)

        return await self._send_blob(request, find_key)

    async def _get_delta(self, request: web.Request) -> web.StreamResponse:
        return await self._send_blob(
            request, lambda stored, digest: stored.delta if stored.model.digest == digest else None
        )

    async def _send_blob(
        self, request: web.Request, find_key: Callable[[StoredModel, str], BlobKey | None]
    ) -> web.StreamResponse:
        """Send the requested digest's blob from the newest model that the caller may see."""
        identity = await self._node.authenticate(request, "box", "operator")
        digest = parse_parameter("digest", request.match_info["digest"], Digest)
        async for head, version in self._iterate_versions():
            for variant, stored in version.models.items():
                if (key := find_key(stored, digest)) is None:
                    continue
                if variant != STABLE:
                    pointer = await self._create_pointer(version, identity)
                    if variant not in pointer.models:
                        continue
                if identity.role == "box" and await self._small_steps.is_file_withheld(
                    head, key, identity.name
                ):
                    continue
                content = await self._replica.archive.open_blob(key)
                return await self._transfers.send_content(request, key.digest, content)
        raise UnknownVersionError(f"{request.path} is not stored, or is not for {identity.name}")

    async def _iterate_versions(self) -> AsyncIterator[tuple[Head, StoredVersion]]:
        """Yield the newest first, from this replica's view and then from a linearizable read."""
        head, archive = self._replica.view.get_head(), self._replica.archive
        yield head, head.current
        for version in reversed((await archive.read_catalog(head)).versions):
            yield head, version
        head, _ = await self._replica.head_store.read_existing_head()
        for version in reversed((await archive.read_catalog(head)).versions):
            yield head, version

    async def _put_update(self, request: web.Request) -> web.Response:
        node, ingest = self._node, self._node.ingest
        with send_interim_replies(request):
            try:
                identity = await node.authenticate(request, "box")
                claim = _parse_claim(request, await ingest.read_update_bytes_max(), identity)
                with ingest.track_request(claim.box_id):
                    self._check_accepting()
                    has_receipt = await ingest.receive_upload(request, claim)
            except EXPECTED_ERRORS as error:
                node.monitor.observe_upload(classify_error(error)[1], 0)
                raise
            node.monitor.observe_upload("stored", claim.size)
            if not has_receipt and DEFERRED_RECEIPT_HEADER in request.headers:
                status = await self._replica.get_upload_status(claim.round, claim.box_id)
                return create_json_reply(status, HTTPStatus.ACCEPTED)
            if not has_receipt:  # a box of 0.4.0 takes any success for a receipt
                await ingest.wait_for_receipt(request, claim, self._check_accepting)
        return create_json_reply(Receipt(claim.round, claim.box_id, claim.digest))

    def _check_accepting(self) -> None:
        node = self._node
        node.check_ready()
        if node.peers.states and (fault := node.get_disk_fault()):
            raise UnavailableError(f"{node.config.id} takes no uploads: {fault}")

    async def _get_upload_status(self, request: web.Request) -> web.Response:
        identity = await self._node.authenticate(request, "box", "operator")
        round_number, box_id = _parse_upload_path(request)
        if identity.role == "box":
            _check_owner(identity, box_id)
        self._node.check_ready()
        status = await self._replica.get_upload_status(round_number, box_id)
        spool = self._node.ingest.spool
        if status.state == "unknown" and (file := spool.get_resumable(round_number, box_id)):
            status = UploadStatus("partial", file.digest, await spool.count_received_bytes(file))
        return create_json_reply(status)


def _check_owner(identity: Identity, box_id: str) -> None:
    if identity.name != box_id:
        raise AuthorizationError(f"the credential belongs to {identity.name}, not to {box_id}")


def _parse_upload_path(request: web.Request) -> tuple[int, str]:
    return (
        parse_parameter("round", request.match_info["round"], PositiveInt),
        parse_parameter("box_id", request.match_info["box_id"], Identifier),
    )


def _parse_claim(request: web.Request, bytes_max: int, identity: Identity) -> UploadClaim:
    headers = request.headers
    offset = parse_parameter(OFFSET_HEADER, headers.get(OFFSET_HEADER, "0"), NonNegativeInt)
    size = offset + get_content_length(request, bytes_max)
    if not 0 < size <= bytes_max:
        raise RequestError(
            413 if size else 400,
            "wrong_size",
            f"the update has {size} bytes, expected 1 to {bytes_max}",
        )
    claim = UploadClaim(
        *_parse_upload_path(request),
        parse_parameter(DIGEST_HEADER, headers.get(DIGEST_HEADER), Digest),
        parse_parameter(BASE_VERSION_HEADER, headers.get(BASE_VERSION_HEADER), PositiveInt),
        offset,
        size,
        identity.generation,
    )
    _check_owner(identity, claim.box_id)
    return claim
