"""P4: an update counts at most once, a receipt is honoured, and the weights are recorded."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence

from mirabel.harness.checks.acceptances import check_acceptances
from mirabel.harness.checks.findings import Case, Finding, collect_violations, format_count
from mirabel.harness.history.events import EventLog, ReceiptObservation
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
    "variant_exists",
    "variant_revoked",
    "too_few_contributors",
    "step_failed",
}
_AFTER_GATE_REASON = "after_gate"  # of an update of the stable model


def check_updates(run: RunInfo, events: EventLog) -> Finding:
    manifests = [event.manifest for event in events.get_first_manifests().values()]
    receipts = list(dict.fromkeys(event.receipt for event in events.get_events(ReceiptObservation)))
    # The simulator's oracle trains centrally, so its versions change with no update.
    is_central = run.mode == "simulated" and run.policy.partition(",")[0] == "oracle"
    cases = [
        *_check_uniqueness(manifests),
        *_check_receipts(manifests, receipts),
        *_check_gate_rejections(manifests),
        *check_acceptances(run, events),
        *(() if is_central else _check_variants(manifests)),
        *_check_weights(manifests, run.task_names),
    ]
    update_count = sum(len(manifest.updates) for manifest in manifests)
    counts = {"update": update_count, "receipt": len(receipts), "round": len(manifests)}
    evidence = ", ".join(format_count(count, noun) for noun, count in counts.items())
    return Finding("P4", evidence, collect_violations("P4", cases), update_count > 0)


def _check_variants(manifests: Sequence[Manifest]) -> Iterator[Case]:
    """An update counts in a variant that the version holds, and only updates change a variant."""
    previous_digests: dict[int, str] | None = None
    for manifest in manifests:
        digests = {0: manifest.model_digest}
        digests |= {item.variant: item.model_digest for item in manifest.variants}
        canaries = {item.variant for item in manifest.variants if item.canary_tag}
        trained = {update.variant for update in manifest.updates}
        for variant in sorted(trained - (digests.keys() - canaries)):
            yield (
                "counted_in_unknown_variant",
                f"round {manifest.round} counts an update in variant {variant}, which its version "
                "lacks or holds as a canary",
            )
        if previous_digests is not None and manifest.status == "committed" and not manifest.reason:
            for variant in sorted(digests.keys() - trained):
                if digests[variant] != previous_digests.get(variant):
                    yield (
                        "changed_without_update",
                        f"round {manifest.round} changes variant {variant} with no update",
                    )
        previous_digests = digests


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


def _check_receipts(manifests: Sequence[Manifest], receipts: Sequence[Receipt]) -> Iterator[Case]:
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
            is_excused = manifest and manifest.variants and rejected[key] in _VARIANT_REASONS
            if manifest and not is_excused and rejected[key] != _AFTER_GATE_REASON:
                yield "receipt_not_counted", f"{subject}, which committed and rejected it"
        elif digests[key] != receipt.digest:
            yield "different_update_counted", f"{subject}, which lists another digest for it"


def _check_gate_rejections(manifests: Sequence[Manifest]) -> Iterator[Case]:
    """Only a round that steps variants, and not the stable model, may skip the latter's gate."""
    for manifest in manifests:
        trained = {update.variant for update in manifest.updates}
        for item in manifest.rejected if 0 in trained or not trained else ():
            if item.reason == _AFTER_GATE_REASON:
                yield (
                    "rejected_after_gate",
                    f"round {manifest.round} rejects the update of {item.box_id} as {item.reason}, "
                    f"although it counts updates of {'the stable' if trained else 'no'} model",
                )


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
