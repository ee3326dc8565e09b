"""A replica believes its etcd member only where a majority of the replicas agrees with it.

To confirm a result, each replica reads the same keys at the same revision from its own member, and
saves the end of its log. So a confirmed result is in a majority of the databases, and each of those
replicas will notice if its log loses the entry. README.md has the safety argument.
"""

import asyncio
import collections
import contextlib
from collections.abc import Callable

from mirabel.common.backoff import generate_backoffs
from mirabel.coordinator.config import CoordinatorConfig, ReplicaAddress
from mirabel.coordinator.consensus.etcd_client import (
    ALL_KEYS,
    EtcdGateway,
    FutureRevisionError,
    KeyRange,
    RangeResult,
)
from mirabel.coordinator.consensus.etcd_store import has_valid_checksums
from mirabel.coordinator.consensus.etcd_wal import LogPosition
from mirabel.coordinator.consensus.log_record import LogRecord
from mirabel.coordinator.consensus.peers import Confirmation, ConfirmRequest, PeerClient, PeerError
from mirabel.coordinator.consensus.vote_throttle import VoteThrottle
from mirabel.coordinator.metadata import MetadataUnavailableError

TIMEOUT_PER_RECORD_S = 0.0005
RETRY_BACKOFF_RANGE_S = (0.05, 1.0)
# Every read is confirmed anyway. This finds damage in keys that are seldom read.
DATABASE_CHECK_INTERVAL_S = 60.0
LOG_RECORD_INTERVAL_S = 0.5
CHECKSUM_DEFECT = "is damaged (a value in its database has a wrong checksum)"


class DamagedDatabaseError(MetadataUnavailableError):
    """The member's database is wrong. The message completes the sentence "the disk ..."."""


