"""The coordinators as one process: the product's controller, aggregation and validation gate."""

import itertools
import math
from collections.abc import Iterable, Mapping

import numpy as np
from msgspec.structs import replace

from mirabel.cluster.plan import format_box_id
from mirabel.coordinator.node import HEARTBEAT_INTERVAL_S
from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.protocol.commits import create_skip_manifest
from mirabel.coordinator.protocol.records import Head, StoredVersion, VersionDetails
from mirabel.coordinator.protocol.results import compute_next_duration_s, record_result
from mirabel.coordinator.rounds.roster import Roster
from mirabel.harness.data.pools import UNDRIFTED
from mirabel.harness.history.events import TaskWeightSample
from mirabel.harness.simulation.closing import compute_wait_s
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.faults import FAILOVER_S, find_leader_changes
from mirabel.harness.simulation.messages import (
    BoxServing,
    BoxTraining,
    CommittedVersion,
    DeliveredAnnouncement,
    DeliveredReport,
    Interval,
    OpenRound,
    PartialSum,
    StoredUpdate,
)
from mirabel.harness.simulation.metrics import find_period
from mirabel.harness.simulation.oracle import Oracle
from mirabel.learning.aggregation.closing import (
    BaseVersion,
    NewModel,
    RoundCloser,
    RoundPlan,
    RoundResult,
)
from mirabel.learning.datasets.datasets import read_dataset_for_model
from mirabel.learning.exchange.variants import STABLE, VariantTable, needs_small_steps
from mirabel.learning.model.backbone import FloatArray, Weights
from mirabel.learning.policy.early_commits import EarlyCommitRule
from mirabel.learning.variants.lifecycle import record_rejections
from mirabel.scheduling.cohorts import CandidateCounter, compute_thresholds
from mirabel.scheduling.controller import TaskWeightController
from mirabel.scheduling.report_timing import get_tick_interval_s
from mirabel.scheduling.upload_timing import scale_to_period
from mirabel.wire.manifest import Manifest

# A box hears the task weights as they were at the start of the interval.
_TICKS_PER_INTERVAL = 2


