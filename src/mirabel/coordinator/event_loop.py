"""uvloop, with a TLS connect that is safe to cancel.

uvloop 0.24's `create_connection` awaits one future for the transport and then another for the TLS
handshake. The handshake starts one loop iteration before the first await returns. If the peer
closes the connection and the caller is cancelled in that iteration, the second future holds a
`ConnectionResetError` that nothing awaits, and asyncio logs it as never retrieved.
"""

import asyncio
import contextlib
import socket
from typing import Any

import uvloop


class EventLoop(uvloop.Loop):
    async def create_connection(self, *args: Any, **kwargs: Any) -> Any:
        """Abort a cancelled TLS handshake through `sock`, which aiohttp always passes."""
        connecting = super().create_connection(*args, **kwargs)
        connected_socket = kwargs.get("sock")
        if connected_socket is None or not kwargs.get("ssl"):
            return await connecting
        task = self.create_task(connecting)
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            with contextlib.suppress(OSError):  # the connection is already closed
                connected_socket.shutdown(socket.SHUT_RDWR)
            task.add_done_callback(_discard_connection)
            raise


def _discard_connection(task: asyncio.Task[Any]) -> None:
    """Any exception other than the expected `OSError` goes to the loop's exception handler."""
    with contextlib.suppress(OSError, asyncio.CancelledError):
        transport, _ = task.result()
        transport.abort()
