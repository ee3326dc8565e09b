"""P2, P4 and the operator's commands, from receipts, manifests, statuses and exported weights."""

import itertools
import math
from collections import Counter, defaultdict

from tools.promise_check import model
from tools.promise_check.evidence import Export, Result
from tools.promise_check.history import History, Manifest, Upload
from tools.promise_check.model_checks import PUBLIC_CONTRIBUTOR_COUNT_MIN

_MANIFEST_KEYS = {"round", "status", "reason", "version", "base_version", "model_digest"}
_MANIFEST_KEYS |= {"task_weights", "updates", "rejected", "commit_delay_s", "variants"}
_REPAIR_S = 3.0  # from when the last replica listens again
_NOTICE_S = 1.5  # an early commit moves a round's end no closer than this
_DEADLINE_SKEW_S = 0.25  # between replicas
_STEP_REJECTION_REASONS = {"validation_failed", "dominated_refused_step", "no_examples"}


def list_lost_rounds(history: History) -> set[int]:
    """Return the rounds that a restore undid: those after its backup, and the open one."""
    manifests, lost_rounds = history.get_manifests(), set()
    for number, manifest in manifests.items():
        if is_restore(manifest):
            # The check freezes the fleet for its backup, and only then lets it commit again.
            backup = max(
                (
                    item
                    for item in history.list_commands("backup")
                    if item.output["version"] < number
                ),
                key=lambda item: item.started_s,
            )
            rounds = [view.round for view in history.replica_views if view.round < number]
            first = max(v.round for v in history.replica_views if v.received_s < backup.finished_s)
            lost_rounds |= set(range(first, max(rounds) + 1))
    return lost_rounds


def is_restore(manifest: Manifest) -> bool:
    return (manifest["reason"] or "").startswith("restore")


def add_default_fields(manifest: Manifest) -> Manifest:
    """`mirabel versions` adds these to a manifest of an older release."""
    entries = {
        "updates": [{"label_marks": []} | item for item in manifest["updates"]],
        "rejected": [{"dropped_label_count": 0} | item for item in manifest["rejected"]],
    }
    return {"absent_counts": {}, "has_small_part": False} | manifest | entries


def check_chain(history: History, exports: dict[int, Export], result: Result) -> None:
    manifests, number, version = history.get_manifests(), 0, 1
    for manifest in manifests.values():
        expected = (number + 1, version, manifest["status"] == "committed")
        number = manifest["round"]
        if is_restore(manifest):  # it skips numbers, and `check_commands` compares its models
            expected = (number, manifest["base_version"], True)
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
    lost_rounds = list_lost_rounds(history)
    kept = [item for number, item in manifests.items() if number not in lost_rounds]
    kept, *final_views = (list(map(add_default_fields, items)) for items in (kept, *final_views))
    if any(view != kept for view in final_views):
        result.add_violation("P2 round_lost", "a final list of manifests lacks a round")
    statuses = Counter((m["reason"] or m["status"]).split()[0] for m in manifests.values())
    result.figures["rounds"] = str(dict(statuses))


def list_repairs(history: History) -> list[tuple[str, float, float]]:
    """Return when each damaged replica may lack a file, whose only other holder may be down."""
    restarts = [f for f in history.faults if f.kind == "kill" and f.node_id.startswith("coord")]
    return [
        (f.node_id, f.start_s, max(o.end_s for o in restarts if o.start_s < f.end_s) + _REPAIR_S)
        for f in restarts
        if f.damage
    ]


def check_replicas(history: History, exports: dict[int, Export], result: Result) -> None:
    highest: Counter[str] = Counter()
    disclosed_version, disclosed_s, disclosed_digests = 0, 0.0, []
    repairs = list_repairs(history)
    restored_versions = {m["version"] for m in history.get_manifests().values() if is_restore(m)}
    for sent_s, group in itertools.groupby(history.replica_views, lambda view: view.sent_s):
        views = list(group)
        if any(disclosed_version < view.version in restored_versions for view in views):
            disclosed_digests = []
        exempt = [
            node for node, start_s, end_s in repairs if disclosed_s < start_s < sent_s < end_s
        ]
        for digest in disclosed_digests:
            lacking = [v.node_id for v in views if digest not in v.stored_digests]
            lacking = [node_id for node_id in lacking if node_id not in exempt]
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
                disclosed_version, disclosed_s = view.version, sent_s
                disclosed_digests = [view.digest[:16], *view.variant_digests]
    for failure in history.recovery_failures:
        result.add_violation("P2 not_recovered", f"after {history.steps[-1][1]!r}: {failure}")


