"""A simulated box: the product's agent and trainer logic, on a virtual clock, link and disk."""

import math
from collections.abc import Callable, Iterable

import numpy as np

from mirabel.box.agent.model_planner import Fetch, ModelPlanner
from mirabel.box.agent.reporter import REPORT_BYTES
from mirabel.box.agent.round_machine import (
    CancelUpload,
    Effect,
    QueryUpload,
    RecoverUpdate,
    RoundMachine,
    SendUpload,
    StoreUpdate,
    UploadOutcome,
)
from mirabel.box.agent.uploader import STATUS_BYTES
from mirabel.box.storage.models import ModelFile
from mirabel.box.training.messages import Checkpoint
from mirabel.cluster.plan import format_box_id
from mirabel.common.files import Bytes, compute_digest
from mirabel.coordinator.fleet.guidance import compute_pacing_lead_s
from mirabel.coordinator.rounds.roster import create_entry
from mirabel.harness.conditions import BoxConditions
from mirabel.harness.events import Crash
from mirabel.harness.faults.updates import UpdateFaults
from mirabel.harness.history.events import ComputeSample
from mirabel.harness.history.requests import Outcome, Requests, classify_outcomes
from mirabel.harness.scenario import RandomStream
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.faults import SimulatedLink, select_outages
from mirabel.harness.simulation.messages import (
    BoxServing,
    BoxTraining,
    DeliveredAnnouncement,
    DeliveredReport,
    Interval,
    StoredUpdate,
    UploadTimes,
    VariantSwitch,
)
from mirabel.harness.simulation.recording import ShardRecorder
from mirabel.harness.simulation.server import Label, SimulatedServer, build_examples
from mirabel.harness.simulation.trainer import SimulatedTrainer
from mirabel.harness.simulation.versions import VersionCache
from mirabel.learning.exchange.updates import (
    InvalidUpdateError,
    estimate_update_bytes,
    inspect_update,
)
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.label_turns import find_waiting_labels
from mirabel.learning.variants.late_labels import describe_unused_labels
from mirabel.learning.variants.selection import VariantSelector
from mirabel.learning.variants.trials import TrialResult
from mirabel.scheduling.cohorts import Announcement, ThresholdTracker
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.report_timing import PollPlanner, ReportPlanner, is_flush_due
from mirabel.scheduling.upload_timing import get_wait_limit_s
from mirabel.wire.boxes import Directive, ModelPointer, UploadStatus
from mirabel.wire.client import Upload

_TICKS_PER_COMPUTE_SAMPLE = 3


