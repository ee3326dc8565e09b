import contextlib
import ssl

import pytest

from mirabel.common.errors import InputError
from mirabel.security.certificates import create_authority, issue_certificate
from mirabel.security.tls import check_url, create_client_context, create_server_context


def run_handshake(directory, issuer, trusted_authority, hostname):
    """Run a handshake in memory and return the client's protocol version."""
    pair = issue_certificate(issuer, "coordinator-0", ["coordinator.test", "127.0.0.1", "::1"])
    (directory / "pair.pem").write_bytes(pair.certificate_pem + pair.key_pem)
    (directory / "ca.pem").write_bytes(trusted_authority.certificate_pem)
    client_context = create_client_context(directory / "ca.pem")
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT  # the default since Python 3.13
    server_context = create_server_context(directory / "pair.pem", directory / "pair.pem")
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=hostname)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for endpoint in (client, server) * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    return client.version()


@pytest.mark.parametrize("hostname", ["coordinator.test", "127.0.0.1", "::1"])
def test_client_accepts_each_host_of_the_certificate(tmp_path, hostname):
    authority = create_authority("fleet")
    assert run_handshake(tmp_path, authority, authority, hostname) == "TLSv1.3"


def test_client_refuses_another_host_or_authority(tmp_path):
    authority = create_authority("fleet")
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        run_handshake(tmp_path, authority, authority, "other.test")
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(tmp_path, create_authority("fleet"), authority, "coordinator.test")


def test_unreadable_files_are_named(tmp_path):
    with pytest.raises(InputError, match="missing-ca"):
        create_client_context(tmp_path / "missing-ca")
    with pytest.raises(InputError, match="missing-key"):
        create_server_context(tmp_path / "certificate", tmp_path / "missing-key")


def test_plaintext_urls_are_limited_to_loopback():
    for url in ("http://127.0.0.2:1", "http://[::1]:1", "http://LOCALHOST", "https://a.test:1"):
        check_url(url)
    check_url("http://a.test:1", allow_plaintext=True)
    for url in ("http://a.test:1", "http://127.0.0.1.test", "a.test:1", "https://a.test:x", ""):
        with pytest.raises(InputError):
            check_url(url)
