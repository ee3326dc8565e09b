"""P2, P4 and the operator's commands, from receipts, manifests, statuses and exported weights."""

import itertools
import math
from collections import Counter, defaultdict

import numpy as np

from tools.promise_check import model
from tools.promise_check.evidence import Export, Result
from tools.promise_check.history import History, Manifest

_MANIFEST_KEYS = {"round", "status", "reason", "version", "base_version", "model_digest"}
_MANIFEST_KEYS |= {"task_weights", "updates", "rejected", "commit_delay_s", "variants"}
# The check's own updates belong to the stable model. These are the reasons that it can have.
_STABLE_REJECTION_REASONS = {"validation_failed", "dominated_refused_step", "no_examples"}
# Commits are quantised. Counting an update twice or not at all is an error of at least 0.5.
_MARKER_TOLERANCE = 0.25
_MARKER_NOISE_MAX = 0.004  # a counted marker is about 0.04


def is_rollback(manifest: Manifest) -> bool:
    return manifest["status"] == "committed" and not manifest["updates"]


def check_chain(history: History, exports: dict[int, Export], result: Result) -> None:
    manifests, version = history.get_manifests(), 1
    for expected_round, manifest in enumerate(manifests.values(), 1):
        expected = (expected_round, version, manifest["status"] == "committed")
        actual = (manifest["round"], manifest["base_version"], manifest["version"] > version)
        if actual != expected or manifest["version"] < version or _MANIFEST_KEYS - set(manifest):
            result.add_violation("P2 broken_chain", f"{manifest} follows version {version}")
        version = manifest["version"]
        if version not in exports or exports[version].digest != manifest["model_digest"]:
            result.add_violation("P2 export_differs", f"version {version}")
        elif {item["variant"]: item["model_digest"] for item in manifest["variants"]} != {
            variant: export.digest for variant, export in exports[version].variants.items()
        }:
            result.add_violation("P2 export_differs", f"the variants of version {version}")
    for view in history.manifest_views:
        for manifest in view.manifests:
            if manifest != manifests[manifest["round"]]:
                text = f"{view.node_id} has another manifest for round {manifest['round']}"
                result.add_violation("P2 manifests_differ", text)
    final_views = [view.manifests for view in history.manifest_views[-history.replica_count :]]
    final_views += [command.output for command in history.list_commands("versions")]
    if any(view != list(manifests.values()) for view in final_views):
        result.add_violation("P2 round_lost", "a final list of manifests lacks a round")
    statuses = Counter(item["reason"] or item["status"] for item in manifests.values())
    result.figures["rounds"] = str(dict(statuses))


def check_replicas(history: History, exports: dict[int, Export], result: Result) -> None:
    highest: Counter[str] = Counter()
    disclosed_version, disclosed_digests = 0, []
    for sent_s, group in itertools.groupby(history.replica_views, lambda view: view.sent_s):
        views = list(group)
        for digest in disclosed_digests:
            lacking = [view.node_id for view in views if digest not in view.stored_digests]
            if len(lacking) > history.replica_count // 2:
                text = f"at {sent_s:.3f} s, {lacking} lack {digest} of version {disclosed_version}"
                result.add_violation("P2 not_on_majority", text)
        for view in views:
            text = f"{view.node_id} reports version {view.version} at {sent_s:.3f} s"
            if view.version < highest[view.node_id]:
                result.add_violation("P2 version_decreased", text)
            if view.version in exports and exports[view.version].digest != view.digest:
                result.add_violation("P2 version_reused", text)
            highest[view.node_id] = max(highest[view.node_id], view.version)
            if view.version > disclosed_version:
                disclosed_version = view.version
                disclosed_digests = [view.digest[:16], *view.variant_digests]
    for failure in history.recovery_failures:
        result.add_violation("P2 not_recovered", f"after {history.steps[-1][1]!r}: {failure}")


