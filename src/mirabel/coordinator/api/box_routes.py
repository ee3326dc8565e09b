"""The endpoints of `mirabel.wire.boxes` that a gateway may pass on, and that operators use."""

from collections.abc import AsyncIterator
from http import HTTPStatus

from aiohttp import web

from mirabel.common.structs import Digest, Identifier, NonNegativeInt, PositiveInt
from mirabel.coordinator.api.bodies import get_content_length
from mirabel.coordinator.api.ingest import UploadClaim
from mirabel.coordinator.api.replies import (
    EXPECTED_ERRORS,
    RequestError,
    check_owner,
    classify_error,
    create_json_reply,
    parse_parameter,
)
from mirabel.coordinator.fleet.offers import create_box_pointer
from mirabel.coordinator.fleet.small_steps import SmallSteps
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.label_marks import LabelMarkFinder
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.operations import UnknownVersionError
from mirabel.coordinator.protocol.records import Head, StoredModel, StoredVersion
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.coordinator.transport.interim_replies import send_interim_replies
from mirabel.learning.exchange.variants import STABLE
from mirabel.security.attestations import AttestationSigner
from mirabel.security.credentials import Identity
from mirabel.wire.attested_models import attach_attestation, hash_models
from mirabel.wire.boxes import (
    BASE_VERSION_HEADER,
    DEFERRED_RECEIPT_HEADER,
    DIGEST_HEADER,
    OFFSET_HEADER,
    RETRY_DELAY_HEADER,
    ModelPointer,
    Receipt,
    UploadStatus,
)

UPLOAD_PATH = "/v1/rounds/{round}/updates/{box_id}"


class BoxRoutes:
    def __init__(self, node: Node, small_steps: SmallSteps) -> None:
        self._node = node
        self._small_steps = small_steps
        self._replica = node.replica
        self._transfers = node.port.transfers
        self._label_marks = LabelMarkFinder(node.replica.history)
        self._tags_read_for_version = 0
        tls = node.config.tls
        self._signer = tls and AttestationSigner.load(tls.certificate_file, tls.key_file)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/model", self._get_current_model),
            web.get("/v1/versions/{version}", self._get_version),
            web.get("/v1/{kind:models|deltas}/{digest}", self._get_file, allow_head=False),
            web.put(UPLOAD_PATH, self._put_update),
            web.get(UPLOAD_PATH, self._get_upload_status),
            web.get("/v1/label-marks/{round}", self._get_label_marks),
        ]

    async def _get_current_model(self, request: web.Request) -> web.Response:
        identity = await self._node.admit_request(request, "box", "operator")
        head, _ = await self._replica.head_store.read_existing_head()
        pointer = await self._create_pointer(head.current, identity)
        if identity.role == "box" and self._signer:
            pointer = attach_attestation(pointer, self.attest_version(head.current))
        return create_json_reply(pointer)

    def attest_version(self, version: StoredVersion) -> bytes:
        claims = b"".join(hash_models(version.pointer))
        return self._signer.sign_claims("models", claims) if self._signer else b""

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

    async def refresh_canary_tags(self, version: StoredVersion) -> None:
        """After a boot or just after a tag was set, the cache would take a box off its canary."""
        canary = next((item for item in version.variants if item.canary_tag), None)
        if canary is not None and canary.created_version > self._tags_read_for_version:
            await self._node.registry.refresh_cache()
            self._tags_read_for_version = max(self._tags_read_for_version, canary.created_version)

    async def _create_pointer(self, version: StoredVersion, identity: Identity) -> ModelPointer:
        if identity.role == "operator":
            return version.pointer
        table = (await self._replica.versions.read_details(version)).table
        await self.refresh_canary_tags(version)
        tags = self._node.registry.get_tags(identity.name)
        rollout = self._replica.view.get_head().rollout
        return create_box_pointer(version, table, identity.name, tags, rollout=rollout)

    async def _get_file(self, request: web.Request) -> web.StreamResponse:
        identity = await self._node.authenticate(request, "box", "operator")
        key = await self.find_file(request.path, identity)
        content = await self._replica.archive.open_blob(key)
        return await self._transfers.send_content(request, key.digest, content)

    async def find_file(self, path: str, identity: Identity) -> BlobKey:
        """Return the blob at `path` from the newest model that the caller may see."""
        parse_parameter("digest", path.split("/", 3)[3], Digest)
        async for head, version in self._iterate_versions():
            for variant, stored in version.models.items():
                if (key := list_files(stored).get(path)) is None:
                    continue
                if variant != STABLE:
                    pointer = await self._create_pointer(version, identity)
                    if variant not in pointer.models:
                        continue
                if identity.role != "box" or not await self._small_steps.is_file_withheld(
                    head, key, identity.name
                ):
                    return key
        raise UnknownVersionError(f"{path} is not stored, or is not for {identity.name}")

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
        round_number, box_id = parse_upload_path(request)
        if identity.role == "box":
            check_owner(identity, box_id)
        self._node.check_ready()
        status = await self._replica.get_upload_status(round_number, box_id)
        spool = self._node.ingest.spool
        if status.state == "unknown" and (file := spool.get_resumable(round_number, box_id)):
            status = UploadStatus("partial", file.digest, await spool.count_received_bytes(file))
        return create_json_reply(status)

    async def _get_label_marks(self, request: web.Request) -> web.Response:
        identity = await self._node.authenticate(request, "box")
        after_round = parse_parameter("round", request.match_info["round"], NonNegativeInt)
        self._node.check_ready()
        head = self._replica.view.get_head()
        return create_json_reply(
            await self._label_marks.find_marks(head, identity.name, after_round)
        )


def list_files(model: StoredModel) -> dict[str, BlobKey]:
    """By the path from which each is downloaded."""
    files = {f"/v1/models/{key.digest}": key for key in (model.model, model.base) if key}
    return files | ({f"/v1/deltas/{model.model.digest}": model.delta} if model.delta else {})


def parse_upload_path(request: web.Request) -> tuple[int, str]:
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
        *parse_upload_path(request),
        parse_parameter(DIGEST_HEADER, headers.get(DIGEST_HEADER), Digest),
        parse_parameter(BASE_VERSION_HEADER, headers.get(BASE_VERSION_HEADER), PositiveInt),
        offset,
        size,
        identity.generation,
        parse_parameter(RETRY_DELAY_HEADER, headers.get(RETRY_DELAY_HEADER, "0"), NonNegativeInt)
        / 1000,
    )
    check_owner(identity, claim.box_id)
    return claim
