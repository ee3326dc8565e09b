"""TLS contexts, and the rule that plaintext stays on loopback."""

import ipaddress
import ssl
from pathlib import Path
from urllib.parse import urlsplit

from mirabel.common.errors import InputError, create_read_error

# Replicas offer this ALPN name, which the server never selects. It moves their handshakes ahead of
# the boxes' and enlarges their buffers, and grants no access.
REPLICA_PROTOCOL_NAME = "mirabel-replica"
# Some systems prefer P-384, which makes a handshake several times as costly.
KEY_EXCHANGE_GROUP = "X25519"


def create_server_context(certificate_file: Path, key_file: Path) -> ssl.SSLContext:
    """Return a server's context. Clients authenticate with credentials, not certificates."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_ecdh_curve(KEY_EXCHANGE_GROUP)
    try:
        context.load_cert_chain(certificate_file, key_file, password="")
    except OSError as error:
        raise create_read_error(
            error,
            f"cannot load certificate {certificate_file} with key {key_file}: {error.strerror}",
        ) from None
    return context


def create_client_context(ca_file: Path | None, ca_pem: str | None = None) -> ssl.SSLContext:
    """Return a context that trusts only the given authorities, or with none the system's."""
    ca_pem = ca_pem and ca_pem.encode("ascii", "ignore").decode()  # a comment may be UTF-8
    try:
        context = ssl.create_default_context(cafile=ca_file, cadata=ca_pem)
    except OSError as error:
        raise create_read_error(
            error, f"{ca_file or 'ca.pem'}: cannot load CA certificates: {error.strerror}"
        ) from None
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_ecdh_curve(KEY_EXCHANGE_GROUP)
    return context


def create_replica_context(ca_file: Path) -> ssl.SSLContext:
    """Return the client context for one replica's connections to another."""
    context = create_client_context(ca_file)
    context.set_alpn_protocols(["http/1.1", REPLICA_PROTOCOL_NAME])
    return context


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def check_url(url: str, *, allow_plaintext: bool = False) -> None:
    """Refuse a malformed `url`, and one that would send a credential off loopback in plaintext."""
    try:
        parts = urlsplit(url)
        is_valid = parts.scheme in ("http", "https") and parts.port != 0
    except ValueError:
        is_valid = False
    if not is_valid or not parts.hostname:
        raise InputError(f"URL {url!r}: expected https://HOST:PORT")
    if parts.scheme == "http" and not allow_plaintext and not is_loopback(parts.hostname):
        raise InputError(
            f"URL {url!r} is plaintext and not loopback; use https, or set allow_plaintext = true"
        )
