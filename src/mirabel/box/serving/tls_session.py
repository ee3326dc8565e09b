"""TLS over memory buffers. `SSLSocket` has no `recvmsg`, and so no arrival timestamps."""

import contextlib
import ssl

_RECORD_BYTES_MAX = 16 << 10


class TlsSession:
    def __init__(self, context: ssl.SSLContext) -> None:
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=True)

    def decrypt(self, ciphertext: bytes) -> bytes:
        """Return the available plaintext or raise `ssl.SSLError`. Send `take_output()` next."""
        self._incoming.write(ciphertext)
        records = []
        with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLZeroReturnError):
            while record := self._session.read(_RECORD_BYTES_MAX):
                records.append(record)
        return b"".join(records)

    def encrypt(self, plaintext: bytes) -> bytes:
        self._session.write(plaintext)
        return self.take_output()

    def take_output(self) -> bytes:
        """Return the handshake messages and alerts that are waiting to be sent."""
        return self._outgoing.read()

    def close(self) -> bytes:
        """Return the close_notify alert."""
        with contextlib.suppress(ssl.SSLError):
            self._session.unwrap()
        return self.take_output()
