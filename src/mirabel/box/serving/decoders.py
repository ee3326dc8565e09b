"""Processes that decode the workers' images.

A thread that decodes waits for the GIL five times a frame, which left 40% of seven cores idle. With
a process it waits three times a batch. See journal/one-worker-per-core.md.
"""

import contextlib
import copyreg
import functools
import logging
import os
import pickle
import queue
import signal
import socket
import struct
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from mirabel.box.encoded_images import EncodedImages
from mirabel.box.serving.inputs import get_cpu_slowdown
from mirabel.box.serving.priority import yield_to_event_loop
from mirabel.common.allocator import keep_freed_memory, release_free_memory
from mirabel.common.errors import InputError
from mirabel.common.processes import exit_with_parent, fork_process

logger = logging.getLogger(__name__)

# A decoder has the first time, and this multiple of the prediction. Then it is replaced.
_TIMEOUT_MIN_S, _TIMEOUT_FACTOR = 0.05, 4
_MAIN_MODULE = "mirabel.box.serving.decoder_main"
_START_TIMEOUT_S = 60.0
_START_INTERVAL_S, _START_INTERVAL_MAX_S = 0.1, 60.0  # it doubles with each failure to start
_TIMEVAL = struct.Struct("ll")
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


class _Decoder(NamedTuple):
    pid: int
    connection: socket.socket


class Decoders:
    def __init__(self, process_count: int = 0) -> None:
        """Call this before any thread starts. The processes end with the caller."""
        self._idle_decoders = queue.SimpleQueue[_Decoder]()
        self._replacer = ThreadPoolExecutor(1, "decoder_replacer")  # its thread outlives them
        for _ in range(process_count):
            near, far = socket.socketpair()
            with far:
                pid = fork_process(functools.partial(_serve_requests, far))
            self._idle_decoders.put(_Decoder(pid, near))

    def decode_requests(self, requests: Sequence[EncodedImages]) -> list[bytes | str]:
        """As the function. The calling thread decodes while a failed process is replaced."""
        try:
            decoder = self._idle_decoders.get_nowait()
        except queue.Empty:
            return decode_requests(requests)
        predicted_s = max(1.0, get_cpu_slowdown()) * sum([images.decode_s for images in requests])
        try:
            _set_timeout(decoder.connection, _TIMEOUT_MIN_S + _TIMEOUT_FACTOR * predicted_s)
            _send_message(decoder.connection, requests)
            results: list[bytes | str] = pickle.loads(_receive_message(decoder.connection))
        except (OSError, EOFError) as error:
            logger.warning("decoder_failed", extra={"error": str(error)})
            self._replacer.submit(self._replace_decoder, decoder)
            return decode_requests(requests)
        self._idle_decoders.put(decoder)
        return results

    def _replace_decoder(self, decoder: _Decoder) -> None:
        _kill_decoder(decoder)
        interval_s = _START_INTERVAL_S
        while (replacement := _start_decoder()) is None:
            time.sleep(interval_s := min(2 * interval_s, _START_INTERVAL_MAX_S))
        self._idle_decoders.put(replacement)


def _start_decoder() -> _Decoder | None:
    """Start a new interpreter, since a process with threads cannot fork."""
    decoder = None
    try:
        near, far = socket.socketpair()
        with far:
            arguments = [sys.executable, "-P", "-m", _MAIN_MODULE, str(os.getpid())]
            environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
            actions = [(os.POSIX_SPAWN_DUP2, far.fileno(), 0)]
            pid = os.posix_spawn(sys.executable, arguments, environment, file_actions=actions)
        decoder = _Decoder(pid, near)
        _set_timeout(near, _START_TIMEOUT_S)
        _send_message(near, [])
        _receive_message(near)
    except (OSError, EOFError) as error:
        logger.warning("decoder_failed", extra={"error": str(error)})
        if decoder:
            _kill_decoder(decoder)
        return None
    return decoder


def _kill_decoder(decoder: _Decoder) -> None:
    decoder.connection.close()
    with contextlib.suppress(ProcessLookupError, ChildProcessError):
        os.kill(decoder.pid, signal.SIGKILL)
        os.waitpid(decoder.pid, 0)


def _set_timeout(connection: socket.socket, timeout_s: float) -> None:
    """The kernel's timeout starts again after a stop of the whole box, unlike Python's."""
    timeval = _TIMEVAL.pack(*divmod(round(1e6 * timeout_s), 1_000_000))
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
        connection.setsockopt(socket.SOL_SOCKET, option, timeval)


def _serve_requests(connection: socket.socket) -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # the server still drains
        signal.signal(signal_number, signal.SIG_IGN)
    yield_to_event_loop(os.getppid())
    # The listener, and the lock on the data directory, must close with the server.
    os.closerange(3, connection.fileno())
    os.closerange(max(3, connection.fileno() + 1), os.sysconf("SC_OPEN_MAX"))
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


def run_replacement(server_pid: int) -> None:
    exit_with_parent(server_pid)
    keep_freed_memory()
    _serve_requests(socket.socket(fileno=0))
