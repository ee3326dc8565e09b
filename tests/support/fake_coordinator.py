"""Replicas that speak the box protocol from memory, and fail on request."""

import asyncio
import contextlib
import time

import msgspec
import numpy as np
from aiohttp import web

from mirabel.box.config import BoxConfig
from mirabel.common.files import compute_digest
from mirabel.learning.exchange.deltas import apply_delta, encode_delta
from mirabel.scheduling.demand import TaskGuidance
from mirabel.security.credentials import Identity, generate_secret, issue_credential
from mirabel.wire.boxes import (
    DIGEST_HEADER,
    OFFSET_HEADER,
    Directive,
    ErrorReply,
    Health,
    ModelPointer,
    Receipt,
    Report,
    UploadStatus,
    VariantPointer,
)
from mirabel.wire.fleet import FleetSettings

BOX_ID = "box-0000"


def create_credential():
    return issue_credential(generate_secret(), Identity("box", BOX_ID))


def create_reply(message, status=200):
    return web.Response(body=msgspec.json.encode(message), status=status)


def create_error(status, code):
    return create_reply(ErrorReply(code, code), status)


class FakeFleet:
    """The state that all replicas share. Rounds advance only when a test commits a version."""

    def __init__(self, model):
        self.model = model
        self.replicas = []
        self.credential = create_credential()
        self.files = {}
        self.pointers = []
        self.reports = []
        self.lost_rounds = set()  # directives ask for their updates
        self.uploads = []  # (round, payload) of every complete PUT
        self.round = 0
        self.stale_pointer = None  # named by directives in place of the newest version
        self.has_quorum = True  # for linearizable reads
        self.accepts_uploads = True
        self.add_version(self.add_file(model.serialize(model.initialize_weights(1))))

    @property
    def urls(self):
        return tuple(replica.url for replica in self.replicas)

    def get_model_bytes(self, version, variant=0):
        return self.files[f"/v1/models/{self.pointers[version - 1].models[variant].digest}"]

    def list_paths(self, prefix):
        paths = [path for replica in self.replicas for path in replica.paths]
        return [path for path in paths if path.startswith(prefix)]

    def set_remaining_s(self, remaining_s):
        self.end_time_s = time.monotonic() + remaining_s

    def set_mode(self, mode):
        for replica in self.replicas:
            replica.mode = mode

    def commit_version(self, parents=None, is_harmless=False, **fields):
        """`parents` maps each model that changes, by default only stable, to its base variant."""
        previous, parents = self.pointers[-1], parents or {0: 0}
        base = {0: VariantPointer(0, 1, previous.digest, previous.delta_base_digest)}
        base |= {item.variant: item for item in previous.variants}
        models = dict(base)
        for variant, parent in parents.items():
            generator = np.random.default_rng([self.round, variant])
            step = 0.02 * generator.standard_normal(self.model.parameter_count, np.float32)
            delta, base_digest = encode_delta(self.model, step, 4), base[parent].digest
            digest = self.add_file(
                apply_delta(self.model, self.files[f"/v1/models/{base_digest}"], delta)
            )
            self.files[f"/v1/deltas/{digest}"] = delta
            created = base[variant].created_version if variant == parent else previous.version + 1
            models[variant] = VariantPointer(
                variant,
                created,
                digest,
                base_digest,
                task_indices=(0,),
                error_rates=(0.1,),
                is_harmless=is_harmless,
            )
        stable = models.pop(0)
        fields = {"variants": tuple(models.values())} | fields
        return self.add_version(stable.digest, stable.delta_base_digest, **fields)

    def add_file(self, content):
        digest = compute_digest(content)
        self.files[f"/v1/models/{digest}"] = content
        return digest

    def create_box_config(self, directory, round_period_s=1.0, **options):
        credential_file = directory / "credential"
        credential_file.write_text(self.credential)
        return BoxConfig(
            id=BOX_ID,
            data_dir=directory / "data",
            coordinator_urls=self.urls,
            credential_file=credential_file,
            fleet=FleetSettings(
                fleet_id="test", model=self.model.spec, round_period_s=round_period_s
            ),
            **options,
        )

    def add_version(self, digest, base_digest=None, **fields):
        fields.setdefault("error_rates", (0.1,) * self.model.task_count)
        pointer = ModelPointer(len(self.pointers) + 1, digest, base_digest, **fields)
        self.pointers.append(pointer)
        self.round += 1
        self.set_remaining_s(3600)
        return pointer


