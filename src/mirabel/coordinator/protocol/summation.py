"""The weighted sum of a round's uploads, computed by the replicas that hold them."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.inventory import HeldUpload
from mirabel.coordinator.protocol.messages import Reply, Sum, SumTerm, UnavailableError
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.records import Architecture


class HolderFailedError(UnavailableError):
    """A replica listed its uploads, and then did not sum them."""

    def __init__(self, replica_id: str, cause: UnavailableError) -> None:
        super().__init__(f"{replica_id} did not sum its uploads: {cause}")
        self.replica_id = replica_id


class PartialSums(NamedTuple):
    sums: list[Bytes]
    unreadable_box_ids: list[str]  # no reachable replica has an intact copy
    every_replica_answered: bool


async def collect_partial_sums(
    replicas: ReplicaSet,
    round_number: int,
    architecture: Architecture,
    uploads: Mapping[str, HeldUpload],
    coefficients: Mapping[str, float],
) -> PartialSums:
    """Have each upload in `coefficients` summed by one holder, or raise `HolderFailedError`."""
    uploads = {box_id: uploads[box_id] for box_id in coefficients}
    terms = {
        box_id: SumTerm(box_id, upload.entry.digest, (coefficients[box_id],))
        for box_id, upload in uploads.items()
    }

    async def request_sum(replica_id: str, box_ids: Sequence[str]) -> tuple[Reply, Bytes]:
        request = Sum(round_number, [terms[box_id] for box_id in box_ids], *architecture)
        try:
            return await replicas.call_unless_bypassed(replica_id, request)
        except UnavailableError as error:
            raise HolderFailedError(replica_id, error) from None

    results = await asyncio.gather(
        *(request_sum(*item) for item in _assign_uploads(uploads).items()), return_exceptions=True
    )
    sums = []
    unreadable: list[str] = []
    for result in results:
        if isinstance(result, BaseException):
            raise result
        sums.append(result[1])
        unreadable += result[0].unreadable_box_ids

    # A corrupt copy is rare, so every replica is asked for another, fenced or not.
    every_replica_answered = True
    for replica_id in replicas.list_by_preference():
        if not unreadable:
            break
        try:
            reply, total = await request_sum(replica_id, unreadable)
        except UnavailableError:
            every_replica_answered = False
        else:
            sums.append(total)
            unreadable = list(reply.unreadable_box_ids)
    return PartialSums(sums, unreadable, every_replica_answered)


def _assign_uploads(uploads: Mapping[str, HeldUpload]) -> dict[str, Sequence[str]]:
    """Give each upload to its least loaded holder, those with the fewest holders first."""
    loads: Counter[str] = Counter()
    assignments: dict[str, list[str]] = defaultdict(list)
    for entry, holders in sorted(uploads.values(), key=lambda upload: len(upload.holders)):
        replica_id = min(holders, key=loads.__getitem__)
        loads[replica_id] += entry.size
        assignments[replica_id].append(entry.box_id)
    return dict(assignments)
