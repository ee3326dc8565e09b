"""Partitions between coordinators, for replica and etcd traffic in both directions.

All peers reach a coordinator through one advertised address, and the traffic may be encrypted. So
the proxy finds a connection's source by asking the kernel which process owns the other end.
"""

import asyncio
import contextlib
import socket
import struct
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from mirabel.cluster.layout import FleetLayout
from mirabel.harness.faults.proxy import OUTAGE_POLL_INTERVAL_S
from mirabel.harness.shared_arrays import create_shared_array

_CHUNK_BYTES = 256 << 10

# See sock_diag(7): nlmsghdr, inet_diag_req_v2 and inet_diag_msg.
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_NETLINK_HEADER = struct.Struct("=IHH8x")
_DIAG_REQUEST = struct.Struct("!BB2xI HH16s16s4x8s")
_DIAG_REPLY = struct.Struct("=4xH10x 68xI")  # the message type and the inode


class Partitions:
    def __init__(self, layout: FleetLayout, coordinator_count: int) -> None:
        self.layout = layout
        # How many active events isolate each coordinator. The injector writes, the proxy reads.
        self.event_counts = create_shared_array(coordinator_count, np.int32)
        self.etcd_event_counts = create_shared_array(coordinator_count, np.int32)

    def create_channel(
        self, target_index: int, stream: socket.socket, is_etcd: bool = False
    ) -> "_PeerChannel":
        counts = self.etcd_event_counts if is_etcd else self.event_counts
        addresses = stream.getpeername(), stream.getsockname()
        return _PeerChannel(self.layout, counts, target_index, *addresses)


class _PeerChannel:
    def __init__(
        self,
        layout: FleetLayout,
        event_counts: NDArray[np.int32],
        target_index: int,
        source_address: tuple[str, int],
        proxy_address: tuple[str, int],
    ) -> None:
        self._layout = layout
        self._event_counts = event_counts
        self._target_index = target_index
        self._addresses = (source_address, proxy_address)
        self._source_index: int | None = None

    def get_chunk_bytes(self, is_upstream: bool) -> int:
        return _CHUNK_BYTES

    async def transmit_chunk(self, chunk: bytes, is_upstream: bool) -> None:
        while self._is_blocked():
            await asyncio.sleep(OUTAGE_POLL_INTERVAL_S)

    def _is_blocked(self) -> bool:
        counts = self._event_counts
        if not counts.any():
            return False
        if self._source_index is None:
            self._source_index = self._find_source()
        if self._source_index is None:
            return True  # the source has closed its socket, and may be the isolated coordinator
        is_isolated = counts[self._source_index] or counts[self._target_index]
        return bool(is_isolated) and self._source_index != self._target_index

    def _find_source(self) -> int | None:
        if inode := find_socket_inode(*self._addresses):
            for index, node in enumerate(self._layout.read_nodes().coordinators):
                if any(_owns_socket(pid, inode) for pid in node.pids):
                    return index
        return None


def find_socket_inode(local_address: tuple[str, int], remote_address: tuple[str, int]) -> int:
    """Return the inode of an IPv4 TCP socket, or 0 if it is closed.

    Reading /proc/net/tcp instead would list the 50,000 sockets of a full-size run every time.
    """
    request = _DIAG_REQUEST.pack(
        socket.AF_INET,
        socket.IPPROTO_TCP,
        0xFFFFFFFF,  # any state
        local_address[1],
        remote_address[1],
        socket.inet_aton(local_address[0]),
        socket.inet_aton(remote_address[0]),
        b"\xff" * 8,  # no cookie
    )
    length = _NETLINK_HEADER.size + len(request)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(_NETLINK_HEADER.pack(length, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST) + request)
        reply = netlink.recv(4096)
    message_type, inode = _DIAG_REPLY.unpack_from(reply.ljust(_DIAG_REPLY.size, b"\0"))
    return int(inode) if message_type == _SOCK_DIAG_BY_FAMILY else 0


def _owns_socket(pid: int, inode: int) -> bool:
    expected = Path(f"socket:[{inode}]")
    with contextlib.suppress(OSError):  # the process has exited
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):  # the descriptor was closed
                if path.readlink() == expected:
                    return True
    return False