class SimulatedBox:
    """Each round is a series of `play_interval` calls, and then `finish_round`."""

    def __init__(
        self,
        context: SimulationContext,
        versions: VersionCache,
        recorder: ShardRecorder,
        box_index: int,
        first_interval: Interval,
    ) -> None:
        scenario = context.scenario
        self._context = context
        self._versions = versions
        self._recorder = recorder
        self._index = box_index
        self.id = format_box_id(box_index)
        self._conditions = conditions = BoxConditions(scenario, box_index)
        self._faults = UpdateFaults(conditions, context.model)
        self._server = SimulatedServer(context, versions, box_index)
        self._trainer = SimulatedTrainer(
            context,
            versions,
            box_index,
            conditions,
            self._server.get_idle_units,
            self._server.take_frames,
        )
        outages = select_outages(conditions.events, "box", "trainer")
        self._outages = sorted(outages, key=lambda outage: outage.start_s)  # those not yet begun
        self._resume_time_s = 0.0  # the agent and the trainer do nothing before this
        self._generator = scenario.create_generator(RandomStream.REPORT_DELAY, box_index)
        link_generator = scenario.create_generator(RandomStream.LINK_RESETS, box_index)
        self._link = SimulatedLink(conditions, link_generator)
        self._polls = PollPlanner(scenario.round_period_s, self._generator.spawn(1)[0].random)
        self._report_planner = ReportPlanner(scenario.round_period_s)
        self._update_bytes = estimate_update_bytes(
            context.model, context.policy.codec.get_update_bits(context.model.trains_scales)
        )
        self._invitations = scenario.create_generator(RandomStream.INVITATIONS, box_index)
        self._announcement, self._thresholds = Announcement(), ThresholdTracker()
        self._interval, self._closed_round = first_interval, first_interval.round
        self._tick = 0
        self._delayed_reports: list[tuple[float, DemandReport]] = []
        self._waiting_labels: list[Label] = []
        self._flush_time_s = 0.0
        self._stored_upload: Upload | None = None
        self._stored_labels = (UsedLabels(), UsedLabels())  # as in its `LabelOutcomes`
        self._counted_round = 0  # the last that counted an update of this box
        # What the interval, and the round, have produced so far.
        self._reports: list[DeliveredReport] = []
        self._announcements: list[DeliveredAnnouncement] = []
        self._oracle_labels: list[tuple[int, int, int]] = []
        self._switches: list[VariantSwitch] = []
        self._requests: list[Requests] = []
        self._up_bytes = self._down_bytes = 0
        self._accepted: tuple[int, Bytes, StoredUpdate] | None = None  # with its round
        self._accepted_time_s = 0.0
        self.accepted_payload: Bytes | None = None  # of the round that was finished last
        first_file = self._server.model_file
        self._start_agent([first_file], first_file, 0.0)

    def play_interval(self, interval: Interval) -> BoxServing:
        if interval.round.round != self._interval.round.round:
            self._closed_round = self._interval.round
        if self.id in interval.counted_box_ids:
            self._counted_round = self._closed_round.round
        self._interval = interval
        self._thresholds.observe_thresholds(interval.guidance.cohort_thresholds)
        if self._thresholds.is_affected(self._announcement):  # stands in for a gateway's push
            self._polls.poll_time_s = min(self._polls.poll_time_s, interval.start_s)
        while True:
            time_s, handle_event = self._find_next_event()
            if time_s >= interval.end_s:
                break
            handle_event(time_s)
        self._serve_until(interval.end_s)
        self._requests.append(requests := self._server.take_requests())
        outcomes = classify_outcomes(requests, self._context.scenario.deadline_ms)
        cells = requests["task_index"].astype(np.intp) * len(Outcome) + outcomes
        cell_count = self._context.model.task_count * len(Outcome)
        counts = np.bincount(cells, minlength=cell_count).reshape(-1, len(Outcome))
        result = BoxServing(
            self._index,
            self._reports,
            counts.tolist(),
            self._oracle_labels,
            self._switches,
            self._announcements,
        )
        self._reports, self._oracle_labels, self._switches, self._announcements = [], [], [], []
        return result

    def finish_round(self) -> BoxTraining:
        current = self._interval.round
        update, times, self.accepted_payload = None, None, None
        if (upload := self._upload) is not None and upload.round == current.round:
            start_s = self._link.find_online_time(self._upload_start_s)
            stall_s = self._link.find_offline_time(max(start_s, current.end_s))
            times = UploadTimes(start_s, self._upload_end_s, stall_s)
            if self._upload_end_s < math.inf:  # the closing rule decides whether that is in time
                self._accept_upload(upload, self._upload_end_s)
        if self._accepted is not None and self._accepted[0] == current.round:
            _, self.accepted_payload, update = self._accepted
            times = times or UploadTimes(self._upload_start_s, self._accepted_time_s, math.inf)
        self._recorder.record_requests(np.concatenate(self._requests))
        self._recorder.record_transfer(
            self._index, current.start_s, self._up_bytes, self._down_bytes
        )
        result = BoxTraining(self._index, update, self._up_bytes, self._down_bytes, times)
        self._requests, self._up_bytes, self._down_bytes = [], 0, 0
        return result

    def list_needed_versions(self) -> list[int]:
        """Return the versions whose weights the box may still read."""
        fetch, pointer = self._fetch, self._models.pointer
        files = (self._server.model_file, fetch and fetch.file, pointer)
        return [item.version for item in files if item is not None]

    def _start_agent(
        self, files: Iterable[ModelFile], installed: ModelFile | None, now_s: float
    ) -> None:
        self._selector = VariantSelector(self._context.model.task_count)
        self._models = models = ModelPlanner(files, installed, self._selector)
        period_s = self._context.scenario.round_period_s
        self._machine = RoundMachine(
            period_s,
            models,
            self._stored_upload,
            used_labels=self._stored_labels[0],
            stored_used_labels=self._stored_labels[1],
            update_bytes=int(self._update_bytes),
            draw_fraction=self._invitations.random,
        )
        self._polls.poll_time_s = now_s
        self._fetch: Fetch | None = None
        self._stable_file: ModelFile | None = None  # is downloaded together with `_fetch`
        self._upload: Upload | None = None
        self._fetch_end_s = self._upload_start_s = self._upload_end_s = math.inf

    def _find_next_event(self) -> tuple[float, Callable[[float], None]]:
        """Of simultaneous events, the first in these lists comes first."""
        agent_events = (
            (self._upload_end_s, self._finish_upload),
            (self._fetch_end_s, self._finish_fetch),
            (self._trainer.wake_time_s, self._run_trainer),
            (self._machine.wake_time_s, self._handle_timer),
            (self._polls.poll_time_s, self._request_directive),
            (self._delayed_reports[0][0] if self._delayed_reports else math.inf, self._send_report),
        )
        time_s, handle_event = min(agent_events, key=lambda event: event[0])
        events = (
            (self._outages[0].start_s if self._outages else math.inf, self._start_outage),
            (self._server.tick_times_s[self._tick], self._run_tick),
            (max(time_s, self._resume_time_s), handle_event),
        )
        return min(events, key=lambda event: event[0])

    def _start_outage(self, now_s: float) -> None:
        outage = self._outages.pop(0)
        self._resume_time_s = max(self._resume_time_s, outage.end_s)
        if isinstance(outage, Crash):
            files, installed = self._models.files, self._models.installed
            if outage.disk != "kept":
                files, installed, self._stored_upload = set(), None, None
            self._trainer.restart(keeps_log=outage.disk == "kept")
            self._start_agent(files, installed, now_s)

    def _serve_until(self, now_s: float) -> None:
        self._server.serve_until(now_s)
        labels = self._server.take_labels()
        self._waiting_labels += labels
        if self._context.policy.central is not None:
            self._oracle_labels += [(item.row, item.task_index, item.label) for item in labels]

    def _run_tick(self, now_s: float) -> None:
        tick, self._tick = self._tick, self._tick + 1
        self._serve_until(now_s)
        if now_s < self._resume_time_s:
            return
        for camera, times_s, frames in self._server.take_samples():
            self._selector.observe_frames(camera, times_s, frames)
        period_s = self._context.scenario.round_period_s
        if is_flush_due(period_s, len(self._waiting_labels), now_s - self._flush_time_s):
            self._flush_state(now_s)
        else:
            self._review_choice(now_s)
        demand = self._server.read_demand(tick, self._selector.alarms.list_tasks())
        if self._report_planner.is_report_due(demand):
            self._report_planner.record_report(demand)
            delay_s = self._conditions.draw_report_delay_s(now_s, self._generator)
            self._delayed_reports.append((now_s + delay_s, demand))
            self._delayed_reports.sort(key=lambda item: item[0])
        elif self._create_announcement().is_urgent(self._announcement):
            self._request_directive(now_s)
        if tick % _TICKS_PER_COMPUTE_SAMPLE == 0:
            sample = ComputeSample(
                time_s=now_s,
                box_index=self._index,
                serving_s=self._server.get_busy_s(tick),
                training_s=self._trainer.training_s,
            )
            self._recorder.record_event(sample)

    def _flush_state(self, now_s: float) -> None:
        labels, self._waiting_labels, self._flush_time_s = self._waiting_labels, [], now_s
        if labels:
            self._selector.request_counts = self._server.get_request_counts()
            self._selector.observe_labels(build_examples(labels, self._context.pools.inputs), now_s)
        self._review_choice(now_s)
        self._trainer.append_labels(labels, now_s)
        log_end_position = self._trainer.get_log_end_position()
        self._machine.observe_labels(self._server.get_label_counts(), log_end_position, now_s)
        job = self._machine.get_job()
        if job and self._selector.needs_unused_labels(job.key.round, job.used_labels, now_s):
            start = job.used_labels.get_first_unused_position()
            rows = describe_unused_labels(self._trainer.read_log(start), job.used_labels)
            self._selector.observe_unused_labels(rows, job.key.round, now_s)
            self._review_choice(now_s)
        if (job := self._machine.get_job()) and self._machine.begin_turn_review(job, now_s):
            log = self._trainer.read_log(job.used_labels.get_first_unused_position())
            trains_scales = self._context.model.trains_scales
            waiting = find_waiting_labels(
                log, job.used_labels, job.focus, trains_scales, self._machine.idle_position
            )
            self._machine.finish_turn_review(job.key, waiting, now_s)
            self._review_choice(now_s)
        self._trainer.accept_job(self._machine.get_job(), now_s)

    def _review_choice(self, now_s: float) -> None:
        self._models.review_choice(now_s)
        self._switches += [
            VariantSwitch(now_s, self._index, switch.variant, switch.reason)
            for switch in self._selector.take_switches()
        ]
        self._server.set_drift(self._selector.has_drift)
        if installed := self._models.installed:
            self._server.swap_models(installed, *self._models.get_stable_cameras(), now_s)
        self._start_fetch(now_s)

    def _send_report(self, now_s: float) -> None:
        _, demand = self._delayed_reports.pop(0)
        if self._link.is_online(now_s):
            self._reports.append(DeliveredReport(now_s, self._index, demand))
        self._request_directive(now_s)

    def _request_directive(self, now_s: float) -> None:
        if not self._link.is_online(now_s):
            self._polls.record_failure(now_s)
            return
        self._up_bytes += REPORT_BYTES // 2
        self._down_bytes += REPORT_BYTES // 2
        self._announce_update(now_s)
        interval, scenario = self._interval, self._context.scenario
        box_count = interval.uploader_count or scenario.box_count
        current = interval.round if now_s >= interval.round.opened_s else self._closed_round
        pointer = self._versions.create_pointer(current.version, self.id)
        directive = Directive(
            current.round,
            current.end_s - now_s,
            compute_pacing_lead_s(scenario.round_period_s, self.id, box_count, self._update_bytes),
            False,
            pointer,
            interval.guidance,
            is_early=current.is_early(scenario.round_period_s),
        )
        directive = self._faults.alter_directive(directive, now_s)
        self._perform_effects(self._machine.accept_directive(directive, now_s), now_s)
        self._polls.record_reply(directive.remaining_s, now_s, self._machine.is_urgent)
        self._flush_state(now_s)

    def _create_announcement(self) -> Announcement:
        round_number = self._machine.get_announced_round(self._trainer.get_log_end_position())
        return Announcement(round_number, self._machine.invitation.candidacy)

    def _announce_update(self, now_s: float) -> None:
        round_number, candidacy = self._announcement = self._create_announcement()
        selector = self._selector
        is_alarmed = bool(selector.alarms.list_tasks())
        entry = create_entry(round_number or 0, candidacy, selector.variant, is_alarmed)
        self._announcements.append(DeliveredAnnouncement(now_s, self._index, candidacy, entry))

    def _run_trainer(self, now_s: float) -> None:
        message = self._trainer.run_next_step(now_s)
        if (heads := self._trainer.take_adapted_heads()) is not None:
            self._server.replace_heads(heads, now_s)
        if isinstance(message, TrialResult):
            self._selector.record_trial(message, now_s)
            self._flush_state(now_s)
        elif message is not None:
            effects = self._machine.accept_checkpoint(self._alter_checkpoint(message, now_s), now_s)
            self._perform_effects(effects, now_s)
            self._flush_state(now_s)

    def _alter_checkpoint(self, checkpoint: Checkpoint, now_s: float) -> Checkpoint:
        header, payload = checkpoint
        return Checkpoint(
            header, self._faults.alter_update(payload, header.key.base_version, now_s)
        )

    def _start_fetch(self, now_s: float) -> None:
        if self._fetch is not None or (fetch := self._models.plan_fetch()) is None:
            return
        pointer = self._models.pointer
        self._stable_file = stable = (
            self._models.find_stable_file(fetch, pointer, now_s) if pointer else None
        )
        missing = {fetch.file, stable or fetch.file} - self._models.files
        byte_count = sum(map(self._count_download_bytes, missing))
        limit_s = self._context.scenario.duration_s
        self._fetch_end_s, received = self._link.transfer_bytes("down", byte_count, now_s, limit_s)
        self._fetch = fetch
        self._down_bytes += received

    def _count_download_bytes(self, file: ModelFile) -> int:
        pointers: dict[int, ModelPointer] = {}
        while isinstance(chain := self._models.find_delta_chain(file, pointers), int):
            pointers[chain] = self._versions.create_pointer(chain, self.id)
        if chain is None:
            return self._context.model.file_bytes
        return sum(self._versions.delta_byte_counts[item] for item in chain.digests)

    def _finish_fetch(self, now_s: float) -> None:
        fetch, self._fetch, self._fetch_end_s = self._fetch, None, math.inf
        if fetch is not None:
            targets = {fetch.file, self._stable_file or fetch.file}
            if targets - self._models.files:
                self._models.remove_obsolete_files(targets)
            self._models.finish_fetch(fetch)
            if self._stable_file is not None:
                self._models.finish_fetch(Fetch(self._stable_file, True))
        self._flush_state(now_s)

    def _handle_timer(self, now_s: float) -> None:
        self._perform_effects(self._machine.handle_timer(now_s), now_s)
        self._flush_state(now_s)

    def _perform_effects(self, effects: list[Effect], now_s: float) -> None:
        """`UploadResult` only changes what a real box reports and logs."""
        for effect in effects:
            match effect:
                case RecoverUpdate(job):
                    checkpoint = self._trainer.recover_update(job)
                    checkpoint = checkpoint and self._alter_checkpoint(checkpoint, now_s)
                    self._perform_effects(
                        self._machine.finish_recovery(job.key, checkpoint, now_s), now_s
                    )
                case QueryUpload(upload):
                    self._up_bytes += STATUS_BYTES // 2
                    self._down_bytes += STATUS_BYTES // 2
                    is_counted = upload.round == self._counted_round
                    status = UploadStatus("counted" if is_counted else "absent", upload.digest)
                    self._perform_effects(self._machine.accept_status(upload, status), now_s)
                case StoreUpdate(key, payload, used_labels):
                    digest = compute_digest(payload)
                    upload = Upload(key.round, self.id, key.base_version, digest, payload)
                    self._stored_upload = upload
                    self._stored_labels = (self._machine.used_labels, used_labels)
                    self._perform_effects(self._machine.finish_store(upload, used_labels), now_s)
                case SendUpload(upload):
                    self._start_upload(upload, max(now_s, self._faults.flood_time_s or 0.0))
                case CancelUpload(upload):
                    is_online = self._link.is_online(now_s)
                    outcome = UploadOutcome.TOO_LATE if is_online else UploadOutcome.UNREACHABLE
                    self._end_upload(upload, outcome, now_s)

    def _start_upload(self, upload: Upload, start_s: float) -> None:
        end_s = self._interval.round.end_s
        self._upload, self._upload_start_s = upload, start_s
        limit_s = end_s + get_wait_limit_s(self._context.scenario.round_period_s)
        # A round waits only for an upload that began before the round's end.
        if self._link.find_online_time(start_s) < end_s:
            self._upload_end_s, sent = self._link.transfer_bytes(
                "up", len(upload.payload), start_s, limit_s
            )
            coordinator_count = self._context.scenario.coordinator_count
            self._up_bytes += sent * (
                1 + self._faults.get_duplicate_count(start_s) * coordinator_count
            )

    def _finish_upload(self, now_s: float) -> None:
        if (upload := self._upload) is not None:
            self._end_upload(upload, self._accept_upload(upload, now_s), now_s)

    def _end_upload(self, upload: Upload, outcome: UploadOutcome, now_s: float) -> None:
        self._upload, self._upload_end_s = None, math.inf
        duration_s = self._link.measure_online_s(self._upload_start_s, now_s)
        effects = self._machine.finish_upload(upload, outcome, duration_s)
        self._perform_effects(effects, now_s)

    def _accept_upload(self, upload: Upload, now_s: float) -> UploadOutcome:
        """Answer a complete transfer as the coordinators would."""
        if self._accepted is None or self._accepted[0] != upload.round:
            current = self._interval.round
            if upload.round != current.round or current.end_s > self._context.scenario.duration_s:
                return UploadOutcome.TOO_LATE
            try:
                summary = inspect_update(self._context.model, upload.payload)
            except InvalidUpdateError:
                return UploadOutcome.REFUSED
            self._accepted = (upload.round, upload.payload, StoredUpdate(upload.digest, summary))
            self._accepted_time_s = now_s
            if now_s <= current.end_s:
                self._recorder.record_receipt(now_s, upload.round, self.id, upload.digest)
        is_same = self._accepted[2].digest == upload.digest
        return UploadOutcome.ACCEPTED if is_same else UploadOutcome.REFUSED
