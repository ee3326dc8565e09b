"""The close of a round. Any replica may run it at any time, and a crash leaves only work to repeat.

1. Fence the round on a majority, and seal its register of receipts. That majority intersects the
   one behind each receipt, so its inventories hold each such upload that no disk has lost.
2. Have the holders sum each variant's uploads, and put the results through the validation gate.
3. Store every new model, the manifest and the catalog on a majority.
4. Swap the head.
"""

import asyncio
import dataclasses
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from mirabel.coordinator.protocol.aggregator import Aggregator, RoundBase
from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.protocol.commits import Committer, store_model
from mirabel.coordinator.protocol.inventory import HeldUpload, RoundInventory, collect_inventory
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.receipts import ReceiptRegister
from mirabel.coordinator.protocol.records import (
    Architecture,
    Catalog,
    Head,
    StoredVersion,
    VersionDetails,
)
from mirabel.coordinator.protocol.results import (
    LOST_UPDATE_REASON,
    compute_next_duration_s,
    record_result,
)
from mirabel.coordinator.protocol.summation import (
    HolderFailedError,
    PartialSums,
    collect_partial_sums,
)
from mirabel.coordinator.protocol.versions import VersionReader
from mirabel.learning.aggregation.closing import RoundPlan, RoundResult
from mirabel.learning.variants.lifecycle import record_rejections


@dataclass(frozen=True)
class Rounds:
    replicas: ReplicaSet
    receipts: ReceiptRegister
    versions: VersionReader
    committer: Committer
    aggregator: Aggregator
    # Of the rounds that this process decided. A missing round can only postpone a variant's fork.
    rejected_versions: dict[str, tuple[int, ...]] = dataclasses.field(default_factory=dict)

    async def bootstrap_fleet(
        self, initial_model: bytes, frozen: bool, shares_small_steps: bool
    ) -> None:
        """Commit version 1, unless there is a head."""
        blobs = NewBlobs(0)
        files = await asyncio.to_thread(self.aggregator.split_model, initial_model)
        model = store_model(blobs, files)
        current = StoredVersion(version=1, model=model.model, base=model.base)
        if anchoring := self.aggregator.read_architecture(files.content).anchoring:
            details = msgspec.json.encode(VersionDetails(anchoring=anchoring))
            current = replace(current, details=blobs.add_blob("details", details))
        catalog = blobs.add_blob("catalog", msgspec.json.encode(Catalog((current,))))
        await self.committer.archive.replicate_blobs(blobs.contents)
        head = Head(
            sequence=1,
            round=1,
            current=current,
            catalog=catalog,
            frozen=frozen,
            remaining_s=self.committer.round_period_s,
            shares_small_steps=shares_small_steps,
            has_earlier_small_steps=False,
        )
        await self.committer.store.swap_head(0, head)

    async def close_round(self, expected: Head) -> None:
        """Commit or skip the open round, unless it is frozen or the head is not `expected`."""
        head, revision = await self.committer.store.read_existing_head()
        if head != expected or head.frozen:
            return
        base = await self.versions.read_base(head)
        excluded_ids: list[str] = []
        while True:
            inventory = await collect_inventory(
                self.replicas, self.receipts, head.round, excluded_ids
            )
            base = base._replace(
                shares_small_steps=head.shares_small_steps,
                serving_counts=self.committer.count_boxes_by_variant(),
                skipped_round_count=head.skipped_round_count,
                rejected_versions=dict(self.rejected_versions),
            )
            try:
                result = await self._aggregate_uploads(head, base, inventory)
                break
            except HolderFailedError as error:
                # It may answer the next fence from memory, but any other majority will do.
                excluded_ids.append(error.replica_id)
                if len(excluded_ids) >= self.replicas.majority:
                    raise
        await self._commit_result(head, revision, base, inventory, result)

    async def _aggregate_uploads(
        self, head: Head, base: RoundBase, inventory: RoundInventory
    ) -> RoundResult:
        aggregator, architecture = self.aggregator, base.details.architecture
        readable = dict(inventory.uploads)
        # An update with a receipt may be intact on a silent replica, so no commit may omit it.
        must_skip = bool(inventory.lost_box_ids) and not inventory.every_replica_answered
        while True:
            summaries = {box_id: upload.entry.summary for box_id, upload in readable.items()}
            plan = await asyncio.to_thread(aggregator.plan_round, base, summaries)
            if must_skip:
                return RoundResult(base.details.table, "unreadable_update")
            partials = await self._collect_sums(head.round, architecture, readable, plan)
            failed = [item for item in partials.values() if item.unreadable_box_ids]
            if not failed:
                break
            must_skip = not all(item.every_replica_answered for item in failed)
            for box_id in {key for item in failed for key in item.unreadable_box_ids}:
                del readable[box_id]
        totals = {
            key: await asyncio.to_thread(aggregator.add_sums, architecture, partials.pop(key).sums)
            for key in plan.targets
        }
        await asyncio.to_thread(aggregator.release_presummed, head.round)
        result = await asyncio.to_thread(aggregator.finish_round, base, plan, totals)
        lost = dict.fromkeys(set(inventory.box_ids) - readable.keys(), LOST_UPDATE_REASON)
        skip_reason = LOST_UPDATE_REASON if lost and not readable else result.skip_reason
        return dataclasses.replace(
            result, skip_reason=skip_reason, rejected={**result.rejected, **lost}
        )

    async def _collect_sums(
        self,
        round_number: int,
        architecture: Architecture,
        uploads: dict[str, HeldUpload],
        plan: RoundPlan,
    ) -> dict[int, PartialSums]:
        """Sum all variants at once, since each sum takes several round trips to arrive."""
        try:
            async with asyncio.TaskGroup() as group:
                tasks = {
                    variant: group.create_task(
                        collect_partial_sums(
                            self.replicas, round_number, architecture, uploads, target.coefficients
                        )
                    )
                    for variant, target in plan.targets.items()
                }
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        return {variant: task.result() for variant, task in tasks.items()}

    async def _commit_result(
        self,
        head: Head,
        revision: int,
        base: RoundBase,
        inventory: RoundInventory,
        result: RoundResult,
    ) -> None:
        committer, blobs = self.committer, NewBlobs(head.round)
        catalog = await committer.archive.read_catalog(head)
        task_names = self.aggregator.list_task_names(base.details.tasks)
        skipped = committer.describe_skip(
            head, task_names, inventory.digests, result.skip_reason or ""
        )
        digests = {box_id: upload.entry.digest for box_id, upload in inventory.uploads.items()}
        version, manifest = record_result(head, blobs, base.details, skipped, digests, result)
        if version is not None:
            catalog = catalog.add_version(version)
        remaining_s = compute_next_duration_s(committer.round_period_s, manifest.commit_delay_s)
        if await committer.commit_rounds(head, revision, catalog, [manifest], blobs, remaining_s):
            record_rejections(self.rejected_versions, base.version, result.rejected)
