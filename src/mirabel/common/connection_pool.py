"""An HTTP connection pool that shrinks after a burst."""

from typing import Any

import aiohttp
from aiohttp.client_reqrep import ConnectionKey
from aiohttp.connector import Connection


class LifoConnector(aiohttp.TCPConnector):
    """Reuses the connection that was released last, so that the others reach `keepalive_timeout`.

    aiohttp reuses the one that has been idle longest, and has no option for the order. Periodic
    requests then keep every connection of the largest burst open forever.
    """

    async def _get(self, key: ConnectionKey, *args: Any, **kwargs: Any) -> Connection | None:
        if idle_connections := self._conns.get(key):
            idle_connections.rotate()
        return await super()._get(key, *args, **kwargs)
