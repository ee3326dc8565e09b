"""Calls from a `GatewayPool` to the coroutines of one process, over a private socket pair.

Like `multiprocessing`, it pickles arguments, results and exceptions.
"""

import asyncio
import contextlib
import itertools
import pickle
import struct
from collections.abc import AsyncIterator
from typing import Any

_LENGTH = struct.Struct("<I")


class Channel:
    """The caller's end runs `receive_results`, and the other end runs `serve_calls`."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._call_ids = itertools.count()
        self._calls: dict[int, asyncio.Future[Any]] = {}

    async def call(self, method_name: str, *arguments: object) -> Any:
        """Cancellation reaches the other end. If that has exited, raise `ConnectionResetError`."""
        if self._writer.is_closing():
            raise ConnectionResetError("the gateway has exited")
        call_id = next(self._call_ids)
        result = self._calls[call_id] = asyncio.get_running_loop().create_future()
        self._send_message(call_id, method_name, arguments)
        try:
            value, error = await result
        except asyncio.CancelledError:
            self._send_message(call_id, None, ())
            raise
        finally:
            del self._calls[call_id]
        if error is not None:
            raise error
        return value

    async def receive_results(self) -> None:
        """Return once the other end has closed."""
        try:
            async for call_id, *outcome in self._read_messages():
                if (result := self._calls.get(call_id)) and not result.done():
                    result.set_result(outcome)
        finally:
            self._writer.close()
            for result in self._calls.values():
                if not result.done():
                    result.set_result((None, ConnectionResetError("the gateway has exited")))

    async def serve_calls(self, *targets: object) -> None:
        """Run the methods of `targets` concurrently. Return once the other end has closed."""

        async def run_call(call_id: int, method_name: str, arguments: tuple[object, ...]) -> None:
            try:
                (target,) = (item for item in targets if hasattr(item, method_name))
                self._send_message(call_id, await getattr(target, method_name)(*arguments), None)
            except Exception as error:
                self._send_message(call_id, None, error)
            self._calls.pop(call_id, None)

        async for call_id, method_name, arguments in self._read_messages():
            if method_name is not None:
                self._calls[call_id] = asyncio.create_task(
                    run_call(call_id, method_name, arguments)
                )
            elif task := self._calls.pop(call_id, None):
                task.cancel()

    def _send_message(self, *fields: object) -> None:
        if not self._writer.is_closing():
            content = pickle.dumps(fields)
            self._writer.write(_LENGTH.pack(len(content)) + content)

    async def _read_messages(self) -> AsyncIterator[Any]:
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                (size,) = _LENGTH.unpack(await self._reader.readexactly(_LENGTH.size))
                yield pickle.loads(await self._reader.readexactly(size))
