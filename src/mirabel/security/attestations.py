"""A replica's signature, which a box can check although a gateway has relayed it.

A replica signs with its TLS key, and attaches its certificate. A box needs such signatures only if
each fleet's authority that it trusts has `ATTESTING_UNIT`, since an earlier release makes none.
See journal/bug-gateway-forges-models.md.
"""

from pathlib import Path
from typing import Literal, Self

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from mirabel.common.structs import Message
from mirabel.security.certificates import (
    ATTESTING_UNIT,
    has_replica_host,
    has_unit,
    is_fleet_authority,
)

Purpose = Literal["models", "authorities"]
_GATEWAY_PREFIX = "gateway"  # of the common name in a certificate that may attest nothing


class AttestationError(msgspec.ValidationError):
    """To a client, an unsigned reply is as invalid as one that it cannot decode."""


class _Attestation(Message, frozen=True, array_like=True):
    claims: bytes
    certificate: bytes  # DER
    signature: bytes


class AttestationSigner:
    def __init__(self, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> None:
        self._certificate = certificate.public_bytes(serialization.Encoding.DER)
        self._key = key

    @classmethod
    def load(cls, certificate_file: Path, key_file: Path) -> Self | None:
        """Return `None` unless an attesting authority has issued the certificate."""
        certificate = x509.load_pem_x509_certificates(certificate_file.read_bytes())[0]
        if not has_unit(certificate.issuer, ATTESTING_UNIT):
            return None
        key = serialization.load_pem_private_key(key_file.read_bytes(), password=None)
        return cls(certificate, key) if isinstance(key, ec.EllipticCurvePrivateKey) else None

    def sign_claims(self, purpose: Purpose, claims: bytes) -> bytes:
        signature = self._key.sign(_format_message(purpose, claims), ec.ECDSA(hashes.SHA256()))
        return msgspec.msgpack.encode(_Attestation(claims, self._certificate, signature))


class AttestationVerifier:
    def __init__(self, authorities: list[x509.Certificate]) -> None:
        self._authorities = authorities
        self._keys: dict[bytes, ec.EllipticCurvePublicKey] = {}  # by verified certificate

    @classmethod
    def load(cls, ca_pem: bytes) -> Self | None:
        """Return `None` if the fleet may make no attestations. Foreign authorities sign none."""
        try:
            own = [*filter(is_fleet_authority, x509.load_pem_x509_certificates(ca_pem))]
        except ValueError:  # a form that only OpenSSL reads, and so not the fleet's own
            return None
        return cls(own) if own and all(has_unit(x.subject, ATTESTING_UNIT) for x in own) else None

    def read_claims(self, purpose: Purpose, content: bytes) -> bytes:
        """Raise `AttestationError` unless a replica has signed them for `purpose`."""
        try:
            attestation = msgspec.msgpack.decode(content, type=_Attestation)
            message = _format_message(purpose, attestation.claims)
            key = self._read_key(attestation.certificate)
            key.verify(attestation.signature, message, ec.ECDSA(hashes.SHA256()))
        except (
            ValueError,
            TypeError,
            RecursionError,
            InvalidSignature,
            UnsupportedAlgorithm,
            x509.InvalidVersion,
        ):
            raise AttestationError(f"no replica has signed the {purpose} of the reply") from None
        return attestation.claims

    def _read_key(self, content: bytes) -> ec.EllipticCurvePublicKey:
        """The dates are not checked, since a box's clock may have reset."""
        if content not in self._keys:
            certificate = x509.load_der_x509_certificate(content)
            [issuer] = {item for item in self._authorities if item.subject == certificate.issuer}
            certificate.verify_directly_issued_by(issuer)
            [name] = certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
            key = certificate.public_key()
            # Release 0.5.0 names a gateway's certificate by any id that the operator chose.
            is_replica = has_replica_host(certificate) and not str(name.value).startswith(
                _GATEWAY_PREFIX
            )
            if not (is_replica and isinstance(key, ec.EllipticCurvePublicKey)):
                raise ValueError(f"{name.value!r} is not a replica")
            self._keys = dict(list(self._keys.items())[-8:]) | {content: key}
        return self._keys[content]


def choose_common_name(node_id: str, is_gateway: bool) -> str:
    """Return a name for the node's certificate that shows its role, whatever `node_id` is."""
    if node_id.startswith(_GATEWAY_PREFIX) == is_gateway:
        return node_id
    return _GATEWAY_PREFIX if is_gateway else "coordinator"


def _format_message(purpose: Purpose, claims: bytes) -> bytes:
    # What TLS 1.3 signs starts with 64 spaces, so neither signature can pass for the other.
    return f"mirabel attestation 1 {purpose} ".encode() + claims
