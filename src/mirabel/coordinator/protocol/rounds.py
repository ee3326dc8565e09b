"""The close of a round. Any replica may run it at any time, and a crash leaves only work to repeat.

1. List the round's updates on a majority, and fetch those that this replica lacks.
2. Take one update for each box, sum each variant's, and put the results through the gate.
3. Store every new model, the manifest and the catalog on a majority.
4. Swap the head, unless it or the revocations have changed.

Only the close of an update's own round can count it, and only one such swap succeeds. So nothing
counts twice, however many replicas hold an update or close its round.
"""

import asyncio
import dataclasses
import functools
from collections.abc import Mapping
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.aggregator import Aggregator, RoundBase, SumTerm
from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.protocol.commits import Committer, store_model
from mirabel.coordinator.protocol.messages import UnavailableError, UploadEntry
from mirabel.coordinator.protocol.old_uploads import OldReceipts
from mirabel.coordinator.protocol.records import Catalog, Head, StoredVersion, VersionDetails
from mirabel.coordinator.protocol.results import (
    LOST_UPDATE_REASON,
    compute_next_duration_s,
    record_result,
)
from mirabel.coordinator.protocol.revocations import Revocations
from mirabel.coordinator.protocol.stable_step import StableStep
from mirabel.coordinator.protocol.summation import sum_uploads
from mirabel.coordinator.protocol.upload_sync import UploadSync
from mirabel.coordinator.protocol.uploads import UploadStore
from mirabel.coordinator.protocol.versions import VersionReader
from mirabel.learning.aggregation.closing import RoundPlan, RoundResult
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.variants.lifecycle import record_rejections
from mirabel.wire.withdrawals import Withdrawals

SUM_ATTEMPT_COUNT_MAX = 3


