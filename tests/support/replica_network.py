"""Proxies between `replica_process` processes, which cut chosen links with no privileges."""

import asyncio
import contextlib
import functools
import threading
import time

import psutil
from msgspec.structs import replace

from mirabel.harness.faults.partitions import _owns_socket, find_socket_inode
from tests.support.replicas import is_alive

PORT_KINDS = ("api", "etcd")


class ReplicaNetwork:
    """Enter it before the replicas start. It makes them advertise its ports."""

    def __init__(self, replicas):
        self._replicas = replicas
        self._cut_links = set()
        self._members = {}
        self._is_listening = threading.Event()
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve_proxies()))

    def __enter__(self):
        self._thread.start()
        self._is_listening.wait()
        return self

    def __exit__(self, *_):
        self._is_stopped.set()
        self._thread.join()

    def cut_one_way(self, source, target, port_kinds=PORT_KINDS):
        """Stall the connections that `source` opens to `target`, as a firewall would."""
        self._cut_links |= {(source, target, kind) for kind in port_kinds}

    def cut_both_ways(self, first, second, port_kinds=PORT_KINDS):
        self.cut_one_way(first, second, port_kinds)
        self.cut_one_way(second, first, port_kinds)

    def repair_links(self):
        self._cut_links.clear()

    async def _serve_proxies(self):
        servers = []

        async def start_proxy(target, kind, port):
            relay = functools.partial(self._relay_connection, target, kind, port)
            servers.append(await asyncio.start_server(relay, "127.0.0.1", 0))
            return f"127.0.0.1:{servers[-1].sockets[0].getsockname()[1]}"

        addresses = []
        for replica in self._replicas:
            config = replica.config
            url = "http://" + await start_proxy(replica, "api", config.port)
            peer_url = "https://" + await start_proxy(replica, "etcd", config.etcd.peer_port)
            addresses.append(replace(config.address, url=url, etcd_peer_url=peer_url))
        for replica in self._replicas:
            replica.config = replace(replica.config, replicas=tuple(addresses))
        self._is_listening.set()
        await asyncio.to_thread(self._is_stopped.wait)
        for server in servers:
            server.close()

    async def _relay_connection(self, target, kind, port, source_reader, source_writer):
        async def copy_stream(reader, writer):
            with contextlib.suppress(OSError), contextlib.closing(writer):
                while chunk := await reader.read(1 << 18):
                    while (source, target, kind) in self._cut_links:
                        await asyncio.sleep(0.05)
                    writer.write(chunk)
                    await writer.drain()

        addresses = map(source_writer.get_extra_info, ("peername", "sockname"))
        with (
            contextlib.suppress(OSError, asyncio.CancelledError),
            contextlib.closing(source_writer),
        ):
            if source := self._find_owner(find_socket_inode(*addresses), kind):
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(
                    copy_stream(source_reader, target_writer),
                    copy_stream(target_reader, source_writer),
                )

    def _find_owner(self, inode, kind):
        """Return the replica whose process or member has the socket, unless it is closed."""
        for replica in self._replicas:
            if not inode or replica.process is None or replica.process.returncode is not None:
                continue
            with contextlib.suppress(psutil.NoSuchProcess):
                members = self._list_members(replica) if kind == "etcd" else []
                if any(_owns_socket(process.pid, inode) for process in (*members, replica.process)):
                    return replica
        return None

    def _list_members(self, replica):
        """Listing a process's children reads all of /proc: too slow for each connection."""
        listed_at_s, members = self._members.get(replica, (0.0, []))
        if not any(map(is_alive, members)) and time.monotonic() > listed_at_s + 0.2:
            members = replica.list_members()
            self._members[replica] = (time.monotonic(), members)
        return members
