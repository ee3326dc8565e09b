"""Keeps a restore from serving a model that was withdrawn after the backup."""

import logging
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from mirabel.cluster.change_records import ChangeRecords
from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.protocol.publishing import end_rollout, remove_canary
from mirabel.coordinator.protocol.records import Head, StoredVersion, VersionDetails
from mirabel.coordinator.storage.backup import BackupIndex, BackupReader
from mirabel.wire.rollouts import SUSPENSION_REASON
from mirabel.wire.withdrawals import Withdrawals

logger = logging.getLogger(__name__)


def adopt_intents(records: ChangeRecords, head: Head, first_version: int) -> None:
    """Record each unanswered command that may have followed `head` as one of `first_version`."""
    intents = records.read_withdrawal_intents()
    for name, intent in sorted(intents.items(), key=lambda item: item[1].time_s):
        if intent.revision < head.command_count:
            continue
        withdrawals = Withdrawals(head.withdrawals.instance_id)
        if target := intent.target_version:
            logger.warning("`rollback %d` got no reply, so the restore repeats it", target)
            records.write_withdrawals(withdrawals.add_rollback(first_version, target))
        else:
            logger.warning("A `rollout abort` or `publish` got no reply, so any canary ends")
            records.write_withdrawals(withdrawals.end_canaries(first_version))
        records.remove_withdrawal_intent(name)


def apply_withdrawals(
    records: ChangeRecords, backup: BackupReader, index: BackupIndex, blobs: NewBlobs
) -> BackupIndex:
    """Change only the head, so that `rollback` can still reach every version of the backup."""
    saved = current = index.head.current
    withdrawals = records.read_withdrawals(index.head.withdrawals.instance_id)
    if target := find_rollback_target(dict(withdrawals.rollbacks), saved.version):
        first, *others = index.catalog.versions
        current = next((item for item in reversed(others) if item.version <= target), first)
    if current.version != saved.version:
        logger.warning(
            "A rollback to version %d followed the backup, so the fleet gets the models of "
            "version %d, not %d",
            target,
            current.version,
            saved.version,
        )
    canary_version = _find_canary_version(current)
    if canary_version and (
        canary_version != _find_canary_version(saved)
        or saved.version < withdrawals.canary_end_version
    ):
        logger.warning("The canary of version %d has ended, so it is not restored", canary_version)
        current = replace(current, variants=tuple(x for x in current.variants if not x.canary_tag))
    if current.version == saved.version and current.has_canary == saved.has_canary:
        return _suspend_rollout(index)
    if current.details:
        details = msgspec.json.decode(backup.read_blob(current.details), type=VersionDetails)
        table = details.table
        if canary_version and not current.has_canary:
            table = remove_canary(table)
        if current.version != saved.version and index.catalog.gate_data:
            table = replace(table, gate_reference=None)  # it may describe replaced data
        content = msgspec.json.encode(replace(details, table=table), order="deterministic")
        current = replace(current, details=blobs.add_blob("details", content))
    rollout = end_rollout(index.head.rollout, "aborted", "the operator ended it after the backup")
    return replace(
        index,
        head=replace(index.head, current=current, rollout=rollout),
        lost_version=max(index.lost_version, saved.version),
    )


def _suspend_rollout(index: BackupIndex) -> BackupIndex:
    """A rollout may have withdrawn itself unseen, so it restarts with a stage of 0%.

    A replica of any release resumes the saved stage at the next `rollout advance`.
    """
    if (rollout := index.head.rollout) is None or not rollout.is_running:
        return index
    logger.warning("The rollout of version %d has no box: %s", rollout.version, SUSPENSION_REASON)
    rollout = replace(
        rollout,
        stages=(0.0, *filter(None, rollout.stages[rollout.stage_index :])),
        stage_index=0,
        position_max=-1,
        added_positions=(),
        box_count=0,
    )
    return replace(index, head=replace(index.head, rollout=rollout))


def find_rollback_target(rollbacks: Mapping[int, int], saved_version: int) -> int | None:
    """Return the version from which the fleet's last models descend, if it was rolled back.

    `rollbacks` has each one's target by the version that it committed. A rollback that a later one
    went behind has no effect.
    """
    target = None
    for version in sorted(rollbacks, reverse=True):
        if saved_version < version and (target is None or version <= target):
            target = rollbacks[version]
    return target


def _find_canary_version(version: StoredVersion) -> int | None:
    return next((item.created_version for item in version.variants if item.canary_tag), None)
