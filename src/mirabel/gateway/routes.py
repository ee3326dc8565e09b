"""The endpoints of a gateway that has a process of its own.

Beside a replica it shares that replica's port, so it relays whatever is not from a box. On a
machine of its own it serves only boxes, so no other credential needs to reach it.
"""

import asyncio
import contextlib
from http import HTTPStatus

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from mirabel.coordinator.api.box_routes import UPLOAD_PATH, parse_upload_path
from mirabel.coordinator.api.replies import check_owner, convert_errors, create_json_reply
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.transport.interim_replies import send_interim_replies
from mirabel.coordinator.transport.transfers import Transfers
from mirabel.gateway.relay import Relay, relay_reply
from mirabel.gateway.service import Gateway
from mirabel.gateway.upstream import ReplicaLink
from mirabel.security.credentials import Identity
from mirabel.wire.attested_models import attach_attestation
from mirabel.wire.boxes import UploadStatus
from mirabel.wire.joins import JOIN_PATH

# Each is a request to the replica, whose heartbeats queue behind at most this many.
DOWNLOAD_CHECKS_IN_FLIGHT_MAX = 8
_BOX_AUTHORIZATION_PREFIX = "Bearer v1.box."
_ABSENT = UploadStatus("absent")


class ProcessRoutes:
    def __init__(
        self, gateway: Gateway, link: ReplicaLink, relay: Relay, transfers: Transfers
    ) -> None:
        self._gateway = gateway
        self._follower = gateway.follower
        self._link = link
        self._relay = relay
        self._transfers = transfers
        self._download_checks = asyncio.Semaphore(DOWNLOAD_CHECKS_IN_FLIGHT_MAX)
        self._verdicts: tuple[object, dict[str, UploadStatus]] = (None, {})
        self._verdicts_lock = asyncio.Lock()

    def create_application(self, shares_port: bool) -> web.Application:
        relay, application = self._relay, web.Application(middlewares=[convert_errors])

        def route_boxes(handler: Handler) -> Handler:
            async def handle_request(request: web.Request) -> web.StreamResponse:
                is_box = _get_authorization(request).startswith(_BOX_AUTHORIZATION_PREFIX)
                return await (handler if is_box else relay.relay_request)(request)

            return handle_request if shares_port else handler

        self._gateway.add_routes(application)
        routes = [
            web.get(path, route_boxes(handler), allow_head=False)
            for path, handler in (
                ("/v1/model", self._get_current_model),
                ("/v1/versions/{version}", self._relay_for_box),
                ("/v1/label-marks/{round}", self._relay_for_box),
                ("/v1/{kind:models|deltas}/{digest}", self._get_file),
                (UPLOAD_PATH, self._get_upload_status),
            )
        ]
        routes.append(web.put(UPLOAD_PATH, self._put_update))
        if shares_port:
            routes.append(web.post("/v1/replica/uploads", relay.relay_copy))
            routes.append(web.route("*", "/{path:.*}", relay.relay_request))
        else:
            routes.append(web.post(JOIN_PATH, relay.relay_request))
            routes.append(web.get("/v1/health", self._get_health))
            routes += [
                web.get("/livez", self._get_liveness),
                web.get("/readyz", self._get_readiness),
            ]
        application.add_routes(routes)
        return application

    async def _authenticate(self, request: web.Request) -> Identity:
        return await self._follower.authenticate(_get_authorization(request))

    async def _get_liveness(self, _: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _get_readiness(self, _: web.Request) -> web.Response:
        try:
            await self._follower.refresh_view()
            self._follower.get_state()
        except UnavailableError:  # its reason may name a box
            raise UnavailableError("the gateway reaches no ready replica; see its log") from None
        return web.Response(text="ok\n")

    async def _get_health(self, request: web.Request) -> web.StreamResponse:
        await self._get_readiness(request)
        return await self._relay.relay_request(request)

    async def _relay_for_box(self, request: web.Request) -> web.StreamResponse:
        await self._authenticate(request)
        return await self._relay.relay_request(request)

    async def _get_current_model(self, request: web.Request) -> web.Response:
        identity = await self._authenticate(request)
        self._follower.get_state()
        await self._follower.read_head()
        pointer, (_, offer) = (
            self._follower.create_pointer(identity.name),
            self._follower.get_state(),
        )
        return create_json_reply(attach_attestation(pointer, offer.attestation))

    async def _get_file(self, request: web.Request) -> web.StreamResponse:
        identity, files = await self._authenticate(request), self._gateway.files
        path, authorization = request.rel_url.raw_path, _get_authorization(request)
        if (digest := files.find_offered_digest(path, identity.name)) is None:
            headers: dict[str, str] = {hdrs.AUTHORIZATION: authorization, hdrs.IF_NONE_MATCH: "*"}
            async with self._download_checks, self._relay.call_replica(request, headers) as reply:
                if reply.status != HTTPStatus.NOT_MODIFIED:
                    return await relay_reply(request, reply)
            digest = reply.headers[hdrs.ETAG].strip('"')
        fetch = await files.fetch_file(path, digest, authorization)
        return await self._transfers.send_content(request, *fetch.result())

    async def _put_update(self, request: web.Request) -> web.StreamResponse:
        with send_interim_replies(request, lambda: self._follower.has_fresh_view):
            check_owner(await self._authenticate(request), parse_upload_path(request)[1])
            return await self._relay.relay_upload(request)

    async def _get_upload_status(self, request: web.Request) -> web.StreamResponse:
        """A close makes every uploader ask for its verdict, and one manifest answers them all."""
        identity, (round_number, box_id) = (
            await self._authenticate(request),
            parse_upload_path(request),
        )
        check_owner(identity, box_id)
        with contextlib.suppress(UnavailableError):
            state, offer = self._follower.get_state()
            if round_number == state.number - 1:
                async with self._verdicts_lock:
                    if self._verdicts[0] != (key := (round_number, offer.signature)):
                        self._verdicts = (key, await self._link.fetch_verdicts(round_number))
                    return create_json_reply(self._verdicts[1].get(box_id, _ABSENT))
        return await self._relay.relay_request(request)


def _get_authorization(request: web.Request) -> str:
    return request.headers.get(hdrs.AUTHORIZATION, "")
