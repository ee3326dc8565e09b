"""The operator's changes of the head. Each takes effect by one compare-and-swap."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from mirabel.common.errors import InputError
from mirabel.coordinator.protocol.aggregator import Aggregator, RoundBase
from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.protocol.command_blobs import CommandBlobs
from mirabel.coordinator.protocol.commits import (
    Committer,
    create_version,
    describe_commit,
    store_model,
)
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.publishing import (
    NO_USAGE,
    VariantUsage,
    add_canary,
    end_rollout,
    merge_tasks,
    remove_canary,
    restore_table,
)
from mirabel.coordinator.protocol.records import (
    NEWEST_FORMAT,
    Architecture,
    Head,
    StoredModel,
    Tasks,
    VersionDetails,
)
from mirabel.coordinator.protocol.rounds import Rounds
from mirabel.coordinator.protocol.versions import VersionReader
from mirabel.coordinator.rollouts.membership import FleetBoxes, create_rollout, start_stage
from mirabel.coordinator.rounds.commands import NO_PRECONDITION, CommandRefusedError, Precondition
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.base_weights import ModelFiles
from mirabel.learning.model.quality import Assessment
from mirabel.wire.manifest import Manifest
from mirabel.wire.rollouts import ROLLOUT_TAG, Rollout

SWAP_CONFLICTS_MAX = 5


class UnknownVersionError(Exception):
    """The version was never committed, or it has been pruned."""


CheckChange = Callable[[Assessment], None]  # may raise `CommandRefusedError`


class RolloutPlan(NamedTuple):
    stages: tuple[float, ...]
    boxes: FleetBoxes


class _Candidate(NamedTuple):
    files: ModelFiles
    architecture: Architecture
    known_tasks: Tasks  # of the catalog, once it is committed
    assessment: Assessment


class _NewVersion(NamedTuple):
    reason: str  # for its manifest; the first word is the reason of the skipped round
    models: dict[int, StoredModel]
    details: VersionDetails
    candidate: _Candidate | None = None  # a rollback has none
    canary_tag: str | None = None  # set if `candidate` becomes a canary
    rollout: Rollout | None = None  # by default, the command aborts any that runs
    keeps_models: bool = False  # those of every box outside the canary
    rollback_target: int | None = None
    is_promotion: bool = False


def _allow_change(_: Assessment) -> None:
    return


@dataclass(frozen=True)
class Operations:
    rounds: Rounds
    versions: VersionReader
    committer: Committer
    aggregator: Aggregator

    async def set_frozen(self, frozen: bool, precondition: Precondition = NO_PRECONDITION) -> None:
        """Freeze or resume. A close that is in progress fails its swap.

        A command that changes nothing is counted too, so that it cancels a delayed earlier one.
        """

        async def swap_flag(head: Head, revision: int) -> bool:
            if frozen != head.frozen:
                head = replace(head, remaining_s=self.committer.round_period_s)
            head = replace(head, frozen=frozen, refuses_uploads=head.refuses_uploads and frozen)
            return await self._swap_within_round(head, revision)

        await self._run_command(precondition, swap_flag)

    async def set_small_steps(
        self,
        is_shared: bool,
        has_small_steps: Callable[[Head], Awaitable[bool | None]],
        precondition: Precondition = NO_PRECONDITION,
    ) -> None:
        """Set `shares_small_steps`. A close that read the previous value fails its swap."""

        async def swap_setting(head: Head, revision: int) -> bool:
            head = replace(
                head,
                shares_small_steps=is_shared,
                has_earlier_small_steps=await has_small_steps(head),
            )
            return await self._swap_within_round(head, revision)

        await self._run_command(precondition, swap_setting)

    async def replace_gate_data(
        self,
        content: bytes,
        precondition: Precondition = NO_PRECONDITION,
        is_for_new_tasks: bool = False,
    ) -> dict[str, int]:
        """Return the label counts by task. The next close measures its reference again.

        With `is_for_new_tasks`, the data may label only tasks that a later model adds.
        """
        counts: dict[Tasks, dict[str, int]] = {}
        command_blobs = CommandBlobs(self.committer.archive)

        async def count_labels(head: Head) -> dict[str, int]:
            tasks = (await self.committer.archive.read_catalog(head)).known_tasks
            if tasks not in counts:
                counts[tasks] = await asyncio.to_thread(
                    self.aggregator.count_gate_labels, tasks, content
                )
            return counts[tasks]

        async def swap_catalog(head: Head, revision: int) -> bool:
            catalog = await self.committer.archive.read_catalog(head)
            label_counts = await count_labels(head)
            if not (any(label_counts.values()) or is_for_new_tasks):
                names = ", ".join(label_counts)
                raise InputError(f"the data has no label for any of the tasks {names}")
            blobs = command_blobs.start_attempt(head.round)
            gate_data = blobs.add_gate_data(content, catalog.gate_data)
            catalog = replace(catalog, format=NEWEST_FORMAT, gate_data=gate_data)
            key = blobs.add_blob("catalog", msgspec.json.encode(catalog))
            await command_blobs.replicate_blobs(blobs)
            return await self._swap_within_round(replace(head, catalog=key), revision)

        await self._run_command(precondition, swap_catalog)
        return await count_labels(self.committer.view.get_head())

    async def roll_back(
        self, old_version: int, precondition: Precondition = NO_PRECONDITION
    ) -> None:
        """Commit the models of `old_version` under a new version."""
        replicated_keys: set[BlobKey] = set()  # a transfer can outlast a round, and so an attempt

        async def plan_version(head: Head, _: NewBlobs) -> _NewVersion:
            archive = self.committer.archive
            catalog = await archive.read_catalog(head)
            old = catalog.find_version(old_version)
            if old is None:
                raise UnknownVersionError(f"version {old_version} is not stored")
            keys = {key for item in old.models.values() for key in (item.model, item.base) if key}
            keys -= replicated_keys
            for key in sorted(keys - {head.current.base}, key=lambda key: key.file_name):
                content = await archive.read_blob(key)
                self.aggregator.check_file_size(len(content))  # release 0.3.0 committed any size
                await archive.replicate_blobs({key: content})  # also repairs copies that were lost
                replicated_keys.add(key)
            details = await self.versions.read_details(old)
            current = await self.versions.read_details(head.current)
            table = restore_table(details.table, current.table, head.current.version + 1)
            references = (table.gate_reference, current.table.gate_reference)
            if catalog.gate_data and len({item.data_digest for item in references if item}) > 1:
                table = replace(table, gate_reference=None)  # it describes replaced data
            return _NewVersion(
                f"rollback to version {old_version}",
                {variant: _remove_delta(item) for variant, item in old.models.items()},
                replace(details, table=table),
                rollback_target=old_version,
            )

        await self._commit_version(precondition, _allow_change, plan_version)

    async def publish_model(
        self,
        content: bytes,
        canary_tag: str | None = None,
        precondition: Precondition = NO_PRECONDITION,
        check_change: CheckChange = _allow_change,
        plan: RolloutPlan | None = None,
        usage: VariantUsage = NO_USAGE,
    ) -> str | None:
        """Commit a model as the only one of a new version, or as a canary beside the others.

        Return a sentence on what boxes train, unless an earlier attempt has committed the model.
        """
        candidates: dict[object, _Candidate] = {}
        note, canary_tag = None, ROLLOUT_TAG if plan else canary_tag

        async def plan_version(head: Head, blobs: NewBlobs) -> _NewVersion:
            nonlocal note
            if (key := await self._identify_gate(head)) not in candidates:
                base = await self._read_base_for(head, content)
                files, note = await asyncio.to_thread(self.aggregator.convert_model, base, content)
                candidates[key] = await self._measure_candidate(base, files)
            candidate = candidates[key]
            model = store_model(blobs, candidate.files)
            if canary_tag is None:
                return _replace_models("publish", model, candidate)
            current = await self.versions.read_details(head.current)
            version, assessment, rollout = head.current.version + 1, candidate.assessment, None
            variant, table = add_canary(current.table, canary_tag, version, usage)
            is_taken = any(
                x.variant == variant and not x.canary_tag for x in current.table.variants
            )
            if is_taken and (box_count := usage.box_counts.get(variant)):
                defect = (
                    f"the canary would evict variant {variant}, which boxes serve ({box_count})"
                )
                assessment = assessment._replace(defects=[*assessment.defects, defect])
                candidate = candidate._replace(assessment=assessment)
            if plan:
                digest, accuracies = model.model.digest, assessment.accuracies
                names = self.aggregator.list_task_names(candidate.architecture.tasks)
                rollout = replace(
                    await asyncio.to_thread(create_rollout, version, digest, *plan),
                    gate_error_rates=tuple(
                        round(1 - accuracies[name], 3) if name in accuracies else None
                        for name in names
                    ),
                )
            return _NewVersion(
                f"publish of variant {variant} for {canary_tag}",
                head.current.models | {variant: model},
                replace(current, table=table),
                candidate,
                canary_tag,
                rollout,
                keeps_models=True,
            )

        await self._commit_version(precondition, check_change, plan_version)
        return note

    async def promote_canary(
        self,
        precondition: Precondition = NO_PRECONDITION,
        check_change: CheckChange = _allow_change,
    ) -> None:
        """Commit the canary's bytes as the only model of a new version."""
        candidates: dict[object, _Candidate] = {}

        async def plan_version(head: Head, _: NewBlobs) -> _NewVersion:
            canary = next((item for item in head.current.variants if item.canary_tag), None)
            if canary is None:
                raise CommandRefusedError(
                    f"version {head.current.version} has no canary; publish one with --canary"
                )
            if (key := (canary.model, await self._identify_gate(head))) not in candidates:
                files = await self.versions.read_files(canary)
                base = await self._read_base_for(head, files.content)
                candidates[key] = await self._measure_candidate(base, files)
            reason = f"promote of variant {canary.variant}"
            new = _replace_models(reason, _remove_delta(canary), candidates[key])
            outcome = f"its model is version {head.current.version + 1}"
            return new._replace(
                rollout=end_rollout(head.rollout, "completed", outcome), is_promotion=True
            )

        await self._commit_version(precondition, check_change, plan_version)

    async def advance_rollout(
        self,
        boxes: FleetBoxes,
        precondition: Precondition,
        check_change: CheckChange,
        expected_stage: str | None = None,
    ) -> None:
        """Start the next stage within the open round. A stage of 100% is a promotion.

        `expected_stage` is `VERSION.STAGE_INDEX` of the rollout that the operator saw.
        """
        head, _ = await self.committer.store.read_existing_head()
        if not precondition.check_revision(head.command_count, head.last_command_id):
            return None
        precondition, rollout = precondition._replace(revision=head.command_count), head.rollout
        if rollout is None or not rollout.is_running:
            raise CommandRefusedError("no rollout is running; start one with `publish --stages`")
        if expected_stage not in (None, f"{rollout.version}.{rollout.stage_index}"):
            raise CommandRefusedError(
                f"the rollout of version {rollout.version} is now at {rollout.format_stage()}"
            )
        if rollout.is_at_last_stage:
            raise CommandRefusedError(
                f"the rollout is at {rollout.format_stage()}; `promote` gives every box the model"
            )
        if rollout.stages[rollout.stage_index + 1] == 100:
            return await self.promote_canary(precondition, check_change)
        advanced = await asyncio.to_thread(start_stage, rollout, rollout.stage_index + 1, boxes)

        async def swap_stage(head: Head, revision: int) -> bool:
            return await self._swap_within_round(replace(head, rollout=advanced), revision)

        return await self._run_command(precondition, swap_stage)

    async def withdraw_canary(
        self,
        precondition: Precondition,
        defect: str | None = None,
        expected_version: int | None = None,
    ) -> None:
        """Commit the current models without the canary. The operator gives no `defect`.

        If a rollout has withdrawn itself, the operator's command ends the warning about that.
        `expected_version` published the canary that the operator saw.
        """
        head, _ = await self.committer.store.read_existing_head()
        if not precondition.check_revision(head.command_count, head.last_command_id):
            return None
        precondition = precondition._replace(revision=head.command_count)
        canary = next((item for item in head.current.variants if item.canary_tag), None)
        if canary and expected_version not in (None, canary.created_version):
            raise CommandRefusedError(
                f"the model of version {expected_version} is no longer the canary; version "
                f"{canary.created_version} published the present one"
            )
        if canary is None:
            if head.rollout is None or head.rollout.state != "withdrawn":
                raise CommandRefusedError(f"version {head.current.version} has no canary")
            aborted = replace(head.rollout, state="aborted")

            async def swap_state(head: Head, revision: int) -> bool:
                return await self._swap_within_round(replace(head, rollout=aborted), revision)

            return await self._run_command(precondition, swap_state)

        async def plan_version(head: Head, _: NewBlobs) -> _NewVersion:
            details = await self.versions.read_details(head.current)
            return _NewVersion(
                f"withdrawal of the canary: {defect or 'aborted by the operator'}",
                head.current.models,
                replace(details, table=remove_canary(details.table)),
                rollout=end_rollout(head.rollout, "withdrawn", defect) if defect else None,
                keeps_models=True,
            )

        return await self._commit_version(precondition, _allow_change, plan_version)

    async def _identify_gate(self, head: Head) -> object:
        """A command measures again only if this changes: rounds may be shorter than that takes."""
        catalog = await self.committer.archive.read_catalog(head)
        return catalog.gate_data, catalog.known_tasks

    async def _read_base_for(self, head: Head, content: bytes) -> RoundBase:
        """Return the open round's base, with the tasks of model file `content` known."""
        tasks = self.aggregator.read_architecture(content).tasks
        base = await self.versions.read_base(head)
        return base._replace(known_tasks=merge_tasks(base.known_tasks, tasks))

    async def _measure_candidate(self, base: RoundBase, files: ModelFiles) -> _Candidate:
        assessment = await asyncio.to_thread(self.aggregator.compare_model, base, files)
        architecture = self.aggregator.read_architecture(files.content)
        return _Candidate(files, architecture, base.known_tasks, assessment)

    async def _commit_version(
        self,
        precondition: Precondition,
        check_change: CheckChange,
        plan_version: Callable[[Head, NewBlobs], Awaitable[_NewVersion]],
    ) -> None:
        """Skip the open round, whose updates were trained on other weights.

        The next round, which is never open and so has no updates, records the new version.
        """
        committer, list_task_names = self.committer, self.aggregator.list_task_names
        command_blobs = CommandBlobs(committer.archive)

        async def swap_version(head: Head, revision: int) -> bool:
            blobs = command_blobs.start_attempt(head.round + 1)
            catalog = await committer.archive.read_catalog(head)
            old = (await self.versions.read_details(head.current)).architecture
            new = await plan_version(head, blobs)
            if candidate := new.candidate:
                check_change(candidate.assessment)
                catalog = replace(catalog, known_tasks=candidate.known_tasks)
            version = create_version(head, blobs, new.models, new.details)
            if not new.keeps_models:
                version = replace(version, command_version=version.version)
            withdrawals = head.withdrawals
            if new.rollback_target:
                version = replace(version, rollback_version=version.version)
                withdrawals = withdrawals.add_rollback(version.version, new.rollback_target)
            if not new.is_promotion:
                withdrawals = withdrawals.end_canaries(version.pointer.canary_version)
            catalog = catalog.add_version(version)
            await command_blobs.replicate_blobs(blobs)
            if (await committer.store.read_existing_head())[1] != revision:
                return False  # rounds were decided during the measurement or the transfer
            digests = await self.rounds.list_updates(head.round)
            skipped = committer.describe_skip(
                head, list_task_names(old.tasks), digests, new.reason.split()[0]
            )
            skipped = replace(skipped, absent={})  # no update was due yet
            committed = describe_commit(
                skipped, version, new.details, list_task_names(new.details.tasks)
            )
            committed = replace(
                committed, round=head.round + 1, reason=new.reason, previously_absent={}
            )
            if candidate:
                committed = _record_assessment(committed, candidate.assessment, new.canary_tag)
            reason = f"the operator's {skipped.reason} ended it"
            rollout = new.rollout or end_rollout(head.rollout, "aborted", reason)
            head = replace(head, rollout=rollout, withdrawals=withdrawals)
            manifests, period_s = [skipped, committed], committer.round_period_s
            return await committer.commit_rounds(
                head, revision, catalog, manifests, NewBlobs(head.round + 1), period_s
            )

        await self._run_command(precondition, swap_version)

    async def _run_command(
        self, precondition: Precondition, try_swap: Callable[[Head, int], Awaitable[bool]]
    ) -> None:
        """Call `try_swap` with the head, in which the command is counted, and its revision."""
        for _ in range(SWAP_CONFLICTS_MAX):
            head, revision = await self.committer.store.read_existing_head()
            if not precondition.check_revision(head.command_count, head.last_command_id):
                return
            counted = replace(
                head,
                format=NEWEST_FORMAT,
                command_count=head.command_count + 1,
                last_command_id=precondition.command_id,
                remaining_s=self.committer.view.get_remaining_s(),
            )
            if await try_swap(counted, revision):
                return
        raise UnavailableError("the fleet's state kept changing during the command")

    async def _swap_within_round(self, head: Head, revision: int) -> bool:
        return await self.committer.store.swap_head(
            revision, replace(head, sequence=head.sequence + 1)
        )


def _replace_models(reason: str, model: StoredModel, candidate: _Candidate) -> _NewVersion:
    """Each replica measures the gate's new reference in the background."""
    tasks, anchoring = candidate.architecture
    details = VersionDetails(tasks=tasks, anchoring=anchoring)
    return _NewVersion(reason, {STABLE: model}, details, candidate)


def _remove_delta(item: StoredModel) -> StoredModel:
    return StoredModel(model=item.model, base=item.base)


def _record_assessment(
    manifest: Manifest, assessment: Assessment, canary_tag: str | None
) -> Manifest:
    accuracies = assessment.accuracies or None
    return replace(
        manifest,
        gate_accuracies=manifest.gate_accuracies if canary_tag else accuracies,
        previous_gate_accuracies=assessment.previous_accuracies or None,
        variants=tuple(
            replace(item, gate_accuracies=accuracies) if item.canary_tag else item
            for item in manifest.variants
        ),
    )
