"""Move etcd's leadership off a replica whose link is slow, if a peer's links are much faster.

Delayed heartbeats still arrive regularly, so Raft starts no election, while every read times out.
The decision uses the kernel's round-trip times, which do not include a wait for a busy process.
"""

import asyncio
import contextlib
import logging

from mirabel.coordinator.config import ReplicaAddress
from mirabel.coordinator.consensus.etcd_client import EtcdGateway
from mirabel.coordinator.consensus.peer_urls import parse_replica_id
from mirabel.coordinator.consensus.peers import PeerClient
from mirabel.coordinator.metadata import MetadataUnavailableError

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 1.0
SLOW_CHECK_COUNT_MIN = 3  # consecutive ones, before a transfer
SLOW_TIMEOUT_FRACTION = 0.2  # a round trip is slow above this fraction of the request timeout
ROUND_TRIP_RATIO_MIN = 4  # of the leader's round trip to that of its successor


class SlowLeaderMonitor:
    def __init__(
        self, addresses: tuple[ReplicaAddress, ...], gateway: EtcdGateway, peers: PeerClient
    ) -> None:
        self._addresses = addresses
        self._gateway = gateway
        self._peers = peers
        self._threshold_s = SLOW_TIMEOUT_FRACTION * peers.timeout_s
        self._slow_check_count = 0

    async def check_link_periodically(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            with contextlib.suppress(MetadataUnavailableError):
                await self.check_link()

    async def check_link(self) -> None:
        previous_count, self._slow_check_count = self._slow_check_count, 0
        if not await self._is_leader_with_slow_reads():
            return
        round_trip_s = await self._peers.measure_majority_round_trip()
        if round_trip_s is None or round_trip_s < self._threshold_s:
            return
        self._slow_check_count = previous_count + 1
        if self._slow_check_count >= SLOW_CHECK_COUNT_MIN:
            await self._transfer_to_faster_peer(round_trip_s)

    async def _is_leader_with_slow_reads(self) -> bool:
        status = await self._gateway.call("maintenance/status", {})
        if status.get("leader") != status["header"]["member_id"]:
            return False
        loop = asyncio.get_running_loop()
        deadline_s = loop.time() + self._threshold_s
        # One read can end early beside the supervisor's probe, whose period is half of this one.
        has_quorum = await self._gateway.has_quorum() and await self._gateway.has_quorum()
        return not has_quorum or loop.time() > deadline_s

    async def _transfer_to_faster_peer(self, own_round_trip_s: float) -> None:
        replies = await asyncio.gather(*map(self._peers.fetch_round_trip, self._addresses))
        round_trips_s = {
            peer.id: round_trip_s
            for peer, round_trip_s in zip(self._addresses, replies, strict=True)
            if round_trip_s is not None and round_trip_s < self._threshold_s
        }
        if not round_trips_s:
            return
        target_id = min(round_trips_s, key=round_trips_s.__getitem__)
        if ROUND_TRIP_RATIO_MIN * round_trips_s[target_id] > own_round_trip_s:
            return
        # A delay on every link may have ended between this replica's measurement and the peers'.
        if (await self._peers.measure_majority_round_trip() or 0.0) < self._threshold_s:
            return
        for member in (await self._gateway.call("cluster/member/list", {}))["members"]:
            if parse_replica_id(member["peerURLs"][0]) == target_id:
                fields = {"round_trip_s": own_round_trip_s, "target": target_id}
                logger.warning("etcd_leader_link_slow", extra=fields)
                request = {"targetID": member["ID"]}
                await self._gateway.call("maintenance/transfer-leadership", request)
                return
