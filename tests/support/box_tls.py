"""A box's server with TLS, and a client whose records a test can split and forge."""

import contextlib
import hmac
import socket
import ssl

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from mirabel.security.certificates import create_authority, issue_certificate
from mirabel.security.tls import create_client_context

ALERT, HANDSHAKE, APPLICATION_DATA = 21, 22, 23
CLOSE_NOTIFY = b"\1\0"
KEY_UPDATE = b"\x18\0\0\1\0"


def create_tls_settings(directory):
    """Return the server's settings, and a client context that trusts it and logs its keys."""
    authority = create_authority("test")
    pair = issue_certificate(authority, "box", ["127.0.0.1"])
    settings = {"certificate_file": directory / "box.pem", "key_file": directory / "box.key"}
    settings["certificate_file"].write_bytes(pair.certificate_pem)
    settings["key_file"].write_bytes(pair.key_pem)
    (directory / "ca.pem").write_bytes(authority.certificate_pem)
    context = create_client_context(directory / "ca.pem")
    context.keylog_filename = directory / "keys.log"
    return settings, context


class RecordClient:
    """Completes a handshake with OpenSSL, and then encrypts its own records (RFC 8446, 5.2)."""

    def __init__(self, port, context):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, outgoing, server_hostname="127.0.0.1")
        while not self._session.version():
            with contextlib.suppress(ssl.SSLWantReadError):
                self._session.do_handshake()
            self.socket.sendall(outgoing.read())
            if not (self._session.version() or self._incoming.write(self.socket.recv(1 << 16))):
                self.close()
                raise ConnectionError("the server closed the connection during the handshake")
        assert self._session.cipher()[0] == "TLS_AES_256_GCM_SHA384"
        key_log = context.keylog_filename.read_text()
        secret = bytes.fromhex(key_log.rpartition("CLIENT_TRAFFIC_SECRET_0")[2].split()[1])
        self._cipher = AESGCM(_derive_key(secret, b"tls13 key", 32))
        self._initial_nonce = int.from_bytes(_derive_key(secret, b"tls13 iv", 12))
        self._record_count = 0

    def encrypt_record(self, content_type, content):
        nonce = (self._initial_nonce ^ self._record_count).to_bytes(12)
        self._record_count += 1
        plaintext = content + bytes([content_type])
        header = bytes([APPLICATION_DATA, 3, 3]) + (len(plaintext) + 16).to_bytes(2)
        return header + self._cipher.encrypt(nonce, plaintext, header)

    def read_to_end(self):
        """Return the plaintext that arrives until the server ends the TCP stream."""
        plaintext = b""
        while data := self.socket.recv(1 << 16):
            self._incoming.write(data)
        with contextlib.suppress(ssl.SSLError):
            while record := self._session.read(1 << 14):
                plaintext += record
        return plaintext

    def close(self):
        self.socket.close()


def _derive_key(secret, label, byte_count):
    message = byte_count.to_bytes(2) + bytes([len(label)]) + label + b"\0\1"
    return hmac.digest(secret, message, "sha384")[:byte_count]
