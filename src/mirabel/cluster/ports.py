"""Loopback ports that stay reserved while the nodes that use them are dead."""

import secrets
import socket
from collections.abc import Iterator
from typing import Self

from mirabel.cluster.plan import LOOPBACK_HOST
from mirabel.common.errors import OperationError

# Below Linux's ephemeral range, so that an outgoing connection never takes a stopped node's port.
_PORTS = range(10_000, 32_000)


class PortReservation:
    """Holds a bound socket that is not listening for each port.

    A listener that sets SO_REUSEADDR can share the port, but another reservation cannot.
    """

    def __init__(self) -> None:
        self._sockets: list[socket.socket] = []
        start = secrets.randbelow(len(_PORTS))
        self._candidates: Iterator[int] = iter([*_PORTS[start:], *_PORTS[:start]])

    def reserve_port(self) -> int:
        reservation = socket.socket()
        self._sockets.append(reservation)
        for port in self._candidates:
            try:
                reservation.bind((LOOPBACK_HOST, port))
            except OSError:
                continue
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return port
        raise OperationError(f"no free port from {_PORTS.start} to {_PORTS.stop - 1}")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for reservation in self._sockets:
            reservation.close()
