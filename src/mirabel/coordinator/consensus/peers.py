"""The HTTP client between the replicas' stores. Each route needs a replica's credential.

POST /v1/membership/{poll,confirm,prepare,join,install}   the messages of messages.py, MessagePack
POST /v1/membership/round-trip   JSON: seconds to a majority, or null if it must not lead
POST /v1/membership/trust        204; the operator declares this replica's disk current
"""

import asyncio
import contextlib
import io
import socket
from collections.abc import Awaitable, Callable
from urllib.parse import urlsplit

import aiohttp
import msgspec

from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings, ReplicaAddress
from mirabel.coordinator.consensus.interfaces import ReplyT
from mirabel.coordinator.consensus.messages import PeerError, Request
from mirabel.coordinator.consensus.round_trips import measure_tls_reply, read_handshake_duration
from mirabel.security.credentials import Identity, issue_credential
from mirabel.security.tls import create_replica_context
from mirabel.wire.resolver import LastAddressResolver

ROUTE_PREFIX = "/v1/membership"
CLUSTER_HEADER = "Mirabel-Cluster"  # on every request between replicas
CLUSTER_MISMATCH = "its [restore] table differs from this replica's"
RECIPIENT_HEADER = "Mirabel-Recipient"  # the id of the replica that the sender expects
CONNECTIONS_PER_PEER_MAX = 100


def format_cluster_id(cluster_suffix: str) -> str:
    """A restored copy has the fleet's id and secret, so only this tells it from the original."""
    return f"cluster{cluster_suffix}"


def create_peer_headers(config: CoordinatorConfig, secret: bytes) -> dict[str, str]:
    credential = issue_credential(secret, Identity("replica", config.id))
    return {
        "Authorization": f"Bearer {credential}",
        CLUSTER_HEADER: format_cluster_id(config.cluster_suffix),
    }


class PeerClient:
    def __init__(self, config: CoordinatorConfig, secret: bytes) -> None:
        tls_context = create_replica_context(config.tls.ca_file) if config.tls else True
        headers = create_peer_headers(config, secret)
        self._session = aiohttp.ClientSession(
            # A connection from before a partition or a power loss would delay the next attempt.
            connector=aiohttp.TCPConnector(
                ssl=tls_context,
                force_close=True,
                use_dns_cache=False,
                resolver=LastAddressResolver(),
            ),
            headers=headers,
        )
        self._resolver = LastAddressResolver()
        # Confirmations are too frequent for a TLS handshake each. Those of a paused peer hold their
        # connections until they time out, so the peers must not share one limit.
        connector = aiohttp.TCPConnector(
            ssl=tls_context,
            use_dns_cache=False,
            resolver=self._resolver,
            limit=0,
            limit_per_host=CONNECTIONS_PER_PEER_MAX,
        )
        self._confirm_session = aiohttp.ClientSession(connector=connector, headers=headers)
        self._peers = config.peers
        self.timeout_s = (config.etcd or EtcdSettings()).request_timeout_s

    async def send_request(
        self, peer_id: str, request: Request, reply_type: type[ReplyT], timeout_s: float
    ) -> ReplyT:
        peer = next(item for item in self._peers if item.id == peer_id)
        path = type(request).__name__.lower()
        body = await self._post(peer, path, msgspec.msgpack.encode(request), timeout_s)
        try:
            return msgspec.msgpack.decode(body, type=reply_type)
        except msgspec.DecodeError as error:
            raise PeerError(str(error)) from None

    async def measure_majority_round_trip(self) -> float | None:
        """Return the round trip in seconds to the nearest majority, or `None` if none answers."""
        results = await asyncio.gather(*map(self._measure_round_trip, self._peers))
        round_trips_s = [0.0, *sorted(filter(None, results))]  # 0.0 is this replica's
        index = (len(self._peers) + 1) // 2
        return round_trips_s[index] if index < len(round_trips_s) else None

    async def _measure_round_trip(self, peer: ReplicaAddress) -> float | None:
        """A proxy ends the TCP handshake, so the reply of the peer's etcd member counts too."""
        handshake_s, reply_s = await asyncio.gather(
            self._probe_port(peer.url, read_handshake_duration),
            self._probe_port(peer.etcd_peer_url or "", measure_tls_reply),
        )
        return handshake_s and max(handshake_s, reply_s or 0.0)

    async def _probe_port(
        self, url: str, measure: Callable[[socket.socket], Awaitable[float | None]]
    ) -> float | None:
        parts = urlsplit(url)
        port = parts.port or (443 if parts.scheme == "https" else 80)
        with contextlib.suppress(OSError):  # including `TimeoutError`
            async with asyncio.timeout(3 * self.timeout_s):
                hosts = await self._resolver.resolve(parts.hostname or "", port, socket.AF_UNSPEC)
                for host in hosts:
                    with contextlib.suppress(OSError), socket.socket(host["family"]) as probe:
                        probe.setblocking(False)
                        await asyncio.get_running_loop().sock_connect(probe, (host["host"], port))
                        return await measure(probe)
        return None

    async def fetch_round_trip(self, peer: ReplicaAddress) -> float | None:
        """Return the peer's `measure_majority_round_trip`, or `None` unless it can lead."""
        try:
            body = await self._post(peer, "round-trip", b"", 15 * self.timeout_s)
            return msgspec.json.decode(body, type=float)
        except (PeerError, msgspec.DecodeError):  # including a reply of `null`
            return None

    async def send_command(self, replica: ReplicaAddress, name: str) -> None:
        await self._post(replica, name, b"", 3 * self.timeout_s)

    async def close(self) -> None:
        await self._session.close()
        await self._confirm_session.close()

    async def _post(self, peer: ReplicaAddress, path: str, body: bytes, timeout_s: float) -> bytes:
        # aiohttp warns of a larger body unless it can send it in pieces.
        data = io.BytesIO(body) if len(body) > 1 << 20 else body
        url = f"{peer.url.rstrip('/')}{ROUTE_PREFIX}/{path}"
        session = self._confirm_session if path == "confirm" else self._session
        if session.closed:
            raise PeerError("this replica is stopping")
        try:
            async with (
                asyncio.timeout(timeout_s) as timeout,
                session.post(url, data=data, headers={RECIPIENT_HEADER: peer.id}) as response,
            ):
                reply = bytearray()
                async for chunk in response.content.iter_any():
                    reply += chunk
                    # The store may take any time on a slow link, and no other replica waits for it.
                    if path == "join" and not timeout.expired():
                        timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)
        except TimeoutError:
            raise PeerError(f"no reply within {timeout_s} s") from None
        except (aiohttp.ClientError, OSError) as error:
            cause = getattr(error, "os_error", error)
            raise PeerError(str(cause) or type(cause).__name__) from None
        if not response.ok:
            raise PeerError(f"status {response.status}: {reply[:200].decode(errors='replace')}")
        return bytes(reply)
