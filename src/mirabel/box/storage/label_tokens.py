"""The two ways in which a label names its answer: the answer's token, or a unique request id."""

import hashlib
import itertools
import re
import secrets
from collections.abc import Iterator

# Without hyphens, only the version and the variant distinguish a UUID from a padded counter.
# `re.IGNORECASE` would double the cost, which every answer to a UUID has.
_UUID = re.compile(
    r"(?:urn:uuid:|\{)?(?![0-]{18})X{8}-X{4}-X{4}-X{4}-X{12}\}?"
    r"|X{12}[1-8]X{3}[89abAB]X{15}".replace("X", "[0-9a-fA-F]")
)


def generate_tokens() -> Iterator[bytes]:
    """Return an endless series of 28 hexadecimal digits: 64 random bits, and a sequence number.

    Nothing is stored, so no crash or old disk can repeat a token.
    """
    return map((b"%016x%%012x" % secrets.randbits(64)).__mod__, itertools.count())


def is_uuid(request_id: str) -> bool:
    """A value below 2**64 does not count: it is the nil UUID, or a padded counter."""
    return len(request_id) >= 32 and _UUID.fullmatch(request_id) is not None


def hash_id(request_id: str) -> int:
    return int.from_bytes(hashlib.blake2b(request_id.encode(), digest_size=8).digest())


def hash_token(token: bytes) -> int:
    """A token and an id with the same text have different hashes."""
    return int.from_bytes(hashlib.blake2b(token, digest_size=8, person=b"token").digest())
