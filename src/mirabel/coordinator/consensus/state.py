"""The store's state machine. Each replica applies etcd's log to its own copy of it."""

import itertools
import zlib
from typing import NamedTuple

import blake3
import msgspec

from mirabel.coordinator.metadata import Entry

DIGEST_COUNT_MAX = 4096  # a copy can compare itself with one that is fewer revisions behind
_DIGEST_BYTES = 16
_CHECKSUM_BYTES = 4


class DamagedLogError(Exception):
    """The etcd member delivered a damaged record, or none with the next index."""


class Generation(NamedTuple):
    """Identifies one etcd cluster. Later clusters are greater."""

    number: int = 0
    nonce: str = ""


class Position(NamedTuple):
    generation: Generation
    revision: int
    digest: bytes  # of the generation, and of each of its records up to `revision`


class Transaction(msgspec.Struct, array_like=True):
    id: str
    entries: dict[str, Entry]  # each has the new value, and the expected revision


def encode_record(transaction: Transaction) -> bytes:
    content = msgspec.msgpack.encode(transaction)
    return _compute_checksum(content) + content


def decode_record(record: bytes) -> Transaction:
    content = record[_CHECKSUM_BYTES:]
    if not content or record[:_CHECKSUM_BYTES] != _compute_checksum(content):
        raise DamagedLogError("a record has a wrong checksum")
    return msgspec.msgpack.decode(content, type=Transaction)


class State(msgspec.Struct, array_like=True):
    generation: Generation
    revision: int  # increases with every record, also if its comparison fails
    digests: list[bytes]  # those of the latest revisions; the last one is that of `revision`
    entries: dict[str, Entry]  # in the order of their revisions

    @property
    def position(self) -> Position:
        return Position(self.generation, self.revision, self.digests[-1])

    def get_digest(self, revision: int) -> bytes | None:
        age = self.revision - revision
        return self.digests[-1 - age] if 0 <= age < len(self.digests) else None

    def contains_position(self, position: Position) -> bool:
        return self.get_digest(position.revision) == position.digest

    def select_entries(self, prefix: str, after_revision: int) -> dict[str, Entry]:
        newer = itertools.takewhile(
            lambda item: item[1].revision > after_revision, reversed(self.entries.items())
        )
        return dict(sorted(item for item in newer if item[0].startswith(prefix)))

    def apply_record(self, record: bytes) -> tuple[str, bool]:
        """Return the transaction's id, and whether every key had the expected revision."""
        transaction = decode_record(record)
        self.revision += 1
        self.digests.append(compute_state_digest(self.digests[-1] + record))
        del self.digests[:-DIGEST_COUNT_MAX]
        for key, entry in transaction.entries.items():
            if entry.revision != (self.entries[key].revision if key in self.entries else 0):
                return transaction.id, False
        for key, entry in transaction.entries.items():
            self.entries.pop(key, None)
            self.entries[key] = Entry(entry.value, self.revision)
        return transaction.id, True

    def clone_state(self) -> "State":
        return State(self.generation, self.revision, list(self.digests), dict(self.entries))

    def compute_entries_digest(self) -> bytes:
        return compute_state_digest(msgspec.msgpack.encode(self.entries))

    def omit_entries(self, revision_max: int) -> "State":
        """Return a partial state, for a replica whose own copy has reached `revision_max`."""
        entries = {key: x for key, x in self.entries.items() if x.revision > revision_max}
        return State(self.generation, self.revision, self.digests, entries)

    def complete_entries(self, own: "State | None", entries_digest: bytes) -> "State | None":
        """Undo `omit_entries` with the copy `own`, or return `None` if that gives other entries."""
        kept = {k: x for k, x in own.entries.items() if k not in self.entries} if own else {}
        state = State(self.generation, self.revision, self.digests, kept | self.entries)
        return state if state.compute_entries_digest() == entries_digest else None


def create_seed(generation: Generation, base: State | None) -> State:
    """Return the first state of `generation`, which continues the revisions of `base`."""
    digest = compute_state_digest(msgspec.msgpack.encode(generation))
    if base is None:
        return State(generation, 0, [digest], {})
    return State(generation, base.revision, [digest], dict(base.entries))


def compute_state_digest(content: bytes) -> bytes:
    return blake3.blake3(content).digest(_DIGEST_BYTES)


def _compute_checksum(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(_CHECKSUM_BYTES)
