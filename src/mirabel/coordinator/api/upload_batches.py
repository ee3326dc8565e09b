"""Sends the copies of small updates to one peer, several in a request.

With a request for each, a cohort's burst opened hundreds of connections between the replicas, and
each paid a handshake and TCP's slow start. See journal/burst-of-uploads.md.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from mirabel.coordinator.protocol.messages import Reply, UnavailableError

# One connection carries little if its link loses packets, so a large batch would arrive last.
BATCH_BYTES_MAX = 384 << 10
BATCHES_IN_FLIGHT_MAX = 32
BATCH_INTERVAL_S = 0.04  # between the starts of two requests, unless the first is full
# A majority may not need a copy that is still in transit, but the closer would wait for its fetch.
ABANDONED_TIMEOUT_S = 2.0
ABANDONED_BYTES_MAX = 32 << 20


@dataclass(eq=False)
class _Batch:
    frames: list[bytes] = field(default_factory=list)
    byte_count: int = 0
    caller_count: int = 0


class UploadBatcher:
    def __init__(self, send_frames: Callable[[bytes], Awaitable[Reply]]) -> None:
        self._send_frames = send_frames
        self._tasks: dict[_Batch, asyncio.Task[Reply | UnavailableError]] = {}
        self._open: _Batch | None = None  # it takes more frames
        self._requests = asyncio.Semaphore(BATCHES_IN_FLIGHT_MAX)
        self._started_at = -math.inf

    async def send_frame(self, frame: bytes) -> Reply:
        """A request outlasts the cancellation of its last caller by `ABANDONED_TIMEOUT_S`."""
        batch = self._open
        if batch is None or batch.byte_count + len(frame) > BATCH_BYTES_MAX:
            batch = self._open = _Batch()
            self._tasks[batch] = asyncio.create_task(self._send_batch(batch))
            self._tasks[batch].add_done_callback(lambda _: self._tasks.pop(batch))
        batch.frames.append(frame)
        batch.byte_count += len(frame)
        batch.caller_count += 1
        try:
            result = await asyncio.shield(self._tasks[batch])
        except asyncio.CancelledError:
            batch.caller_count -= 1
            if not batch.caller_count and batch in self._tasks:
                self._abandon_batch(batch)
            raise
        if isinstance(result, UnavailableError):
            raise UnavailableError(str(result))
        return result

    async def close(self) -> None:
        self._open = None
        for task in self._tasks.values():
            task.cancel()
        await asyncio.gather(*self._tasks.values(), return_exceptions=True)

    def _abandon_batch(self, batch: _Batch) -> None:
        self._seal_batch(batch)
        byte_count = sum(item.byte_count for item in self._tasks if not item.caller_count)
        timeout_s = ABANDONED_TIMEOUT_S if byte_count <= ABANDONED_BYTES_MAX else 0.0
        timer = asyncio.get_running_loop().call_later(timeout_s, self._tasks[batch].cancel)
        self._tasks[batch].add_done_callback(lambda _: timer.cancel())

    def _seal_batch(self, batch: _Batch) -> None:
        if self._open is batch:
            self._open = None

    async def _send_batch(self, batch: _Batch) -> Reply | UnavailableError:
        loop = asyncio.get_running_loop()
        async with self._requests:
            await asyncio.sleep(max(self._started_at + BATCH_INTERVAL_S - loop.time(), 0.0))
            self._started_at = loop.time()
            self._seal_batch(batch)
            frames, batch.frames = b"".join(batch.frames), []
            try:
                return await self._send_frames(frames)
            except UnavailableError as error:
                return UnavailableError(str(error))  # without the traceback, which has the frames
