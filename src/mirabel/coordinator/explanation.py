"""Why a box was or was not counted in a round."""

from mirabel.wire.boxes import Report
from mirabel.wire.manifest import Manifest

# Without a report for this long, a box counts as offline.
REPORT_AGE_MAX_S = 35.0

_UPLOAD_RESULTS = {
    "no_compute": "serving left it too little compute to finish a training step",
    "model_not_downloaded": "it did not have the round's base version in time",
    "trainer_late": "its trainer delivered no update in time",
    "disk_error": "it could not store the update on its own disk",
    "refused": "a replica refused its update; the box's log has the reason",
    "unreachable": "it could reach no replica",
    "round_closed": "the round closed while the box was down",
    "nothing_new": "it had nothing new to teach, so it saved the bytes",
    "byte_budget": "its byte budget did not cover the upload",
    "link_too_slow": "its link was too slow to finish the upload before the round closed",
}


def explain_decided_round(
    box_id: str, manifest: Manifest, last_report: tuple[Report, float] | None
) -> tuple[bool, str]:
    """Return whether the box was counted, and a sentence that says why."""
    for update in manifest.updates:
        if update.box_id == box_id:
            return True, (
                f"Its update was counted in version {manifest.version} with weight "
                f"{update.weight:.4g}, as one of {len(manifest.updates)}."
            )
    for rejected in manifest.rejected:
        if rejected.box_id == box_id:
            if manifest.status == "skipped":
                return False, f"Its update arrived, but the round was skipped: {manifest.reason}."
            return False, f"Its update arrived, but was rejected: {rejected.reason}."
    if manifest.status == "committed" and manifest.reason:
        return False, f"The round took no updates: {manifest.reason}."
    return False, f"No update arrived: {_explain_absence(manifest, last_report)}."


def _explain_absence(manifest: Manifest, last_report: tuple[Report, float] | None) -> str:
    if last_report is None:
        return "this replica has no report from the box; check its id, link and credential"
    report, age_s = last_report
    if report.upload_round == manifest.round and report.upload_result:
        default = f"the box reports the result {report.upload_result!r}"
        return _UPLOAD_RESULTS.get(report.upload_result, default)
    if age_s > REPORT_AGE_MAX_S:
        return f"the box is offline; its last report is {age_s:.0f} s old"
    if report.serving_version < manifest.base_version:
        return (
            f"the box serves version {report.serving_version} and has not fetched the round's "
            f"base, version {manifest.base_version}"
        )
    if report.upload_round > manifest.round:
        return f"the box reports its reason only for its latest round, {report.upload_round}"
    return "the box has reported no attempt; it may have been offline or restarting at the time"
