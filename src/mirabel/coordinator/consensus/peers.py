"""The protocol between the replicas' `Membership` objects. It needs a replica's credential.

POST /v1/membership/status           StatusRequest -> PeerStatus, both MessagePack
POST /v1/membership/confirm          ConfirmRequest -> Confirmation, both MessagePack
POST /v1/membership/barrier          204 once a new entry is committed
POST /v1/membership/member/{action}  etcd's member API: list, remove, add or promote
POST /v1/membership/round-trip       JSON: seconds to a majority, or null if it must not lead
POST /v1/membership/trust            204; the operator declares this replica's disk current
"""

import asyncio
import contextlib
import secrets
import socket
import struct
from typing import Any, TypeVar
from urllib.parse import urlsplit

import aiohttp
import msgspec

from mirabel.common.structs import Identifier, Message
from mirabel.coordinator.config import CoordinatorConfig, EtcdSettings, ReplicaAddress
from mirabel.coordinator.consensus.etcd_client import Json, KeyRange
from mirabel.coordinator.consensus.etcd_wal import LogPosition
from mirabel.security.credentials import Identity, issue_credential
from mirabel.security.tls import create_replica_context
from mirabel.wire.resolver import LastAddressResolver

ROUTE_PREFIX = "/v1/membership"
CLUSTER_HEADER = "Mirabel-Cluster"  # on every request between replicas; release 0.3.0 sends none
CLUSTER_MISMATCH = "its [restore] table differs from this replica's"
LOG_TIMEOUT_S = 10.0  # for requests that read the log, which has up to two 64 MB segments
CONNECTIONS_PER_PEER_MAX = 100
_TCP_INFO_RTT = struct.Struct("68xI")  # `tcpi_rtt` of Linux's `tcp_info`, in microseconds


class PeerError(Exception):
    """A peer did not answer, or refused the request."""


class UnknownRouteError(PeerError):
    """The peer runs an earlier release."""


class ConfirmRequest(Message, frozen=True):
    key_range: KeyRange
    log_index: int  # the sender's log has reached this index


class Confirmation(Message, frozen=True):
    replica_id: Identifier
    cluster_suffix: str
    digest: str | None  # of the records in the range; `None` if the peer's release cannot check it
    log_index: int
    revision: int = 0  # the newest that the peer's member has applied; release 0.3.0 omits it


class StatusRequest(Message, frozen=True):
    attempt_id: Identifier  # new each time the sender's process starts
    restart_member: bool = False  # unless it has a quorum or `is_reset` already holds
    read_position: bool = False
    log_index: int = 0  # if set, the sender's log has reached this index
    digest_revision: int = 0  # if set, asks for a digest of all keys, as release 0.2.0 does


class PeerStatus(Message, frozen=True, kw_only=True):
    replica_id: Identifier
    cluster_suffix: str
    attempt_id: Identifier
    is_running: bool
    has_quorum: bool
    # The peer's member is stopped, or started after the requester's attempt began, so it holds no
    # vote or acknowledgement from the requester in memory.
    is_reset: bool
    may_bootstrap: bool
    position: LogPosition | None = None  # empty if the peer's files must not run
    is_log_current: bool = False
    requester_log_index: int = 0  # the last `log_index` that the requester has sent
    digest: str | None = None
    supports_barrier: bool = True  # release 0.2.0 replaces its member at a restart without this
    has_seen_election: bool = False  # by a record that outlasts damaged or rolled-back etcd files
    is_database_damaged: bool = False  # if its member runs, it only votes
    is_checking_database: bool = False  # if so, `is_database_damaged` is not known yet


