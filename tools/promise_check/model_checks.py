"""What each committed model holds and who may get it: updates, commands, canaries and privacy."""

import dataclasses
import itertools
import math
from collections import Counter
from collections.abc import Iterator

import numpy as np

from tools.promise_check import model
from tools.promise_check.evidence import Export, Result
from tools.promise_check.faults import CANARY_BOX_ID
from tools.promise_check.history import Command, History, Manifest

PUBLIC_CONTRIBUTOR_COUNT_MIN = 3
# Commits are quantised. Counting an update twice or not at all is an error of at least 0.5.
_MARKER_TOLERANCE = 0.25
_MARKER_NOISE_MAX = 0.004  # a counted marker is about 0.04
_MERGE_NOISE_MAX = 0.01


def index_variants(manifest: Manifest) -> dict[int, dict]:
    return {item["variant"]: item for item in manifest["variants"]}


def holds_updates(
    export: Export,
    parent: Export,
    updates: list[dict],
    round_number: int,
    noise_max: float = _MARKER_NOISE_MAX,
) -> bool:
    """Return whether `export` adds each of `updates` in proportion to its weight, and no other."""
    change = export.markers - parent.markers
    weights = np.zeros_like(change)
    for item in updates:
        if item["box_id"] in model.UPLOADER_IDS:
            weights[model.get_marker_column(item["box_id"], round_number)] = item["weight"]
    ratios = change[weights > 0] / weights[weights > 0]
    is_proportional = not len(ratios) or np.ptp(ratios) < _MARKER_TOLERANCE * ratios.max()
    return bool(is_proportional and np.abs(change[weights == 0]).max() <= noise_max)


def measure_merge_noise(export: Export, base: Export) -> float:
    """A merge's delta is long, and so its quantisation is coarse. Return half of that step."""
    gaps = np.diff(np.unique((export.markers - base.markers).round(4)))
    step = min(gaps[gaps > _MARKER_NOISE_MAX / 4], default=0)
    return float(np.clip(step / 2, _MARKER_NOISE_MAX, _MERGE_NOISE_MAX))


def generate_merged_parents(
    parents: list[Export], base: Export, updates: list[dict], audiences: dict[str, set[str]]
) -> Iterator[Export]:
    """Yield each mean in which every box has a public parent, or a private model of its own."""
    weights = [item["weight"] for item in updates]
    own_markers = [
        [m.markers for m in base.variants.values() if item["box_id"] in audiences.get(m.digest, ())]
        for item in updates
    ]
    for parent in (item for item in parents if item and item.digest not in audiences):
        for markers in itertools.product(*([parent.markers, *items] for items in own_markers)):
            yield dataclasses.replace(parent, markers=np.average(markers, axis=0, weights=weights))


def check_steps(history: History, exports: dict[int, Export], result: Result) -> None:
    """Each model of a round is its parent plus its listed updates. A small step stays private."""
    audiences: dict[str, set[str]] = {}  # by digest, the boxes that may get a private model
    zeros = {item.digest for disk in history.box_disks for item in disk.updates if item.is_zero}
    for number, manifest in history.get_manifests().items():
        version, base = exports.get(manifest["version"]), exports.get(manifest["base_version"])
        if not (manifest["updates"] and version and base):
            continue
        if dropped := set(base.variants) - set(version.variants):
            result.add_violation("P2 variant_dropped", f"round {number}: {dropped}")
        for variant, export in version.list_models().items():
            text = f"round {number}, variant {variant}"
            updates = [item for item in manifest["updates"] if item["variant"] == variant]
            record = index_variants(manifest).get(variant, {})
            is_new = record.get("created_version") == manifest["version"]
            parents = list(base.list_models().values()) if is_new else [base.get_model(variant)]
            if not updates:
                if is_new or not parents[0] or parents[0].digest != export.digest:
                    result.add_violation("P4 changed_without_update", text)
                continue
            if record.get("canary_tag"):
                result.add_violation("P4 counted_in_canary", text)
            contributor_ids = {
                item["box_id"]
                for item in updates
                if item["weight"] > 0 and item.get("digest") not in zeros
            }
            is_changed = all(item.statistics != export.statistics for item in parents if item)
            if is_changed and len(contributor_ids) >= PUBLIC_CONTRIBUTOR_COUNT_MIN:
                # The check's own updates leave the statistics alone, so they hide none.
                contributor_ids -= {*model.UPLOADER_IDS}
            if variant and len(contributor_ids) >= PUBLIC_CONTRIBUTOR_COUNT_MIN:
                merged = generate_merged_parents(parents, base, updates, audiences)
                noise_max = measure_merge_noise(export, base) if is_new else _MARKER_NOISE_MAX
                if any(holds_updates(export, item, updates, number, noise_max) for item in merged):
                    continue
            parents = [p for p in parents if p and holds_updates(export, p, updates, number)]
            if not parents:
                result.add_violation("P4 weights_differ_from_manifest", text)
            if any(item.digest == export.digest for item in parents):
                continue  # every update was zero, so there is no step to disclose
            limits = [audiences[item.digest] for item in parents if item.digest in audiences]
            limits = limits[:1] if len(limits) == len(parents) else []
            # With only zeros, a variant's other heads are still refitted on the gate's data.
            is_refit = not contributor_ids and any(p.backbone == export.backbone for p in parents)
            if len(contributor_ids) < PUBLIC_CONTRIBUTOR_COUNT_MIN and not (variant and is_refit):
                limits.append(contributor_ids)
            if limits:
                audiences[export.digest] = set.intersection(*limits)
                if not variant:
                    result.add_violation("privacy small_stable_step", text)
    check_audiences(history, exports, audiences, result)


