"""A replica's own copy of the store, and the promise that fences earlier etcd clusters."""

import asyncio

from mirabel.coordinator.consensus.interfaces import Environment, StoredCopy
from mirabel.coordinator.consensus.messages import Cursor, PeerError, Vote
from mirabel.coordinator.consensus.state import DamagedLogError, Generation, Position, State

APPENDED_BYTES_MAX = 4 << 20  # the copy is rewritten once this much was appended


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
        self.has_installed = False  # whether this process has saved a state from its peers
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
        await self.save_changes()
        return Vote(newest_position)

    def set_promise(self, generation: Generation) -> None:
        """From now on the state does not change, and casts no vote."""
        if generation <= self.promise:
            raise PeerError(f"it has promised generation {self.promise.number}")
        self.promise = generation
        self.request_rewrite()

    async def install_state(self, state: State, cursor: Cursor) -> None:
        """`state` must have every confirmed write that this replica has ever voted for."""
        self.promise, self.state, self.cursor = state.generation, state, cursor
        self.request_rewrite()
        await self.save_changes()
        self.is_recovered, self.is_lost, self.has_installed = True, False, True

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

    def get_write_age_s(self) -> float:
        """Return the duration so far of the write that is in progress, or 0.0."""
        if self._write is None or self._write.done():
            return 0.0
        return asyncio.get_running_loop().time() - self._write_start_s

    async def wait_until_idle(self) -> None:
        if self._write is not None:
            await asyncio.wait([self._write])

    def _count_change(self) -> None:
        self._change_count += 1
        self._changed.set()
        self._changed = asyncio.Event()

    async def _write_changes(self) -> None:
        storage, change_count = self._environment.storage, self._change_count
        records, self._unsaved_records = self._unsaved_records, []
        try:
            if records is None:
                self._appended_bytes = 0
                await storage.replace_copy(self.promise, self.state and self.state.clone_state())
            else:
                await storage.append_records(records)
        except OSError:
            self._unsaved_records = None
            raise
        self._saved_count = change_count