def check_stores(history: History, exports: dict[int, Export], result: Result) -> None:
    for node_id, store in history.stores.items():
        first_id, first = next(iter(history.stores.items()))
        if keys := {key for key, _ in store.records.items() ^ first.records.items()}:
            result.add_violation("P2 stores_differ", f"{node_id} and {first_id}: {sorted(keys)}")
        if names := [name for name, is_intact in store.blobs.items() if not is_intact]:
            result.add_violation("P2 blob_missing", f"{node_id} has no intact copy of {names}")
        if not any(history.replica_views[-1].digest in name for name in store.blobs):
            result.add_violation("P2 stores_differ", f"{node_id} does not name the final model")
        result.figures["stores"] = (
            f"{len(history.stores)} compared, with {len(store.records)} keys and "
            f"{len(store.blobs)} blobs"
        )
    damage = Counter(f.node_id.split("-")[0] for f in history.faults for _ in f.damage)
    result.figures["damaged files"] = str(dict(damage))


def list_valid_rejections(history: History, manifest: Manifest, base: Export | None) -> list[str]:
    """Return the boxes that a committed round rejected for a reason that applies to them."""
    box_ids = []
    is_stable_unchanged = base is not None and base.digest == manifest["model_digest"]
    uploads = (item for item in history.uploads if item.round == manifest["round"])
    variants = {item.box_id: history.trained_variants[item.digest] for item in uploads}
    counted_variants = {item["variant"] for item in manifest["updates"]}
    created = {
        v["variant"] for v in manifest["variants"] if v["created_version"] == manifest["version"]
    }
    for item in manifest["rejected"]:
        box_id, reason = item["box_id"], item["reason"]
        peers = [other["box_id"] for other in manifest["rejected"] if other["reason"] == reason]
        variant = variants.get(box_id, 0)
        is_unchanged = variant not in counted_variants if variant else is_stable_unchanged
        if reason == "too_few_contributors":
            own_count = sum(variants.get(peer) == variant for peer in peers)
            is_valid = is_unchanged and own_count < PUBLIC_CONTRIBUTOR_COUNT_MIN
        elif reason == "variant_evicted":
            is_valid = variant in created
        elif (manifest["round"], box_id) in history.drift_claims:
            is_valid = reason in {"no_free_variant", "variant_exists", *_STEP_REJECTION_REASONS}
        else:
            is_valid = is_unchanged and reason in _STEP_REJECTION_REASONS
        box_ids += [box_id] * is_valid
    return box_ids


def check_receipts(history: History, exports: dict[int, Export], result: Result) -> None:
    manifests, receipts = history.get_manifests(), set()
    lost_rounds = list_lost_rounds(history)
    for upload in history.uploads:
        if upload.status == 202 and upload.transfer in ("cut", "corrupt"):
            result.add_violation("P4 damaged_upload_accepted", repr(upload))
        if upload.status != 200:
            continue
        receipt = {"round": upload.round, "box_id": upload.box_id, "digest": upload.digest}
        receipts.add((upload.round, upload.box_id))
        if upload.reply != receipt or upload.transfer in ("cut", "corrupt"):
            result.add_violation("P4 wrong_receipt", repr(upload))
        if (manifest := manifests.get(upload.round)) is None:
            is_honoured = upload.round in lost_rounds
        elif manifest["status"] == "committed":
            counted = [(item["box_id"], item["digest"]) for item in manifest["updates"]]
            is_honoured = (upload.box_id, upload.digest) in counted or (
                upload.box_id
                in list_valid_rejections(history, manifest, exports.get(manifest["base_version"]))
            )
        else:
            is_honoured = upload.box_id in [item["box_id"] for item in manifest["rejected"]]
        if not is_honoured:
            result.add_violation("P4 receipt_dropped", repr(upload))
    statuses = Counter(upload.reply.get("code", upload.status) for upload in history.uploads)
    result.figures["uploads"] = f"{len(receipts)} receipts; attempts by reply: {dict(statuses)}"
    transfers = Counter(f"{upload.transfer}={upload.status}" for upload in history.uploads)
    result.figures["transfers"] = f"by kind and status: {dict(sorted(transfers.items()))}"
    slow = [
        item for item in history.uploads if item.transfer == "slow" and item.status in (200, 202)
    ]
    spooled_count = sum(upload.was_spooled for upload in slow)
    result.figures["spool"] = f"{spooled_count} of the {len(slow)} slow uploads that were accepted"