class Agreement:
    def __init__(
        self, config: CoordinatorConfig, gateway: EtcdGateway, peers: PeerClient, record: LogRecord
    ) -> None:
        self._config = config
        self._gateway = gateway
        self._peers = peers
        self._record = record
        self._majority = len(config.replicas) // 2 + 1
        self._observed_revision = 0  # the record covers every write up to this one
        self._has_disagreed = asyncio.Event()
        self._throttle = VoteThrottle([peer.id for peer in config.peers])
        self._votes: set[asyncio.Task[str | Exception]] = set()

    async def confirm_result(self, result: RangeResult) -> int:
        """Have a majority confirm `result`, or raise `MetadataUnavailableError`.

        Return the newest revision that any of them has applied. This member has applied it too.
        """
        if not await has_valid_checksums(self._gateway, result):
            self._has_disagreed.set()
            raise DamagedDatabaseError(CHECKSUM_DEFECT)
        await self._observe_writes(result)
        own_digest = result.compute_digest()
        request = ConfirmRequest(result.key_range, self._record.own_position.last_index)
        timeout_s = 3 * self._peers.timeout_s + TIMEOUT_PER_RECORD_S * len(result.raw_records)
        revisions = [result.key_range.revision]
        has_majority = asyncio.Event()

        async def collect_vote(replica: ReplicaAddress) -> str | Exception:
            if not await self._throttle.admit_request(replica.id, has_majority):
                return PeerError(f"{replica.id}: its vote is not needed")
            try:
                async with asyncio.timeout(timeout_s):
                    if replica.id == self._config.id:
                        await self._record.save()
                        return own_digest
                    with self._throttle.track_request(replica.id):
                        reply = await self._peers.request_confirmation(replica, request, timeout_s)
                self._record.observe_index(replica.id, reply.log_index)
                if reply.digest == own_digest and reply.revision > max(revisions):
                    # A member that has stopped applying entries agrees on every past revision.
                    await self._gateway.read_range(KeyRange(b"quorum", revision=reply.revision))
                    revisions.append(reply.revision)
            except FutureRevisionError:
                return "a later revision"
            except (PeerError, OSError, MetadataUnavailableError) as error:
                return PeerError(f"{replica.id}: {str(error) or 'timed out'}")
            return reply.digest or own_digest

        # A vote that is no longer needed runs on, since cancelling it would close its connection.
        votes = [asyncio.create_task(collect_vote(item)) for item in self._config.replicas]
        for task in votes:
            self._votes.add(task)
            task.add_done_callback(self._votes.discard)
        counts: collections.Counter[str] = collections.Counter()
        errors = []
        for next_vote in asyncio.as_completed(votes):
            if isinstance(vote := await next_vote, Exception):
                errors.append(str(vote))
                continue
            counts[vote] += 1
            if counts[own_digest] >= self._majority:
                has_majority.set()
                return max(revisions)
        if counts.keys() - {own_digest}:
            self._has_disagreed.set()
            if max(counts.values()) >= self._majority:
                raise DamagedDatabaseError("is damaged (its database differs from the others')")
            errors.append("the databases differ")
        raise MetadataUnavailableError(
            f"no majority confirms the etcd member's data ({'; '.join(sorted(errors))})"
        )

    async def answer_request(self, peer_id: str, request: ConfirmRequest) -> Confirmation:
        self._record.observe_index(peer_id, request.log_index)
        digest, revision = await self._read_digest(request.key_range)
        log_index = self._record.own_position.last_index
        await self._record.save()
        return Confirmation(
            self._config.id, self._config.cluster_suffix, digest, log_index, revision
        )

    async def compute_digest(self, key_range: KeyRange) -> str:
        return (await self._read_digest(key_range))[0]

    async def _read_digest(self, key_range: KeyRange) -> tuple[str, int]:
        """Return the digest of `key_range`, and the newest revision that the member has applied."""
        try:
            result = await self._gateway.read_range(key_range)
        except FutureRevisionError:
            return "no such revision", 0
        await self._observe_writes(result)
        return result.compute_digest(), result.applied_revision

    async def verify_database(self, report_wait: Callable[[str], None]) -> None:
        """Return once a majority has confirmed every key, or raise `DamagedDatabaseError`."""
        self._observed_revision = 0  # a new member may have fewer revisions than a damaged one
        for backoff_s in generate_backoffs(*RETRY_BACKOFF_RANGE_S):
            try:
                await self.confirm_result(await self._gateway.read_range(ALL_KEYS))
                self._has_disagreed.clear()
                return
            except DamagedDatabaseError:
                raise
            except MetadataUnavailableError as error:
                report_wait(str(error))
            await asyncio.sleep(backoff_s)

    async def wait_for_next_check(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DATABASE_CHECK_INTERVAL_S):
                await self._has_disagreed.wait()

    async def record_log_periodically(self) -> None:
        """Cover the entries that nobody confirms, such as those of leases, forever."""
        published_index = 0
        while True:
            with contextlib.suppress(MetadataUnavailableError, OSError):
                await self._observe_position()
                if (index := self._record.own_position.last_index) != published_index:
                    await self._peers.poll_statuses(log_index=(published_index := index))
                await self._record.save()
            await asyncio.sleep(LOG_RECORD_INTERVAL_S)

    async def close(self) -> None:
        for task in self._votes:
            task.cancel()
        await asyncio.gather(*self._votes, return_exceptions=True)

    async def _observe_writes(self, result: RangeResult) -> None:
        """Make the record cover the writes in `result`. No confirmed key is ever deleted."""
        revision = max((int(item.get("mod_revision", 0)) for item in result.raw_records), default=1)
        if revision > self._observed_revision:
            await self._observe_position()

    async def _observe_position(self) -> None:
        status = await self._gateway.call("maintenance/status", {})
        # These are the commit index, and the term of the last entry that the member applied.
        position = LogPosition(int(status.get("raftTerm", 0)), int(status.get("raftIndex", 0)))
        if position != self._record.own_position:
            # etcd can report an entry before it has synced it. Its Raft loop handles one batch at
            # a time, and this read is answered by a later batch, so the sync has then finished.
            await self._gateway.read_range(KeyRange(b"quorum"))
            self._record.observe_own_position(position)
        self._observed_revision = int(status["header"]["revision"])
