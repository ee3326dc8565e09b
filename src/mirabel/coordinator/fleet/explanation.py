"""Why a box was or was not counted in a round.

The reason for an absence is worked out when the round is decided, and kept in its manifest. A box
that learns its result only afterwards, as when its upload is cut off, is in the next manifest.
That result is shown beside the reason, and never replaces it.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

import numpy as np

from mirabel.coordinator.monitoring.report_batches import NO_RESULT
from mirabel.coordinator.monitoring.telemetry import FleetTelemetry, Mask, count_values
from mirabel.wire.manifest import Manifest

Absences = dict[str, tuple[str, ...]]  # box ids by reason

# Each skips the open round, and is its reason.
_COMMANDS = ("rollback", "publish", "promote", "withdrawal")

_UNFINISHED = (
    "its link or the replicas were too slow to finish the upload. Boxes known to have that result "
    "in this round: {box_count}; many suggest the replicas"
)
_REASONS = {
    # The coordinator's own findings.
    "revoked": "its credential was revoked",
    "offline": "the box was offline when the round closed",
    "model_behind": "the box had not fetched the round's base version",
    "late": "its update had not arrived at the close, so its labels count in its next one",
    "no_attempt": "its last report showed no attempt; it stopped, or had yet to report its result",
    # The results that boxes report.
    "no_compute": "serving left it too little compute to finish a training step",
    "model_not_downloaded": "it did not have the round's base version in time",
    "trainer_late": "its trainer delivered no update in time",
    "disk_error": "it could not store the update on its own disk",
    "refused": "a replica refused its update; the box's log has the reason",
    "unreachable": "it could reach no replica",
    "round_closed": "the round closed while the box was down",
    "canary": "it serves a canary, which is never trained",
    "nothing_new": "it had nothing new to teach, so it saved the bytes",
    "not_invited": "it was not in this round's cohort, or is waiting to retry rejected labels",
    "early_round": "the round ended early for a drift, and only boxes with a drift upload then",
    "byte_budget": "its byte budget did not cover the upload",
    "unfinished": _UNFINISHED,
    "link_too_slow": _UNFINISHED,  # in manifests of 0.2.0
}
# By the note of a counted update, or the reason of a rejected one; see docs/variants.md.
_REMARKS = {
    "overruled_by_labels": " It had few labels or none, and gave way to boxes with many.",
    "isolated": (
        " Its variant is private, since fewer than three boxes shared the drift when it was "
        "created. Wrong labels or a faulty camera are one cause; a rare or ending drift is another."
    ),
    "influence_capped": " It, or one summed with it, changed the answers far more than the others.",
    "weight_capped": " It claimed far more weight than the other boxes, and was capped.",
    "norm_clipped": " It was far longer than the other updates, and was shortened.",
    "no_compute": " Serving left it no compute for a step, so the update is zero.",
    "no_change": " Its labels had nothing to teach, so the update is zero.",
    "too_few_contributors": " Under three boxes made that step, so it would reveal their images.",
    "moved": " It joined an existing variant, so its update had no weight.",  # written by 0.2.0
    "variant_exists": " Its drift already had a variant, in which its labels count next.",
    "variant_revoked": " On three boxes' labels, the stable model beat this drift's variant.",
    "after_gate": " The stable model's gate had begun without it; its labels count next time.",
    "dominated_refused_step": " It dominated a step that the gate refused.",
}


def is_ended_by_command(manifest: Manifest) -> bool:
    return manifest.status == "skipped" and manifest.reason in _COMMANDS


def find_absences(
    telemetry: FleetTelemetry,
    round_number: int,
    base_version: int,
    uploader_ids: Collection[str],
    now_s: float,
    upload_reasons: Mapping[str, str],
) -> Absences:
    """`upload_reasons` says why each upload that the replicas have seen would not count."""
    statuses, groups = telemetry.statuses, defaultdict[str, list[str]](list)
    remaining = ~telemetry.select_boxes(uploader_ids)

    def assign_reason(reason: str, mask: Mask) -> None:
        groups[reason] += telemetry.box_ids[remaining & mask].tolist()
        remaining[mask] = False

    assign_reason("revoked", telemetry.records["is_revoked"])
    for box_id in upload_reasons.keys() - {*uploader_ids, *groups["revoked"]}:
        groups[upload_reasons[box_id]].append(box_id)
    remaining &= ~telemetry.select_boxes(upload_reasons)
    results = telemetry.find_results(round_number)
    for result in count_values(results[remaining]).keys() - {NO_RESULT}:
        assign_reason(_get_reason(telemetry, result), results == result)
    assign_reason("offline", ~telemetry.find_reporting(now_s))
    assign_reason("model_behind", statuses["version"] < base_version)
    assign_reason("late", statuses["announced_round"] == round_number)
    assign_reason("not_invited", statuses["is_uninvited"])
    assign_reason("no_attempt", np.ones_like(remaining))
    return {reason: tuple(sorted(box_ids)) for reason, box_ids in groups.items() if box_ids}


def find_corrections(telemetry: FleetTelemetry, manifest: Manifest) -> Absences:
    """Return the results for the round of `manifest` that boxes reported after it was decided."""
    results, reasons = telemetry.find_results(manifest.round), {}
    for recorded, box_ids in manifest.absent.items():
        for box_id in telemetry.indices.keys() & box_ids:
            result = int(results[telemetry.indices[box_id]])
            if result != NO_RESULT and (reason := _get_reason(telemetry, result)) != recorded:
                reasons[box_id] = reason
    return group_by_reason(reasons)


def _get_reason(telemetry: FleetTelemetry, result: int) -> str:
    name = telemetry.get_result_name(result)
    return "late" if name == "uploaded" else name


def _apply_corrections(absent: Absences, corrections: Absences) -> Absences:
    groups = (*absent.items(), *corrections.items())
    return group_by_reason({box_id: reason for reason, box_ids in groups for box_id in box_ids})


def _describe_absence(box_id: str, absent: Absences, counts: Mapping[str, int]) -> str | None:
    for reason, box_ids in absent.items():
        if box_id in box_ids:
            text = _REASONS.get(reason, "the box reported the result {reason!r}")
            return text.format(reason=reason, box_count=max(counts.get(reason, 0), len(box_ids)))
    return None


def describe_later_report(box_id: str, manifest: Manifest, corrections: Absences) -> str | None:
    """Return a sentence with the box's result in `corrections`, if it has one."""
    if not any(box_id in box_ids for box_ids in corrections.values()):
        return None
    text = _describe_absence(box_id, _apply_corrections(manifest.absent, corrections), {})
    return f"Reported after the round was decided: {text}."


