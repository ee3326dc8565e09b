"""Forwards several uploads to a peer in one request when they arrive faster than it answers.

An HTTP exchange costs both replicas more than the copy of a 2 MB update does. An upload that finds
the link idle is sent at once, so batching adds no delay at low load.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from mirabel.common.files import Bytes
from mirabel.common.structs import Message
from mirabel.coordinator.protocol.messages import Append, RefusalError, Reply, UnavailableError
from mirabel.wire.boxes import ErrorReply

# Some batches can be on the wire while the peer verifies and syncs the others.
BATCHES_IN_FLIGHT_MAX = 4
BATCH_BYTES_MAX = 16 << 20
BATCH_COUNT_MAX = 256


class AppendResult(Message, frozen=True, array_like=True):
    reply: Reply | None
    refusal: ErrorReply | None = None


class _QueuedAppend(NamedTuple):
    request: Append
    payload: Bytes
    result: asyncio.Future[AppendResult | str]  # a string says why there was no answer


class AppendBatcher:
    def __init__(
        self, send_batch: Callable[[list[Append], list[Bytes]], Awaitable[list[AppendResult]]]
    ) -> None:
        self._send_batch = send_batch
        self._queue: deque[_QueuedAppend] = deque()
        self._senders: set[asyncio.Task[None]] = set()

    async def send_append(self, request: Append, payload: Bytes) -> Reply:
        future: asyncio.Future[AppendResult | str] = asyncio.get_running_loop().create_future()
        self._queue.append(_QueuedAppend(request, payload, future))
        self._senders = {sender for sender in self._senders if not sender.done()}
        if len(self._senders) < BATCHES_IN_FLIGHT_MAX:
            self._senders.add(asyncio.create_task(self._drain_queue()))
        try:
            result = await future
        except asyncio.CancelledError:
            # Otherwise a hung peer's queue would keep every payload that another peer stored.
            self._queue = deque(item for item in self._queue if item.result is not future)
            raise
        if isinstance(result, str):
            raise UnavailableError(result)
        if result.reply is None:
            refusal = result.refusal or ErrorReply("unavailable", "the peer gave no reason")
            raise RefusalError(refusal.code, refusal.error)
        return result.reply

    async def _drain_queue(self) -> None:
        while batch := self._take_batch():
            results: Sequence[AppendResult | str] = ["the call was interrupted"] * len(batch)
            try:
                requests, payloads = (
                    [item.request for item in batch],
                    [item.payload for item in batch],
                )
                results = await self._send_batch(requests, payloads)
            except UnavailableError as error:
                results = [str(error)] * len(batch)
            finally:
                for index, item in enumerate(batch):
                    if not item.result.done():
                        item.result.set_result(results[index])

    def _take_batch(self) -> list[_QueuedAppend]:
        batch: list[_QueuedAppend] = []
        size = 0
        while self._queue and size < BATCH_BYTES_MAX and len(batch) < BATCH_COUNT_MAX:
            batch.append(self._queue.popleft())
            size += len(batch[-1].payload)
        return batch
