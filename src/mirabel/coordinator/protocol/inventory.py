"""Ends a round's uploads, and finds out which ones count and where they are."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple

from mirabel.coordinator.protocol.messages import Fence, Reply, UnavailableError
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.receipts import ReceiptRegister
from mirabel.coordinator.storage.segments import UploadEntry

# A replica beyond the majority gets this long to answer the fence and so share the summation.
FENCE_LINGER_S = 0.1


class HeldUpload(NamedTuple):
    entry: UploadEntry
    holders: list[str]  # only those that have presummed it, if any has


class RoundInventory(NamedTuple):
    uploads: dict[str, HeldUpload]  # by box, in the order of the ids
    lost_box_ids: list[str]  # each has a receipt, and no replica that answered has its update
    every_replica_answered: bool

    @property
    def box_ids(self) -> list[str]:
        return [*self.uploads, *self.lost_box_ids]

    @property
    def digests(self) -> dict[str, str | None]:
        held = {box_id: upload.entry.digest for box_id, upload in self.uploads.items()}
        return {box_id: held.get(box_id) for box_id in self.box_ids}


async def collect_inventory(
    replicas: ReplicaSet,
    receipts: ReceiptRegister,
    round_number: int,
    excluded_ids: Collection[str] = (),
    is_from_command: bool = False,
) -> RoundInventory:
    """Fence the round on a majority without `excluded_ids`, and seal its register."""
    request = Fence(round_number, is_from_command)
    replies = await replicas.write_majority(
        request, linger_s=FENCE_LINGER_S, excluded_ids=excluded_ids
    )
    registered = await receipts.seal_round(round_number)
    uploads = _merge_replies(replies, registered)
    replica_ids = replicas.list_by_preference()

    async def add_reply(replica_id: str) -> None:
        try:
            replies[replica_id], _ = await replicas.call_unless_bypassed(replica_id, request)
        except UnavailableError:
            return

    if registered.keys() - uploads.keys():  # a fenced replica has lost an update
        await asyncio.gather(
            *(add_reply(key) for key in replica_ids if key not in (*replies, *excluded_ids))
        )
        uploads = _merge_replies(replies, registered)
    lost_box_ids = sorted(registered.keys() - uploads.keys())
    return RoundInventory(uploads, lost_box_ids, len(replies) == len(replica_ids))


def _merge_replies(
    replies: Mapping[str, Reply], registered: Mapping[str, str]
) -> dict[str, HeldUpload]:
    """Of a box's different updates, the registered one counts, or else that with most copies."""
    holders: dict[UploadEntry, list[str]] = defaultdict(list)
    for replica_id, reply in replies.items():
        for entry in reply.entries:
            if entry.digest.startswith(registered.get(entry.box_id, "")):
                holders[entry].append(replica_id)
    presummed = {key: set(reply.presummed_box_ids) for key, reply in replies.items()}
    uploads: dict[str, HeldUpload] = {}
    for entry in sorted(holders, key=lambda item: (item.box_id, -len(holders[item]), item.digest)):
        preferred = [key for key in holders[entry] if entry.box_id in presummed[key]]
        uploads.setdefault(entry.box_id, HeldUpload(entry, preferred or holders[entry]))
    return uploads
