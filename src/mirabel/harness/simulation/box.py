"""A simulated box's agent: downloads, reports, the training schedule and the upload."""

import bisect
import math

import numpy as np

from mirabel.box.agent.downloader import DELTA_COUNT_MAX
from mirabel.box.agent.reporter import REPORT_BYTES
from mirabel.cluster.plan import format_box_id
from mirabel.common.files import compute_digest
from mirabel.coordinator.guidance import compute_pacing_lead_s
from mirabel.harness.conditions import BoxConditions
from mirabel.harness.events import Crash
from mirabel.harness.history.events import ComputeSample
from mirabel.harness.history.requests import Outcome, classify_outcomes
from mirabel.harness.scenario import RandomStream
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.faults import SimulatedLink, select_outages
from mirabel.harness.simulation.messages import (
    BoxServing,
    BoxTraining,
    DeliveredReport,
    GuidanceTimeline,
    Interval,
    OpenRound,
    StoredUpdate,
)
from mirabel.harness.simulation.recording import ShardRecorder
from mirabel.harness.simulation.server import (
    Labels,
    ServedWindow,
    SimulatedServer,
    concatenate_labels,
)
from mirabel.harness.simulation.serving import read_trace
from mirabel.harness.simulation.trainer import SimulatedTrainer
from mirabel.harness.simulation.versions import VersionCache
from mirabel.learning.updates import InvalidUpdateError, inspect_update, scale_update
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.report_timing import ReportPlanner, get_poll_delay_s
from mirabel.scheduling.upload_timing import UploadPlanner, UploadSchedule

_UPLOAD_GRACE_S = 2.0
_TICKS_PER_COMPUTE_SAMPLE = 3
_TAMPERING_FACTORS = {"nan": math.nan, "scaled": 1000.0}
_DUPLICATES_PER_COORDINATOR = 3


