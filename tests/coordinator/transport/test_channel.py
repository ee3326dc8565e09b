import asyncio
import socket
from types import SimpleNamespace

import pytest

from mirabel.coordinator.transport.channel import Channel


async def test_a_cancellation_reaches_the_worker_and_its_exit_fails_the_other_calls():
    streams = [await asyncio.open_unix_connection(sock=end) for end in socket.socketpair()]
    caller, callee = (Channel(*pair) for pair in streams)
    remote_tasks = asyncio.Queue()

    async def wait_forever():
        remote_tasks.put_nowait(asyncio.current_task())
        await asyncio.Event().wait()

    async with asyncio.timeout(5), asyncio.TaskGroup() as tasks:
        tasks.create_task(caller.receive_results())
        tasks.create_task(callee.serve_calls(SimpleNamespace(wait_forever=wait_forever)))
        first, second = (asyncio.create_task(caller.call("wait_forever")) for _ in range(2))
        remote_first = await remote_tasks.get()
        first.cancel()
        await asyncio.wait([remote_first])
        streams[1][1].close()
        with pytest.raises(ConnectionResetError):
            await second
