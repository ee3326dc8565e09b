"""Whether the replicas that answer may seed a new etcd cluster, and from which copy."""

import itertools
import operator
import statistics
from collections.abc import Collection, Mapping

from mirabel.coordinator.consensus.incarnations import DiskRecords
from mirabel.coordinator.consensus.messages import Promise, Status
from mirabel.coordinator.consensus.state import State


class CannotSeedError(Exception):
    """Seeding could lose a confirmed write. The message says what the replica waits for."""


class MissingReplicasError(CannotSeedError):
    """It would be safe if every replica answered."""


class AmbiguousForkError(CannotSeedError):
    """Only the promised copies show this, and no poll does."""


def check_seed_quorum(statuses: Collection[Status], replica_count: int) -> None:
    """Raise unless one of these replicas must have every confirmed write."""
    minority_count = replica_count // 2
    if sum(status.is_recovered for status in statuses) > minority_count:
        return
    if len(statuses) < replica_count:
        raise MissingReplicasError
    is_empty = not any(status.revision for status in statuses)
    is_new = is_empty and not any(status.has_history for status in statuses)
    intact_count = sum(not item.is_lost or (is_new and item.may_bootstrap) for item in statuses)
    if intact_count > minority_count:
        return
    if not is_new:
        raise CannotSeedError(
            "a majority of the disks is empty, old or damaged, so restore a backup"
        )
    if intact_count:
        raise CannotSeedError("only a minority of the replicas was bootstrapped")
    raise CannotSeedError("no replica has any data; restore a backup or bootstrap a fleet")


def select_base(
    promises: Mapping[str, Promise], disks: DiskRecords, replica_count: int
) -> State | None:
    """Return the copy that has every confirmed write, given a quorum of `check_seed_quorum`.

    That is the longest of the latest generation. Should etcd have given two replicas different
    records at one revision, it must have whatever a majority may have shared, which takes every
    replica to tell. A lost disk may have had any branch that its latest vote does not exclude.
    """
    copies = [item.state for item in promises.values() if item.state is not None]
    if not copies:
        return None
    generation = max(state.generation for state in copies)
    copies = [state for state in copies if state.generation == generation]
    has_fork = any(itertools.starmap(_have_diverged, itertools.combinations(copies, 2)))
    if not has_fork:
        return max(copies, key=lambda state: state.revision)
    if len(promises) < replica_count:
        raise MissingReplicasError

    def find_revision_max(state: State, replica_id: str) -> int:
        """Return the last revision of `state` that the replica can have voted for."""
        promise, vote = promises[replica_id], disks[replica_id].latest_vote
        if not promise.status.is_lost:
            if promise.state is None or promise.state.generation != generation:
                return 0
            return _find_shared_revision(state, promise.state)
        for copy in copies:
            is_voted = copy.get_digest(vote.revision) == vote.digest
            if is_voted and (revision := _find_shared_revision(state, copy)) < vote.revision:
                return revision
        return state.revision

    confirmed_revisions = [
        statistics.median_low(find_revision_max(state, key) for key in promises) for state in copies
    ]
    for base in sorted(copies, key=lambda state: state.revision, reverse=True):
        shared_revisions = (_find_shared_revision(base, state) for state in copies)
        if all(map(operator.ge, shared_revisions, confirmed_revisions)):
            return base
    raise AmbiguousForkError(
        "the copies differ, and a lost disk may have confirmed either, so restore a backup"
    )


def _have_diverged(first: State, second: State) -> bool:
    return _find_shared_revision(first, second) < min(first.revision, second.revision)


def _find_shared_revision(first: State, second: State) -> int:
    """Return the last revision that both have. Beyond their digests, assume that they agree."""
    revision = min(first.revision, second.revision)
    while len({first.get_digest(revision), second.get_digest(revision)} - {None}) > 1:
        revision -= 1
    return revision
