"""P4: an update counts at most once, a receipt is honoured, and the weights are recorded."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence

from mirabel.harness.checks.findings import Case, Finding, collect_violations, format_count
from mirabel.harness.history.events import EventLog, Injection, ReceiptObservation
from mirabel.harness.history.run import RunInfo
from mirabel.wire.boxes import Receipt
from mirabel.wire.manifest import Manifest

WEIGHT_SUM_TOLERANCE = 1e-4
# A round that commits a version with variants may reject an update for these reasons.
_VARIANT_REASONS = {
    "validation_failed",
    "dominated_refused_step",
    "no_examples",
    "unknown_variant",
    "no_free_variant",
    "variant_evicted",
}


def check_updates(run: RunInfo, events: EventLog) -> Finding:
    manifests = [event.manifest for event in events.get_first_manifests().values()]
    receipts = list(dict.fromkeys(event.receipt for event in events.get_events(ReceiptObservation)))
    cases = [
        *_check_uniqueness(manifests),
        *_check_receipts(manifests, receipts, _find_wiped_boxes(run, events)),
        *_check_weights(manifests, run.task_names),
    ]
    update_count = sum(len(manifest.updates) for manifest in manifests)
    counts = {"update": update_count, "receipt": len(receipts), "round": len(manifests)}
    evidence = ", ".join(format_count(count, noun) for noun, count in counts.items())
    return Finding("P4", evidence, collect_violations("P4", cases), update_count > 0)


def _find_wiped_boxes(run: RunInfo, events: EventLog) -> set[tuple[int, str]]:
    """Return the pairs of a round and a box that lost its disk while that round may have been open.

    A decision is observed late, so round r counts as open from the observation of round r - 2.
    """
    times_s = {number: event.time_s for number, event in events.get_first_manifests().items()}
    return {
        (number, run.box_ids[index])
        for crash in events.get_events(Injection)
        if crash.kind == "crash" and crash.disk != "kept"
        for number, decided_s in times_s.items()
        if crash.time_s <= decided_s and crash.end_s >= times_s.get(number - 2, -math.inf)
        for index in crash.box_indices
    }


def _check_uniqueness(manifests: Sequence[Manifest]) -> Iterator[Case]:
    counted_rounds: dict[tuple[str, str], int] = {}
    for manifest in manifests:
        listed = Counter(update.box_id for update in manifest.updates)
        listed.update(update.box_id for update in manifest.rejected)
        for box_id, count in listed.items():
            if count > 1:
                yield "listed_twice", f"round {manifest.round} lists {box_id} {count} times"
        for update in manifest.updates if manifest.status == "committed" else ():
            first = counted_rounds.setdefault((update.box_id, update.digest), manifest.round)
            if first != manifest.round:
                yield (
                    "counted_in_two_rounds",
                    f"rounds {first} and {manifest.round} count one update of {update.box_id}",
                )


def _check_receipts(
    manifests: Sequence[Manifest], receipts: Sequence[Receipt], wiped: set[tuple[int, str]]
) -> Iterator[Case]:
    open_round = manifests[-1].round + 1 if manifests else 1
    committed = {m.round: m for m in manifests if m.status == "committed"}
    digests = {(m.round, update.box_id): update.digest for m in manifests for update in m.updates}
    rejected = {(m.round, item.box_id): item.reason for m in manifests for item in m.rejected}
    for receipt in receipts:
        key = (receipt.round, receipt.box_id)
        subject = f"{receipt.box_id} has a receipt for round {receipt.round}"
        if receipt.round == open_round:
            continue
        if key not in digests and key not in rejected:
            yield "receipt_dropped", f"{subject}, but no manifest of that round lists it"
        elif key not in digests:
            manifest = committed.get(receipt.round)
            if manifest and not (manifest.variants and rejected[key] in _VARIANT_REASONS):
                yield "receipt_not_counted", f"{subject}, which committed and rejected it"
        # A box that lost its disk may send a second update, and either one may be counted.
        elif digests[key] != receipt.digest and key not in wiped:
            yield "different_update_counted", f"{subject}, which lists another digest for it"


def _check_weights(manifests: Sequence[Manifest], task_names: Sequence[str]) -> Iterator[Case]:
    for manifest in manifests:
        weights = manifest.task_weights
        if (
            set(weights) != set(task_names)
            or min(weights.values()) < 0
            or not math.isclose(sum(weights.values()), 1, abs_tol=WEIGHT_SUM_TOLERANCE)
        ):
            yield "invalid_task_weights", f"round {manifest.round} records task weights {weights}"
        for update in manifest.updates:
            if update.weight < 0:
                yield (
                    "invalid_update_weight",
                    f"round {manifest.round} gives {update.box_id} weight {update.weight}",
                )