def list_stable_rejections(manifest: Manifest, exports: dict[int, Export]) -> list[str]:
    """Return the boxes rejected for the stable model's reason, if that model kept its bytes."""
    base = exports.get(manifest["base_version"])
    if base is None or base.digest != manifest["model_digest"] or not manifest["variants"]:
        return []
    if any(item["variant"] == 0 for item in manifest["updates"]):
        return []
    return [i["box_id"] for i in manifest["rejected"] if i["reason"] in _STABLE_REJECTION_REASONS]


def check_receipts(history: History, exports: dict[int, Export], result: Result) -> None:
    manifests, receipts = history.get_manifests(), set()
    for upload in history.uploads:
        if upload.status != 200:
            continue
        receipt = {"round": upload.round, "box_id": upload.box_id, "digest": upload.digest}
        receipts.add((upload.round, upload.box_id))
        if upload.reply != receipt or upload.transfer in ("cut", "corrupt"):
            result.add_violation("P4 wrong_receipt", repr(upload))
        if (manifest := manifests.get(upload.round)) is None:
            is_honoured = upload.round == len(manifests) + 1  # the open round
        elif manifest["status"] == "committed":
            counted = [(item["box_id"], item["digest"]) for item in manifest["updates"]]
            is_honoured = (upload.box_id, upload.digest) in counted or (
                upload.box_id in list_stable_rejections(manifest, exports)
            )
        else:
            is_honoured = upload.box_id in [item["box_id"] for item in manifest["rejected"]]
        if not is_honoured:
            result.add_violation("P4 receipt_dropped", repr(upload))
    statuses = Counter(upload.reply.get("code", upload.status) for upload in history.uploads)
    result.figures["uploads"] = f"{len(receipts)} receipts; attempts by reply: {dict(statuses)}"
    transfers = Counter(f"{upload.transfer}={upload.status}" for upload in history.uploads)
    result.figures["transfers"] = f"by kind and status: {dict(sorted(transfers.items()))}"
    slow = [item for item in history.uploads if item.transfer == "slow" and item.status == 200]
    spooled_count = sum(upload.was_spooled for upload in slow)
    result.figures["spool"] = f"{spooled_count} of the {len(slow)} slow uploads with a receipt"


def check_manifests(history: History, exports: dict[int, Export], result: Result) -> None:
    sent = {(upload.round, upload.box_id, upload.digest) for upload in history.uploads}
    counted = Counter()
    for number, manifest in history.get_manifests().items():
        updates, task_weights = manifest["updates"], manifest["task_weights"]
        box_ids = [item["box_id"] for item in updates + manifest["rejected"]]
        counted.update(keys := [(item["box_id"], item["digest"]) for item in updates])
        if len(set(box_ids)) < len(box_ids) or any(counted[key] > 1 for key in keys):
            result.add_violation("P4 counted_twice", f"round {number}")
        if any(key[0] in model.UPLOADER_IDS and (number, *key) not in sent for key in keys):
            result.add_violation("P4 never_sent", f"round {number}")
        weights_by_variant = defaultdict(list)
        for item in updates:
            if (item["note"], item["weight"]) != ("moved", 0):
                weights_by_variant[item["variant"]].append(item["weight"])
        if set(weights_by_variant) - {0, *(item["variant"] for item in manifest["variants"])}:
            result.add_violation("P4 counted_in_unknown_variant", f"round {number}")
        for weights in (list(task_weights.values()), *weights_by_variant.values()):
            if min(weights) < 0 or not math.isclose(sum(weights), 1, abs_tol=1e-6):
                result.add_violation("P4 invalid_weights", f"round {number}: {weights}")
        if set(task_weights) != set(model.TASKS):
            result.add_violation("P4 invalid_weights", f"round {number}: {task_weights}")
    own_count = sum(box_id in model.UPLOADER_IDS for box_id, _ in counted)
    result.figures["updates"] = f"{len(counted)} counted, {own_count} of them the check's own"


