"""The union of the fenced replicas' inventories, and its weighted sum, computed by the holders."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.messages import Reply, Sum, SumTerm, UnavailableError
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.storage.segments import UploadEntry


class HeldUpload(NamedTuple):
    entry: UploadEntry
    holders: list[str]  # only those that have presummed it, if any has


class PartialSums(NamedTuple):
    sums: list[Bytes]
    unreadable_box_ids: list[str]  # no reachable replica has an intact copy
    every_replica_answered: bool


def merge_inventories(inventories: Mapping[str, Reply]) -> dict[str, HeldUpload]:
    """Return one upload for each box, in the order of the box ids.

    Of a wiped box's different updates, the one with the most copies wins, then the lowest digest.
    """
    holders: dict[UploadEntry, list[str]] = defaultdict(list)
    for replica_id, reply in inventories.items():
        for entry in reply.entries:
            holders[entry].append(replica_id)
    presummed = {key: set(reply.presummed_box_ids) for key, reply in inventories.items()}
    uploads: dict[str, HeldUpload] = {}
    for entry in sorted(holders, key=lambda item: (item.box_id, -len(holders[item]), item.digest)):
        preferred = [key for key in holders[entry] if entry.box_id in presummed[key]]
        uploads.setdefault(entry.box_id, HeldUpload(entry, preferred or holders[entry]))
    return uploads


async def collect_partial_sums(
    replicas: ReplicaSet,
    round_number: int,
    uploads: Mapping[str, HeldUpload],
    coefficients: Mapping[str, tuple[float, ...]],
) -> PartialSums:
    """Have each upload summed by one of its holders. Raise `UnavailableError` if a holder fails."""
    terms = {
        box_id: SumTerm(box_id, upload.entry.digest, coefficients[box_id])
        for box_id, upload in uploads.items()
    }
    results = await asyncio.gather(
        *(
            replicas.call(replica_id, Sum(round_number, [terms[box_id] for box_id in box_ids]))
            for replica_id, box_ids in _assign_uploads(uploads).items()
        ),
        return_exceptions=True,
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
        request = Sum(round_number, [terms[box_id] for box_id in unreadable])
        try:
            reply, total = await replicas.call(replica_id, request)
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