class SimulatedBox:
    """Each round calls `serve_interval`, then `train_round` once the controller has run."""

    def __init__(
        self,
        context: SimulationContext,
        versions: VersionCache,
        recorder: ShardRecorder,
        box_index: int,
        update_byte_count: int,
    ) -> None:
        scenario = context.scenario
        self._context = context
        self._versions = versions
        self._recorder = recorder
        self.index = box_index
        self.id = format_box_id(box_index)
        self._conditions = conditions = BoxConditions(scenario, box_index)
        self._trace = trace = read_trace(context.trace_directory, box_index)
        self.server = SimulatedServer(context, versions, box_index, trace)
        self._trainer = SimulatedTrainer(context, box_index, conditions, trace)
        self._outages = select_outages(conditions.events, "box", "trainer")
        self._generator = scenario.create_generator(RandomStream.REPORT_DELAY, box_index)
        link_generator = scenario.create_generator(RandomStream.LINK_RESETS, box_index)
        self._link = SimulatedLink(conditions, link_generator)
        self._poll_generator = self._generator.spawn(1)[0]
        self._report_planner = ReportPlanner(scenario.round_period_s)
        self._upload_planner = UploadPlanner(scenario.round_period_s)
        self._delayed_reports: list[DeliveredReport] = []
        self._contact_times_s: list[float] = []  # in this round; each brings new guidance
        self._update_byte_count = update_byte_count
        self._labels: list[Labels] = []  # in this round
        self._ticks: list[int] = []
        self._ready_s = math.inf  # when the box has this round's base
        self._up_bytes = self._down_bytes = 0
        self.sent_update: bytes | None = None  # the last round's, if it got a receipt

    def serve_interval(self, interval: Interval) -> BoxServing:
        current, scenario = interval.round, self._context.scenario
        if interval.start_s == current.start_s:
            self._up_bytes = self._down_bytes = 0
            self._ready_s = self._download_model(current)
            self._contact_times_s = [self._ready_s]
        swap_s = self._ready_s if self._ready_s < current.end_s else math.inf
        window = self.server.serve_window(interval.start_s, interval.end_s, swap_s, current.version)
        self._recorder.record_requests(window.requests)
        self._labels.append(window.labels)
        self._ticks += window.ticks
        outcomes = classify_outcomes(window.requests, scenario.deadline_ms)
        cells = window.requests["task_index"].astype(np.intp) * len(Outcome) + outcomes
        cell_count = self._context.model.task_count * len(Outcome)
        counts = np.bincount(cells, minlength=cell_count).reshape(-1, len(Outcome))
        labels = []
        if self._context.policy.central is not None:
            columns = (window.labels.rows, window.labels.task_indices, window.labels.labels)
            labels = np.column_stack(columns).tolist()
        reports = self._send_reports(window, interval.end_s)
        return BoxServing(self.index, reports, counts.tolist(), labels)

    def train_round(self, current: OpenRound, timeline: GuidanceTimeline) -> BoxTraining:
        labels, self._labels = concatenate_labels(self._labels), []
        flood_lead_s = self._conditions.get_flood_lead_s(current.round, current.end_s)
        schedule = self._plan_upload(flood_lead_s)
        stop_s = current.end_s - schedule.stop_lead_s
        has_result, label_count = self._train_until_end(current, labels, timeline, stop_s)
        self.sent_update, update = None, None
        if has_result and current.end_s <= self._context.scenario.duration_s:
            payload = self._trainer.learner.build_update(compress=flood_lead_s is None)
            lead_s = schedule.stop_lead_s if flood_lead_s is None else flood_lead_s
            if payload is not None:
                update = self._upload_update(current, payload, current.end_s - lead_s)
        self._add_labels(labels, label_count, current.end_s)
        self._recorder.record_transfer(
            self.index, current.start_s, self._up_bytes, self._down_bytes
        )
        return BoxTraining(self.index, update, self._up_bytes, self._down_bytes)

    def _download_model(self, current: OpenRound) -> float:
        """Return when the box holds the round's base, or infinity if not within the round."""
        context = self._context
        delay_s = get_poll_delay_s(context.scenario.round_period_s, self._poll_generator.random())
        poll_s = current.start_s + delay_s
        if poll_s < current.opened_s:
            poll_s = current.opened_s + delay_s
        end_s = min(current.end_s, context.scenario.duration_s)
        missing_versions = range(self.server.version + 1, current.version + 1)
        deltas = [self._versions.delta_byte_counts[version] for version in missing_versions]
        byte_count = sum(count or 0 for count in deltas)
        if None in deltas or len(deltas) > DELTA_COUNT_MAX:
            byte_count = context.model.file_bytes
        ready_s, received = self._link.transfer_bytes("down", byte_count, poll_s, end_s)
        self._down_bytes += received
        return ready_s

    def _send_reports(self, window: ServedWindow, end_s: float) -> list[DeliveredReport]:
        reports = self._delayed_reports
        for tick, counters in zip(window.ticks, window.counters.tolist(), strict=True):
            time_s = float(self._trace.tick_times_s[tick])
            offered, refused, labelled, wrong = map(tuple, counters)
            backlog = tuple(self._trace.backlogs[tick].tolist())
            report = DemandReport(0, tick, time_s, offered, refused, labelled, wrong, backlog)
            if self._report_planner.is_report_due(report):
                self._report_planner.record_report(report)
                time_s += self._conditions.draw_report_delay_s(time_s, self._generator)
                if self._link.is_online(time_s):
                    reports.append(DeliveredReport(time_s, self.index, report))
        self._delayed_reports = [report for report in reports if report.time_s >= end_s]
        reports = [report for report in reports if report.time_s < end_s]
        self._contact_times_s = sorted(self._contact_times_s + [item.time_s for item in reports])
        self._up_bytes += len(reports) * REPORT_BYTES // 2
        self._down_bytes += len(reports) * REPORT_BYTES // 2
        return reports

    def _plan_upload(self, flood_lead_s: float | None) -> UploadSchedule:
        scenario = self._context.scenario
        byte_count = self._update_byte_count
        if flood_lead_s is not None:
            byte_count = self._context.model.file_bytes
        lead_s = compute_pacing_lead_s(
            scenario.round_period_s, self.id, scenario.box_count, byte_count
        )
        return self._upload_planner.plan_upload(max(lead_s, flood_lead_s or 0.0), byte_count)

    def _train_until_end(
        self, current: OpenRound, labels: Labels, timeline: GuidanceTimeline, stop_s: float
    ) -> tuple[bool, int]:
        """Return whether the trainer has a result at `stop_s`, and how many labels it was given."""
        trainer = self._trainer
        end_s = min(current.end_s, self._context.scenario.duration_s)
        ticks = {float(self._trace.tick_times_s[tick]): tick for tick in self._ticks}
        self._ticks = []
        has_started = has_result = False
        label_count = 0
        for time_s in sorted({*ticks, min(self._ready_s, end_s), min(stop_s, end_s), end_s}):
            if outages := [outage for outage in self._outages if outage.is_active(time_s)]:
                trainer.skip_to(time_s)
                crashes = [outage for outage in outages if isinstance(outage, Crash)]
                has_started &= not crashes
                if any(crash.disk != "kept" for crash in crashes):
                    trainer.reset_learner()
                continue
            if has_started:
                trainer.advance(time_s)
            elif self._ready_s <= time_s < stop_s:
                weights = self._versions.weights[current.version]
                trainer.start_round(weights, current.version, time_s, stop_s)
                has_started = True
            has_result |= has_started and time_s == stop_s
            if contact_count := bisect.bisect(self._contact_times_s, time_s):
                index = bisect.bisect(timeline.times_s, self._contact_times_s[contact_count - 1])
                trainer.learner.set_guidance(timeline.guidance[index - 1])
            # Labels that arrive after the stop must not count toward the update.
            if time_s < stop_s:
                label_count = self._add_labels(labels, label_count, time_s)
            if time_s in ticks and ticks[time_s] % _TICKS_PER_COMPUTE_SAMPLE == 0:
                self._record_compute(time_s, ticks[time_s])
        return has_result, label_count

    def _add_labels(self, labels: Labels, first: int, now_s: float) -> int:
        stop = int(labels.time_s.searchsorted(now_s))
        if stop > first and self._context.policy.training.enabled:
            examples = labels.select_rows(slice(first, stop)).build_examples(
                self._context.pools.inputs
            )
            self._trainer.learner.add_examples(examples, now_s)
        return stop

    def _record_compute(self, time_s: float, tick: int) -> None:
        sample = ComputeSample(
            time_s=time_s,
            box_index=self.index,
            serving_s=float(self._trace.busy_s[tick]),
            training_s=self._trainer.training_s,
        )
        self._recorder.record_event(sample)

    def _upload_update(
        self, current: OpenRound, payload: bytes, send_s: float
    ) -> StoredUpdate | None:
        context = self._context
        self._update_byte_count = len(payload)
        mode = self._conditions.get_bad_update_mode(send_s)
        if mode in _TAMPERING_FACTORS:
            payload = scale_update(context.model, payload, _TAMPERING_FACTORS[mode])
        limit_s = current.end_s + _UPLOAD_GRACE_S
        if self._link.find_online_time(send_s) >= current.end_s:
            return None
        end_s, sent = self._link.transfer_bytes("up", len(payload), send_s, limit_s)
        self._up_bytes += sent
        duration_s = min(end_s, limit_s) - send_s
        self._upload_planner.record_upload(len(payload), duration_s, completed=end_s <= limit_s)
        if end_s > limit_s:
            return None
        if mode == "duplicate":
            self._up_bytes += (
                sent * _DUPLICATES_PER_COORDINATOR * context.scenario.coordinator_count
            )
        try:
            update = StoredUpdate(compute_digest(payload), inspect_update(context.model, payload))
        except InvalidUpdateError:
            return None
        self._recorder.record_receipt(end_s, current.round, self.id, update.digest)
        self.sent_update = payload
        return update