class SimulatedCoordinator:
    def __init__(self, context: SimulationContext) -> None:
        self._context = context
        model, policy, assets = context.model, context.policy, context.assets
        content = context.first_model.content
        validation = read_dataset_for_model(assets.validation_file, assets.spec)
        self._closer = RoundCloser(model, policy, validation, thread_count=1)
        blobs = NewBlobs(0)
        first = StoredVersion(version=1, model=blobs.add_blob("model", content))
        self._head = Head(
            sequence=1,
            round=1,
            current=first,
            catalog=blobs.add_blob("catalog", b""),  # nothing reads it
            frozen=False,
            remaining_s=context.scenario.round_period_s,
        )
        self._weights: dict[str, Weights] = {}  # by digest
        self._rejected_versions: dict[str, tuple[int, ...]] = {}
        self._oracle_contents: dict[int, bytes] = {}
        self._unsent_version: CommittedVersion | None = None
        self._unsent_counted_box_ids = frozenset[str]()
        self._commit_version(first, self._closer.create_table(context.read_weights(content)), blobs)
        self._oracle = None if policy.central is None else Oracle(context, policy.central)
        self._roster, self._wait_s = Roster(), 0.0
        self._candidates = CandidateCounter(context.scenario.round_period_s / 4)
        self._leader_changes_s = find_leader_changes(context.scenario)
        self._start_leader((1 / model.task_count,) * model.task_count)
        self._now_s, self._guidance = 0.0, self._controller.advance(0.0)
        self.weight_samples: list[TaskWeightSample] = []
        self.open_round = OpenRound(1, 0.0, context.scenario.round_period_s, 0.0, 1)

    def plan_interval(self) -> Interval:
        """Return the next interval. The round's end cannot move into it."""
        scenario, start_s = self._context.scenario, self._now_s
        period_s = scenario.round_period_s
        tick_count = 1 if self._has_early_commits else _TICKS_PER_INTERVAL
        length_s = tick_count * get_tick_interval_s(period_s)
        round_end_s = min(self.open_round.end_s, scenario.duration_s)
        # Metrics are grouped by period, so no interval spans two.
        end_s = min(start_s + length_s, (find_period(scenario, start_s) + 1) * period_s)
        if is_last := end_s > round_end_s - 1e-6:
            end_s = round_end_s
        version, self._unsent_version = self._unsent_version, None
        box_ids, self._unsent_counted_box_ids = self._unsent_counted_box_ids, frozenset()
        counts = self._candidates.count_candidates(start_s)
        cohort_size = self._context.policy.aggregation.cohort_size
        thresholds = compute_thresholds(counts, cohort_size)
        guidance = replace(self._guidance, cohort_thresholds=thresholds)
        count_max = cohort_size if self._is_round_early() else len(self._roster)
        uploader_count = count_max if thresholds else None
        return Interval(
            self.open_round, start_s, end_s, is_last, guidance, version, box_ids, uploader_count
        )

    def observe_announcements(self, announcements: Iterable[DeliveredAnnouncement]) -> None:
        for item in sorted(announcements, key=lambda item: (item.time_s, item.box_index)):
            box_id = format_box_id(item.box_index)
            self._candidates.observe_candidacy(box_id, item.candidacy, item.time_s)
            self._roster.observe_entry(box_id, item.entry, item.time_s)

    def wait_for_updates(self, boxes: list[BoxTraining]) -> dict[str, StoredUpdate]:
        """Return the updates that have arrived when the open round closes."""
        current, period_s = self.open_round, self._context.scenario.round_period_s
        is_early = self._is_round_early()
        expected = self._roster.list_expected(current.round, is_early)
        by_id = {format_box_id(box.box_index): box for box in boxes}
        times = {key: box.upload_times for key, box in by_id.items() if box.upload_times}
        self._wait_s = compute_wait_s(period_s, current.end_s, is_early, expected, times)
        return {
            key: box.update
            for key, box in by_id.items()
            if box.update and times[key].arrival_s <= current.end_s + self._wait_s
        }

    def run_controller(self, interval: Interval, reports: Iterable[DeliveredReport]) -> None:
        """Deliver the reports of `interval` in order of time."""
        step_count = math.ceil((interval.end_s - interval.start_s) / HEARTBEAT_INTERVAL_S)
        times_s = np.linspace(interval.start_s, interval.end_s, step_count + 1).tolist()
        pending = sorted(reports, key=lambda item: (item.time_s, item.box_index), reverse=True)
        sample_interval_s = scale_to_period(self._context.scenario.round_period_s, 0.1, 0.1, 1.0)
        for previous_s, time_s in itertools.pairwise(times_s):
            while pending and pending[-1].time_s <= time_s:
                item = pending.pop()
                box_id = format_box_id(item.box_index)
                self._controller.observe_report(box_id, item.report, item.time_s)
                has_alarm = bool(item.report.alarm_task_indices)
                self._early_commits.observe_alarm(box_id, has_alarm, item.time_s)
            if any(previous_s < s + FAILOVER_S <= time_s for s in self._leader_changes_s):
                self._start_leader(self._guidance.weights)
            self._guidance = self._controller.advance(time_s)
            if time_s // sample_interval_s > previous_s // sample_interval_s:
                sample = TaskWeightSample(time_s=time_s, weights=self._guidance.weights)
                self.weight_samples.append(sample)
            self._limit_round_end(time_s)
        self._now_s = interval.end_s

    def plan_round(
        self, updates: Mapping[str, StoredUpdate], serving_counts: Mapping[int, int]
    ) -> RoundPlan:
        summaries = {box_id: update.summary for box_id, update in updates.items()}
        base = self._get_base()._replace(
            serving_counts=serving_counts,
            rejected_versions=self._rejected_versions,
        )
        return self._closer.plan_round(base, summaries)

    def close_round(
        self,
        boxes: list[BoxServing],
        updates: Mapping[str, StoredUpdate],
        plan: RoundPlan,
        sums: list[PartialSum],
    ) -> Manifest:
        """Decide the open round, and open the next."""
        closed, context = self.open_round, self._context
        result = self._compute_result(boxes, plan, sums)
        head, blobs = self._head, NewBlobs(closed.round)
        delay_s = self._get_commit_delay_s(closed.end_s)
        task_names, reason = context.model.spec.task_names, result.skip_reason or ""
        digests = {box_id: update.digest for box_id, update in updates.items()}
        skipped = create_skip_manifest(head, task_names, digests, reason, delay_s)
        details = VersionDetails(self._table)
        version, manifest = record_result(head, blobs, details, skipped, digests, result)
        self._unsent_counted_box_ids = frozenset(item.box_id for item in manifest.updates)
        record_rejections(self._rejected_versions, head.current.version, result.rejected)
        self._head = replace(head, round=head.round + 1, task_weights=manifest.task_weights)
        if version is not None:
            self._commit_version(version, result.table, blobs)
        opened_s = closed.end_s + delay_s
        end_s = opened_s + compute_next_duration_s(context.scenario.round_period_s, delay_s)
        self.open_round = OpenRound(
            closed.round + 1, closed.end_s, round(end_s, 6), opened_s, manifest.version
        )
        self._limit_round_end(closed.end_s)
        return manifest

    def _is_round_early(self) -> bool:
        return self.open_round.is_early(self._context.scenario.round_period_s)

    def _get_base(self) -> BaseVersion:
        current = self._head.current
        weights = {key: self._weights[item.model.digest] for key, item in current.models.items()}
        shares_small_steps = needs_small_steps(self._context.scenario.box_count) or None
        return BaseVersion(current.version, self._table, weights, shares_small_steps)

    def _compute_result(
        self, boxes: list[BoxServing], plan: RoundPlan, sums: list[PartialSum]
    ) -> RoundResult:
        if self._oracle is not None:
            is_last_round = self.open_round.end_s >= self._context.scenario.duration_s
            self._oracle_contents = self._oracle.train_models(boxes, is_last_round)
            if not self._oracle_contents:
                return RoundResult(self._table, "no_examples")
            # A delta of one byte makes the oracle's downloads free.
            new_model = NewModel(self._oracle_contents.pop(UNDRIFTED), b"0", STABLE)
            return RoundResult(self._table, models={STABLE: new_model})
        totals: dict[int, FloatArray] = {}
        for partial in sorted(sums, key=lambda partial: partial.shard_index):
            values = np.frombuffer(partial.values, np.float32)
            totals[partial.key] = totals.get(partial.key, np.float32(0)) + values
        return self._closer.finish_round(self._get_base(), plan, totals)

    def _commit_version(self, version: StoredVersion, table: VariantTable, blobs: NewBlobs) -> None:
        items = blobs.contents.items()
        contents = {key.digest: content for key, content in items if key.kind == "model"}
        sizes = {key.digest: len(content) for key, content in items if key.kind == "delta"}
        read_weights = self._context.read_weights
        weights = self._weights | {digest: read_weights(contents[digest]) for digest in contents}
        digests = [item.model.digest for item in version.models.values()]
        self._weights = {digest: weights[digest] for digest in digests}
        self._head, self._table = replace(self._head, current=version), table
        self._unsent_version = CommittedVersion(
            version, table, contents, sizes, self._oracle_contents
        )

    def _get_commit_delay_s(self, end_s: float) -> float:
        close_s = scale_to_period(self._context.scenario.round_period_s, 0.004, 0.05, 0.5)
        commit_s = end_s + self._wait_s + close_s
        for change_s in self._leader_changes_s:
            if change_s < commit_s and end_s < change_s + FAILOVER_S:
                commit_s = max(commit_s, change_s + FAILOVER_S + close_s)
        return commit_s - end_s

    def _limit_round_end(self, now_s: float) -> None:
        if self._has_early_commits:
            now_s = max(now_s, self.open_round.start_s + self._wait_s)
            end_s = self._early_commits.limit_round_end(self.open_round.end_s, now_s)
            self.open_round = replace(self.open_round, end_s=end_s)

    def _start_leader(self, weights: tuple[float, ...]) -> None:
        """Start the soft state afresh, like a replica that takes over just after its restart."""
        scenario, policy = self._context.scenario, self._context.policy
        self._controller = TaskWeightController(
            [task.importance for task in self._context.model.spec.tasks],
            policy.controller,
            weights,
            scenario.deadline_ms / 1000,
        )
        self._early_commits = EarlyCommitRule(policy.early_commits, scenario.round_period_s)
        self._has_early_commits = self._early_commits.follow_model(
            self._context.model.trains_scales
        )
