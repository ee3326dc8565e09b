"""Bearer credentials, signed with the fleet's secret.

A credential is `v1.ROLE.NAME.GENERATION.SIGNATURE`, where the signature is an HMAC-SHA256 of the
rest. Only coordinators hold the secret. A secret is one or more hexadecimal keys, one per line:
the first signs and all of them verify, so that a key can be rotated without downtime.
"""

import hmac
import re
import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, cast

from mirabel.common.errors import InputError, create_read_error
from mirabel.common.structs import IDENTIFIER_PATTERN

Role = Literal["box", "gateway", "operator", "replica", "viewer"]
OPERATOR_NAME = "operator"
VIEWER_NAME = "viewer"  # reads the metrics and the dashboard's fleet-wide figures

_SECRET_PATTERN = re.compile(r"[0-9a-f]{64}(\s+[0-9a-f]{64})*")
_CREDENTIAL_PATTERN = re.compile(
    r"(v1\.(box|gateway|operator|replica|viewer)\.([\w-]{1,64})\.([0-9]{1,19}))\.([0-9a-f]{32})",
    re.ASCII,
)


class AuthenticationError(Exception):
    """The credential is missing, malformed, forged or revoked. The HTTP status is 401."""


class AuthorizationError(Exception):
    """The credential is valid, but has the wrong role or name. The HTTP status is 403."""


@dataclass(frozen=True, slots=True)
class Identity:
    role: Role
    name: str
    generation: int = 0  # 0 for a provisioned credential; enrollment and revocation replace it


def generate_secret() -> bytes:
    """Return the content of a new secret file."""
    return f"{secrets.token_hex(32)}\n".encode()


def read_secret(path: Path) -> bytes:
    text = read_key_file(path).lower()
    if not _SECRET_PATTERN.fullmatch(text):
        raise InputError(f"{path}: expected one key of 64 hexadecimal digits per line")
    return text.encode()


def compute_key_id(key: bytes) -> str:
    """Return a public name for one key of a secret."""
    return _compute_signature(key, "key id")


def read_credential(path: Path) -> str:
    credential = read_key_file(path)
    if not _CREDENTIAL_PATTERN.fullmatch(credential):
        raise InputError(f"{path}: expected a credential, v1.ROLE.NAME.GENERATION.SIGNATURE")
    return credential


def issue_credential(secret: bytes, identity: Identity) -> str:
    if not re.match(IDENTIFIER_PATTERN, identity.name):
        raise InputError(
            f"{identity.role} id {identity.name[:80]!r}: expected 1 to 64 letters, digits, "
            "'-' or '_', starting with a letter or digit"
        )
    claims = f"v1.{identity.role}.{identity.name}.{identity.generation}"
    return f"{claims}.{_compute_signature(secret.split()[0], claims)}"


def verify_credential(secret: bytes, credential: str) -> Identity:
    """Check the signature of `credential`. Revocation is checked by the caller."""
    match = _CREDENTIAL_PATTERN.fullmatch(credential)
    if match is None:
        raise AuthenticationError("the credential is malformed")
    claims, role, name, generation, signature = match.groups()
    for key in secret.split():
        if hmac.compare_digest(signature, _compute_signature(key, claims)):
            return Identity(cast(Role, role), name, int(generation))
    raise AuthenticationError("the credential was not signed with this fleet's secret")


def verify_authorization(secret: bytes, header: str | None, *roles: Role) -> Identity:
    """Check the value of an `Authorization` header. With `roles`, require one of them."""
    scheme, _, credential = (header or "").partition(" ")
    if scheme.lower() != "bearer":
        raise AuthenticationError("expected the header 'Authorization: Bearer <credential>'")
    identity = verify_credential(secret, credential.strip())
    if roles and identity.role not in roles:
        raise AuthorizationError(
            f"the credential's role is {identity.role}, expected {' or '.join(roles)}"
        )
    return identity


def _compute_signature(key: bytes, claims: str) -> str:
    # 128 bits suffice, and every report on a cellular link carries the signature.
    """`hmac.digest` would release the GIL, which a busy replica's event loop then waits for."""
    return hmac.new(key, claims.encode(), "sha256").digest()[:16].hex()


def read_key_file(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig", errors="replace").strip()
    except OSError as error:
        raise create_read_error(error, f"{path}: {error.strerror}") from None
