"""The launcher's control socket. A request is a node id, and the reply is one line."""

import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from mirabel.common.errors import InputError, OperationError

SUCCESS = "ok"
MESSAGE_BYTES_MAX = 4096
_REPLY_TIMEOUT_S = 60.0


@contextmanager
def _resolve_address(directory: Path) -> Iterator[str]:
    """Name the socket through a descriptor, because a socket's path is limited to 108 bytes."""
    descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{descriptor}/control.sock"
    finally:
        os.close(descriptor)


def create_listener(directory: Path) -> socket.socket:
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with _resolve_address(directory) as address:
        Path(address).unlink(missing_ok=True)
        listener.bind(address)
        Path(address).chmod(0o600)
    listener.listen(socket.SOMAXCONN)
    return listener


def request_restart(directory: Path, node_id: str) -> None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
        connection.settimeout(_REPLY_TIMEOUT_S)
        try:
            with _resolve_address(directory) as address:
                connection.connect(address)
        except (FileNotFoundError, ConnectionRefusedError):
            raise InputError(f"no cluster is running in {directory}") from None
        connection.send(node_id.encode())
        reply = connection.recv(MESSAGE_BYTES_MAX).decode()
    if reply != SUCCESS:
        raise OperationError(reply or "the cluster stopped")
