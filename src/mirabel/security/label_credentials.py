"""The bearer token with which a box's own clients send labels. Each box has its own."""

import re
import secrets
from pathlib import Path

from mirabel.common.errors import InputError
from mirabel.security.credentials import read_key_file

_TOKEN_PATTERN = re.compile(r"[!-~]{16,256}")


def generate_label_credential() -> bytes:
    """Return the content of a new token file."""
    return f"{secrets.token_hex(16)}\n".encode()


def read_label_credential(path: Path) -> str:
    token = read_key_file(path)
    if not _TOKEN_PATTERN.fullmatch(token):
        raise InputError(f"{path}: expected one token of 16 to 256 printable ASCII characters")
    return token
