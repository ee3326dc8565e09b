"""P2: each model of a committed version is on a majority, and version numbers only rise."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise, product
from typing import NamedTuple

from mirabel.harness.checks.findings import Case, Finding, collect_violations, format_count
from mirabel.harness.checks.progress import check_progress
from mirabel.harness.history.events import (
    EventLog,
    ManifestObservation,
    RecoveryFailure,
    ReplicaObservation,
)
from mirabel.harness.history.run import RunInfo
from mirabel.wire.boxes import ModelPointer
from mirabel.wire.manifest import Manifest

RETAINED_ROUND_COUNT = 720  # replicas may prune older manifests


class _Poll(NamedTuple):
    """The status of a ready replica. One that is not ready may still be recovering its disk."""

    replica_id: str
    sent_s: float
    time_s: float
    model: ModelPointer
    stored_models: tuple[str, ...]


def check_commits(run: RunInfo, events: EventLog) -> Finding:
    observations = events.get_events(ManifestObservation)
    first_observations = events.get_first_manifests()
    manifests = [event.manifest for event in first_observations.values()]
    polls = [
        _Poll(
            event.replica_id, event.sent_s, event.time_s, status.fleet.model, status.stored_models
        )
        for event in events.get_events(ReplicaObservation)
        if (status := event.status) is not None and status.ready and status.fleet is not None
    ]
    cases = [
        *_check_agreement(observations, first_observations),
        *_check_chain(manifests),
        *_check_pointers(manifests, polls),
        *(
            ("not_recovered", event.description)
            for event in events.get_events(RecoveryFailure)
            if event.promise == "P2"
        ),
    ]
    commit_count = sum(manifest.status == "committed" for manifest in manifests)
    evidence = format_count(commit_count, "commit")
    if run.mode == "real":
        cases += check_progress(run, events)
        cases += _check_survival(observations, first_observations)
        cases += _check_majority(run, list(first_observations.values()), polls)
        evidence += f", {len(polls):,} polls of {format_count(run.coordinator_count, 'replica')}"
    else:
        evidence += "; replicas are not simulated"
    return Finding("P2", evidence, collect_violations("P2", cases), commit_count > 0)


def _get_digests(manifest: Manifest) -> dict[int, str]:
    """Return the digest of each model of the manifest's version, by variant."""
    variants = {item.variant: item.model_digest for item in manifest.variants}
    return {0: manifest.model_digest} | variants


def _check_agreement(
    observations: Sequence[ManifestObservation], first_observations: dict[int, ManifestObservation]
) -> Iterator[Case]:
    for event in observations:
        first = first_observations[event.manifest.round]
        if event.manifest != first.manifest:
            yield (
                "manifests_differ",
                f"round {event.manifest.round} on {event.replica_id} at {event.time_s:.1f} s "
                f"differs from {first.replica_id} at {first.time_s:.1f} s",
            )


def _check_chain(manifests: Sequence[Manifest]) -> Iterator[Case]:
    for manifest in manifests:
        rose = manifest.version > manifest.base_version
        if rose != (manifest.status == "committed") or manifest.version < manifest.base_version:
            yield (
                "version_not_rising",
                f"round {manifest.round} was {manifest.status} with version {manifest.version} "
                f"on base version {manifest.base_version}",
            )
    for previous, manifest in pairwise(manifests):
        if manifest.round != previous.round + 1:
            yield "round_missing", f"no replica returned round {previous.round + 1}"
        elif manifest.base_version != previous.version:
            yield (
                "broken_chain",
                f"round {manifest.round} has base version {manifest.base_version}, "
                f"but round {previous.round} ended at version {previous.version}",
            )


def _check_pointers(manifests: Sequence[Manifest], polls: Sequence[_Poll]) -> Iterator[Case]:
    digests: dict[int, set[tuple[tuple[int, str], ...]]] = defaultdict(set)
    for manifest in manifests:
        digests[manifest.version].add(tuple(_get_digests(manifest).items()))
    previous_polls: dict[str, _Poll] = {}
    for poll in polls:
        variants = ((item.variant, item.digest) for item in poll.model.variants)
        digests[poll.model.version].add(((0, poll.model.digest), *variants))
        previous = previous_polls.get(poll.replica_id, poll)
        if poll.sent_s >= previous.time_s and poll.model.version < previous.model.version:
            yield (
                "version_decreased",
                f"{poll.replica_id} went from version {previous.model.version} "
                f"to {poll.model.version} at {poll.time_s:.1f} s",
            )
        previous_polls[poll.replica_id] = poll
    for version, found in digests.items():
        if len(found) > 1:
            yield "version_reused", f"version {version} names {len(found)} different sets of models"


def _check_survival(
    observations: Sequence[ManifestObservation], first_observations: dict[int, ManifestObservation]
) -> Iterator[Case]:
    """Every round must be in the final list of some replica, and no final list may have a gap."""
    final_rounds: dict[str, set[int]] = defaultdict(set)
    for event in observations:
        if event.final:
            final_rounds[event.replica_id].add(event.manifest.round)
    newest = max(first_observations, default=0)
    for number in first_observations.keys() - range(newest - RETAINED_ROUND_COUNT + 1):
        if not any(number in rounds for rounds in final_rounds.values()):
            yield "round_lost", f"no replica returned round {number} at the end of the run"
            continue
        for replica_id, rounds in final_rounds.items():
            if number not in rounds and number < max(rounds):
                yield "round_lost", f"{replica_id} has later rounds but not round {number}"


def _check_majority(
    run: RunInfo, first_observations: Sequence[ManifestObservation], polls: Sequence[_Poll]
) -> Iterator[Case]:
    """Check each replica's first and last poll between a commit's disclosure and the next commit.

    Only a replica that says it lacks the model counts against the majority: one that is down may
    hold it. Superseded models may be pruned.
    """
    commits = [event for event in first_observations if event.manifest.status == "committed"]
    for commit in commits:
        version, digests = commit.manifest.version, _get_digests(commit.manifest).values()
        disclosed_s = min(
            [commit.time_s, *(poll.time_s for poll in polls if poll.model.version == version)]
        )
        later = [p for p in polls if p.sent_s >= disclosed_s and p.model.version <= version]
        for digest, ordered in product(digests, (later[::-1], later)):
            selected = {poll.replica_id: poll for poll in ordered}
            lacking = [name for name, poll in selected.items() if digest not in poll.stored_models]
            if 2 * len(lacking) >= run.coordinator_count:
                yield (
                    "not_on_majority",
                    f"version {version} was committed by {disclosed_s:.1f} s, "
                    f"but {' and '.join(sorted(lacking))} did not store it afterwards",
                )
                break
    if commits:
        newest = commits[-1].manifest
        if set(_get_digests(newest).values()).difference(*(poll.stored_models for poll in polls)):
            yield "not_on_majority", f"no replica was seen to store version {newest.version}"