@dataclass(frozen=True)
class Rounds:
    uploads: UploadStore
    sync: UploadSync
    old_receipts: OldReceipts
    revocations: Revocations
    versions: VersionReader
    committer: Committer
    aggregator: Aggregator
    # Of the rounds that this process decided. A missing round can only postpone a variant's fork.
    rejected_versions: dict[str, tuple[int, ...]] = dataclasses.field(default_factory=dict)
    # At most one, by the head's sequence.
    stable_steps: dict[int, StableStep] = dataclasses.field(default_factory=dict)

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
            withdrawals=Withdrawals.create_instance(),
        )
        await self.committer.store.swap_head(0, head)

    async def prepare_stable_step(self, head: Head) -> None:
        """Gate the sum of the stable model's held updates before the close, unless that is done."""
        base, entries = await self._read_base(head), self._select_updates(head.round, {})
        if (target := (await self._plan_round(base, entries)).targets.get(STABLE)) is None:
            return
        entries = {box_id: entries[box_id] for box_id in sorted(target.coefficients)}
        plan = await self._plan_round(base, entries)
        if self.stable_steps.get(head.sequence, StableStep()).find_total(plan, entries):
            return
        self.stable_steps.clear()
        step = self.stable_steps[head.sequence] = StableStep()
        totals = await self._compute_totals(head.round, base, plan, entries)
        if totals and not step.is_abandoned.is_set() and STABLE in totals:
            step.entries, step.total = entries, totals[STABLE]
            step.coefficients = plan.targets[STABLE].coefficients
            try:
                await asyncio.to_thread(
                    self.aggregator.rehearse_round, base, plan, totals, step.is_abandoned
                )
            except BaseException:
                step.is_abandoned.set()  # or a cancellation would leave the thread running
                raise
            step.is_gated.set()

    async def close_round(self, expected: Head, fetch_timeout_s: float) -> None:
        """Commit or skip the open round, unless it is frozen or the head is not `expected`."""
        (head, revision), holders, receipts = await asyncio.gather(  # each takes a round trip
            self.committer.store.read_existing_head(),
            self.sync.list_holders(expected.round),
            self.old_receipts.read_digests(expected.round),
        )
        if head != expected or head.frozen:
            return None
        base = await self._read_base(head)
        await self.revocations.confirm_exclusions(holders)
        for _ in range(SUM_ATTEMPT_COUNT_MAX):
            await self.sync.fetch_while_progressing(holders, fetch_timeout_s)
            entries = self._select_updates(head.round, receipts)
            if result := await self._aggregate_updates(head, base, entries):
                lost = dict.fromkeys(sorted(receipts.keys() - entries.keys()), LOST_UPDATE_REASON)
                reason = LOST_UPDATE_REASON if lost and not entries else result.skip_reason
                rejected = {**result.rejected, **lost}
                result = dataclasses.replace(result, skip_reason=reason, rejected=rejected)
                return await self._commit_result(head, revision, base, entries, result)
        raise UnavailableError("this replica's copies of the updates keep being unreadable")

    async def list_updates(self, round_number: int) -> dict[str, str | None]:
        """Return the digests that a command's skip of the round rejects, by box."""
        holders = await self.sync.list_holders(round_number)
        await self.revocations.confirm_exclusions(holders)
        receipts = await self.old_receipts.read_digests(round_number)
        digests = {item.box_id: item.digest for item in holders if self._may_count(item, receipts)}
        return {box_id: digests.get(box_id) for box_id in sorted({*digests, *receipts})}

    async def _read_base(self, head: Head) -> RoundBase:
        return (await self.versions.read_base(head))._replace(
            shares_small_steps=head.shares_small_steps,
            serving_counts=self.committer.count_boxes_by_variant(),
            rejected_versions=dict(self.rejected_versions),
        )

    def _may_count(self, entry: UploadEntry, receipts: Mapping[str, str]) -> bool:
        has_other_receipt = not entry.digest.startswith(receipts.get(entry.box_id, ""))
        return self.revocations.is_valid(entry) and not has_other_receipt

    def _select_updates(
        self, round_number: int, receipts: Mapping[str, str]
    ) -> dict[str, UploadEntry]:
        """Return at most one update for each box, in the order of the ids."""
        return {
            box_id: entry
            for box_id, uploads in sorted(self.uploads.get_uploads(round_number).items())
            for entry, _ in reversed(uploads)
            if self._may_count(entry, receipts)
        }

    async def _aggregate_updates(
        self, head: Head, base: RoundBase, entries: Mapping[str, UploadEntry]
    ) -> RoundResult | None:
        """Return `None` if an update was unreadable, and has been discarded."""
        aggregator, plan = self.aggregator, await self._plan_round(base, entries)
        step = self.stable_steps.get(head.sequence, StableStep())
        if (total := step.find_total(plan, entries)) is None:
            step.is_abandoned.set()
        if (totals := await self._compute_totals(head.round, base, plan, entries)) is None:
            return None
        if total is not None:
            totals[STABLE] = total
        await asyncio.to_thread(aggregator.release_presummed, head.round)
        return await asyncio.to_thread(aggregator.finish_round, base, plan, totals)

    async def _plan_round(self, base: RoundBase, entries: Mapping[str, UploadEntry]) -> RoundPlan:
        summaries = {box_id: entry.summary for box_id, entry in entries.items()}
        return await asyncio.to_thread(self.aggregator.plan_round, base, summaries)

    async def _compute_totals(
        self,
        round_number: int,
        base: RoundBase,
        plan: RoundPlan,
        entries: Mapping[str, UploadEntry],
    ) -> dict[int, Bytes] | None:
        """Return `None` if an update was unreadable, and has been discarded."""
        aggregator, architecture = self.aggregator, base.details.architecture
        totals, sums = {}, plan.list_sums()
        for key, coefficients in sums.items():
            terms = [
                SumTerm(box_id, entries[box_id].digest, coefficient)
                for box_id, coefficient in coefficients.items()
            ]
            total = await sum_uploads(self.uploads, aggregator, round_number, architecture, terms)
            if total is not None:
                totals[key] = total
        return totals if len(totals) == len(sums) else None

    async def _commit_result(
        self,
        head: Head,
        revision: int,
        base: RoundBase,
        entries: Mapping[str, UploadEntry],
        result: RoundResult,
    ) -> None:
        committer, blobs = self.committer, NewBlobs(head.round)
        catalog = await committer.archive.read_catalog(head)
        task_names = self.aggregator.list_task_names(base.details.tasks)
        digests = {box_id: entry.digest for box_id, entry in entries.items()}
        listed: dict[str, str | None] = dict.fromkeys(sorted({*digests, *result.rejected}))
        listed |= digests
        skipped = committer.describe_skip(head, task_names, listed, result.skip_reason or "")
        version, manifest = record_result(head, blobs, base.details, skipped, digests, result)
        if version is not None:
            catalog = catalog.add_version(version)
        remaining_s = compute_next_duration_s(committer.round_period_s, manifest.commit_delay_s)
        read_guard = functools.partial(self.revocations.read_guard, entries.values())
        if await committer.commit_rounds(
            head, revision, catalog, [manifest], blobs, remaining_s, read_guard
        ):
            record_rejections(self.rejected_versions, base.version, result.rejected)
