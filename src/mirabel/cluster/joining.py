"""The box's side of `mirabel.wire.joins`. A join may be interrupted anywhere, and repeated.

The box's key is durable before the first request, and `config.toml` is written last.
"""

import contextlib
import http.client
import os
import ssl
import time
import tomllib
import zlib
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from mirabel.box.config import BoxConfig
from mirabel.cluster.change_records import read_record
from mirabel.cluster.enrollment import (
    CA_FILE,
    CREDENTIAL_FILE,
    PRIVATE_MODE,
    check_enrolled_id,
    locate_floor_file,
    write_box_files,
)
from mirabel.common.backoff import generate_backoffs
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import compute_digest, create_directory, lock_directory, write_atomically
from mirabel.common.structs import Digest, Message
from mirabel.common.toml_files import convert_settings, read_toml
from mirabel.security.attestations import AttestationError, AttestationVerifier
from mirabel.security.certificates import replace_authorities
from mirabel.security.credentials import read_key_file
from mirabel.security.join_tokens import JoinToken, generate_key, read_join_token
from mirabel.security.tls import check_url, create_client_context
from mirabel.wire.boxes import ErrorReply
from mirabel.wire.joins import JOIN_PATH, JOIN_SCHEME, JoinReply, JoinRequest

FIRST_TIMEOUT_S = 120.0
REPEAT_TIMEOUT_S = 10.0  # a boot may wait for it
ATTEMPT_TIMEOUT_S = 15.0  # longer than a join waits in a replica's queue
REPLY_BYTES_MAX = 1 << 20


class JoinResult(NamedTuple):
    config_file: Path
    changed_files: list[Path]
    unavailable_reason: str | None = None  # why a box that had joined was not refreshed


class _JoinState(Message, frozen=True):
    key: Digest
    certificate: str | None = None


class _FleetUnavailableError(OperationError):
    pass


class _UnknownJoinError(OperationError):
    """The fleet answered 401."""


def join_fleet(
    url: str,
    token_file: Path,
    box_id: str,
    directory: Path,
    port: int | None = None,
    timeout_s: float | None = None,
) -> JoinResult:
    """Once the box has joined, this needs no token, and only refreshes its credential and CAs."""
    check_enrolled_id(box_id)
    url, config_file = url.rstrip("/"), directory / "config.toml"
    state_file, ca_file = directory / f"join-{box_id}.json", directory / CA_FILE
    create_directory(directory)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, lock_directory(directory))
        state: _JoinState | None = read_record(state_file, _JoinState)
        if has_joined := config_file.exists():
            config = read_toml(config_file, BoxConfig)
            if state is None or config.id != box_id:
                raise InputError(
                    f"{config_file} has id = {config.id!r} and is not from a join of {box_id}; "
                    "choose another --output-dir, and never put that directory in a disk image"
                )
            request = JoinRequest(box_id=box_id, certificate=state.certificate)
            ca_pem = read_key_file(config.ca_file) if config.ca_file else None
        else:
            token = read_join_token(token_file)
            config, ca_pem = _create_config(token, token_file, url, box_id, port), token.ca_pem
            state = state or _JoinState(generate_key())
            request = JoinRequest(
                box_id=box_id,
                token_id=token.id,
                token_secret=token.secret,
                certificate=state.certificate,
            )
        check_url(url, allow_plaintext=config.allow_plaintext and ca_pem is None)
        if ca_pem and urlsplit(url).scheme != "https":
            raise InputError(f"URL {url!r}: the fleet uses TLS, so expected https://HOST:PORT")
        if not has_joined:  # also if it exists: an interrupted attempt may not have synced it
            write_atomically(state_file, msgspec.json.encode(state), mode=PRIVATE_MODE)
        if timeout_s is None:
            timeout_s = REPEAT_TIMEOUT_S if has_joined else FIRST_TIMEOUT_S
        try:
            reply = _request_join(url, ca_pem, state.key, request, timeout_s, token_file)
        except _FleetUnavailableError as error:
            if has_joined:
                return JoinResult(config_file, [], str(error))
            raise
        files = {
            state_file: msgspec.json.encode(replace(state, certificate=reply.certificate)),
            directory.absolute() / config.credential_file: f"{reply.credential}\n".encode(),
        }
        if ca_pem and (not has_joined or config.ca_file == ca_file.absolute()):
            fleet_id, fleet_pem = config.fleet.fleet_id, (reply.ca_pem or ca_pem).encode()
            files[ca_file] = replace_authorities(ca_pem.encode(), fleet_id, fleet_pem)
            _check_authorities(url, ca_pem, reply)
        changed_files = [path for path, content in files.items() if _update_file(path, content)]
        if not has_joined:
            write_box_files(config_file, config, {})
            changed_files.append(config_file)
        return JoinResult(config_file, changed_files)


