"""Every change of the head: bootstrap, close, rollback, freeze and resume.

Each reads the head, prepares whatever it likes, and takes effect by one compare-and-swap. Any
replica may run any of them at any time, and a crash at any step leaves only work to repeat.

A round is decided in this order:

1. Fence it on a majority, and seal its register of receipts. That majority intersects the one
   behind each receipt, so the union of its inventories holds each such upload that no disk lost.
2. Have the holders sum the uploads, and put the result through the validation gate.
3. Store the model, the manifest and the catalog on a majority.
4. Swap the head.
"""

import asyncio
import logging
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from mirabel.coordinator.commands import NO_PRECONDITION, Precondition
from mirabel.coordinator.protocol.aggregator import Aggregator
from mirabel.coordinator.protocol.archive import Archive
from mirabel.coordinator.protocol.head import HeadStore, HeadView
from mirabel.coordinator.protocol.inventory import RoundInventory, collect_inventory
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.receipts import ReceiptRegister
from mirabel.coordinator.protocol.records import Catalog, Head, StoredVersion
from mirabel.coordinator.protocol.summation import HolderFailedError, collect_partial_sums
from mirabel.coordinator.storage.blobs import BlobKey, BlobKind
from mirabel.learning.aggregation import Candidate, RoundPlan, Skip
from mirabel.wire.manifest import CountedUpdate, Manifest, RejectedUpdate

logger = logging.getLogger(__name__)

SWAP_CONFLICTS_MAX = 5


class UnknownVersionError(Exception):
    """The version was never committed, or it has been pruned."""


