"""TLS over memory buffers. `SSLSocket` has no `recvmsg`, and so no arrival timestamps."""

import contextlib
import hashlib
import ssl

_RECORD_BYTES_MAX = 16 << 10
_RETRY_REQUEST_RANDOM = hashlib.sha256(b"HelloRetryRequest").digest()  # RFC 8446, 4.1.3


class TlsSession:
    def __init__(self, context: ssl.SSLContext) -> None:
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self.has_input_ended = False  # by close_notify, after which OpenSSL consumes nothing
        self.handshake_bytes = 0  # received so far, or 0 once the handshake is complete
        self._is_established = False
        self.awaits_hello = True  # so the next input may cost a signature

    def decrypt(self, ciphertext: bytes) -> bytes:
        """Return the available plaintext or raise `ssl.SSLError`. Send `take_output()` next."""
        records = []
        for part in _split_records(ciphertext):
            self._incoming.write(part)
            try:
                while record := self._session.read(_RECORD_BYTES_MAX):
                    records.append(record)
            except ssl.SSLWantReadError:
                continue
            except ssl.SSLZeroReturnError:
                pass
            self.has_input_ended = True
            break
        self._is_established = self._is_established or bool(records or self._session.version())
        self.handshake_bytes = 0 if self._is_established else self.handshake_bytes + len(ciphertext)
        return b"".join(records)

    def encrypt(self, plaintext: bytes) -> bytes:
        """Return the ciphertext or raise `ssl.SSLError`."""
        records = []
        for part in _split_records(plaintext):
            self._session.write(part)
            records.append(self.take_output())
        return b"".join(records)

    def take_output(self) -> bytes:
        """Return the handshake messages and alerts that are waiting to be sent."""
        output = self._outgoing.read()
        if self.awaits_hello and output:
            self.awaits_hello = _RETRY_REQUEST_RANDOM in output
        return output

    def close(self) -> bytes:
        """Return the close_notify alert."""
        with contextlib.suppress(ssl.SSLError):
            self._session.unwrap()
        return self.take_output()


def _split_records(data: bytes) -> list[bytes]:
    """A `MemoryBIO` keeps the memory of its largest content, so it gets one record at a time."""
    starts = range(0, len(data), _RECORD_BYTES_MAX)
    return [data[start : start + _RECORD_BYTES_MAX] for start in starts]
