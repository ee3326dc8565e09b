"""Violations to plant in a real history, each of which the checks must report."""

import bisect
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from tools.promise_check import model
from tools.promise_check.faults import CANARY_BOX_ID, ISOLATION_BOX_ID
from tools.promise_check.history import (
    NO_REPLY,
    BoxDisk,
    Download,
    History,
    Inference,
    LabelBatch,
    LabelPost,
    Manifest,
    Stall,
    StoredUpdate,
)
from tools.promise_check.label_checks import (
    compute_balance,
    find_used,
    index_counted_rounds,
    list_counted_updates,
)
from tools.promise_check.round_checks import list_lost_rounds, list_timely_acceptances
from tools.promise_check.throughput_checks import refuse_most_requests


def find_answer(history: History, index: int) -> Inference:
    """Return an answer from after the last fault. Each mutation uses another `index`."""
    return [item for item in history.traffic.inferences if item.status == 200][-10 * index]


def list_own_updates(manifest: Manifest) -> list[dict]:
    return [item for item in manifest["updates"] if item["box_id"] in model.UPLOADER_IDS]


def find_manifest(history: History) -> Manifest:
    """Return the manifest that counts the most of the check's own updates."""
    return max(history.get_manifests().values(), key=lambda item: len(list_own_updates(item)))


def drop_reply(history: History) -> None:
    find_answer(history, 1).status = NO_REPLY


def delay_answer(history: History) -> None:
    answer = find_answer(history, 2)
    answer.received_s = answer.sent_s + 0.151
    history.traffic.stalls.clear()


def delay_connection(history: History) -> None:
    find_answer(history, 2).connect_s = 0.151
    history.traffic.stalls.clear()


