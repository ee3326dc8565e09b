"""Whether the replicas that answer may seed a new etcd cluster, and from which copy."""

import itertools
from collections.abc import Collection, Sequence

from mirabel.coordinator.consensus.messages import Status
from mirabel.coordinator.consensus.state import State


class CannotSeedError(Exception):
    """Seeding could lose a confirmed write. The message says what the replica waits for."""


class MissingReplicasError(CannotSeedError):
    """It would be safe if every replica answered."""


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


def select_base(states: Sequence[State | None], replica_count: int) -> State | None:
    """Return the copy that has every confirmed write, given a quorum of `check_seed_quorum`.

    That is the longest of the latest generation. Should etcd have given two replicas different
    records at one revision, it is the one that a majority shares, which takes every copy to tell.
    """
    copies = [state for state in states if state is not None]
    if not copies:
        return None
    generation = max(state.generation for state in copies)
    copies = [state for state in copies if state.generation == generation]
    has_fork = any(itertools.starmap(_have_diverged, itertools.combinations(copies, 2)))
    if not has_fork:
        return max(copies, key=lambda state: state.revision)
    if len(states) < replica_count:
        raise MissingReplicasError

    def rank_copy(state: State) -> tuple[int, int]:
        shared_revisions = sorted(
            (_find_shared_revision(state, item) for item in copies), reverse=True
        )
        return [*shared_revisions, *[0] * replica_count][replica_count // 2], state.revision

    return max(copies, key=rank_copy)


def _have_diverged(first: State, second: State) -> bool:
    return _find_shared_revision(first, second) < min(first.revision, second.revision)


def _find_shared_revision(first: State, second: State) -> int:
    """Return the last revision that both have. Beyond their digests, assume that they agree."""
    revision = min(first.revision, second.revision)
    while len({first.get_digest(revision), second.get_digest(revision)} - {None}) > 1:
        revision -= 1
    return revision
