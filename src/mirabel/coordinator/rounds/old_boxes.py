"""The deadline that a box of release 0.4.0 is told.

Such a box measures an upload until its receipt, which now follows the commit. It would take that
wait for transfer time, and start each upload earlier, until two thirds of the period were left.
That limit is also the one lead that depends on no measurement. So the box gets a lead that reaches
the limit, and an end so much later that its upload starts when a current box's would.
See journal/close-and-receipt.md.
"""

from msgspec.structs import replace

from mirabel.learning.exchange.variants import STABLE
from mirabel.scheduling.upload_timing import UploadPlanner
from mirabel.wire.boxes import Directive, Report

_LEAD_FRACTION_MAX = 2 / 3  # of the period, in that release


def adapt_directive(
    directive: Directive, report: Report, is_early: bool, period_s: float, update_bytes: float
) -> Directive:
    """Return `directive` unchanged, unless an agent of 0.4.0 has yet to upload in its round."""
    is_old = report.announced_round is None and report.software_version is not None
    # With the true end, a box that has uploaded asks for the next version in time.
    if not (is_old and directive.lacks_update) or directive.frozen or directive.remaining_s <= 0:
        return directive
    has_alarm = bool(report.demand.alarm_task_indices)
    has_drift = has_alarm or report.serving_variant != STABLE
    lead_s = directive.upload_lead_s + (0 if has_drift else directive.guidance.stable_lead_s)
    schedule = UploadPlanner(period_s).plan_upload(
        lead_s, int(update_bytes), is_early and has_alarm
    )
    shift_s = _LEAD_FRACTION_MAX * period_s - schedule.start_lead_s
    if is_early and not has_drift:  # the later end hides that the round takes no update from it
        shift_s = period_s
    return replace(directive, remaining_s=directive.remaining_s + shift_s, upload_lead_s=period_s)
