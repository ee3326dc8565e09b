"""The operations of the replicated store. etcd orders the writes, and the replicas keep them.

A result is used only once a majority of the replicas has saved the state that it came from.
README.md has the safety argument.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Iterator, Mapping
from typing import TypeVar

from mirabel.coordinator.consensus.acceptor import Acceptor
from mirabel.coordinator.consensus.incarnations import Incarnation
from mirabel.coordinator.consensus.interfaces import Environment
from mirabel.coordinator.consensus.messages import Confirm, Cursor, PeerError, Vote
from mirabel.coordinator.consensus.state import (
    Generation,
    Position,
    State,
    Transaction,
    encode_record,
)
from mirabel.coordinator.consensus.vote_throttle import VoteThrottle
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError

VOTE_TIMEOUT_COUNT = 3  # in request timeouts

T = TypeVar("T")


class ConfirmedStore:
    def __init__(self, environment: Environment, acceptor: Acceptor) -> None:
        self._environment = environment
        self._acceptor = acceptor
        self._throttle = VoteThrottle(environment.peer_ids)
        self._votes: set[asyncio.Task[tuple[str, Vote | str]]] = set()
        self._outcomes: dict[str, asyncio.Future[tuple[Position, bool]]] = {}  # by transaction id
        self.has_write_succeeded = False  # for the last write through the present member

    async def read_key(self, key: str) -> Entry | None:
        return await self._read_state(lambda state: state.entries.get(key))

    async def read_prefix(self, prefix: str, after_revision: int = 0) -> dict[str, Entry]:
        return await self._read_state(lambda state: state.select_entries(prefix, after_revision))

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        return await self.swap_entries({key: Entry(value, expected_revision)})

    async def swap_entries(self, entries: Mapping[str, Entry]) -> int | None:
        try:
            position, has_succeeded = await self._append_transaction(entries)
            await self._confirm_position(position)
        except MetadataUnavailableError:
            self.has_write_succeeded = False
            raise
        self.has_write_succeeded = True
        return position.revision if has_succeeded else None

    async def export_state(self, peer_id: str) -> tuple[State, Cursor]:
        """Return a state that ends in a new record, and that a majority without `peer_id` has.

        That record follows every one that the peer can have voted for. That includes another
        machine with its id, since a majority saves the peer's new incarnation before the record.
        """
        self.has_write_succeeded = False
        with _convert_errors():
            await self._confirm_position(self._acceptor.get_state().position, peer_id)
        position, _ = await self._append_transaction({})
        with _convert_errors():
            state = (await self._acceptor.wait_for_position(position)).clone_state()
        cursor = self._acceptor.cursor
        await self._confirm_position(state.position, excluded_id=peer_id)
        return state, cursor

    def apply_record(self, generation: Generation, cursor: Cursor, record: bytes) -> None:
        transaction_id, has_succeeded = self._acceptor.apply_record(generation, cursor, record)
        if (outcome := self._outcomes.get(transaction_id)) and not outcome.done():
            outcome.set_result((self._acceptor.get_state().position, has_succeeded))

    async def close(self) -> None:
        for task in self._votes:
            task.cancel()
        await asyncio.gather(*self._votes, return_exceptions=True)

    async def _append_transaction(self, entries: Mapping[str, Entry]) -> tuple[Position, bool]:
        environment = self._environment
        transaction = Transaction(environment.create_nonce(), dict(entries))
        outcome = self._outcomes[transaction.id] = asyncio.Future[tuple[Position, bool]]()
        try:
            await environment.log.append_record(encode_record(transaction))
            async with asyncio.timeout(VOTE_TIMEOUT_COUNT * environment.timeout_s):
                return await outcome
        except TimeoutError:
            raise MetadataUnavailableError("the write timed out in etcd's watch") from None
        finally:
            del self._outcomes[transaction.id]

    async def _read_state(self, select: Callable[[State], T]) -> T:
        with _convert_errors():
            result = select(state := self._acceptor.get_state())
            await self._confirm_position(state.position)
            # The state has now reached that of each voter, so it has every confirmed write.
            newer_result = select(state := self._acceptor.get_state())
            if newer_result != result:
                await self._confirm_position(state.position)
            return newer_result

    async def _confirm_position(self, position: Position, excluded_id: str | None = None) -> None:
        environment, has_majority = self._environment, asyncio.Event()
        # A vote that is no longer needed runs on, since cancelling it would close its connection.
        votes = [
            asyncio.create_task(self._collect_vote(replica_id, position, has_majority))
            for replica_id in (environment.own_id, *environment.peer_ids)
            if replica_id != excluded_id
        ]
        self._votes.update(votes)
        for task in votes:
            task.add_done_callback(self._votes.discard)
        cast_votes, errors = [], []
        for next_vote in asyncio.as_completed(votes):
            replica_id, vote = await next_vote
            if isinstance(vote, str):
                errors.append(f"{replica_id}: {vote}")
                continue
            cast_votes.append((replica_id, vote))
            # A later vote can show that the disk of an earlier one is superseded.
            if (
                sum(itertools.starmap(self._acceptor.is_vote_valid, cast_votes))
                >= environment.majority
            ):
                has_majority.set()
                return
        errors += [
            f"{key}: its disk is superseded"
            for key, item in cast_votes
            if not self._acceptor.is_vote_valid(key, item)
        ]
        raise MetadataUnavailableError(
            f"no majority confirms this replica's data ({'; '.join(sorted(errors))})"
        )

    async def _collect_vote(
        self, replica_id: str, position: Position, has_majority: asyncio.Event
    ) -> tuple[str, Vote | str]:
        """Return `replica_id` with its vote, or with why it does not confirm `position`."""
        environment, acceptor = self._environment, self._acceptor
        timeout_s = VOTE_TIMEOUT_COUNT * environment.timeout_s
        if not await self._throttle.admit_request(replica_id, has_majority):
            return replica_id, "its vote is not needed"
        try:
            async with asyncio.timeout(timeout_s):
                if replica_id == environment.own_id:
                    return replica_id, await acceptor.cast_vote(position)
                with self._throttle.track_request(replica_id):
                    vote = await environment.peers.send_request(
                        replica_id, Confirm(position, disks=acceptor.disks), Vote, timeout_s
                    )
                acceptor.observe_disks(vote.disks)
                acceptor.observe_vote(replica_id, vote.incarnation or Incarnation(), vote.position)
                # A member that delivers no more records agrees on every past revision.
                await self._acceptor.wait_for_position(vote.position)
        except (PeerError, OSError) as error:
            return replica_id, str(error) or "timed out"
        return replica_id, vote


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except PeerError as error:
        raise MetadataUnavailableError(f"this replica has no current copy: {error}") from None
