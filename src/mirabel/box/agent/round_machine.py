"""The box's side of a round (P4), as a state machine with no clock and no I/O.

The real agent and the simulator both drive it. Each method takes an event and returns effects,
which the caller performs in order. The caller also calls `handle_timer` at `wake_time_s`.

    TRAINING -> STORING -> SENDING -> ACCEPTED
                             ^  |        |
                             |  v        |
                           SUSPENDED <---+

A directive for a later round starts again at TRAINING. An update is durable before its first byte
is sent, so every retry, on any replica and after any restart, carries the same bytes. That copy
is the only durable one: an accepted update is sent again if a directive shows that it was lost.

A label is used up only by a counted update that trained on it. `_record_counted` is that event,
and only a check of earlier verdicts, as after a restore, also moves `used_labels`. The next round's
training waits for both, so no label is in two counted updates, unless a verdict is `unknown`. A job
also omits the labels that `drop_labels` names.
"""

import math
import random
from collections.abc import Callable, Sequence
from enum import Enum, auto
from typing import NamedTuple

from mirabel.box.agent.invitation import Invitation
from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.storage.models import ModelFile
from mirabel.box.training.messages import Checkpoint, RoundKey, TrainingJob
from mirabel.common.files import Bytes
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.training.position_ranges import Ranges
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.label_turns import (
    LabelTurn,
    TurnSchedule,
    WaitingLabels,
    get_onset_max_s,
    has_recent_drift,
)
from mirabel.scheduling.cohorts import compute_group
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.scheduling.upload_timing import (
    EARLY_ROUND_FRACTION,
    GRACE_MAX_S,
    UploadPlanner,
    UploadSchedule,
    get_grace_s,
    scale_to_period,
)
from mirabel.wire.boxes import Directive, UploadStatus
from mirabel.wire.client import Upload

# An upload continues this long after the coordinators can last have taken it, for the reply.
REPLY_TIMEOUT_S = 2.0
# If a directive makes the upload due at once, the trainer still gets this long for its checkpoint.
CHECKPOINT_TIMEOUT_S = 0.3
_NO_LABELS = UsedLabels()


class RecoverUpdate(NamedTuple):
    """Encode the late trainer's last finished step. Answer with `finish_recovery`."""

    job: TrainingJob


class StoreUpdate(NamedTuple):
    """Make the update durable. Answer with `finish_store` or `fail_store`."""

    key: RoundKey
    payload: Bytes
    next_used_labels: UsedLabels = _NO_LABELS  # once it has counted


class SendUpload(NamedTuple):
    """Retry until it is accepted or refused. Answer with `finish_upload`."""

    upload: Upload
    expected_s: float
    is_repeat: bool = False  # it was accepted before, so the replica may have it after all


class CancelUpload(NamedTuple):
    """Stop sending. Answer at once with `finish_upload`."""

    upload: Upload


class QueryUpload(NamedTuple):
    """Ask whether a closed round counted the update. Retry until `is_verdict` is true.

    Answer with `accept_status`.
    """

    upload: Upload


class UploadResult(NamedTuple):
    """What became of a round's update. docs/box.md lists the codes. The caller only logs it."""

    round: int
    code: str | None
    digest: str | None = None


Effect = RecoverUpdate | StoreUpdate | SendUpload | CancelUpload | QueryUpload | UploadResult


class UploadOutcome(Enum):
    """The values are result codes."""

    ACCEPTED = "uploaded"
    REFUSED = "refused"
    TOO_LATE = "unfinished"  # the box cannot tell whether its link or the replicas were slow
    UNREACHABLE = "unreachable"


class _Phase(Enum):
    TRAINING = auto()
    STORING = auto()
    SENDING = auto()
    SUSPENDED = auto()  # until a directive shows that the round is still open
    ACCEPTED = auto()  # the replicas hold it, unsynced
    FINISHED = auto()


class _Recovery(Enum):
    UNTRIED = auto()
    RUNNING = auto()
    ENDED = auto()


def is_verdict(status: UploadStatus) -> bool:
    """A replica that lags has no verdict yet. One that has pruned the manifest gives a reason."""
    return status.state in ("counted", "rejected", "absent") or status.reason is not None


