"""The token with which a box enrolls itself: `join1.ID.SECRET.SETTINGS`, on one line.

The settings are the fleet's authorities and the box's configuration. They never cross the network,
so the box can authenticate the fleet before it sends the secret, and no gateway can alter them.
"""

import base64
import re
import secrets
import zlib
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from mirabel.common.errors import InputError
from mirabel.common.files import compute_digest
from mirabel.common.toml_files import FILE_BYTES_MAX
from mirabel.security.credentials import read_key_file

_TOKEN_PATTERN = re.compile(r"join1\.([0-9a-f]{12})\.([0-9a-f]{64})\.([\w=-]+)", re.ASCII)


def generate_key() -> str:
    return secrets.token_hex(32)


def hash_key(key: str) -> str:
    """A key has 256 random bits, so it needs no salt."""
    return compute_digest(key.encode())


@dataclass(frozen=True, slots=True)
class JoinToken:
    ca_pem: str | None  # `None` if the boxes use the system's authorities, or plaintext
    template: str  # the text of box-template.toml
    id: str = field(default_factory=lambda: secrets.token_hex(6))
    secret: str = field(default_factory=generate_key, repr=False)


def encode_join_token(token: JoinToken) -> str:
    settings = zlib.compress(msgspec.json.encode((token.ca_pem, token.template)))
    return f"join1.{token.id}.{token.secret}.{base64.urlsafe_b64encode(settings).decode()}"


def read_join_token(path: Path) -> JoinToken:
    """White space is ignored, since an editor may wrap the line."""
    error = InputError(f"{path}: expected the whole token that `mirabel join-token` printed")
    if (match := _TOKEN_PATTERN.fullmatch("".join(read_key_file(path).split()))) is None:
        raise error
    try:
        stream = zlib.decompressobj()
        content = stream.decompress(base64.urlsafe_b64decode(match[3]), FILE_BYTES_MAX)
        ca_pem, template = msgspec.json.decode(content, type=tuple[str | None, str])
    except (ValueError, zlib.error):
        raise error from None
    if not stream.eof:
        raise error
    return JoinToken(ca_pem, template, match[1], match[2])