def delay_client(history: History) -> None:
    answer, traffic = find_answer(history, 20), history.traffic
    late_answer = replace(answer, sent_s=answer.sent_s - 1, received_s=answer.sent_s - 0.8)
    traffic.inferences[:0] = [late_answer] * (1 + len(traffic.inferences) // 5000)
    traffic.stalls.append(Stall("client", late_answer.sent_s, late_answer.received_s, 0.2))


def time_out_labels(history: History) -> None:
    answer = find_answer(history, 1)
    post = LabelPost(answer.box_id, answer.sent_s, answer.sent_s + 2, 8, 0, 504)
    history.traffic.label_posts.append(post)
    history.traffic.stalls.clear()
    history.traffic.disk_stalls.clear()


def perturb_output(history: History) -> None:
    find_answer(history, 3).probabilities[0] += 0.01


def name_unknown_variant(history: History) -> None:
    find_answer(history, 6).variant = 99


def lower_answer_version(history: History) -> None:
    """`keep_box_on_old_version` would hide this on the last box, whose answers it all lowers."""
    answers = [item for item in history.traffic.inferences if item.status == 200][:-39]
    next(item for item in reversed(answers) if item.box_id != model.BOX_IDS[-1]).version -= 1


def change_manifest(history: History) -> None:
    history.manifest_views[-1].manifests[0]["commit_delay_s"] += 1


def remove_stored_models(history: History) -> None:
    for view in history.replica_views[-2 * history.replica_count :]:
        view.stored_digests.clear()


def accept_invalid_pixels(history: History) -> None:
    find_answer(history, 5).malformed = True


def accept_corrupt_upload(history: History) -> None:
    next(item for item in history.uploads if item.status == 200).transfer = "corrupt"


def remove_updates(history: History) -> None:
    find_manifest(history)["updates"].clear()


def drop_accepted_update(history: History) -> None:
    """Make it appear that a box which no manifest lists got 202 in time."""
    upload = list_timely_acceptances(history)[0]
    history.uploads.append(replace(upload, box_id="stranger"))


def repeat_update(history: History) -> None:
    manifest = find_manifest(history)
    manifest["updates"].append(manifest["updates"][0])


def halve_listed_weight(history: History) -> None:
    """Make it appear that the committed weights hold one update twice."""
    list_own_updates(find_manifest(history))[0]["weight"] /= 2


def block_on_trainer(history: History) -> None:
    pauses = [
        fault
        for fault in history.faults
        if (fault.node_id, fault.kind) == (ISOLATION_BOX_ID, "pause_trainer")
    ]
    times_s = [time_s for fault in pauses for time_s in (fault.start_s, fault.end_s)]
    for request in history.traffic.inferences:
        if request.box_id == ISOLATION_BOX_ID and bisect.bisect(times_s, request.sent_s) % 2:
            request.received_s += 0.020


def commit_while_frozen(history: History) -> None:
    history.replica_views[-1].round += 1


def refuse_for_lack_of_model(history: History) -> None:
    answer = find_answer(history, 7)
    answer.status, answer.error = 503, "refused: no_model"


def list_trained_manifests(history: History) -> list[Manifest]:
    return [item for item in history.get_manifests().values() if item["updates"]]


def hide_contributors(history: History) -> None:
    """Make it appear that two boxes made a step of the stable model."""
    manifests = list_trained_manifests(history)
    steps = (
        [u for u in m["updates"] if not u["variant"]] for m in manifests[len(manifests) // 2 :]
    )
    updates = next(item for item in steps if len(item) > 2)
    for item in updates[2:]:
        item["weight"] = 0


def download_every_variant(history: History) -> None:
    history.downloads += [Download("stranger", item.digest, 200) for item in history.downloads]


def take_box_off_canary(history: History) -> None:
    for request in history.traffic.inferences[::20]:
        if request.box_id == CANARY_BOX_ID:
            request.variant = 0


def train_canary(history: History) -> None:
    for manifest in list_trained_manifests(history):
        for item in manifest["variants"]:
            if item["canary_tag"]:
                manifest["updates"].append(manifest["updates"][0] | {"variant": item["variant"]})


def hide_variant_updates(history: History) -> None:
    """Make it appear that a round founded a variant with no update."""
    manifest = next(
        item
        for item in list_trained_manifests(history)
        if any(variant["created_version"] == item["version"] for variant in item["variants"])
    )
    for update in manifest["updates"]:
        update["variant"] = 0


def drop_variants(history: History) -> None:
    """Make a round appear to commit version 1, which has no variants."""
    [item for item in list_trained_manifests(history) if item["variants"]][-1]["version"] = 1


def replace_published_files(history: History) -> None:
    history.published = dict.fromkeys(history.published, "0")


def hide_promotions(history: History) -> None:
    for manifest in history.get_manifests().values():
        if (manifest["reason"] or "").startswith("promote of"):
            manifest["version"] = manifest["base_version"]


def restore_version_1(history: History) -> None:
    history.list_commands("backup")[-1].output["version"] = 1


def change_rollback_target(history: History) -> None:
    history.list_commands("rollback")[-1].arguments[1] = "0"


def change_stored_record(history: History) -> None:
    history.stores["coordinator-1"].records["head"] = (0, b"")


def damage_stored_blob(history: History) -> None:
    blobs = history.stores["coordinator-2"].blobs
    blobs[max(blobs)] = False


def change_echoed_id(history: History) -> None:
    find_answer(history, 8).echoed_id = "another"


def ignore_pinned_version(history: History) -> None:
    answer = find_answer(history, 9)
    answer.pinned_version = answer.version + 1


def keep_box_on_old_version(history: History) -> None:
    for request in history.traffic.inferences:
        if request.box_id == model.BOX_IDS[-1]:
            request.version = min(request.version, history.replica_views[-1].version - 1)


def skip_version(history: History) -> None:
    list_trained_manifests(history)[1]["base_version"] += 1


def change_model_digest(history: History) -> None:
    list_trained_manifests(history)[2]["model_digest"] = "0"


def remove_final_manifest(history: History) -> None:
    del history.list_commands("versions")[-1].output[-1]


def lower_replica_version(history: History) -> None:
    history.replica_views[-20].version -= 1


def reuse_version(history: History) -> None:
    history.replica_views[-21].digest = "0"


def time_out_recovery(history: History) -> None:
    history.recovery_failures.append("timed out")


def accept_cut_upload(history: History) -> None:
    next(item for item in history.uploads if item.transfer == "cut").status = 202


def count_unsent_update(history: History) -> None:
    list_trained_manifests(history)[3]["updates"][0]["digest"] = "0"


def count_in_unknown_variant(history: History) -> None:
    list_trained_manifests(history)[4]["updates"][0]["variant"] = 99


def omit_task_weight(history: History) -> None:
    list_trained_manifests(history)[5]["task_weights"].popitem()


def accept_revoked_box(history: History) -> None:
    enrollment, upload = history.list_commands("enroll")[0], history.uploads[-1]
    history.commands.append(replace(enrollment, arguments=["revoke", "revoked"]))
    history.uploads.append(replace(upload, box_id="revoked", status=202, received_s=upload.sent_s))


def refuse_enrolled_box(history: History) -> None:
    upload = history.uploads[-1]
    box_id = model.UPLOADER_IDS[0]
    history.uploads.append(replace(upload, box_id=box_id, status=401, received_s=upload.sent_s))


def crash_command(history: History) -> None:
    history.commands[0].error = "Traceback"


def find_first_disk(history: History) -> BoxDisk:
    """Return the disk of the box that never loses it."""
    return next(disk for disk in history.box_disks if disk.box_id == ISOLATION_BOX_ID)


def find_accepted_batch(history: History, index: int) -> LabelBatch:
    batches = history.traffic.label_batches
    return [item for item in batches if item.accepted_count == len(item.answers)][index]


def move_label_to_another_frame(history: History) -> None:
    labels = find_first_disk(history).labels
    other = next(item for item in labels[1:] if item.row != labels[0].row)
    labels[0].row = other.row


def store_label_twice(history: History) -> None:
    labels = find_first_disk(history).labels
    labels.append(labels[-1])


def accept_label_twice(history: History) -> None:
    find_accepted_batch(history, -1).accepted_count += 1


def accept_foreign_label(history: History) -> None:
    find_accepted_batch(history, -2).foreign_accepted_count = 1


def accept_unstored_label(history: History) -> None:
    answers = find_accepted_batch(history, -3).answers
    answers[0].append(answers[0][0])


def list_label_updates(history: History) -> list[tuple[BoxDisk, StoredUpdate]]:
    return [
        (disk, update)
        for disk in history.box_disks
        for update in list_counted_updates(disk, index_counted_rounds(history, disk.box_id))
        if update.label_count and update is not disk.updates[0]
        if update.round not in list_lost_rounds(history)
    ]


def count_label_twice(history: History) -> None:
    """An update counts every label that it uses up, and one that an earlier update counted."""
    disk, update = list_label_updates(history)[0]
    positions = np.array([label.position for label in disk.labels])
    is_new = find_used(update.after, positions) & ~find_used(update.before, positions)
    update.label_count = int(is_new.sum()) + 1


def lose_label(history: History) -> None:
    """One more label is used up than the updates have counted and the box has reported."""
    disk, update = list_label_updates(history)[-1]
    balance = compute_balance(history, disk)
    disk.dropped_count += min(balance.count_missing(disk), 0)
    update.label_count -= 1


MUTATIONS: dict[str, Callable[[History], None]] = {
    "P1 collapse": refuse_most_requests,
    "P1 lost": drop_reply,
    "P1 late": delay_answer,
    "P1 slow_connection": delay_connection,
    "P1 labels_not_accepted": time_out_labels,
    "load client_lagged": delay_client,  # after those that clear the stalls
    "P1 stopped_serving": refuse_for_lack_of_model,
    "P1 wrong_output": perturb_output,
    "P1 uncommitted_version": name_unknown_variant,
    "P1 unexpected_status": accept_invalid_pixels,
    "P2 manifests_differ": change_manifest,
    "P2 not_on_majority": remove_stored_models,
    "P3 version_decreased": lower_answer_version,
    "P4 wrong_receipt": accept_corrupt_upload,
    "P4 receipt_dropped": remove_updates,
    "P4 accepted_update_dropped": drop_accepted_update,
    "P4 counted_twice": repeat_update,
    "P4 weights_differ_from_manifest": halve_listed_weight,
    "P5 service_depends_on_trainer": block_on_trainer,
    "operator freeze_ignored": commit_while_frozen,
    "privacy small_stable_step": hide_contributors,
    "privacy private_model_disclosed": download_every_variant,
    "operator canary_misassigned": take_box_off_canary,
    "P4 counted_in_canary": train_canary,
    "P4 changed_without_update": hide_variant_updates,
    "P2 variant_dropped": drop_variants,
    "operator publish_ignored": replace_published_files,
    "operator unrequested_commit": replace_published_files,
    "operator promote_ignored": hide_promotions,
    "operator restore_ignored": restore_version_1,
    "operator rollback_ignored": change_rollback_target,
    "P2 stores_differ": change_stored_record,
    "P2 blob_missing": damage_stored_blob,
    "P1 wrong_id": change_echoed_id,
    "P1 pinned_version_ignored": ignore_pinned_version,
    "P3 not_recovered": keep_box_on_old_version,
    "P2 broken_chain": skip_version,
    "P2 export_differs": change_model_digest,
    "P2 round_lost": remove_final_manifest,
    "P2 version_decreased": lower_replica_version,
    "P2 version_reused": reuse_version,
    "P2 not_recovered": time_out_recovery,
    "P4 damaged_upload_accepted": accept_cut_upload,
    "P4 never_sent": count_unsent_update,
    "P4 counted_in_unknown_variant": count_in_unknown_variant,
    "P4 invalid_weights": omit_task_weight,
    "operator revoke_ignored": accept_revoked_box,
    "operator enroll_ignored": refuse_enrolled_box,
    "operator unexpected_exit": crash_command,
    "labels wrong_frame": move_label_to_another_frame,
    "labels stored_twice": store_label_twice,
    "labels accepted_twice": accept_label_twice,
    "labels accepted_by_another_box": accept_foreign_label,
    "labels accepted_but_not_stored": accept_unstored_label,
    "labels counted_twice": count_label_twice,
    "labels lost": lose_label,
}