class FakeReplica:
    def __init__(self, fleet):
        self.fleet = fleet
        self.url = None
        # Or "hung", "unavailable", "disconnect", "overloaded", "drop_receipt" or "other_secret".
        self.mode = "healthy"
        self.cut_after_bytes = None  # closes the connection this far into each transfer
        self.upload_delay_s = 0.0
        self.paths = []
        self.transferred_bytes = 0  # of downloads and uploads
        self._partial = bytearray()

    async def handle_request(self, request):
        fleet, path = self.fleet, request.path
        self.paths.append(path)
        if self.mode == "hung":
            await asyncio.Event().wait()
        if self.mode == "disconnect":
            request.transport.close()
        if self.mode in ("unavailable", "disconnect"):
            return create_error(503, "unavailable")
        if path == "/v1/health":
            return create_reply(Health(), 503 if self.mode == "overloaded" else 200)
        is_signed = request.headers.get("Authorization") == f"Bearer {fleet.credential}"
        if not is_signed or self.mode == "other_secret":
            return create_error(401, "unauthenticated")
        if path == "/v1/reports":
            return await self._handle_report(request)
        if path == "/v1/model":
            if not fleet.has_quorum:
                return create_error(503, "unavailable")
            return create_reply(fleet.pointers[-1])
        if path.startswith("/v1/versions/"):
            return create_reply(fleet.pointers[int(path.split("/")[3]) - 1])
        if path.startswith("/v1/rounds/"):
            handler = self._handle_upload if request.method == "PUT" else self._handle_status
            return await handler(request, int(path.split("/")[3]))
        if path in fleet.files:
            return await self._handle_download(request)
        return create_error(404, "not_found")

    async def _handle_report(self, request):
        fleet = self.fleet
        fleet.reports.append(msgspec.msgpack.decode(await request.read(), type=Report))
        task_count = fleet.model.task_count
        directive = Directive(
            round=fleet.round,
            remaining_s=fleet.end_time_s - time.monotonic(),
            upload_lead_s=0.0,
            frozen=False,
            lacks_update=fleet.round in fleet.lost_rounds - dict(fleet.uploads).keys(),
            model=fleet.stale_pointer or fleet.pointers[-1],
            guidance=TaskGuidance((1 / task_count,) * task_count, (1.0,) * task_count),
        )
        return web.Response(body=msgspec.msgpack.encode(directive))

    async def _handle_download(self, request):
        offset = request.http_range.start or 0
        content = self.fleet.files[request.path][offset:]
        response = web.StreamResponse(status=206 if offset else 200)
        response.content_length = len(content)
        await response.prepare(request)
        sent = content[: self.cut_after_bytes]
        self.transferred_bytes += len(sent)
        await response.write(sent)
        if len(sent) < len(content):
            await asyncio.sleep(0.01)
            request.transport.close()
        return response

    async def _handle_upload(self, request, round_number):
        fleet = self.fleet
        if round_number != fleet.round:
            return create_error(409, "round_closed")
        offset = int(request.headers.get(OFFSET_HEADER, 0))
        if offset not in (0, len(self._partial)):
            return create_error(416, "wrong_offset")
        body = await request.content.read()
        received = body[: self.cut_after_bytes]
        self._partial[offset:] = received
        self.transferred_bytes += len(received)
        if len(received) == len(body):
            if compute_digest(self._partial) != request.headers[DIGEST_HEADER]:
                return create_error(400, "wrong_digest")
            fleet.uploads.append((round_number, bytes(self._partial)))
            self._partial.clear()
        if len(received) < len(body) or self.mode == "drop_receipt":
            request.transport.close()
        await asyncio.sleep(self.upload_delay_s)
        if not fleet.accepts_uploads:
            return create_error(503, "unavailable")
        return create_reply(Receipt(round_number, BOX_ID, request.headers[DIGEST_HEADER]))

    async def _handle_status(self, request, round_number):
        payload = dict(self.fleet.uploads).get(round_number)
        if round_number == self.fleet.round:
            return create_reply(UploadStatus("partial", received_bytes=len(self._partial)))
        if payload is None:
            return create_reply(UploadStatus("absent"))
        return create_reply(UploadStatus("counted", compute_digest(payload)))


@contextlib.asynccontextmanager
async def serve_fake_fleet(model, replica_count=3):
    fleet = FakeFleet(model)
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(replica_count):
            replica = FakeReplica(fleet)
            server = web.Server(replica.handle_request, handler_cancellation=True)
            runner = web.ServerRunner(server, shutdown_timeout=0.01)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            await web.TCPSite(runner, "127.0.0.1", 0).start()
            replica.url = f"http://127.0.0.1:{runner.addresses[0][1]}"
            fleet.replicas.append(replica)
        yield fleet
