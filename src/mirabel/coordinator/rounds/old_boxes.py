"""The deadline that a box of release 0.4.0 is told.

Such a box measures an upload until its receipt, which now follows the commit. It would take that
wait for transfer time, and start each upload earlier, until two thirds of the period were left.
That limit is also the one lead that depends on no measurement. So the box gets a lead that reaches
the limit, and an end so much later that its upload starts when a current box's would.
A box that was too slow for that gets the true end. See journal/close-and-receipt.md.
"""

from msgspec.structs import replace

from mirabel.learning.exchange.variants import STABLE
from mirabel.scheduling.upload_timing import UploadPlanner, get_grace_s
from mirabel.wire.boxes import Directive, Report

_LEAD_FRACTION_MAX = 2 / 3  # of the period, in that release
_LATE_RESULTS = ("too_late", "unfinished")
SLOW_ROUND_COUNT = 30  # a box counts as slow for this many rounds after a late upload


def is_old_agent(report: Report) -> bool:
    """Such a box uses up an update's labels before it sends it."""
    return report.announced_round is None and report.software_version is not None


def _has_drift(report: Report) -> bool:
    return bool(report.demand.alarm_task_indices) or report.serving_variant != STABLE


class SlowOldBoxes:
    """Soft state. A round waits for such a box in any case, within its limit."""

    def __init__(self) -> None:
        self._late_rounds: dict[str, int] = {}

    def observe_report(
        self, report: Report, directive: Directive, period_s: float, is_early: bool = False
    ) -> bool:
        """Return whether `report` is from a box of 0.4.0 whose uploads have outlasted rounds."""
        if not is_old_agent(report):
            return False
        is_due = not is_early or _has_drift(report)
        is_sending = is_due and directive.lacks_update and report.upload_round < directive.round
        is_overdue = directive.remaining_s < -get_grace_s(period_s) / 2
        if (is_sending and is_overdue) or report.upload_result in _LATE_RESULTS:
            self._late_rounds[report.box_id] = directive.round
        late_round = self._late_rounds.get(report.box_id)
        return late_round is not None and directive.round - late_round <= SLOW_ROUND_COUNT


def adapt_directive(
    directive: Directive,
    report: Report,
    is_early: bool,
    period_s: float,
    update_bytes: float,
    is_slow: bool = False,
) -> Directive:
    """Return `directive` unchanged, unless an agent of 0.4.0 has yet to upload in its round."""
    is_old = is_old_agent(report)
    # With the true end, a box that has uploaded asks for the next version in time.
    if not (is_old and directive.lacks_update) or directive.frozen or directive.remaining_s <= 0:
        return directive
    has_alarm = bool(report.demand.alarm_task_indices)
    has_drift = _has_drift(report)
    lead_s = directive.upload_lead_s + (0 if has_drift else directive.guidance.stable_lead_s)
    schedule = UploadPlanner(period_s).plan_upload(
        lead_s, int(update_bytes), is_early and has_alarm
    )
    shift_s = 0.0 if is_slow else _LEAD_FRACTION_MAX * period_s - schedule.start_lead_s
    if is_early and not has_drift:  # the later end hides that the round takes no update from it
        shift_s = period_s
    return replace(directive, remaining_s=directive.remaining_s + shift_s, upload_lead_s=period_s)