def check_audiences(
    history: History, exports: dict[int, Export], audiences: dict[str, set[str]], result: Result
) -> None:
    uses = {(item.box_id, item.digest) for item in history.downloads if item.status == 200}
    for box_id, version, variant in history.list_served_models():
        if version in exports and (export := exports[version].get_model(variant)):
            uses.add((box_id, export.digest))
    for box_id, digest in sorted(uses):
        if box_id not in audiences.get(digest, {box_id}):
            text = f"{box_id} got {digest[:16]}, which {sorted(audiences[digest])} trained"
            result.add_violation("privacy private_model_disclosed", text)
    counts = Counter(
        f"{'private' if item.digest in audiences else 'other'}={item.status}"
        for item in history.downloads
    )
    result.figures["privacy"] = f"{len(audiences)} private models; downloads: {dict(counts)}"


def check_canaries(history: History, exports: dict[int, Export], result: Result) -> None:
    """In a version with a canary, the tagged box answers from it, and no other box gets it."""
    manifests = history.get_manifests().values()
    canaries = {m["version"]: v for m in manifests for v in m["variants"] if v["canary_tag"]}
    served = [item for item in history.list_served_models() if item[1] in canaries]
    for box_id, version, variant in served:
        if (variant == canaries[version]["variant"]) != (box_id == CANARY_BOX_ID):
            text = f"{box_id} answered from variant {variant} of version {version}"
            result.add_violation("operator canary_misassigned", text)
    digests = {item["model_digest"] for item in canaries.values()}
    digests -= {manifest["model_digest"] for manifest in manifests}
    for item in history.downloads:
        if item.digest in digests and item.status == 200:
            result.add_violation("operator canary_misassigned", repr(item))
    served_count = sum(box_id == CANARY_BOX_ID for box_id, *_ in served)
    result.figures["canaries"] = (
        f"{len(canaries)} versions, {served_count} served by the tagged box"
    )


def is_requested(
    history: History, exports: dict[int, Export], command: Command, manifest: Manifest
) -> bool:
    """Return whether the version of `manifest` holds exactly the models that `command` asks for."""

    def list_contents(version: int) -> dict[int, str]:
        models = exports[version].list_models() if version in exports else {}
        return {variant: export.content for variant, export in models.items()}

    name, *operands = command.arguments
    actual, base = list_contents(manifest["version"]), list_contents(manifest["base_version"])
    if name == "rollback":
        expected = list_contents(int(operands[0]))
        manifests = history.get_manifests()
        current = manifests[manifest["round"] - 1]["variants"]
        old = next((m for m in manifests.values() if m["version"] == int(operands[0])), {})
        for item in old.get("variants", ()):
            if item["canary_tag"] and all(
                v["model_digest"] != item["model_digest"] for v in current
            ):
                expected.pop(item["variant"], None)  # a canary that has ended stays withdrawn
    elif name == "restore":
        backups = [c for c in history.list_commands("backup") if c.arguments[1] == operands[0]]
        expected = list_contents(backups[-1].output["version"])
    elif name == "promote":
        previous = history.get_manifests()[manifest["round"] - 1]["variants"]
        expected = {0: base.get(next((v["variant"] for v in previous if v["canary_tag"]), None))}
    elif "--canary" in operands:
        canaries = [item for item in manifest["variants"] if item["canary_tag"] == operands[2]]
        expected = base | {item["variant"]: history.published[operands[0]] for item in canaries}
        if len(canaries) != 1:
            return False
    else:
        expected = {0: history.published[operands[0]]}
    return manifest["reason"].startswith(name) and actual == expected


def check_commands(history: History, exports: dict[int, Export], result: Result) -> None:
    """Each command commits the requested models once, and only while it runs."""
    manifests = history.get_manifests()
    unexplained = {
        n for n, m in manifests.items() if m["status"] == "committed" and not m["updates"]
    }
    commands = history.list_commands("rollback", "publish", "promote", "restore")
    # One that failed may have taken effect too, so it explains what the others leave.
    for command in sorted(commands, key=lambda item: item.exit_status):
        earlier = [v.round for v in history.replica_views if v.received_s < command.started_s]
        output = command.output or {}
        last_round = output.get("fleet", output).get("round", math.inf)
        rounds = [
            number
            for number in sorted(unexplained)
            if max(earlier) <= number < last_round
            and is_requested(history, exports, command, manifests[number])
        ]
        if not rounds and not command.exit_status:
            result.add_violation(f"operator {command.arguments[0]}_ignored", repr(command))
        unexplained -= set(rounds[:1])
    for number in unexplained:
        text = f"round {number} ({manifests[number]['reason']}) was not requested at that time"
        result.add_violation("operator unrequested_commit", text)


CHECKS = (check_steps, check_canaries, check_commands)