class Transitions:
    def __init__(
        self,
        replicas: ReplicaSet,
        store: HeadStore,
        view: HeadView,
        archive: Archive,
        receipts: ReceiptRegister,
        aggregator: Aggregator,
        round_period_s: float,
    ) -> None:
        self._replicas = replicas
        self._store = store
        self._view = view
        self._archive = archive
        self._receipts = receipts
        self._aggregator = aggregator
        self._round_period_s = round_period_s

    async def bootstrap_fleet(self, initial_model: bytes, frozen: bool) -> None:
        """Commit version 1, unless there is a head."""
        blobs: dict[BlobKey, bytes] = {}
        current = StoredVersion(1, _add_blob(blobs, 0, "model", initial_model))
        catalog = _add_blob(blobs, 0, "catalog", msgspec.json.encode(Catalog((current,))))
        await self._archive.replicate_blobs(blobs)
        head = Head(
            sequence=1,
            round=1,
            current=current,
            catalog=catalog,
            frozen=frozen,
            remaining_s=self._round_period_s,
        )
        await self._store.swap_head(0, head)

    async def close_round(self, expected: Head) -> None:
        """Commit or skip the open round, unless it is frozen or the head is not `expected`."""
        head, revision = await self._store.read_existing_head()
        if head != expected or head.frozen:
            return
        excluded_ids: list[str] = []
        while True:
            inventory = await collect_inventory(
                self._replicas, self._receipts, head.round, excluded_ids
            )
            try:
                plan, outcome = await self._aggregate_uploads(head, inventory)
                break
            except HolderFailedError as error:
                # It may answer the next fence from memory, but any other majority will do.
                excluded_ids.append(error.replica_id)
                if len(excluded_ids) >= self._replicas.majority:
                    raise
        blobs: dict[BlobKey, bytes] = {}
        if isinstance(outcome, Skip):
            version = None
            manifest = self._describe_skip(head, inventory, outcome.reason)
        else:
            version = _add_version(blobs, head.round, head.current, outcome)
            manifest = self._describe_commit(head, inventory, plan, version)
        # Rounds keep their cadence, but one that follows a long outage is not cut short.
        remaining_s = self._round_period_s - manifest.commit_delay_s
        if remaining_s < self._round_period_s / 2:
            remaining_s = self._round_period_s
        await self._commit_rounds(head, revision, [manifest], version, blobs, remaining_s)

    async def roll_back(
        self, old_version: int, precondition: Precondition = NO_PRECONDITION
    ) -> None:
        """Commit the weights of `old_version` under a new version.

        The open round's updates were trained on other weights, so it is skipped. The next round,
        which is never open and so has no receipts, records the new version.
        """
        for _ in range(SWAP_CONFLICTS_MAX):
            if (started := await self._begin_command(precondition)) is None:
                return
            head, revision = started
            old = (await self._archive.read_catalog(head)).find_version(old_version)
            if old is None:
                raise UnknownVersionError(f"version {old_version} is not stored")
            candidate = Candidate(await self._archive.read_blob(old.model), None)
            inventory = await collect_inventory(self._replicas, self._receipts, head.round)
            skipped = self._describe_skip(head, inventory, "rollback")
            blobs: dict[BlobKey, bytes] = {}
            version = _add_version(blobs, head.round + 1, head.current, candidate)
            committed = replace(
                skipped,
                round=head.round + 1,
                status="committed",
                reason=f"rollback to version {old_version}",
                version=version.version,
                model_digest=version.model.digest,
                rejected=(),
            )
            manifests = [skipped, committed]
            period_s = self._round_period_s
            if await self._commit_rounds(head, revision, manifests, version, blobs, period_s):
                return
        raise UnavailableError("the fleet's state kept changing during the rollback")

    async def set_frozen(self, frozen: bool, precondition: Precondition = NO_PRECONDITION) -> None:
        """Freeze or resume. A close that is in progress fails its swap.

        A command that changes nothing is counted too, so that it cancels a delayed earlier one.
        """
        for _ in range(SWAP_CONFLICTS_MAX):
            if (started := await self._begin_command(precondition)) is None:
                return
            head, revision = started
            keeps_running = not frozen and not head.frozen
            changed = replace(
                head,
                sequence=head.sequence + 1,
                frozen=frozen,
                remaining_s=self._view.get_remaining_s() if keeps_running else self._round_period_s,
                refuses_uploads=head.refuses_uploads and frozen,
            )
            if await self._store.swap_head(revision, changed):
                return
        raise UnavailableError("the fleet's state kept changing")

    async def _begin_command(self, precondition: Precondition) -> tuple[Head, int] | None:
        """Return the head with the command counted and its revision, or `None` if it has run."""
        head, revision = await self._store.read_existing_head()
        if not precondition.check_revision(head.command_count, head.last_command_id):
            return None
        command_count, command_id = head.command_count + 1, precondition.command_id
        return replace(head, command_count=command_count, last_command_id=command_id), revision

    async def _aggregate_uploads(
        self, head: Head, inventory: RoundInventory
    ) -> tuple[RoundPlan, Candidate | Skip]:
        base_model = await self._archive.read_blob(head.current.model)
        readable = dict(inventory.uploads)
        while True:
            summaries = {box_id: upload.entry.summary for box_id, upload in readable.items()}
            plan = await asyncio.to_thread(self._aggregator.plan_round, summaries)
            if inventory.lost_box_ids and not inventory.every_replica_answered:
                return plan, Skip("unreadable_update")
            partial = await collect_partial_sums(
                self._replicas, head.round, readable, plan.coefficients
            )
            if not partial.unreadable_box_ids:
                total = await asyncio.to_thread(self._aggregator.add_sums, partial.sums)
                finish_round = self._aggregator.finish_round
                return plan, await asyncio.to_thread(finish_round, base_model, plan, total)
            if not partial.every_replica_answered:
                # The update may have a receipt and an intact copy, so no commit may omit it.
                return plan, Skip("unreadable_update")
            for box_id in partial.unreadable_box_ids:
                del readable[box_id]

    def _describe_skip(self, head: Head, inventory: RoundInventory, reason: str) -> Manifest:
        task_names = self._aggregator.task_names
        return Manifest(
            round=head.round,
            status="skipped",
            reason=reason,
            version=head.current.version,
            base_version=head.current.version,
            model_digest=head.current.model.digest,
            task_weights=head.task_weights or dict.fromkeys(task_names, 1 / len(task_names)),
            rejected=tuple(RejectedUpdate(box_id, "round_skipped") for box_id in inventory.box_ids),
            commit_delay_s=max(0.0, -self._view.get_remaining_s()),
        )

    def _describe_commit(
        self, head: Head, inventory: RoundInventory, plan: RoundPlan, version: StoredVersion
    ) -> Manifest:
        weights = plan.backbone_weights
        return Manifest(
            round=head.round,
            status="committed",
            version=version.version,
            base_version=head.current.version,
            model_digest=version.model.digest,
            task_weights=dict(zip(self._aggregator.task_names, plan.task_weights, strict=True)),
            updates=tuple(
                CountedUpdate(box_id, upload.entry.digest, weights[box_id])
                for box_id, upload in inventory.uploads.items()
                if box_id in weights
            ),
            rejected=tuple(
                RejectedUpdate(box_id, "every_copy_corrupt")
                for box_id in inventory.box_ids
                if box_id not in weights
            ),
            commit_delay_s=max(0.0, -self._view.get_remaining_s()),
        )

    async def _commit_rounds(
        self,
        head: Head,
        revision: int,
        manifests: Sequence[Manifest],
        version: StoredVersion | None,
        blobs: dict[BlobKey, bytes],
        remaining_s: float,
    ) -> bool:
        started_at = asyncio.get_running_loop().time()
        last = manifests[-1]
        keys = [
            _add_blob(blobs, manifest.round, "manifest", msgspec.json.encode(manifest))
            for manifest in manifests
        ]
        catalog = (await self._archive.read_catalog(head)).add_rounds(keys, version)
        catalog_key = _add_blob(blobs, last.round, "catalog", msgspec.json.encode(catalog))
        await self._archive.replicate_blobs(blobs)
        elapsed_s = asyncio.get_running_loop().time() - started_at
        successor = replace(
            head,
            sequence=head.sequence + 1,
            round=last.round + 1,
            current=version or head.current,
            catalog=catalog_key,
            remaining_s=max(remaining_s - elapsed_s, self._round_period_s / 2),
            task_weights=last.task_weights,
        )
        if not await self._store.swap_head(revision, successor):
            return False
        logger.info(
            "round_decided",
            extra={
                "round": last.round,
                "status": last.status,
                "reason": last.reason,
                "version": last.version,
                "update_count": len(last.updates),
                "commit_delay_s": round(last.commit_delay_s, 3),
            },
        )
        return True


def _add_blob(
    blobs: dict[BlobKey, bytes], round_number: int, kind: BlobKind, content: bytes
) -> BlobKey:
    key = BlobKey.from_content(round_number, kind, content)
    blobs[key] = content
    return key


def _add_version(
    blobs: dict[BlobKey, bytes], round_number: int, base: StoredVersion, candidate: Candidate
) -> StoredVersion:
    model = _add_blob(blobs, round_number, "model", candidate.model_bytes)
    if candidate.delta_bytes is None:
        return StoredVersion(base.version + 1, model)
    delta = _add_blob(blobs, round_number, "delta", candidate.delta_bytes)
    return StoredVersion(base.version + 1, model, delta, base.model.digest)
