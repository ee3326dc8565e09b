"""What the replicas know of each other's disks. README.md has the rules."""

from collections.abc import Mapping
from typing import NamedTuple

from mirabel.coordinator.consensus.state import Generation


class Incarnation(NamedTuple):
    """Identifies one disk from one recovery to the next. A greater one supersedes it."""

    number: int = 0
    nonce: str = ""


class VoteMark(NamedTuple):
    """How far a disk had come when it voted. For one replica id it only increases."""

    incarnation: Incarnation = Incarnation()
    generation: Generation = Generation()
    revision: int = 0
    digest: bytes = b""


class DiskRecord(NamedTuple):
    incarnation: Incarnation = Incarnation()  # the greatest that a join or a seed has announced
    latest_vote: VoteMark = VoteMark()

    def merge_record(self, other: "DiskRecord") -> "DiskRecord":
        return DiskRecord(
            max(self.incarnation, other.incarnation), max(self.latest_vote, other.latest_vote)
        )


DiskRecords = Mapping[str, DiskRecord]  # by replica id


class DiskMemory(NamedTuple):
    """The part of this knowledge that is saved with a replica's copy."""

    incarnation: Incarnation = Incarnation()  # the disk's own
    records: DiskRecords = {}  # noqa: RUF012