def check_markers(history: History, exports: dict[int, Export], result: Result) -> None:
    """The committed weights hold each listed update in proportion to its weight, and no other."""
    for number, manifest in history.get_manifests().items():
        versions = manifest["version"], manifest["base_version"]
        if not manifest["updates"] or not set(versions) <= set(exports):
            continue
        change = exports[versions[0]].markers - exports[versions[1]].markers
        weights = np.zeros_like(change)
        for item in manifest["updates"]:
            if item["box_id"] in model.UPLOADER_IDS:
                weights[model.get_marker_column(item["box_id"], number)] = item["weight"]
        ratios = change[weights > 0] / weights[weights > 0]
        is_proportional = not len(ratios) or np.ptp(ratios) < _MARKER_TOLERANCE * ratios.max()
        if np.abs(change[weights == 0]).max() > _MARKER_NOISE_MAX or not is_proportional:
            result.add_violation("P4 weights_differ_from_manifest", f"round {number}: {ratios}")
        # No update of the check counts in a variant. One that boxes join averages their models.
        base = exports[versions[1]]
        parents = np.array([item.markers for item in (base, *base.variants.values())])
        for variant, export in exports[versions[0]].variants.items():
            excess = export.markers - export.markers.clip(parents.min(axis=0), parents.max(axis=0))
            if np.abs(excess).max() > _MARKER_NOISE_MAX:
                text = f"round {number}: variant {variant} holds an update of the stable model"
                result.add_violation("P4 weights_differ_from_manifest", text)


def check_freezes(history: History, exports: dict[int, Export], result: Result) -> None:
    for command in history.list_commands("freeze"):
        end_s = history.find_next_command_s(command, "resume")
        views = [view for view in history.replica_views if view.received_s < end_s]
        if not command.exit_status and max(view.round for view in views) > command.output["round"]:
            result.add_violation("operator freeze_ignored", f"at {command.finished_s:.3f} s")


def check_rollbacks(history: History, exports: dict[int, Export], result: Result) -> None:
    """Each rollback commits the requested weights, and only while its command runs."""
    manifests = history.get_manifests()
    unexplained = {number for number, item in manifests.items() if is_rollback(item)}
    for command in history.list_commands("rollback"):
        export = exports.get(int(command.arguments[1]))
        earlier = [v.round for v in history.replica_views if v.received_s < command.started_s]
        last_round = math.inf if command.exit_status else command.output["round"]
        rounds = {
            number
            for number in unexplained
            if max(earlier) <= number < last_round
            and export is not None
            and manifests[number]["model_digest"] == export.digest
        }
        if not rounds and not command.exit_status:
            result.add_violation("operator rollback_ignored", repr(command))
        unexplained -= rounds
    for number in unexplained:
        text = f"round {number} ({manifests[number]['reason']}) was not requested at that time"
        result.add_violation("operator unrequested_rollback", text)


def check_credentials(history: History, exports: dict[int, Export], result: Result) -> None:
    for command in history.list_commands("revoke", "enroll"):
        name, box_id = command.arguments
        end_s = min(history.find_next_command_s(command, item) for item in ("revoke", "enroll"))
        for upload in history.uploads:
            # A replica may take 1 s to learn of a new credential. A revocation applies at once.
            start_s = command.finished_s + (name == "enroll")
            if (
                (upload.box_id, upload.status) == (box_id, 200 if name == "revoke" else 401)
                and start_s < upload.sent_s <= upload.received_s < end_s
                and not command.exit_status
            ):
                result.add_violation(f"operator {name}_ignored", repr(upload))
    for command in history.commands:
        if command.exit_status not in (0, 1) or "Traceback" in command.error:
            result.add_violation("operator unexpected_exit", repr(command))
    counts = Counter(f"{item.arguments[0]}={item.exit_status}" for item in history.commands)
    result.figures["commands"] = f"by exit status: {dict(counts)}"


CHECKS = (
    *(check_chain, check_replicas, check_receipts, check_manifests, check_markers),
    *(check_freezes, check_rollbacks, check_credentials),
)
