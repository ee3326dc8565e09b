"""The box's side of a round (P4), as a state machine with no clock and no I/O.

The real agent and the simulator both drive it. Each method takes an event and returns effects,
which the caller performs in order. The caller also calls `handle_timer` at `wake_time_s`.

    TRAINING -> STORING -> SENDING -> FINISHED
                             ^  |
                             |  v
                           SUSPENDED

A directive for a later round starts again at TRAINING. An update is durable before its first byte
is sent, so every retry, on any replica and after any restart, carries the same bytes.
"""

import math
from enum import Enum, auto
from typing import NamedTuple

from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.training.messages import Checkpoint, RoundKey, TrainingJob
from mirabel.common.files import Bytes
from mirabel.scheduling.upload_timing import (
    GRACE_MAX_S,
    UploadPlanner,
    UploadSchedule,
    get_backlog_limit_s,
    get_grace_limit_s,
)
from mirabel.wire.boxes import Directive, UploadStatus
from mirabel.wire.client import Upload

# An upload continues this long after the coordinators can last have taken it, for the reply.
RECEIPT_TIMEOUT_S = 2.0
# A round that is shorter than this fraction of the period is an early commit.
EARLY_ROUND_FRACTION = 0.75


class StoreUpdate(NamedTuple):
    """Make the update durable. Answer with `finish_store` or `fail_store`."""

    key: RoundKey
    payload: Bytes


class SendUpload(NamedTuple):
    """Retry until a receipt or a refusal. Answer with `finish_upload`."""

    upload: Upload
    expected_s: float


class CancelUpload(NamedTuple):
    """Stop sending. Answer at once with `finish_upload`."""

    upload: Upload


class QueryUpload(NamedTuple):
    """Ask whether a closed round counted the update. Answer with `accept_status`, if possible."""

    upload: Upload


class UploadResult(NamedTuple):
    """What became of a round's update. docs/box.md lists the codes. The caller only logs it."""

    round: int
    code: str | None
    digest: str | None = None


Effect = StoreUpdate | SendUpload | CancelUpload | QueryUpload | UploadResult


class UploadOutcome(Enum):
    """The values are result codes."""

    RECEIPT = "uploaded"
    REFUSED = "refused"
    TOO_LATE = "unfinished"  # the box cannot tell whether its link or the replicas were slow
    UNREACHABLE = "unreachable"


class _Phase(Enum):
    TRAINING = auto()
    STORING = auto()
    SENDING = auto()
    SUSPENDED = auto()  # until a directive shows that the round is still open
    FINISHED = auto()