ReplyT = TypeVar("ReplyT", PeerStatus, Confirmation)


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
        self._cluster_suffix = config.cluster_suffix
        self.errors: dict[str, str] = {}  # why each missing peer did not answer the last poll
        self.attempt_id = secrets.token_hex(8)
        self.attempt_ids: dict[str, str] = {}  # the latest that each peer has sent

    async def poll_statuses(self, **fields: Any) -> dict[ReplicaAddress, PeerStatus]:
        """Send a `StatusRequest` with `fields`. Return the status of each peer that answers."""
        request = StatusRequest(self.attempt_id, **fields)
        statuses = {}
        errors = {}
        timeout_s = LOG_TIMEOUT_S if request.read_position else self.timeout_s

        async def poll_peer(peer: ReplicaAddress) -> None:
            try:
                status = await self._exchange(peer, "status", request, PeerStatus, timeout_s)
                statuses[peer] = status
                self.attempt_ids[peer.id] = status.attempt_id
            except PeerError as error:
                errors[peer.id] = str(error)

        await asyncio.gather(*map(poll_peer, self._peers))
        self.errors = errors
        return statuses

    async def fetch_status(self, peer: ReplicaAddress, read_position: bool = False) -> PeerStatus:
        request = StatusRequest(self.attempt_id, read_position=read_position)
        timeout_s = LOG_TIMEOUT_S if read_position else self.timeout_s
        return await self._exchange(peer, "status", request, PeerStatus, timeout_s)

    async def request_confirmation(
        self, peer: ReplicaAddress, request: ConfirmRequest, timeout_s: float
    ) -> Confirmation:
        with contextlib.suppress(UnknownRouteError):
            return await self._exchange(peer, "confirm", request, Confirmation, timeout_s)
        # Release 0.2.0 can compare only the whole database.
        digest, revision = None, request.key_range.revision
        if request.key_range.has_all_keys:
            status_request = StatusRequest(self.attempt_id, digest_revision=revision)
            status = await self._exchange(peer, "status", status_request, PeerStatus, timeout_s)
            if (digest := status.digest) is None:
                raise PeerError("its etcd member does not answer")
        return Confirmation(peer.id, self._cluster_suffix, digest, 0)

    async def measure_majority_round_trip(self) -> float | None:
        """Return the round trip in seconds to the nearest majority, or `None` if none answers."""
        results = await asyncio.gather(*map(self._measure_round_trip, self._peers))
        round_trips_s = [0.0, *sorted(filter(None, results))]  # 0.0 is this replica's
        index = (len(self._peers) + 1) // 2
        return round_trips_s[index] if index < len(round_trips_s) else None

    async def _measure_round_trip(self, peer: ReplicaAddress) -> float | None:
        """Return the duration in seconds of a TCP handshake, as the kernel has measured it."""
        url = urlsplit(peer.url)
        port = url.port or (443 if url.scheme == "https" else 80)
        with contextlib.suppress(OSError):  # including `TimeoutError`
            async with asyncio.timeout(3 * self.timeout_s):
                hosts = await self._resolver.resolve(url.hostname or "", port, socket.AF_UNSPEC)
                for host in hosts:
                    with contextlib.suppress(OSError), socket.socket(host["family"]) as probe:
                        probe.setblocking(False)
                        await asyncio.get_running_loop().sock_connect(probe, (host["host"], port))
                        info = probe.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO_RTT.size)
                        return int(_TCP_INFO_RTT.unpack(info)[0]) / 1e6 or None
        return None

    async def fetch_round_trip(self, peer: ReplicaAddress) -> float | None:
        """Return the peer's `measure_majority_round_trip`, or `None` unless it can lead."""
        try:
            body = await self._post(peer, "round-trip", b"", 15 * self.timeout_s)
            return msgspec.json.decode(body, type=float)
        except (PeerError, msgspec.DecodeError):  # including a reply of `null`
            return None

    async def call_member_api(self, peer: ReplicaAddress, action: str, request: Json) -> Json:
        body = await self._post(
            peer, f"member/{action}", msgspec.json.encode(request), 3 * self.timeout_s
        )
        return msgspec.json.decode(body, type=Json)

    async def send_command(self, replica: ReplicaAddress, name: str) -> None:
        await self._post(replica, name, b"", 3 * self.timeout_s)

    async def close(self) -> None:
        await self._session.close()
        await self._confirm_session.close()

    async def _exchange(
        self,
        peer: ReplicaAddress,
        path: str,
        request: Message,
        reply_type: type[ReplyT],
        timeout_s: float,
    ) -> ReplyT:
        body = await self._post(peer, path, msgspec.msgpack.encode(request), timeout_s)
        try:
            reply = msgspec.msgpack.decode(body, type=reply_type)
        except msgspec.DecodeError as error:
            raise PeerError(str(error)) from None
        if reply.replica_id != peer.id:
            raise PeerError(f"{peer.url} belongs to {reply.replica_id}")
        if reply.cluster_suffix != self._cluster_suffix:
            raise PeerError(CLUSTER_MISMATCH)
        return reply

    async def _post(self, peer: ReplicaAddress, path: str, body: bytes, timeout_s: float) -> bytes:
        url = f"{peer.url.rstrip('/')}{ROUTE_PREFIX}/{path}"
        session = self._confirm_session if path == "confirm" else self._session
        try:
            async with asyncio.timeout(timeout_s), session.post(url, data=body) as response:
                reply = await response.read()
        except TimeoutError:
            raise PeerError(f"no reply within {timeout_s} s") from None
        except (aiohttp.ClientError, OSError) as error:
            cause = getattr(error, "os_error", error)
            raise PeerError(str(cause) or type(cause).__name__) from None
        if not response.ok:
            error_type = UnknownRouteError if response.status == 404 else PeerError
            raise error_type(f"status {response.status}: {reply[:200].decode(errors='replace')}")
        return reply