def describe_unnamed_box(box_id: str, manifest: Manifest, telemetry: FleetTelemetry) -> str | None:
    """Return a sentence with the box's own result, if the manifest had no room for its id."""
    uploader_ids = [item.box_id for item in manifest.updates]
    uploader_ids += [item.box_id for item in manifest.rejected]
    groups = (uploader_ids, *manifest.absent.values())
    index = telemetry.indices.get(box_id)
    if index is None or not _count_unnamed_boxes(manifest) or any(box_id in ids for ids in groups):
        return None
    if (result := int(telemetry.find_results(manifest.round)[index])) == NO_RESULT:
        return None
    absent: Absences = {_get_reason(telemetry, result): (box_id,)}
    return f"The box reported: {_describe_absence(box_id, absent, manifest.absent_counts)}."


def _count_unnamed_boxes(manifest: Manifest) -> Counter[str]:
    named_counts = Counter({reason: len(ids) for reason, ids in manifest.absent.items()})
    return Counter(manifest.absent_counts) - named_counts


def explain_decided_round(box_id: str, manifest: Manifest) -> tuple[bool, str]:
    """Return whether the box was counted, and a sentence that says why."""
    for update in manifest.updates:
        if update.box_id == box_id:
            model = f"variant {update.variant} of " if update.variant else ""
            peer_count = sum(item.variant == update.variant for item in manifest.updates)
            return True, (
                f"Its update was counted in {model}version {manifest.version} with weight "
                f"{update.weight:.4g}, as one of {peer_count}.{_REMARKS.get(update.note or '', '')}"
            )
    for rejected in manifest.rejected:
        if rejected.box_id == box_id:
            cause = f"was rejected: {rejected.reason}"
            if manifest.status == "skipped":
                cause = f"the round was skipped: {manifest.reason}"
            remarks = _REMARKS.get(rejected.reason, "") + _REMARKS.get(rejected.note or "", "")
            if count := rejected.dropped_label_count:
                remarks += f" It runs release 0.4.0, which has dropped the update's {count} labels."
            return False, f"Its update arrived, but {cause}.{remarks}"
    if manifest.status == "committed" and manifest.reason:
        return False, f"The round took no updates: {manifest.reason}."
    if is_ended_by_command(manifest):
        is_withdrawal = manifest.reason == "withdrawal"
        cause = "a canary's withdrawal" if is_withdrawal else f"`mirabel {manifest.reason}`"
        return False, f"No update was due: {cause} ended the round early."
    if text := _describe_absence(box_id, manifest.absent, manifest.absent_counts):
        return False, f"No update arrived: {text}."
    if counts := _count_unnamed_boxes(manifest):
        reasons = ", ".join(f"{count} {reason}" for reason, count in sorted(counts.items()))
        return False, f"No update arrived. The manifest only counts such boxes: {reasons}."
    if manifest.decided_at is None:
        return False, "No update arrived. The release that decided this round kept no reasons."
    return False, (
        "No update arrived: the coordinators had no report from the box; check its id, "
        "link and credential."
    )


def group_by_reason(reasons: Mapping[str, str]) -> Absences:
    groups = defaultdict(list)
    for box_id, reason in sorted(reasons.items()):
        groups[reason].append(box_id)
    return {reason: tuple(box_ids) for reason, box_ids in groups.items()}
