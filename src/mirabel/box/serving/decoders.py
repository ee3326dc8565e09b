"""Processes that decode the workers' images.

A thread that decodes waits for the GIL five times a frame, which left 40% of seven cores idle. With
a process it waits three times a batch. See journal/one-worker-per-core.md.
"""

import copyreg
import functools
import logging
import os
import pickle
import queue
import signal
import socket
import struct
from collections.abc import Sequence

from mirabel.box.encoded_images import EncodedImages
from mirabel.common.allocator import release_free_memory
from mirabel.common.errors import InputError
from mirabel.common.processes import fork_process

logger = logging.getLogger(__name__)

_TIMEOUT = struct.pack("ll", 5, 0)  # seconds and microseconds
_LENGTH = struct.Struct("Q")
_LARGE_DECODE_S = 0.05  # a longer one may have left a large image in the heap

copyreg.pickle(memoryview, lambda view: (bytes, (view.tobytes(),)))  # type: ignore[arg-type,return-value]


def decode_requests(requests: Sequence[EncodedImages]) -> list[bytes | str]:
    """Return each request's rows, or else why it is invalid."""
    results: list[bytes | str] = []
    for images in requests:
        try:
            results.append(images.decode_rows())
        except InputError as error:
            results.append(str(error))
    return results


class Decoders:
    def __init__(self, process_count: int = 0) -> None:
        """Call this before any thread starts. The processes end with the caller."""
        self._idle_sockets = queue.SimpleQueue[socket.socket]()
        for _ in range(process_count):
            near, far = socket.socketpair()
            with far:
                fork_process(functools.partial(_serve_requests, far))
            for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
                near.setsockopt(socket.SOL_SOCKET, option, _TIMEOUT)
            self._idle_sockets.put(near)

    def decode_requests(self, requests: Sequence[EncodedImages]) -> list[bytes | str]:
        """As the function. The calling thread replaces a process that has died or hangs."""
        try:
            connection = self._idle_sockets.get_nowait()
        except queue.Empty:
            return decode_requests(requests)
        try:
            _send_message(connection, requests)
            results: list[bytes | str] = pickle.loads(_receive_message(connection))
        except (OSError, EOFError) as error:
            logger.warning("decoder_failed", extra={"error": str(error)})
            connection.close()
            return decode_requests(requests)
        self._idle_sockets.put(connection)
        return results


def _serve_requests(connection: socket.socket) -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # the server still drains
        signal.signal(signal_number, signal.SIG_IGN)
    # The listener, and the lock on the data directory, must close with the server.
    os.closerange(3, connection.fileno())
    os.closerange(connection.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
    while connection.recv(1, socket.MSG_PEEK):
        requests = pickle.loads(_receive_message(connection))
        _send_message(connection, decode_requests(requests))
        if any(images.decode_s > _LARGE_DECODE_S for images in requests):
            release_free_memory()


def _send_message(connection: socket.socket, message: object) -> None:
    content = pickle.dumps(message)
    connection.sendall(_LENGTH.pack(len(content)) + content)


def _receive_message(connection: socket.socket) -> bytes:
    return _receive_bytes(connection, *_LENGTH.unpack(_receive_bytes(connection, _LENGTH.size)))


def _receive_bytes(connection: socket.socket, byte_count: int) -> bytes:
    content = b""
    while len(content) < byte_count:  # a signal or a stop ends a read early
        if not (part := connection.recv(byte_count - len(content), socket.MSG_WAITALL)):
            raise EOFError("the decoder's connection was closed")
        content += part
    return content
