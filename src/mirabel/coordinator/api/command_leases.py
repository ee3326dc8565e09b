"""Ends an operator's command when its client disconnects, or stops renewing its lease.

A lease is a deadline on this replica's monotonic clock, so it is valid on no other replica.
"""

import asyncio
import io
import secrets
from dataclasses import dataclass, field

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from mirabel.coordinator.api.bodies import read_large_body
from mirabel.coordinator.api.replies import RequestError
from mirabel.coordinator.fleet.access import AccessControl
from mirabel.coordinator.metadata import write_expiry_s
from mirabel.coordinator.transport.connections import cancel_on_disconnect
from mirabel.security.credentials import verify_authorization
from mirabel.wire.operator import (
    COMMAND_PATH_PREFIXES,
    LEASE_BODY_PATH,
    LEASE_DURATION_S,
    LEASE_HEADER,
    LEASE_PATH,
)
from mirabel.wire.publishing import BODY_BYTES_MAX

WRITE_EXPIRY_S = 5
_BODY_PREFIX = web.RequestKey("body_prefix", io.BytesIO)


@dataclass
class _Lease:
    deadline_s: float
    timeout: asyncio.Timeout | None = None  # of the command that runs under it
    body_prefix: io.BytesIO = field(default_factory=io.BytesIO)  # the parts that precede it


class CommandLeases:
    def __init__(self, secret: bytes, access: AccessControl) -> None:
        self._access = access
        self._secret = secret
        self._leases: dict[str, _Lease] = {}

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post(LEASE_PATH, self._renew_lease),
            web.post(LEASE_BODY_PATH, self._append_body_part),
        ]

    @web.middleware
    async def expire_commands(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if not request.path.startswith(COMMAND_PATH_PREFIXES):
            return await handler(request)
        if request.method != hdrs.METH_POST:
            response = await handler(request)  # it raises unless the credential is valid
            response.headers[LEASE_HEADER] = self._grant_lease()
            return response
        if request.transport is None or request.transport.is_closing():
            raise ConnectionResetError("the command's client has disconnected")
        cancel_on_disconnect()
        if (lease_id := request.headers.get(LEASE_HEADER)) is None:
            return await _run_command(request, handler)
        lease = self._get_lease(lease_id)
        if lease.timeout is not None:
            raise RequestError(400, "bad_request", f"another command has that {LEASE_HEADER}")
        request[_BODY_PREFIX] = lease.body_prefix
        timeout = lease.timeout = asyncio.timeout_at(lease.deadline_s)
        try:
            async with timeout:
                return await _run_command(request, handler)
        except TimeoutError:
            if timeout.expired():
                raise _create_expiry_error() from None
            raise
        finally:
            self._leases.pop(lease_id, None)

    async def _renew_lease(self, request: web.Request) -> web.Response:
        header = request.headers.get(hdrs.AUTHORIZATION)
        identity = verify_authorization(self._secret, header, "operator", "replica")
        await self._access.check_identity(identity)
        lease = self._get_lease(request.headers.get(LEASE_HEADER, ""))
        lease.deadline_s = asyncio.get_running_loop().time() + LEASE_DURATION_S
        if lease.timeout is not None:
            lease.timeout.reschedule(lease.deadline_s)
        return web.Response(status=204)

    async def _append_body_part(self, request: web.Request) -> web.Response:
        await self._renew_lease(request)
        lease = self._get_lease(request.headers[LEASE_HEADER])
        prefix = lease.body_prefix
        prefix.write(await read_large_body(request, BODY_BYTES_MAX - prefix.tell()))
        return await self._renew_lease(request)

    def _grant_lease(self) -> str:
        lease_id = secrets.token_hex(16)
        self._leases[lease_id] = _Lease(asyncio.get_running_loop().time() + LEASE_DURATION_S)
        self._delete_on_expiry(lease_id)
        return lease_id

    def _delete_on_expiry(self, lease_id: str) -> None:
        loop, lease = asyncio.get_running_loop(), self._leases.get(lease_id)
        if lease is None or lease.deadline_s <= loop.time():
            self._leases.pop(lease_id, None)
        else:
            loop.call_at(lease.deadline_s, self._delete_on_expiry, lease_id)

    def _get_lease(self, lease_id: str) -> _Lease:
        lease = self._leases.get(lease_id)
        if (
            lease is None
            or lease.deadline_s <= asyncio.get_running_loop().time()
            or (lease.timeout is not None and lease.timeout.expired())
        ):
            raise _create_expiry_error()
        return lease


async def read_command_body(request: web.Request) -> bytes:
    """Return the parts that were sent under the command's lease, followed by its own body."""
    prefix = request.pop(_BODY_PREFIX, None) or io.BytesIO()
    return await read_large_body(request, BODY_BYTES_MAX - prefix.tell(), prefix)


async def _run_command(request: web.Request, handler: Handler) -> web.StreamResponse:
    token = write_expiry_s.set(WRITE_EXPIRY_S)
    try:
        return await handler(request)
    finally:
        write_expiry_s.reset(token)


def _create_expiry_error() -> RequestError:
    message = f"the command expired: its lease was not renewed for {LEASE_DURATION_S:g} s"
    return RequestError(503, "command_expired", message)
