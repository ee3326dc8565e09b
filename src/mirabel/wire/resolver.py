"""Resolves replicas' names so that a slow or dead nameserver delays no call to a known address."""

import asyncio
import contextlib
import functools
import socket
import threading
import time
from collections.abc import Iterable
from concurrent.futures import Future

from aiohttp.abc import AbstractResolver, ResolveResult
from yarl import URL

# A lookup that takes longer only serves later calls, if the name has earlier addresses.
_REFRESH_TIMEOUT_S = 0.2
_NUMERIC_NAME_FLAGS = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV


class _HostAddresses:
    """One name's last addresses, and its lookup. The event loops of a process share them."""

    def __init__(self, host: str, port: int, family: socket.AddressFamily) -> None:
        self._host, self._port, self._family = host, port, family
        self._addresses: list[ResolveResult] = []
        self._error: OSError = socket.gaierror()  # of the last lookup
        self._lookup: Future[None] | None = None
        self._refresh_deadline_s = 0.0

    def start_lookup(self) -> Future[None]:
        """Return the running lookup, or a new one."""
        if self._lookup is None or self._lookup.done():
            lookup = Future[None]()
            lookup.set_running_or_notify_cancel()  # so that no caller's timeout cancels it
            # In a shared pool, one name's lookups would delay the others', and the process's exit.
            threading.Thread(target=self._run_lookup, args=(lookup,), daemon=True).start()
            self._lookup, self._refresh_deadline_s = lookup, time.monotonic() + _REFRESH_TIMEOUT_S
        return self._lookup

    async def get_addresses(self) -> list[ResolveResult]:
        lookup = self.start_lookup()
        timeout_s = self._refresh_deadline_s - time.monotonic() if self._addresses else None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await asyncio.wrap_future(lookup)
        if not (addresses := self._addresses):
            raise socket.gaierror(*self._error.args)
        return addresses

    def _run_lookup(self, lookup: Future[None]) -> None:
        try:
            results = socket.getaddrinfo(
                self._host, self._port, self._family, socket.SOCK_STREAM, 0, socket.AI_ADDRCONFIG
            )
            self._addresses = [
                ResolveResult(
                    hostname=self._host,
                    host=socket.getnameinfo(address, _NUMERIC_NAME_FLAGS)[0],
                    port=self._port,
                    family=family,
                    proto=protocol,
                    flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
                )
                for family, _, protocol, _, address in results
            ]
        except OSError as error:
            self._error = error
            if error.errno == socket.EAI_NONAME:  # the nameserver answered
                self._addresses = []
        finally:
            lookup.set_result(None)


_get_host_addresses = functools.cache(_HostAddresses)


def start_lookups(urls: Iterable[str]) -> None:
    for url in map(URL, urls):
        _get_host_addresses(url.raw_host, url.port, socket.AF_UNSPEC).start_lookup()


class LastAddressResolver(AbstractResolver):
    """Runs one lookup at a time for each name, and uses its last addresses while that is slow."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        return await _get_host_addresses(host, port, family).get_addresses()

    async def close(self) -> None:
        """A running lookup ends by itself."""
