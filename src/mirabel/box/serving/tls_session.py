"""TLS over memory buffers. `SSLSocket` has no `recvmsg`, and so no arrival timestamps."""

import contextlib
import hashlib
import ssl

# A `MemoryBIO` keeps the memory of its largest content, so it gets this much at a time.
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
        records, incoming, offset = [], self._incoming, 0
        while offset < len(ciphertext) and not self.has_input_ended:
            offset += incoming.write(ciphertext[offset : offset + _RECORD_BYTES_MAX])
            try:
                # OpenSSL takes one record at a time, so an empty buffer leaves nothing to read.
                while incoming.pending and not self.has_input_ended:
                    records.append(record := self._session.read(_RECORD_BYTES_MAX))
                    self.has_input_ended = not record
            except ssl.SSLWantReadError:
                pass
            except ssl.SSLZeroReturnError:
                self.has_input_ended = True
        if not self._is_established:
            self._is_established = bool(any(records) or self._session.version())
            byte_count = self.handshake_bytes + len(ciphertext)
            self.handshake_bytes = 0 if self._is_established else byte_count
        return b"".join(records)

    def encrypt(self, plaintext: bytes) -> bytes:
        """Return the ciphertext or raise `ssl.SSLError`."""
        records, offset = [], 0
        while offset < len(plaintext):
            offset += self._session.write(plaintext[offset : offset + _RECORD_BYTES_MAX])
            records.append(self._outgoing.read())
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
