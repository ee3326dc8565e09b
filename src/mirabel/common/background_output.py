"""A standard error whose writes never block. A thread waits for the reader or the disk instead."""

import atexit
import contextlib
import io
import logging
import os
import queue
import select
import signal
import sys
import threading
import time
from typing import Any, TextIO

logger = logging.getLogger(__name__)

QUEUED_BYTES_MAX = 1 << 20  # further lines are dropped, and counted in `log_lines_dropped`
DRAIN_TIMEOUT_S = 1.0
_DRAIN_POLL_INTERVAL_S = 0.001


class BackgroundWriter(io.RawIOBase):
    def __init__(self, stream: TextIO) -> None:
        self._descriptor = stream.fileno()
        self._stream = stream  # its finalizer would close the descriptor
        self.reset_queue()

    def reset_queue(self) -> None:
        """Call this in a forked child, which has no thread. The parent writes the queued lines."""
        self._lines = queue.SimpleQueue[bytes]()
        self._queued_bytes = self._dropped_count = 0
        self._start_lock = threading.Lock()  # held once the thread has been started

    def fileno(self) -> int:
        return self._descriptor

    def isatty(self) -> bool:
        return os.isatty(self._descriptor)

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        line = bytes(data)
        if self._queued_bytes < QUEUED_BYTES_MAX:
            self._queued_bytes += len(line)
            self._lines.put(line)
        else:
            self._dropped_count += line.count(b"\n")
        self.start_thread()
        return len(line)

    def start_thread(self) -> None:
        """The thread inherits the caller's priority. It takes no signal from `sigwait`."""
        if not self._start_lock.acquire(blocking=False):
            return
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        try:
            threading.Thread(target=self._write_lines, name="log", daemon=True).start()
        except RuntimeError:  # no pid or memory is left; the next write tries again
            self._start_lock.release()
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def drain_queue(self) -> None:
        end_s = time.monotonic() + DRAIN_TIMEOUT_S
        while self._queued_bytes and time.monotonic() < end_s:
            time.sleep(_DRAIN_POLL_INTERVAL_S)

    def _write_lines(self) -> None:
        next_line = b""
        while True:
            # Each write waits for the GIL afterwards, so it takes several lines. Up to PIPE_BUF
            # bytes, no other process's output can come between them.
            content, next_line = next_line or self._lines.get(), b""
            while not (next_line or self._lines.empty()):
                next_line = self._lines.get()
                if len(content) + len(next_line) <= select.PIPE_BUF:
                    content, next_line = content + next_line, b""
            byte_count = len(content)
            try:
                self._write_content(content)
            except OSError:
                self._dropped_count += content.count(b"\n")
            else:
                if self._dropped_count and self._queued_bytes < QUEUED_BYTES_MAX // 2:
                    line_count, self._dropped_count = self._dropped_count, 0
                    logger.warning("log_lines_dropped", extra={"line_count": line_count})
            self._queued_bytes -= byte_count

    def _write_content(self, content: bytes) -> None:
        while content:
            try:
                content = content[os.write(self._descriptor, content) :]
            except BlockingIOError:  # another process has set O_NONBLOCK on the shared pipe
                poller = select.poll()
                poller.register(self._descriptor, select.POLLOUT)
                poller.poll()


_writers: list[BackgroundWriter] = []


def unblock_standard_error() -> None:
    """Replace `sys.stderr`, so that warnings and a model's own output do not block either."""
    if sys.stderr is None or getattr(sys.stderr, "buffer", None) in _writers:
        return
    with contextlib.suppress(io.UnsupportedOperation):  # a stream in memory never blocks
        _writers.append(writer := BackgroundWriter(sys.stderr))
        buffer: Any = writer
        sys.stderr = io.TextIOWrapper(buffer, "utf-8", "backslashreplace", line_buffering=True)


def start_output_thread() -> None:
    """Start it now at the caller's priority, and not at that of the first thread that logs."""
    for writer in _writers[-1:]:
        writer.start_thread()


def drain_standard_error() -> None:
    """Wait up to `DRAIN_TIMEOUT_S` for the queued lines. Call this before `os._exit`."""
    for writer in _writers:
        writer.drain_queue()


def _reset_queues() -> None:
    for writer in _writers:
        writer.reset_queue()


atexit.register(drain_standard_error)
os.register_at_fork(after_in_child=_reset_queues)
