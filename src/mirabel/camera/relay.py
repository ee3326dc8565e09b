"""Send a source's frames to a box concurrently, and print their lines in order.

No frame waits in a queue: it is sent as soon as it is decoded, or dropped.
"""

import json
import queue
import signal
import ssl
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from mirabel.camera.box_client import CONNECTION_ERRORS, BoxClient, describe_error
from mirabel.camera.colours import ConversionError
from mirabel.camera.pixels import FrameConverter, get_upright_size
from mirabel.camera.source import VideoSource
from mirabel.camera.timing import RateLimiter
from mirabel.common.errors import InputError, OperationError

# A box may use its whole deadline to fill a batch. At 150 ms this count carries 200 frames/s.
_PENDING_COUNT_MAX = 32
_RETRY_INTERVAL_S = 0.25
_RECORDING_WAIT_S = 30.0  # for a box that is booting; a stream waits without limit
_METADATA_ERRORS = (InputError, *CONNECTION_ERRORS)
_TLS_CLOSURES = (ssl.SSLEOFError, ssl.SSLZeroReturnError, ssl.SSLSyscallError)

_Line = dict[str, Any]


class FrameRelay:
    def __init__(
        self,
        source: VideoSource,
        box: BoxClient,
        parameters: dict[str, object],
        frames_per_s: float | None,
        report: Callable[[str], None],
    ) -> None:
        """`parameters` are those of each request, and name the camera."""
        self._source = source
        self._box = box
        self._parameters = parameters
        self._limiter = RateLimiter(frames_per_s) if frames_per_s else None
        self._report = report
        self._counts = Counter(answered=0, refused=0, dropped=0)
        self._free_slots = threading.Semaphore(_PENDING_COUNT_MAX)
        self._senders = ThreadPoolExecutor(_PENDING_COUNT_MAX)
        # None or an exception ends the output. Only `SimpleQueue` is safe in a signal handler.
        self._lines = queue.SimpleQueue[Future[_Line] | Exception | None]()
        self._is_stopping = False

    def run(self) -> None:
        """Return at the end of a recording or on a signal, after the pending frames' lines."""
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, self._request_stop)
        threading.Thread(target=self._read_source, daemon=True).start()  # it may block in FFmpeg
        while (item := self._lines.get()) is not None:
            if isinstance(item, Exception):
                raise item
            line = item.result()
            self._counts["answered" if "answers" in line else "refused"] += 1
            print(json.dumps(line), flush=True)
            self._free_slots.release()
        self._report(", ".join(f"{count} {name}" for name, count in self._counts.items()))
        if not (self._is_stopping or self._counts["answered"]):
            raise OperationError("the box has answered no frame")

    def _request_stop(self, *_: object) -> None:
        self._is_stopping = True
        self._lines.put(None)

    def _read_source(self) -> None:
        try:
            self._send_frames(FrameConverter(self._wait_for_box()))
        except Exception as error:
            self._lines.put(error)
        self._lines.put(None)

    def _wait_for_box(self) -> tuple[int, ...]:
        """Return the model's input shape."""
        end_s, failure = time.monotonic() + _RECORDING_WAIT_S, None
        while True:
            try:
                return self._box.fetch_input_shape()
            except _METADATA_ERRORS as error:
                # The box's next version may have the task, or another input.
                if isinstance(error, InputError) and self._source.is_recording:
                    raise
                # systemd retries: a wrong clock also causes this.
                if isinstance(error, ssl.SSLError) and not isinstance(error, _TLS_CLOSURES):
                    hint = "check --ca-file, and that the box has TLS"
                    raise OperationError(f"--box: {describe_error(error)}; {hint}") from None
                previous_failure, failure = failure, describe_error(error)
            if self._source.is_recording and time.monotonic() > end_s:
                raise OperationError(f"the box is unreachable: {failure}")
            if failure != previous_failure:
                self._report(f"waiting for the box ({failure})")
            time.sleep(_RETRY_INTERVAL_S)

    def _send_frames(self, converter: FrameConverter) -> None:
        failure = None
        for index, frame in enumerate(self._source.generate_frames()):
            if self._is_stopping:
                return
            if self._limiter and not self._limiter.accept_frame(frame.captured_at_s):
                continue
            if frame.picture is None or not self._free_slots.acquire(blocking=False):
                self._counts["dropped"] += 1
                continue
            line = {
                "camera": self._parameters["camera"],
                "frame": index,
                "time": round(time.time() - time.monotonic() + frame.captured_at_s, 3),
                "position_s": round(frame.position_s, 3),
                "id": str(uuid.uuid4()),
                "dropped": self._counts["dropped"],
            }
            try:
                pixels = converter.convert_frame(frame.picture, frame.display_matrix)
            except ConversionError as error:
                self._counts["dropped"] += 1
                self._free_slots.release()
                if str(error) != failure:
                    self._report(failure := str(error))
                continue
            width, height = get_upright_size(frame.picture, frame.display_matrix)
            parameters = self._parameters | {"image_width": width, "image_height": height}
            self._lines.put(self._senders.submit(self._complete_line, line, pixels, parameters))

    def _complete_line(self, line: _Line, pixels: bytes, parameters: dict[str, object]) -> _Line:
        return line | self._box.send_frame(pixels, line["id"], parameters)
