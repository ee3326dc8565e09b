"""The bearer token with which a box's own clients send labels. Each box has its own."""

import re
import secrets
from pathlib import Path

from mirabel.common.errors import InputError

_TOKEN_PATTERN = re.compile(r"[!-~]{16,256}")


def generate_label_credential() -> bytes:
    """Return the content of a new token file."""
    return f"{secrets.token_hex(16)}\n".encode()


def read_label_credential(path: Path) -> str:
    try:
        token = path.read_text(encoding="utf-8-sig", errors="replace").strip()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    if not _TOKEN_PATTERN.fullmatch(token):
        raise InputError(f"{path}: expected one token of 16 to 256 printable ASCII characters")
    return token
