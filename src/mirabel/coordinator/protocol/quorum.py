"""Writes to a majority of the replicas.

A replica may acknowledge a write, lose its disk and recover from the others before they have the
write. Its acknowledgement must then not count. Each boot therefore has an incarnation number,
recovery announces it to a majority of the others, and every reply carries the incarnations that
the replier knows. A majority that contains the old incarnation also contains a replica that took
part in the recovery. That replica either had the write then, so it was recovered, or acknowledged
it later, so its reply exposes the old acknowledgement as superseded.

These are the crash vectors of Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects
Without Stable Storage" (DISC 2017).
"""

import asyncio
from collections.abc import Collection, Mapping, Sequence

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.acceptor import Acceptor
from mirabel.coordinator.protocol.messages import (
    Peers,
    Reply,
    Request,
    UnavailableError,
)

# How long a write waits for the fewest replicas that suffice before it is sent to another.
HEDGE_DELAY_S = 1.0
PREFERRED_HEDGE_DELAY_S = 3.0
RESPONSIVENESS_POLL_INTERVAL_S = 0.25


class NoQuorumError(UnavailableError):
    def __init__(self, failures: Mapping[str, UnavailableError]) -> None:
        causes = "; ".join(f"{replica_id}: {error}" for replica_id, error in failures.items())
        super().__init__(f"no majority of the replicas acknowledged ({causes})")


def remove_superseded(replies: Mapping[str, Reply]) -> dict[str, Reply]:
    """Return the replies whose senders no other reply knows to have restarted since."""
    return {
        replica_id: reply
        for replica_id, reply in replies.items()
        if all(
            other.incarnations.get(replica_id, 0) <= reply.incarnations[replica_id]
            for other in replies.values()
        )
    }


class ReplicaSet:
    """Every replica, this one included."""

    def __init__(
        self, own_id: str, replica_ids: Sequence[str], acceptor: Acceptor, peers: Peers
    ) -> None:
        self.own_id = own_id
        index = replica_ids.index(own_id)
        # In ring order, so that forwarded copies spread evenly.
        self.peer_ids = (*replica_ids[index + 1 :], *replica_ids[:index])
        self.majority = len(replica_ids) // 2 + 1
        self._acceptor = acceptor
        self._peers = peers

    def is_responsive(self, replica_id: str) -> bool:
        return self._peers.is_responsive(replica_id)

    def list_by_preference(self, preferred_id: str | None = None) -> list[str]:
        peer_ids = sorted(self.peer_ids, key=lambda item: item != preferred_id)
        return sorted((self.own_id, *peer_ids), key=lambda item: not self.is_responsive(item))

    async def call(
        self, replica_id: str, request: Request, payload: Bytes = b""
    ) -> tuple[Reply, Bytes]:
        if replica_id == self.own_id:
            return await self._acceptor.handle_request(request, payload)
        return await self._peers.call(replica_id, request, payload)

    async def call_unless_bypassed(self, replica_id: str, request: Request) -> tuple[Reply, Bytes]:
        """Like `call`, but give up once the replica is unresponsive and a majority is not."""
        call = asyncio.create_task(self.call(replica_id, request))
        call.add_done_callback(lambda _: call.cancelled() or call.exception())
        try:
            while not (await asyncio.wait([call], timeout=RESPONSIVENESS_POLL_INTERVAL_S))[0]:
                responsive_ids = list(filter(self.is_responsive, (self.own_id, *self.peer_ids)))
                if replica_id not in responsive_ids and len(responsive_ids) >= self.majority:
                    raise UnavailableError(f"{replica_id} is unresponsive")
            return call.result()
        finally:
            call.cancel()

    async def try_call(
        self, replica_id: str, request: Request, payload: Bytes = b""
    ) -> Reply | UnavailableError:
        try:
            reply, _ = await self.call(replica_id, request, payload)
        except UnavailableError as error:
            # Tracebacks would keep the payload alive until the next garbage collection.
            error.__context__ = None
            return error.with_traceback(None)
        return reply

    async def write_majority(
        self,
        request: Request,
        payload: Bytes = b"",
        *,
        linger_s: float | None = None,
        excluded_ids: Collection[str] = (),
        preferred_id: str | None = None,
    ) -> dict[str, Reply]:
        """Return the replies of a majority, or raise `NoQuorumError`.

        By default the request goes to as few replicas as suffice. With `linger_s` it goes to every
        responsive replica, and those beyond the majority get that much longer to answer.
        `preferred_id` is the first peer to get it, and has longer before another does.
        """
        unsent = [
            item for item in self.list_by_preference(preferred_id) if item not in excluded_ids
        ]
        hedge_delay_s = PREFERRED_HEDGE_DELAY_S if preferred_id else HEDGE_DELAY_S
        calls: dict[asyncio.Task[Reply | UnavailableError], str] = {}
        replies: dict[str, Reply] = {}
        failures: dict[str, UnavailableError] = {}
        absent_ids: list[str] = []  # those that failed while they were down or recovering

        async def collect_replies(timeout_s: float, return_when: str) -> bool:
            done, _ = await asyncio.wait(calls, timeout=timeout_s, return_when=return_when)
            for task in [task for task in calls if task in done]:
                result, replica_id = task.result(), calls.pop(task)
                if isinstance(result, Reply):
                    replies[replica_id] = result
                else:
                    failures[replica_id] = result
                    if not self.is_responsive(replica_id):
                        absent_ids.append(replica_id)
            return bool(done)

        target_count = self.majority
        if linger_s is not None:
            target_count = max(target_count, sum(map(self.is_responsive, unsent)))
        try:
            while len(valid := remove_superseded(replies)) < self.majority:
                while unsent and len(valid) + len(calls) < target_count:
                    call = asyncio.create_task(self.try_call(unsent[0], request, payload))
                    calls[call] = unsent.pop(0)
                if not calls:
                    raise NoQuorumError(failures)
                if not await collect_replies(hedge_delay_s, asyncio.FIRST_COMPLETED):
                    target_count += 1
                    # The pending calls may be to a replica whose disk hangs.
                    for replica_id in list(filter(self.is_responsive, absent_ids)):
                        absent_ids.remove(replica_id)
                        unsent.append(replica_id)
            if calls and linger_s:
                await collect_replies(linger_s, asyncio.ALL_COMPLETED)
            lingered = remove_superseded(replies)
            return lingered if len(lingered) >= self.majority else valid
        finally:
            for task in calls:
                task.cancel()