class RoundMachine:
    def __init__(
        self,
        round_period_s: float,
        models: ModelPlanner,
        stored: Upload | None,
        was_refused: bool = False,
        *,
        used_labels: UsedLabels = _NO_LABELS,
        stored_used_labels: UsedLabels = _NO_LABELS,
        update_bytes: int = 0,
        draw_fraction: Callable[[], float] = random.random,
    ) -> None:
        """`stored` is the update on disk, which an earlier agent may or may not have sent.

        `update_bytes` is the expected size of an update, unless the model trains scales.
        """
        self._round_period_s = round_period_s
        self._models = models
        self._planner = UploadPlanner(round_period_s)
        self.invitation = Invitation(round_period_s, draw_fraction)
        self._turns = TurnSchedule(draw_fraction)
        self._log_end_position = 0
        self.idle_position = 0  # as in `find_waiting_labels`
        self._turn_key: RoundKey | None = None  # whose turn has been reviewed
        self.used_labels = self.job_used_labels = used_labels
        self.dropped_end_position = 0  # no new update counts an earlier label
        self._dropped_ranges: Ranges = ()
        self._pending_upload = stored  # until its round's verdict, which the next round waits for
        self._pending_used_labels = stored_used_labels
        self._is_checking_use = False
        self._phase = _Phase.FINISHED if stored is None or was_refused else _Phase.SUSPENDED
        self._was_accepted = False
        self._upload_due_time_s = math.inf  # of the latest upload, whose round may have ended
        self._directive: Directive | None = None
        self._heard_time_s = -math.inf  # of that directive
        self._start_time_s, self._end_time_s = -math.inf, math.inf
        self._shortened_time_s = -math.inf  # when the box heard this round's end move forward
        self._was_heard_in_time = False  # this round, before its end
        self._checkpoint: Checkpoint | None = None
        self._recovery_time_min_s, self._recovery_start_s = -math.inf, math.inf
        self._recovery = _Recovery.UNTRIED
        self._expected_update_bytes, self._update_bytes = update_bytes, 0
        self.key = RoundKey(0, 0) if stored is None else _get_key(stored)
        self.last_result = UploadResult(0, None)
        self.wake_time_s = math.inf

    @property
    def is_urgent(self) -> bool:
        """Whether the box has an alarm, and this round was shortened to answer such alarms."""
        is_shortened = self._shortened_time_s > -math.inf
        return is_shortened and bool(self._models.selector.alarms.list_tasks())

    def is_awaiting_directive(self, now_s: float) -> bool:
        """Whether a directive could still resume a suspended upload after the round's end.

        A round stays open throughout an outage of the quorum, so this has no time limit.
        """
        if self._phase not in (_Phase.SUSPENDED, _Phase.ACCEPTED):
            return False
        if self._directive is None:
            return True
        # After an accepted upload, the usual poll hears of the commit unless there is an outage.
        delay_s = get_report_interval_s(self._round_period_s) * (self._phase is _Phase.ACCEPTED)
        silence_s = now_s - max(self._end_time_s, self._heard_time_s if delay_s else -math.inf)
        return not self._directive.frozen and silence_s > delay_s

    def get_announced_round(self, log_end_position: int) -> int:
        """Return the round that the box expects to send an update for, or 0."""
        if self._phase is _Phase.TRAINING:
            will_upload = self._has_labels(log_end_position) and not self._find_skip_reason()
            return self.key.round if will_upload and self._owes_result() else 0
        return 0 if self._phase is _Phase.FINISHED else self.key.round

    def observe_labels(self, counts: Sequence[int], log_end_position: int, now_s: float) -> None:
        """Call this before each report. `counts` are by task, and since the boot."""
        self._log_end_position = log_end_position
        if self._directive is not None:
            self.invitation.observe_labels(counts, self._directive.guidance, now_s)
            self._review_invitation(self._directive, now_s)

    @property
    def next_used_labels(self) -> UsedLabels:
        """`used_labels`, if the update that awaits its verdict counts."""
        return self.used_labels if self._pending_upload is None else self._pending_used_labels

    def drop_labels(self, end_position: int, ranges: Ranges = ()) -> None:
        """Apply `UsedLabels.drop_labels` to every new update, unless one is being stored."""
        if self._phase is not _Phase.STORING:
            self.dropped_end_position = max(self.dropped_end_position, end_position)
            self._dropped_ranges = ranges
            self.job_used_labels = self.used_labels.drop_labels(self.dropped_end_position, ranges)

    def begin_use_check(self) -> bool:
        """Suspend training until `finish_use_check`. Return false while a verdict is pending."""
        if self._pending_upload is not None or self._is_checking_use:
            return False
        self._is_checking_use = True
        return True

    def finish_use_check(self, used: UsedLabels) -> None:
        self._is_checking_use, self.used_labels = False, used
        self.job_used_labels = used.drop_labels(self.dropped_end_position, self._dropped_ranges)

    def is_stale(self, directive: Directive) -> bool:
        """A stale directive must not replace the stored update, or its round could get a second."""
        return (directive.model.version, directive.round) < (self.key.base_version, self.key.round)

    def accept_directive(self, directive: Directive, now_s: float) -> list[Effect]:
        if self.is_stale(directive):
            return []
        self._models.offer_pointer(directive.model)
        key = RoundKey(directive.round, directive.model.version)
        if key != self.key:
            known = self._directive
            was_skipped = known and known.model.command_version != directive.model.command_version
            had_cohort = not (was_skipped or self._skips_early_round())
            self.invitation.start_round(key.round, had_cohort)
        if key != self.key and self._directive is not None:
            # A command may have ended the previous round at any time since the box last heard.
            self._start_time_s = min(self._end_time_s, self._heard_time_s)
        end_time_s = now_s + directive.remaining_s
        # After a boot or a freeze the box has not seen the start, and no round outlasts the period.
        self._start_time_s = max(self._start_time_s, min(end_time_s - self._round_period_s, now_s))
        if key == self.key and self._directive and end_time_s < self._end_time_s - GRACE_MAX_S:
            self._shortened_time_s = now_s
        if key != self.key or end_time_s < self._end_time_s - CHECKPOINT_TIMEOUT_S:
            self._recovery_time_min_s = now_s + min(CHECKPOINT_TIMEOUT_S, directive.remaining_s / 2)
        effects = [] if key == self.key else self._start_round(key)
        self._directive, self._heard_time_s, self._end_time_s = directive, now_s, end_time_s
        self._was_heard_in_time |= directive.remaining_s >= 0
        self._review_invitation(directive, now_s)
        if directive.lacks_update and self._phase is _Phase.ACCEPTED:
            self._phase = _Phase.SUSPENDED
        return effects + self.handle_timer(now_s)

    def accept_checkpoint(self, checkpoint: Checkpoint, now_s: float) -> list[Effect]:
        self._keep_checkpoint(checkpoint, now_s, completed=True)
        return self.handle_timer(now_s)

    def finish_recovery(
        self, key: RoundKey, checkpoint: Checkpoint | None, now_s: float
    ) -> list[Effect]:
        if key == self.key:
            self._recovery = _Recovery.ENDED
        if checkpoint is not None:
            self._keep_checkpoint(checkpoint, now_s, completed=False)
        return self.handle_timer(now_s)

    def finish_store(self, upload: Upload, used_labels: UsedLabels = _NO_LABELS) -> list[Effect]:
        if _get_key(upload) != self.key:
            return []
        self._pending_upload, self._pending_used_labels = upload, used_labels
        return self._start_sending(upload)

    def fail_store(self, key: RoundKey, code: str) -> list[Effect]:
        if key == self.key:
            self._phase = _Phase.FINISHED
        return self._record_result(key.round, code)

    def finish_upload(
        self,
        upload: Upload,
        outcome: UploadOutcome,
        duration_s: float,
        interval_s: tuple[float, float] | None = None,
    ) -> list[Effect]:
        """`duration_s` omits waits. `interval_s` has the upload's start and end times."""
        is_accepted = outcome is UploadOutcome.ACCEPTED
        # A refusal, a link that is down or a repeat that sent nothing says nothing about the rate.
        if (is_accepted or outcome is UploadOutcome.TOO_LATE) and not self._was_accepted:
            self._planner.record_upload(len(upload.payload), duration_s, completed=is_accepted)
            if interval_s is not None and math.isfinite(self._upload_due_time_s):
                start_s, end_s = interval_s
                is_late = start_s < self._upload_due_time_s < end_s
                self._planner.record_elapsed_time(
                    len(upload.payload), end_s - start_s, completed=is_accepted, is_late=is_late
                )
        if _get_key(upload) == self.key and self._phase is _Phase.SENDING:
            self._phase = _Phase.ACCEPTED if is_accepted else _Phase.FINISHED
            self._was_accepted |= is_accepted
            if is_accepted:
                self.invitation.record_accepted()
            self.wake_time_s = math.inf
        return self._record_result(upload.round, outcome.value, upload.digest)

    def accept_status(self, upload: Upload, status: UploadStatus) -> list[Effect]:
        """`status` must be a verdict."""
        is_counted = status.state == "counted" and status.digest == upload.digest
        if upload is self._pending_upload:
            self._pending_upload = None
            if is_counted:
                self._record_counted()
        if is_counted:
            return self._record_result(upload.round, UploadOutcome.ACCEPTED.value, upload.digest)
        if self.last_result.round == upload.round:
            was_accepted = self.last_result.code == UploadOutcome.ACCEPTED.value
            is_omitted = status.state == "absent" or status.digest not in (None, upload.digest)
            return self._record_result(upload.round, "late") if was_accepted and is_omitted else []
        return self._record_result(upload.round, "round_closed")

    def handle_timer(self, now_s: float) -> list[Effect]:
        """It is harmless to call this early."""
        self.wake_time_s = math.inf
        upload, directive = self._pending_upload, self._directive
        if upload is not None and self._phase is _Phase.SENDING:
            if now_s >= self._get_upload_deadline_s():
                self._phase = _Phase.SUSPENDED
                return [CancelUpload(upload)]
            self.wake_time_s = self._get_upload_deadline_s()
        # A resume, or a new leader, may still give a frozen or overdue round a later end.
        elif directive is not None and not directive.frozen:
            is_open = now_s < self._get_upload_deadline_s() - REPLY_TIMEOUT_S
            # A starved agent may still be encoding at the end, and the round waits for its update.
            may_choose = now_s <= self._end_time_s or (is_open and self._owes_result())
            if self._phase is _Phase.TRAINING and may_choose:
                return self._choose_update(directive, now_s)
            if upload is not None and self._phase is _Phase.SUSPENDED and is_open:
                return self._start_sending(upload)
        return []

    def get_job(self) -> TrainingJob | None:
        """Return what the trainer should do now. Any event or installed model can change it."""
        directive, base = self._directive, self._models.installed
        if directive is None or base is None or not self._has_base() or self._models.is_on_canary:
            return None
        if self._is_awaiting_verdict() or self._is_checking_use:
            return None
        selector, files = self._models.selector, self._models.get_trial_files()
        return TrainingJob(
            self.key,
            base,
            selector.get_focus(),
            selector.trial if files else None,
            files,
            directive.guidance,
            self._get_stop_time_s(),
            self.job_used_labels,
            self._get_turn(),
            self._models.pointer.class_mix if self._models.pointer else (),
        )

    def begin_turn_review(self, job: TrainingJob, now_s: float) -> bool:
        """Return whether to pass the result of `find_waiting_labels` to `finish_turn_review`."""
        focus, onset_max_s = job.focus, get_onset_max_s(now_s, self._round_period_s)
        is_turn_round = self._turns.is_turn_round(self._models.selector, job.key.round)
        if self._turn_key == job.key or not is_turn_round:
            return False
        self._turn_key = job.key
        may_wait = job.used_labels.has_waiting_labels or focus.label_filter.functions
        has_idled = self.idle_position > job.used_labels.position
        return bool(may_wait or has_idled or focus.clean_task_indices) and not has_recent_drift(
            self._models.selector, onset_max_s
        )

    def finish_turn_review(self, key: RoundKey, labels: WaitingLabels | None, now_s: float) -> None:
        if key == self.key and labels is not None:
            onset_max_s = get_onset_max_s(now_s, self._round_period_s)
            self._models.start_turn(labels, key.round, onset_max_s, self._turns)

    def _get_turn(self) -> tuple[LabelTurn, ModelFile] | None:
        return None if self.is_early() else self._models.get_turn()

    def _owes_result(self) -> bool:
        """A result, such as `trainer_late`, means that the upload was due and had no update."""
        return self._was_heard_in_time and self.last_result.round != self.key.round

    def is_early(self) -> bool:
        """Behind a gateway of 0.6.0 or earlier, only the round's duration shows it."""
        if self._directive is not None and self._directive.is_early is not None:
            return self._directive.is_early
        return self._end_time_s - self._start_time_s < EARLY_ROUND_FRACTION * self._round_period_s

    def _has_labels(self, log_end_position: int) -> bool:
        has_labels = log_end_position > self.used_labels.position or self._get_turn() is not None
        return has_labels and not self._models.is_on_canary

    def skips_round(self) -> bool:
        return self._find_skip_reason() is not None

    def _find_skip_reason(self) -> str | None:
        """Return why the box neither trains, announces nor uploads in this round, or `None`."""
        if not self.invitation.is_invited:
            return "not_invited"
        return "early_round" if self._skips_early_round() else None

    def _skips_early_round(self) -> bool:
        # It would cost bytes, and the gate would delay the commit that other boxes wait for.
        return self.is_early() and not self._models.selector.has_drift

    def _review_invitation(self, directive: Directive, now_s: float) -> None:
        if self._phase is _Phase.TRAINING:
            selector, has_labels = self._models.selector, self._has_labels(self._log_end_position)
            is_alarmed = selector.is_alarmed or (selector.has_drift and selector.variant == STABLE)
            variant = selector.variant
            if turn := self._get_turn():
                variant, is_alarmed = turn[0].variant, turn[0].focus.is_alarmed
            group = compute_group(variant, is_alarmed, has_labels)
            self.invitation.review_candidacy(
                group if has_labels or selector.list_drifted_cameras() else None,
                has_labels,
                directive.guidance,
                max(self._end_time_s, self._start_time_s + self._round_period_s) - now_s,
            )

    def _record_counted(self) -> None:
        self.invitation.record_counted()
        if self._pending_used_labels.position >= self.used_labels.position:
            self.used_labels = self._pending_used_labels
            dropped = (self.dropped_end_position, self._dropped_ranges)
            self.job_used_labels = self.used_labels.drop_labels(*dropped)

    def _is_awaiting_verdict(self) -> bool:
        return self._pending_upload is not None and _get_key(self._pending_upload) != self.key

    def _start_round(self, key: RoundKey) -> list[Effect]:
        effects: list[Effect] = []
        if (upload := self._pending_upload) is not None:
            if self._phase is _Phase.SENDING:
                effects.append(CancelUpload(upload))
            if upload.round >= key.round:  # a restore has undone its round
                self._pending_upload = None
            elif not self._is_awaiting_verdict():
                effects.append(QueryUpload(upload))
        self.key, self._phase, self._shortened_time_s = key, _Phase.TRAINING, -math.inf
        self._checkpoint, self._recovery, self._was_heard_in_time = None, _Recovery.UNTRIED, False
        self._was_accepted, self._models.turn = False, None
        return effects

    def _keep_checkpoint(self, checkpoint: Checkpoint, now_s: float, *, completed: bool) -> None:
        if checkpoint.header.key != self.key or self._phase is not _Phase.TRAINING:
            return
        self._checkpoint = checkpoint
        if (stop_time_s := self._get_stop_time_s()) is not None:
            self._planner.record_checkpoint(now_s - stop_time_s, completed=completed)
        self._planner.record_recovery(0.0 if completed else now_s - self._recovery_start_s)
        if checkpoint.payload is not None:
            self._update_bytes = len(checkpoint.payload)

    def _choose_update(self, directive: Directive, now_s: float) -> list[Effect]:
        """Take the trainer's checkpoint, or its last finished step once the upload is due."""
        checkpoint, selector = self._checkpoint, self._models.selector
        # An update from before the alarm would count in the model that the box should leave.
        is_usable = (
            checkpoint
            and (checkpoint.header.is_alarmed or not selector.is_alarmed)
            and checkpoint.header.start_position >= self.dropped_end_position
        )
        skip_reason = self._find_skip_reason()
        if checkpoint and is_usable and not skip_reason and not self._is_awaiting_verdict():
            return self._take_checkpoint(checkpoint)
        start_time_s = self._end_time_s - self._plan_upload(directive).start_lead_s
        if now_s < (due_time_s := max(start_time_s, self._recovery_time_min_s)):
            self.wake_time_s, self._recovery = due_time_s, _Recovery.UNTRIED
            return []
        if self._models.is_on_canary:
            return self._record_result(self.key.round, "canary")
        if skip_reason:
            return self._record_result(self.key.round, skip_reason)
        if (job := self.get_job()) is None:
            code = "unreachable" if self._has_base() else "model_not_downloaded"
            return self._record_result(self.key.round, code)
        if self._recovery is _Recovery.ENDED:
            return self._record_result(self.key.round, "trainer_late")
        if self._recovery is _Recovery.RUNNING:
            return []
        self._recovery, self._recovery_start_s = _Recovery.RUNNING, now_s
        return [RecoverUpdate(job)]

    def _take_checkpoint(self, checkpoint: Checkpoint) -> list[Effect]:
        header, payload = checkpoint
        self._phase, self._checkpoint = _Phase.FINISHED, None
        if self._get_turn() is None:
            is_idle = payload is None and not header.is_step_pending
            self.idle_position = self._log_end_position if is_idle else 0
        if payload is None:
            code = "no_compute" if header.is_step_pending else "nothing_new"
            return self._record_result(self.key.round, code)
        self._phase = _Phase.STORING
        has_labels = header.next_used_labels != self.job_used_labels
        payload = self.invitation.submit_update(payload, has_labels)
        return [StoreUpdate(self.key, payload, header.next_used_labels)]

    def _start_sending(self, upload: Upload) -> list[Effect]:
        self._phase, self.wake_time_s = _Phase.SENDING, self._get_upload_deadline_s()
        # An early round's uploads are planned to end with it, so they are often late.
        self._upload_due_time_s = math.inf if self.is_early() else self._end_time_s
        expected_s = self._planner.estimate_transfer_s(len(upload.payload))
        return [SendUpload(upload, expected_s, self._was_accepted)]

    def _get_upload_deadline_s(self) -> float:
        """Past the round's end, an upload continues while directives show that it is open."""
        period_s = self._round_period_s
        silence_s = scale_to_period(period_s, 0.25, get_grace_s(period_s), 20.0)
        return max(self._end_time_s, self._heard_time_s) + silence_s + REPLY_TIMEOUT_S

    def _record_result(
        self, round_number: int, code: str, digest: str | None = None
    ) -> list[Effect]:
        result = UploadResult(round_number, code, digest)
        if result == self.last_result or round_number < self.last_result.round:
            return []
        self.last_result = result
        return [result]

    def _has_base(self) -> bool:
        installed = self._models.installed
        return installed is not None and installed.version == self.key.base_version

    def _get_stop_time_s(self) -> float | None:
        directive = self._directive
        if directive is None or directive.frozen or self._phase is not _Phase.TRAINING:
            return None
        if self._find_skip_reason():
            return None
        return self._end_time_s - self._plan_upload(directive).stop_lead_s

    def _plan_upload(self, directive: Directive) -> UploadSchedule:
        # Only a box with labels announces. For scales, see journal/early-commits.md.
        is_awaited = self._has_labels(self._log_end_position) and not directive.model.trains_scales
        is_awaited &= self.is_early() or self.is_urgent
        # A drift's training begins with the notice, however long the round had been open.
        start_time_s = max(self._start_time_s, self._shortened_time_s if is_awaited else -math.inf)
        duration_s = max(self._end_time_s - start_time_s, 0.0)
        expected_bytes = 0 if directive.model.trains_scales else self._expected_update_bytes
        turn = self._get_turn()
        has_drift = turn[0].focus.variant_task_indices if turn else self._models.selector.has_drift
        gate_s = 0.0 if has_drift else directive.guidance.stable_lead_s
        return self._planner.plan_upload(
            directive.upload_lead_s + gate_s,
            max(self._update_bytes, expected_bytes),
            self.is_urgent,
            duration_s,
            is_awaited,
            self.is_early(),
        )


def _get_key(upload: Upload) -> RoundKey:
    return RoundKey(upload.round, upload.base_version)
