"""Keeps a gateway from offering a box a model that the replicas have not committed."""

import hashlib
from collections.abc import Callable

import msgspec

from mirabel.learning.exchange.variants import ModelPointer

_HASH_BYTES = 16
_VERSION_COUNT_MAX = 4  # a gateway that lags may still offer an earlier one


class AttestedPointer(ModelPointer, frozen=True):
    """The reply to a box's `GET /v1/model`."""

    attestation: bytes = b""


def attach_attestation(pointer: ModelPointer, attestation: bytes) -> AttestedPointer:
    return AttestedPointer(**msgspec.structs.asdict(pointer), attestation=attestation)


def hash_models(pointer: ModelPointer) -> list[bytes]:
    """Together these are an attestation's claims. They reveal no private variant's digest."""
    texts = (f"{pointer.version} {key} {item.digest}" for key, item in pointer.models.items())
    return [hashlib.blake2s(text.encode(), digest_size=_HASH_BYTES).digest() for text in texts]


class ModelVerifier:
    def __init__(self, read_claims: Callable[[bytes], bytes]) -> None:
        """`read_claims` verifies an attestation, or raises `msgspec.ValidationError`."""
        self._read_claims = read_claims
        self._hashes: dict[int, set[bytes]] = {}  # by version
        self.version = 0  # the box needs an attestation of each later one

    def check_pointer(self, pointer: ModelPointer, attestation: bytes) -> None:
        """Raise `msgspec.ValidationError` unless a replica has signed each of its models."""
        hashes, self.version = set(hash_models(pointer)), 0
        listed_count = 1 + len(pointer.variants) + len(pointer.further_variants)
        if len(hashes) != listed_count:
            raise msgspec.ValidationError(f"version {pointer.version} lists a variant twice")
        if not hashes <= self._hashes.get(pointer.version, set()):
            claims = self._read_claims(attestation)
            signed = {claims[x : x + _HASH_BYTES] for x in range(0, len(claims), _HASH_BYTES)}
            if not hashes <= signed:
                raise msgspec.ValidationError(f"no replica has signed version {pointer.version}")
            retained = list(self._hashes.items())[1 - _VERSION_COUNT_MAX :]
            self._hashes = dict(retained) | {pointer.version: signed}
        self.version = pointer.version