def _check_authorities(url: str, ca_pem: str, reply: JoinReply) -> None:
    """Raise if a gateway may have replaced those of `reply`."""
    if reply.ca_pem and (verifier := AttestationVerifier.load(ca_pem.encode())):
        with contextlib.suppress(AttestationError):
            claims = verifier.read_claims("authorities", reply.attestation)
            if claims == compute_digest(reply.ca_pem.encode()).encode():
                return
        raise OperationError(f"{url} sent authorities that no replica has signed; nothing changed")


def _update_file(path: Path, content: bytes) -> bool:
    """Return whether it changed. An hourly repeat must not wear a flash disk."""
    if path.exists() and path.read_bytes() == content:
        return False
    write_atomically(path, content, mode=PRIVATE_MODE)
    return True


def _create_config(
    token: JoinToken, token_file: Path, url: str, box_id: str, port: int | None
) -> BoxConfig:
    """A relative path in the template points into the fleet's directory, which the box lacks."""
    template = convert_settings(tomllib.loads(token.template), BoxConfig, str(token_file))
    data_dir, floor_file = template.data_dir, template.version_floor_file
    is_listed = url in (item.rstrip("/") for item in template.coordinator_urls)
    return replace(
        template,
        id=box_id,
        data_dir=data_dir.with_name(box_id) if data_dir.is_absolute() else Path("data"),
        version_floor_file=locate_floor_file(floor_file.parent, box_id)
        if floor_file and floor_file.is_absolute()
        else None,
        port=port or template.port,
        coordinator_urls=template.coordinator_urls if is_listed else (url,),
        credential_file=CREDENTIAL_FILE,
        ca_file=CA_FILE if token.ca_pem else None,
        seed=zlib.crc32(box_id.encode()),
    )


def _request_join(
    url: str, ca_pem: str | None, key: str, request: JoinRequest, timeout_s: float, token_file: Path
) -> JoinReply:
    """If a restore has lost the join and a rotation has voided its certificate, join anew."""
    try:
        return _send_with_retries(url, ca_pem, key, request, timeout_s)
    except _UnknownJoinError as error:
        if request.token_id is not None or not token_file.exists():
            raise
        try:
            token = read_join_token(token_file)
            request = replace(request, token_id=token.id, token_secret=token.secret)
            return _send_with_retries(url, ca_pem, key, request, timeout_s)
        except (InputError, OperationError) as cause:
            raise OperationError(f"{error}; a new join failed too: {cause}") from None


def _send_with_retries(
    url: str, ca_pem: str | None, key: str, request: JoinRequest, timeout_s: float
) -> JoinReply:
    """Each attempt has a new connection, which a load balancer may give to another node."""
    context, deadline_s = create_client_context(None, ca_pem), time.monotonic() + timeout_s
    backoffs_s = generate_backoffs(0.2, 10.0)
    while True:
        attempt_timeout_s = min(max(deadline_s - time.monotonic(), 1.0), ATTEMPT_TIMEOUT_S)
        try:
            return _send_request(url, context, key, request, attempt_timeout_s)
        except ssl.SSLCertVerificationError as error:
            raise OperationError(
                f"cannot authenticate {url}, so nothing was sent: {error.verify_message}; use the "
                "fleet's public name. After `rotate authority`, a first join needs a new token, "
                "and a box that has joined needs the operator's ca.pem"
            ) from None
        except (OSError, http.client.HTTPException, _FleetUnavailableError) as error:
            if (remaining_s := deadline_s - time.monotonic()) <= 0:
                message = f"{url} was unavailable for {timeout_s:g} s: {error}"
                raise _FleetUnavailableError(message) from None
            time.sleep(min(next(backoffs_s), remaining_s))


def _send_request(
    url: str, context: ssl.SSLContext, key: str, request: JoinRequest, timeout_s: float
) -> JoinReply:
    parts, headers = urlsplit(url), {"Authorization": f"{JOIN_SCHEME} {key}"}
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
    if parts.scheme == "https":
        connection = http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=context)
    with contextlib.closing(connection):
        connection.request("POST", parts.path + JOIN_PATH, msgspec.json.encode(request), headers)
        response = connection.getresponse()
        body = response.read(REPLY_BYTES_MAX)
    message = f"HTTP {response.status}, with no reply to a join"
    with contextlib.suppress(msgspec.DecodeError):
        if response.status == HTTPStatus.OK:
            return msgspec.json.decode(body, type=JoinReply)
        message = msgspec.json.decode(body, type=ErrorReply).error
    if 400 <= response.status < 500 and response.status != HTTPStatus.REQUEST_TIMEOUT:
        is_unknown = response.status == HTTPStatus.UNAUTHORIZED
        error_type = _UnknownJoinError if is_unknown else OperationError
        raise error_type(f"{url} refused the join: {message}")
    raise _FleetUnavailableError(message)
