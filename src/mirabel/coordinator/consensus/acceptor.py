"""A replica's own copy of the store, and the promise that fences earlier etcd clusters."""

import asyncio
import contextlib
import logging

from mirabel.coordinator.consensus.incarnations import (
    DiskMemory,
    DiskRecord,
    DiskRecords,
    Incarnation,
    VoteMark,
)
from mirabel.coordinator.consensus.interfaces import Environment, StoredCopy
from mirabel.coordinator.consensus.messages import Cursor, PeerError, Vote
from mirabel.coordinator.consensus.state import DamagedLogError, Generation, Position, State

logger = logging.getLogger(__name__)

APPENDED_BYTES_MAX = 4 << 20  # the copy is rewritten once this much was appended
VOTE_SAVE_INTERVAL_S = 0.5  # for peers' votes that no other write has saved


class Acceptor:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self.session = environment.create_nonce()
        self.stored = StoredCopy(Generation(), None)  # what the disk had at the start
        self.promise = Generation()
        self.state: State | None = None
        self.cursor = Cursor()
        self.is_recovered = False
        self.is_lost = True
        self.is_trusted = False  # `is_recovered` rests on the operator's statement
        self.is_refuted = False  # the peers have shown that the disk is not current
        self.is_replaced = False  # another machine has voted since this process recovered
        self.incarnation = Incarnation()
        self.next_incarnation: Incarnation | None = None  # unless the disk is proven current
        # It is replaced and never changed, so messages and writes can share it.
        self.disks = dict.fromkeys((environment.own_id, *environment.peer_ids), DiskRecord())
        self._has_installed = False  # whether this process has saved a state from its peers
        self._has_unsaved_votes = False
        self._change_count = self._saved_count = 0
        self._unsaved_records: list[bytes] | None = None  # `None` requires a rewrite
        self._appended_bytes = 0
        self._write: asyncio.Task[None] | None = None
        self._write_start_s = 0.0
        self._changed = asyncio.Event()

    async def load_copy(self) -> None:
        """Call this at the start. While `state` is `None`, a repeated call may find one."""
        stored = await self._environment.storage.load_copy()
        if self.state is None:
            self.stored, self.state = stored, stored.state
            self.promise = max(self.promise, stored.promise)
            self.is_lost = stored.state is None or stored.is_old
            self.is_recovered = stored.is_current and not self.is_lost
            self.incarnation = stored.memory.incarnation
            own_record = {self._environment.own_id: DiskRecord(self.incarnation)}
            self._merge_records(stored.memory.records)
            self._merge_records(own_record)
            self._check_own_disk()

    def observe_disks(self, records: DiskRecords) -> None:
        """Merge what a peer knows. If that refutes this disk, the replica stops voting."""
        if records != self.disks:
            self._merge_records(records)
            self._check_own_disk()

    def observe_vote(self, replica_id: str, incarnation: Incarnation, position: Position) -> None:
        mark = VoteMark(incarnation, *position)
        if mark > self.disks[replica_id].latest_vote:
            self._merge_records({replica_id: DiskRecord(incarnation, mark)})

    def observe_old_peer(self, voted: Position) -> None:
        """Release 0.5.0 knows only the position of this replica's latest vote."""
        state = self.state
        if state and not (self._has_installed or self.is_lost) and voted[:2] > state.position[:2]:
            self.observe_vote(self._environment.own_id, self.incarnation, voted)
            self._check_own_disk()

    def trust_disk(self) -> None:
        if not self.is_recovered:
            self.is_recovered = self.is_trusted = True

    def is_vote_valid(self, replica_id: str, vote: Vote) -> bool:
        """Return whether nothing that is known by now contradicts the voter's disk."""
        if replica_id == self._environment.own_id and not self.is_recovered:
            return False
        return vote.incarnation is None or vote.incarnation >= self.disks[replica_id].incarnation

    def get_state(self) -> State:
        """Return the state if it is in the promised generation."""
        if self.state is None or self.state.generation != self.promise:
            raise PeerError("it is joining etcd")
        return self.state

    def apply_record(
        self, generation: Generation, cursor: Cursor, record: bytes
    ) -> tuple[str, bool]:
        """Return the result of `State.apply_record`."""
        state, expected_index = self.get_state(), self.cursor.record_index + 1
        if (generation, cursor.record_index) != (state.generation, expected_index):
            raise DamagedLogError(
                f"the next record has index {cursor.record_index}, expected {expected_index}"
            )
        outcome = state.apply_record(record)
        self.cursor = cursor
        self._appended_bytes += len(record)
        if self._unsaved_records is not None and self._appended_bytes < APPENDED_BYTES_MAX:
            self._unsaved_records.append(record)
        else:
            self._unsaved_records = None
        self._count_change()
        return outcome

    async def wait_for_position(self, position: Position) -> State:
        """Raise `PeerError` if the state cannot reach `position`. The caller sets a timeout."""
        while (state := self.get_state()).generation == position.generation:
            if state.revision >= position.revision:
                if not state.contains_position(position):
                    raise PeerError("the copies differ")
                return state
            await self._changed.wait()
        raise PeerError("the etcd clusters differ")

    async def cast_vote(self, position: Position) -> Vote:
        if not self.is_recovered:
            raise PeerError("it is recovering")
        newest_position = (await self.wait_for_position(position)).position
        incarnation = self.incarnation
        await self.save_changes()
        self.observe_vote(self._environment.own_id, incarnation, newest_position)
        return Vote(newest_position, incarnation, disks=self.disks)

    def set_promise(self, generation: Generation) -> None:
        """From now on the state does not change, and casts no vote."""
        if generation <= self.promise:
            raise PeerError(f"it has promised generation {self.promise.number}")
        self.promise = generation
        self.request_rewrite()

    async def install_state(self, state: State, cursor: Cursor) -> None:
        """`state` must have every confirmed write that this replica has ever voted for."""
        self.promise, self.state, self.cursor = state.generation, state, cursor
        next_incarnation = self.next_incarnation
        self.incarnation = next_incarnation or self.incarnation
        self.request_rewrite()
        await self.save_changes()
        if self.next_incarnation == next_incarnation:  # no peer has refuted the disk since
            self.is_recovered, self.is_lost, self._has_installed = True, False, True
            self.next_incarnation, self.is_trusted, self.is_refuted = None, False, False

    def request_rewrite(self) -> None:
        self._unsaved_records = None
        self._count_change()

    async def save_changes(self) -> None:
        """Return once every change so far is durable. Concurrent calls share a write."""
        change_count = self._change_count
        while self._saved_count < change_count:
            if self._write is None or self._write.done():
                self._write_start_s = asyncio.get_running_loop().time()
                self._write = asyncio.create_task(self._write_changes())
                self._write.add_done_callback(lambda task: task.cancelled() or task.exception())
            await asyncio.shield(self._write)

    async def save_votes_periodically(self) -> None:
        """Otherwise a restart would forget the votes that followed the last write."""
        while True:
            await asyncio.sleep(VOTE_SAVE_INTERVAL_S)
            if self._has_unsaved_votes and self.is_recovered:
                self._count_change()
                with contextlib.suppress(OSError):
                    await self.save_changes()

    def get_write_age_s(self) -> float:
        """Return the duration so far of the write that is in progress, or 0.0."""
        if self._write is None or self._write.done():
            return 0.0
        return asyncio.get_running_loop().time() - self._write_start_s

    async def wait_until_idle(self) -> None:
        if self._write is not None:
            await asyncio.wait([self._write])

    def _merge_records(self, records: DiskRecords) -> None:
        for replica_id, known in self.disks.items():
            if (merged := known.merge_record(records.get(replica_id, known))) != known:
                self.disks = self.disks | {replica_id: merged}
                self._has_unsaved_votes |= replica_id != self._environment.own_id
                if merged.incarnation != known.incarnation:
                    self._count_change()  # so the next vote or promise first saves it

    def _check_own_disk(self) -> None:
        """Believe the peers before the second record, the operator and this process."""
        known, state = self.disks[self._environment.own_id], self.state
        vote, standing = known.latest_vote, (self.is_recovered, self.is_lost)
        if state is not None and vote[:3] > (self.incarnation, state.generation, state.revision):
            has_successor = vote.incarnation > self.incarnation
            self.is_replaced |= has_successor and self._has_installed
            # A join can shorten the copy if etcd has forked, and that loses no confirmed write.
            self.is_lost |= has_successor or not self._has_installed
            self.is_recovered = self.is_trusted = False
        elif self.incarnation < known.incarnation != self.next_incarnation and not self.is_trusted:
            # An interrupted recovery of this same disk also causes this, so it is not lost.
            self.is_recovered = False
        if has_changed := standing != (self.is_recovered, self.is_lost):
            self.is_refuted = True
            logger.warning("copy_is_old", extra={"voted_revision": vote.revision})
        if self.next_incarnation is None:
            needs_incarnation = not self.is_recovered
        else:
            needs_incarnation = has_changed or self.next_incarnation < known.incarnation
        if needs_incarnation:
            number = 1 + max(known.incarnation, self.incarnation).number
            self.next_incarnation = Incarnation(number, self._environment.create_nonce())
            self.session = self._environment.create_nonce()  # it withdraws joins and promises

    def _count_change(self) -> None:
        self._change_count += 1
        self._changed.set()
        self._changed = asyncio.Event()

    async def _write_changes(self) -> None:
        storage, change_count = self._environment.storage, self._change_count
        records, self._unsaved_records = self._unsaved_records, []
        memory, self._has_unsaved_votes = DiskMemory(self.incarnation, self.disks), False
        try:
            if records is None:
                self._appended_bytes = 0
                await storage.replace_copy(
                    self.promise, self.state and self.state.clone_state(), memory
                )
            else:
                await storage.append_records(records, memory)
        except OSError:
            self._unsaved_records = None
            raise
        self._saved_count = change_count
