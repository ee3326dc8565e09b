"""Request parameters, replies, and the HTTP status of each error."""

import logging
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from aiohttp import web

from mirabel.common.errors import InputError
from mirabel.common.structs import NonNegativeInt
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.protocol.messages import RefusalError, UnavailableError
from mirabel.coordinator.protocol.operations import UnknownVersionError
from mirabel.coordinator.protocol.replica import UploadRefusedError
from mirabel.coordinator.rounds.commands import (
    CommandConflictError,
    CommandId,
    CommandRefusedError,
    Precondition,
)
from mirabel.learning.exchange.updates import InvalidUpdateError
from mirabel.security.credentials import AuthenticationError, AuthorizationError, Identity
from mirabel.wire.boxes import ErrorReply

logger = logging.getLogger(__name__)


class RequestError(Exception):
    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.code = code


# The first match wins. An error's own `status` and `code` take precedence.
_ERROR_STATUSES: dict[type[Exception], tuple[int, str]] = {
    RequestError: (400, "bad_request"),
    msgspec.DecodeError: (400, "bad_request"),
    InputError: (400, "invalid_input"),
    InvalidUpdateError: (400, "invalid_update"),
    AuthenticationError: (401, "unauthenticated"),
    AuthorizationError: (403, "forbidden"),
    UnknownVersionError: (404, "unknown_version"),
    UploadRefusedError: (409, "refused"),
    CommandConflictError: (409, "command_conflict"),
    CommandRefusedError: (409, "command_refused"),
    UnavailableError: (503, "unavailable"),
    MetadataUnavailableError: (503, "unavailable"),
    ConnectionError: (503, "connection_lost"),
    TimeoutError: (408, "timeout"),
    OSError: (507, "storage_failed"),
}
EXPECTED_ERRORS = tuple(_ERROR_STATUSES)


def classify_error(error: Exception) -> tuple[int, str]:
    """Return the HTTP status and the code of one of `EXPECTED_ERRORS`."""
    status, code = next(item for kind, item in _ERROR_STATUSES.items() if isinstance(error, kind))
    if isinstance(error, RequestError):
        return error.status, error.code
    return status, error.code if isinstance(error, UploadRefusedError | RefusalError) else code


@web.middleware
async def convert_errors(
    request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
) -> web.StreamResponse:
    try:
        return await handler(request)
    except EXPECTED_ERRORS as error:
        return create_error_reply(error)


def create_error_reply(error: Exception) -> web.Response:
    status, code = classify_error(error)
    return create_json_reply(ErrorReply(code, str(error) or code), status)


def create_json_reply(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(status=status, body=body, content_type="application/json")


def create_command_reply(request: web.Request, result: object, record: object) -> web.Response:
    """`record` is what the client keeps for a later restore."""
    if request.query.get("record") == "true":
        return create_json_reply((result, record))
    return web.Response(status=204) if result is None else create_json_reply(result)


def check_owner(identity: Identity, box_id: str) -> None:
    if identity.name != box_id:
        raise AuthorizationError(f"the credential belongs to {identity.name}, not to {box_id}")


def parse_precondition(request: web.Request) -> Precondition:
    revision, command_id = (
        parse_parameter(name, request.query[name], value_type) if name in request.query else None
        for name, value_type in (("revision", NonNegativeInt), ("command", CommandId))
    )
    return Precondition(revision, command_id)


def parse_parameter(name: str, text: str | None, expected_type: Any) -> Any:
    """Convert a path segment, query parameter or header. `None` means that it is missing."""
    if text is None:
        raise RequestError(400, "bad_request", f"{name} is missing")
    try:
        return msgspec.convert(text, expected_type, strict=False)
    except ValueError as error:  # also a UnicodeEncodeError, for bytes that are not UTF-8
        raise RequestError(400, "bad_request", f"{name} = {text[:80]!r}: {error}") from None