class RoundMachine:
    def __init__(
        self,
        round_period_s: float,
        models: ModelPlanner,
        stored: Upload | None,
        was_refused: bool = False,
        agent_start_time_s: float = -math.inf,
    ) -> None:
        """`stored` is the update on disk, which an earlier agent may or may not have sent."""
        self._round_period_s = round_period_s
        self._agent_start_time_s = agent_start_time_s
        self._models = models
        self._planner = UploadPlanner(round_period_s)
        self._pending_upload = stored  # until the box knows whether it was accepted
        self._phase = _Phase.FINISHED if stored is None or was_refused else _Phase.SUSPENDED
        self._confirmed_upload: Upload | None = None  # of this round; the replicas may lose it
        self._has_resent = False
        self._directive: Directive | None = None
        self._heard_time_s = -math.inf  # of that directive
        self._start_time_s, self._end_time_s = -math.inf, math.inf
        self._is_shortened = False  # whether this round's end has moved forward
        self._checkpoint: Checkpoint | None = None
        self._update_bytes = 0  # the size of the latest checkpoint
        self.key = RoundKey(0, 0) if stored is None else _get_key(stored)
        self.last_result = UploadResult(0, None)
        self.wake_time_s = math.inf

    @property
    def is_urgent(self) -> bool:
        """Whether the box has an alarm, and this round was shortened to answer such alarms."""
        return self._is_shortened and bool(self._models.selector.alarms.list_tasks())

    def is_awaiting_directive(self, now_s: float) -> bool:
        """Whether a directive could still resume a suspended upload after the round's end."""
        if self._phase is not _Phase.SUSPENDED:
            return False
        limit_s = get_backlog_limit_s(self._round_period_s)
        if self._directive is None:
            # A restarted agent assumes that the round ends at most `limit_s` after its start.
            return now_s - self._agent_start_time_s < 2 * limit_s
        return 0 < now_s - self._end_time_s < limit_s and not self._directive.frozen

    def is_stale(self, directive: Directive) -> bool:
        """A stale directive must not replace the stored update, or its round could get a second."""
        return (directive.model.version, directive.round) < (self.key.base_version, self.key.round)

    def accept_directive(self, directive: Directive, now_s: float) -> list[Effect]:
        if self.is_stale(directive):
            return []
        self._models.offer_pointer(directive.model)
        key = RoundKey(directive.round, directive.model.version)
        if key != self.key and self._directive is not None:
            # A command may have ended the previous round at any time since the box last heard.
            self._start_time_s = min(self._end_time_s, self._heard_time_s)
        end_time_s = now_s + directive.remaining_s
        # After a boot or a freeze the box has not seen the start, and no round outlasts the period.
        self._start_time_s = max(self._start_time_s, min(end_time_s - self._round_period_s, now_s))
        if key == self.key and self._directive is not None:
            self._is_shortened |= end_time_s < self._end_time_s - GRACE_MAX_S
        effects = [] if key == self.key else self._start_round(key)
        self._directive, self._heard_time_s, self._end_time_s = directive, now_s, end_time_s
        if directive.lacks_update and self._confirmed_upload is not None and not self._has_resent:
            self._pending_upload, self._phase = self._confirmed_upload, _Phase.SUSPENDED
            self._has_resent = True
        return effects + self.handle_timer(now_s)

    def accept_checkpoint(self, checkpoint: Checkpoint, now_s: float) -> list[Effect]:
        if checkpoint.header.key == self.key and self._phase is _Phase.TRAINING:
            self._checkpoint = checkpoint
            if checkpoint.header.is_final:
                self._record_checkpoint_delay(now_s, completed=True)
            if checkpoint.payload is not None:
                self._update_bytes = len(checkpoint.payload)
        return self.handle_timer(now_s)

    def finish_store(self, upload: Upload) -> list[Effect]:
        if _get_key(upload) != self.key:
            return []
        self._pending_upload = upload
        return self._start_sending(upload)

    def fail_store(self, key: RoundKey, code: str) -> list[Effect]:
        if key == self.key:
            self._phase = _Phase.FINISHED
        return self._record_result(key.round, code)

    def finish_upload(
        self, upload: Upload, outcome: UploadOutcome, duration_s: float
    ) -> list[Effect]:
        has_receipt = outcome is UploadOutcome.RECEIPT
        # A refusal, or a link that is down, says nothing about the link's rate.
        if has_receipt or outcome is UploadOutcome.TOO_LATE:
            self._planner.record_upload(len(upload.payload), duration_s, completed=has_receipt)
        if _get_key(upload) == self.key and self._phase is _Phase.SENDING:
            self._phase, self.wake_time_s = _Phase.FINISHED, math.inf
            if has_receipt:
                self._pending_upload, self._confirmed_upload = None, upload
        return self._record_result(upload.round, outcome.value, upload.digest)

    def accept_status(self, upload: Upload, status: UploadStatus) -> list[Effect]:
        if status.state == "counted" and status.digest == upload.digest:
            return self._record_result(upload.round, UploadOutcome.RECEIPT.value, upload.digest)
        if self.last_result.round == upload.round:
            return []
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
            if self._phase is _Phase.TRAINING and now_s <= self._end_time_s:
                return self._choose_update(directive, now_s)
            is_open = now_s < self._get_upload_deadline_s() - RECEIPT_TIMEOUT_S
            if upload is not None and self._phase is _Phase.SUSPENDED and is_open:
                return self._start_sending(upload)
        return []

    def get_job(self) -> TrainingJob | None:
        """Return what the trainer should do now. Any event or installed model can change it."""
        directive, base = self._directive, self._models.installed
        if directive is None or base is None or not self._has_base() or self._models.is_on_canary:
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
        )

    def get_label_round(self, now_s: float) -> int:
        """Return the round whose update counts a label that arrives now, or 0 if none does.

        No round counts the labels of a long outage or freeze, which would outweigh other boxes'.
        """
        is_out_of_date = now_s > self._end_time_s + self._round_period_s / 2
        if self._directive is None or self._directive.frozen or is_out_of_date:
            return 0
        stop_time_s = self._get_stop_time_s()
        return self.key.round + (stop_time_s is None or now_s >= stop_time_s)

    def get_next_update_round(self) -> int:
        """Return the first round whose update has not been chosen."""
        return self.key.round + (self._phase is not _Phase.TRAINING)

    def _start_round(self, key: RoundKey) -> list[Effect]:
        effects: list[Effect] = []
        if (upload := self._pending_upload) is not None:
            if self._phase is _Phase.SENDING:
                effects.append(CancelUpload(upload))
            effects.append(QueryUpload(upload))
        self.key, self._phase, self._is_shortened = key, _Phase.TRAINING, False
        self._pending_upload = self._confirmed_upload = self._checkpoint = None
        self._has_resent = False
        return effects

    def _choose_update(self, directive: Directive, now_s: float) -> list[Effect]:
        """Take the final checkpoint, or the newest earlier one if the trainer is late."""
        start_time_s = self._end_time_s - self._plan_upload(directive).start_lead_s
        checkpoint, is_due = self._checkpoint, now_s >= start_time_s
        # An update from before the alarm would count in the model that the box should leave.
        is_alarmed = self._models.selector.get_focus().is_alarmed
        if checkpoint is not None and (checkpoint.header.is_alarmed or not is_alarmed):
            header, payload = checkpoint
            # It would cost bytes, and the gate would delay the commit that other boxes wait for.
            is_early = (
                self._end_time_s - self._start_time_s < EARLY_ROUND_FRACTION * self._round_period_s
            )
            if payload is not None and (header.is_final or is_due):
                if is_early and not self._models.selector.has_drift:
                    if header.is_final:
                        self._phase, self._checkpoint = _Phase.FINISHED, None
                    return self._record_result(self.key.round, "early_round")
                if not header.is_final:
                    self._record_checkpoint_delay(now_s, completed=False)
                self._phase, self._checkpoint = _Phase.STORING, None
                return [StoreUpdate(self.key, payload)]
            if header.is_final:
                self._phase, self._checkpoint = _Phase.FINISHED, None
                code = "no_compute" if header.is_step_pending else "nothing_new"
                return self._record_result(self.key.round, code)
        if not is_due:
            self.wake_time_s = start_time_s
            return []
        code = "trainer_late" if self._has_base() else "model_not_downloaded"
        return self._record_result(self.key.round, "canary" if self._models.is_on_canary else code)

    def _record_checkpoint_delay(self, now_s: float, *, completed: bool) -> None:
        if (stop_time_s := self._get_stop_time_s()) is not None:
            self._planner.record_checkpoint(now_s - stop_time_s, completed=completed)

    def _start_sending(self, upload: Upload) -> list[Effect]:
        self._phase, self.wake_time_s = _Phase.SENDING, self._get_upload_deadline_s()
        return [SendUpload(upload, self._planner.estimate_transfer_s(len(upload.payload)))]

    def _get_upload_deadline_s(self) -> float:
        """A round that is still open after its end may be waiting for a backlog."""
        period_s, end_time_s = self._round_period_s, self._end_time_s
        grace_end_s = max(end_time_s, self._heard_time_s) + get_grace_limit_s(period_s)
        return min(grace_end_s, end_time_s + get_backlog_limit_s(period_s)) + RECEIPT_TIMEOUT_S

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
        return self._end_time_s - self._plan_upload(directive).stop_lead_s

    def _plan_upload(self, directive: Directive) -> UploadSchedule:
        return self._planner.plan_upload(
            directive.upload_lead_s, self._update_bytes, self.is_urgent
        )


def _get_key(upload: Upload) -> RoundKey:
    return RoundKey(upload.round, upload.base_version)