def list_timely_acceptances(history: History) -> list[Upload]:
    """Return the uploads that got 202 before their round's end, and that nothing may withdraw.

    A command may end a round or revoke a box at any moment, and the copies are unsynced.
    """
    ends_s, decided_s = defaultdict(float), defaultdict(lambda: math.inf)
    # A restarted replica shows a whole period until it has restored the deadline.
    for view in {(item.node_id, item.round): item for item in history.replica_views}.values():
        end_s = view.sent_s + min(view.remaining_s, _NOTICE_S) - _DEADLINE_SKEW_S
        ends_s[view.round] = max(ends_s[view.round], end_s)
    for view in history.replica_views:
        decided_s[view.round - 1] = min(decided_s[view.round - 1], view.received_s)
    kills = [f for f in history.faults if f.kind in ("kill", "terminate", "kill_main")]
    kills = [fault for fault in kills if fault.node_id.startswith("coord")]
    skips = history.list_commands("publish", "promote", "rollback", "restore")

    def may_be_lost(upload: Upload) -> bool:
        start_s, end_s = upload.sent_s, decided_s[upload.round]
        killed_ids = {f.node_id for f in kills if f.start_s < end_s and f.end_s > start_s}
        changes = history.list_commands("revoke", "enroll")
        changes = [item for item in changes if item.arguments[1] == upload.box_id]
        return (
            2 * len(killed_ids) > history.replica_count
            or any(item.started_s < end_s and item.finished_s > start_s for item in changes)
            or any(item.started_s < upload.received_s < item.finished_s for item in skips)
        )

    lost_rounds = list_lost_rounds(history)
    return [
        upload
        for upload in history.uploads
        if upload.status == 202
        and upload.received_s < ends_s[upload.round]
        and not (upload.round in lost_rounds or may_be_lost(upload))
    ]


def check_acceptances(history: History, exports: dict[int, Export], result: Result) -> None:
    manifests = history.get_manifests()
    timely = [item for item in list_timely_acceptances(history) if item.round in manifests]
    for upload in timely:
        manifest = manifests[upload.round]
        if all(
            item["box_id"] != upload.box_id for item in manifest["updates"] + manifest["rejected"]
        ):
            result.add_violation("P4 accepted_update_dropped", repr(upload))
    accepted_count = sum(upload.status == 202 for upload in history.uploads)
    result.figures["acceptances"] = f"{len(timely)} of {accepted_count} had to be listed"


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
    moved_count = sum(
        history.trained_variants.get(item["digest"], 0) not in (0, item["variant"])
        for manifest in history.get_manifests().values()
        for item in manifest["updates"]
    )
    result.figures["splits"] = f"{moved_count} of the check's updates left their variant"


def check_freezes(history: History, exports: dict[int, Export], result: Result) -> None:
    for command in history.list_commands("freeze"):
        later = [c.started_s for c in history.list_commands("resume", "restore")]
        end_s = min((item for item in later if item > command.started_s), default=math.inf)
        views = [view for view in history.replica_views if view.received_s < end_s]
        if not command.exit_status and max(view.round for view in views) > command.output["round"]:
            result.add_violation("operator freeze_ignored", f"at {command.finished_s:.3f} s")


def check_credentials(history: History, exports: dict[int, Export], result: Result) -> None:
    for command in history.list_commands("revoke", "enroll"):
        name, box_id = command.arguments
        end_s = min(history.find_next_command_s(command, item) for item in ("revoke", "enroll"))
        for upload in history.uploads:
            # A replica may take 1 s to learn of a new credential. A revocation applies at once.
            start_s = command.finished_s + (name == "enroll")
            if (
                upload.box_id == box_id
                and upload.status in ((200, 202) if name == "revoke" else (401,))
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
    *(check_chain, check_replicas, check_stores, check_receipts, check_manifests),
    *(check_acceptances, check_freezes, check_credentials),
)
