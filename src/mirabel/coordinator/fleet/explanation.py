"""Why a box was or was not counted in a round.

The reason for an absence is worked out when the round is decided, and kept in its manifest. A box
that learns its result only afterwards, as when its upload is cut off, is in the next manifest.
That result is shown beside the reason, and never replaces it.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping

from mirabel.coordinator.fleet.registry import BoxEntry
from mirabel.coordinator.monitoring.telemetry import FleetTelemetry
from mirabel.wire.manifest import Manifest

Absences = dict[str, tuple[str, ...]]  # box ids by reason

_COMMANDS = ("rollback", "publish", "promote")  # each skips the open round, and is its reason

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
    "too_few_contributors": " Under three boxes made that step, so it would reveal their images.",
    "moved": " It joined an existing variant, so its update had no weight.",  # written by 0.2.0
    "variant_exists": " Its drift already had a variant, in which its labels count next.",
    "dominated_refused_step": " It dominated a step that the gate refused.",
}


def is_ended_by_command(manifest: Manifest) -> bool:
    return manifest.status == "skipped" and manifest.reason in _COMMANDS


def find_absences(
    telemetry: FleetTelemetry,
    entries: Mapping[str, BoxEntry],
    round_number: int,
    base_version: int,
    uploader_ids: Collection[str],
    now_s: float,
    upload_reasons: Mapping[str, str],
) -> Absences:
    """`upload_reasons` says why each upload that the replicas have seen would not count."""
    records, reasons = telemetry.boxes, {}
    for box_id in {*records, *entries, *upload_reasons} - set(uploader_ids):
        record = records.get(box_id)
        result = record.upload_results.get(round_number) if record else None
        if box_id in entries and entries[box_id].revoked:
            reasons[box_id] = "revoked"
        elif box_id in upload_reasons or result == "uploaded":
            reasons[box_id] = upload_reasons.get(box_id, "late")
        elif result is not None:
            reasons[box_id] = result
        elif record is None or not telemetry.is_reporting(record, now_s):
            reasons[box_id] = "offline"
        elif record.report.serving_version < base_version:
            reasons[box_id] = "model_behind"
        elif record.report.announced_round == round_number:
            reasons[box_id] = "late"
        else:
            reasons[box_id] = "no_attempt"
    return group_by_reason(reasons)


def find_corrections(telemetry: FleetTelemetry, manifest: Manifest) -> Absences:
    """Return the results for the round of `manifest` that boxes reported after it was decided."""
    records, reasons = telemetry.boxes, {}
    for recorded, box_ids in manifest.absent.items():
        for box_id in records.keys() & box_ids:
            record = records[box_id]
            result = record.upload_results.get(manifest.round, recorded)
            if (result := "late" if result == "uploaded" else result) != recorded:
                reasons[box_id] = result
    return group_by_reason(reasons)


def _apply_corrections(absent: Absences, corrections: Absences) -> Absences:
    groups = (*absent.items(), *corrections.items())
    return group_by_reason({box_id: reason for reason, box_ids in groups for box_id in box_ids})


def _describe_absence(box_id: str, absent: Absences) -> str | None:
    for reason, box_ids in absent.items():
        if box_id in box_ids:
            text = _REASONS.get(reason, "the box reported the result {reason!r}")
            return text.format(reason=reason, box_count=len(box_ids))
    return None


def describe_later_report(box_id: str, manifest: Manifest, corrections: Absences) -> str | None:
    """Return a sentence with the box's result in `corrections`, if it has one."""
    if not any(box_id in box_ids for box_ids in corrections.values()):
        return None
    text = _describe_absence(box_id, _apply_corrections(manifest.absent, corrections))
    return f"Reported after the round was decided: {text}."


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
            return False, f"Its update arrived, but {cause}.{remarks}"
    if manifest.status == "committed" and manifest.reason:
        return False, f"The round took no updates: {manifest.reason}."
    if is_ended_by_command(manifest):
        return False, f"No update was due: `mirabel {manifest.reason}` ended the round early."
    if text := _describe_absence(box_id, manifest.absent):
        return False, f"No update arrived: {text}."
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
