"""Create certificate authorities and node certificates."""

import hmac
import ipaddress
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from mirabel.common.errors import InputError

AUTHORITY_LIFETIME_DAYS = 20 * 365
CERTIFICATE_LIFETIME_DAYS = 5 * 365
ATTESTING_UNIT = "signed models"  # in an authority's name; see `attestations`
ROTATED_UNIT = "rotated authority"  # in a node's name: `rotate authority` has promoted its issuer
REPLICA_HOST = "127.0.0.1"  # every release names it in a replica's certificate, and in no gateway's

# A box without a clock battery boots in 1970, and must still accept a certificate.
_NOT_BEFORE = datetime(1970, 1, 1, tzinfo=UTC)
_NO_EXPIRY = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)  # RFC 5280, section 4.1.2.5


@dataclass(frozen=True, slots=True)
class KeyPair:
    certificate_pem: bytes
    key_pem: bytes = field(repr=False)


def create_authority(name: str) -> KeyPair:
    key = ec.generate_private_key(ec.SECP256R1())
    return _create_authority(name, key, AUTHORITY_LIFETIME_DAYS, ATTESTING_UNIT)


def derive_authority(secret_key: bytes, purpose: str) -> KeyPair:
    """Return an authority whose key and name are the same for every holder of `secret_key`."""
    seed = hmac.digest(secret_key, f"authority:{purpose}".encode(), "sha256")
    # 248 bits are always below the order of the curve.
    key = ec.derive_private_key(int.from_bytes(seed[:31]) + 1, ec.SECP256R1())
    return _create_authority(purpose, key, lifetime_days=None)


def issue_certificate(
    authority: KeyPair,
    name: str,
    hosts: Iterable[str],
    lifetime_days: int | None = CERTIFICATE_LIFETIME_DAYS,
    unit: str | None = None,
) -> KeyPair:
    """Issue a server and client certificate for `hosts`, which are DNS names or IP addresses."""
    issuer = x509.load_pem_x509_certificate(authority.certificate_pem)
    issuer_key = serialization.load_pem_private_key(authority.key_pem, password=None)
    if not isinstance(issuer_key, ec.EllipticCurvePrivateKey):
        raise InputError("the CA key is not an elliptic curve key")
    if issuer_key.public_key() != issuer.public_key():
        raise InputError("the CA key does not match the first CA certificate")
    key = ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    alternative_names = [_encode_host(host) for host in dict.fromkeys(hosts)]
    authority_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    certificate = (
        _start_certificate(_encode_name(name, unit), key, lifetime_days, is_authority=False)
        .issuer_name(issuer.subject)
        .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(authority_id, critical=False)
        .sign(issuer_key, hashes.SHA256())
    )
    return _encode_key_pair(certificate, key)


def replace_authorities(bundle_pem: bytes, name: str, new_pem: bytes) -> bytes:
    """Replace what `create_authority(name)` made, and keep the bundle's other certificates."""
    prefix, new = _format_authority_name(name, ""), x509.load_pem_x509_certificates(new_pem)
    others = [
        item
        for item in x509.load_pem_x509_certificates(bundle_pem)
        if item not in new and not item.subject.rfc4514_string().startswith(f"CN={prefix}")
    ]
    return b"".join(item.public_bytes(serialization.Encoding.PEM) for item in new + others)


def list_key_ids(bundle_pem: bytes, leaf_pem: bytes | None = None) -> tuple[str, ...]:
    """Return an id for the key of each certificate. The issuer of `leaf_pem` is the first."""
    try:
        certificates = x509.load_pem_x509_certificates(bundle_pem)
    except ValueError:  # a form that only OpenSSL reads, and so not the fleet's own
        return ()
    if leaf_pem is not None:
        issuer = x509.load_pem_x509_certificates(leaf_pem)[-1].issuer
        certificates.sort(key=lambda item: item.subject != issuer)
    identifiers = (x509.SubjectKeyIdentifier.from_public_key(x.public_key()) for x in certificates)
    return tuple(item.digest.hex() for item in identifiers)


def has_unit(name: x509.Name, unit: str) -> bool:
    units = name.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    return any(item.value == unit for item in units)


def has_rotated_issuer(leaf_pem: bytes) -> bool:
    return has_unit(x509.load_pem_x509_certificates(leaf_pem)[0].subject, ROTATED_UNIT)


def is_fleet_authority(certificate: x509.Certificate) -> bool:
    """Return whether `create_authority` of any release has made it."""
    names = certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    has_name = any(re.search(r" CA [0-9a-f]{16}\Z", str(item.value)) for item in names)
    return has_name and certificate.not_valid_after_utc != _NO_EXPIRY


def has_replica_host(certificate: x509.Certificate) -> bool:
    names = (x.value for x in certificate.extensions)
    host = _encode_host(REPLICA_HOST)
    return any(isinstance(x, x509.SubjectAlternativeName) and host in x for x in names)


def _format_authority_name(name: str, key_id: str) -> str:
    return f"{name[:44]} CA {key_id}"


def _create_authority(
    name: str, key: ec.EllipticCurvePrivateKey, lifetime_days: int | None, unit: str | None = None
) -> KeyPair:
    # The key id keeps the old and the new authority distinct during a rotation.
    key_id = x509.SubjectKeyIdentifier.from_public_key(key.public_key()).digest.hex()[:16]
    subject = _encode_name(_format_authority_name(name, key_id), unit)
    builder = _start_certificate(subject, key, lifetime_days, is_authority=True)
    return _encode_key_pair(builder.issuer_name(subject).sign(key, hashes.SHA256()), key)


def _start_certificate(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    lifetime_days: int | None,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    expiry = _NO_EXPIRY if lifetime_days is None else datetime.now(UTC) + timedelta(lifetime_days)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_NOT_BEFORE)
        .not_valid_after(expiry)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _encode_name(name: str, unit: str | None = None) -> x509.Name:
    units = [x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, unit)] if unit else []
    return x509.Name([*units, x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _encode_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


def _encode_key_pair(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> KeyPair:
    pem = serialization.Encoding.PEM
    return KeyPair(
        certificate.public_bytes(pem),
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()),
    )
