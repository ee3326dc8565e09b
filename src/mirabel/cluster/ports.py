"""Loopback ports that stay reserved while the nodes that use them are dead."""

import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import numpy as np

from mirabel.cluster.plan import LOOPBACK_HOST
from mirabel.common.errors import OperationError

_PORTS = range(10_000, 65_536)
_EPHEMERAL_RANGE_FILE = Path("/proc/sys/net/ipv4/ip_local_port_range")


def _generate_candidate_ports() -> Iterator[int]:
    """Prefer ports that an outgoing connection cannot take while their node is stopped."""
    first, last = map(int, _EPHEMERAL_RANGE_FILE.read_text().split())
    ports = _PORTS.start + np.random.default_rng().permutation(len(_PORTS))
    is_ephemeral = (first <= ports) & (ports <= last)
    return map(int, np.concatenate([ports[~is_ephemeral], ports[is_ephemeral]]))


class PortReservation:
    """Holds a bound socket that is not listening for each port.

    A listener that sets SO_REUSEADDR can share the port, but `reserve_port` never chooses it.
    """

    def __init__(self) -> None:
        self._sockets: list[socket.socket] = []
        self._candidates = _generate_candidate_ports()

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

    def reserve_stored_port(self, port: int) -> None:
        """Reserve `port` again, for the node whose configuration names it."""
        reservation = socket.socket()
        self._sockets.append(reservation)
        # Set before the bind, because the node's previous connections may be in TIME_WAIT.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            reservation.bind((LOOPBACK_HOST, port))
        except OSError as error:
            raise OperationError(f"port {port} cannot be reserved: {error.strerror}") from None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for reservation in self._sockets:
            reservation.close()
