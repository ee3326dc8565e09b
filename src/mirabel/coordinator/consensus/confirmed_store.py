"""The operations of the replicated store. etcd orders the writes, and the replicas keep them.

A result is used only once a majority of the replicas has saved the state that it came from.
README.md has the safety argument.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Mapping
from typing import TypeVar

from mirabel.coordinator.consensus.acceptor import Acceptor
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
        self._votes: set[asyncio.Task[str | None]] = set()
        self._outcomes: dict[str, asyncio.Future[tuple[Position, bool]]] = {}  # by transaction id
        self.peer_positions: dict[str, Position] = {}  # of each peer's latest vote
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

        That record follows every one that the peer can have voted for.
        """
        self.has_write_succeeded = False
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
        vote_count, errors = 0, []
        for next_vote in asyncio.as_completed(votes):
            if error := await next_vote:
                errors.append(error)
            elif (vote_count := vote_count + 1) >= environment.majority:
                has_majority.set()
                return
        raise MetadataUnavailableError(
            f"no majority confirms this replica's data ({'; '.join(sorted(errors))})"
        )

    async def _collect_vote(
        self, replica_id: str, position: Position, has_majority: asyncio.Event
    ) -> str | None:
        """Return why the replica does not confirm `position`, or `None` if it does."""
        environment = self._environment
        timeout_s = VOTE_TIMEOUT_COUNT * environment.timeout_s
        if not await self._throttle.admit_request(replica_id, has_majority):
            return f"{replica_id}: its vote is not needed"
        try:
            async with asyncio.timeout(timeout_s):
                if replica_id == environment.own_id:
                    await self._acceptor.cast_vote(position)
                    return None
                with self._throttle.track_request(replica_id):
                    vote = await environment.peers.send_request(
                        replica_id, Confirm(position), Vote, timeout_s
                    )
                self.peer_positions[replica_id] = vote.position
                # A member that delivers no more records agrees on every past revision.
                await self._acceptor.wait_for_position(vote.position)
        except (PeerError, OSError) as error:
            return f"{replica_id}: {str(error) or 'timed out'}"
        return None


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except PeerError as error:
        raise MetadataUnavailableError(f"this replica has no current copy: {error}") from None
