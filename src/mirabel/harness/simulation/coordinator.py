"""The coordinators as one process: the product's controller, aggregation and validation gate."""

import itertools
import math
from collections.abc import Iterable, Mapping

import msgspec
import numpy as np

from mirabel.cluster.plan import format_box_id
from mirabel.common.files import compute_digest
from mirabel.coordinator.node import HEARTBEAT_INTERVAL_S
from mirabel.harness.history.events import TaskWeightSample
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.faults import FAILOVER_S, find_leader_changes
from mirabel.harness.simulation.messages import (
    BoxServing,
    CommittedModel,
    CommittedVersion,
    DeliveredReport,
    Interval,
    OpenRound,
    PartialSum,
    StoredUpdate,
)
from mirabel.harness.simulation.metrics import find_period
from mirabel.harness.simulation.oracle import Oracle
from mirabel.learning.backbone import FloatArray
from mirabel.learning.closing import BaseVersion, NewModel, RoundCloser, RoundPlan, RoundResult
from mirabel.learning.datasets import read_dataset_for_model
from mirabel.learning.early_commits import EarlyCommitRule
from mirabel.learning.variants import STABLE
from mirabel.scheduling.controller import TaskWeightController
from mirabel.scheduling.report_timing import get_tick_interval_s
from mirabel.scheduling.upload_timing import scale_to_period
from mirabel.wire.manifest import CountedUpdate, Manifest, RejectedUpdate, VariantRecord

# A box hears the task weights as they were at the start of the interval.
_TICKS_PER_INTERVAL = 2


class SimulatedCoordinator:
    def __init__(self, context: SimulationContext) -> None:
        self._context = context
        model, policy, assets = context.model, context.policy, context.assets
        content = assets.initial_model_file.read_bytes()
        validation = read_dataset_for_model(assets.validation_file, assets.spec)
        self._closer = RoundCloser(model, policy, validation, thread_count=1)
        self._weights = {STABLE: model.deserialize(content)}  # by variant
        digest = compute_digest(content)
        table = self._closer.create_table(self._weights[STABLE])
        self._version = CommittedVersion(1, table, {STABLE: CommittedModel(digest)})
        self._unsent_contents = {digest: content}
        self._oracle = None if policy.central is None else Oracle(context, policy.central)
        self._leader_changes_s = find_leader_changes(context.scenario)
        self._recorded_weights = (1 / model.task_count,) * model.task_count
        self._start_leader(self._recorded_weights)
        self._now_s, self._guidance = 0.0, self._controller.advance(0.0)
        self.weight_samples: list[TaskWeightSample] = []
        self.open_round = OpenRound(1, 0.0, context.scenario.round_period_s, 0.0, 1)

    def plan_interval(self) -> Interval:
        """Return the next interval. The round's end cannot move into it."""
        scenario, early_commits = self._context.scenario, self._context.policy.early_commits
        start_s, period_s = self._now_s, scenario.round_period_s
        length_s = _TICKS_PER_INTERVAL * get_tick_interval_s(period_s)
        if early_commits.enabled:
            length_s = min(length_s, early_commits.round_fraction * period_s)
        round_end_s = min(self.open_round.end_s, scenario.duration_s)
        # Metrics are grouped by period, so no interval spans two.
        end_s = min(start_s + length_s, (find_period(scenario, start_s) + 1) * period_s)
        if is_last := end_s > round_end_s - 1e-6:
            end_s = round_end_s
        contents, self._unsent_contents = self._unsent_contents, {}
        version = self._version if contents else None
        return Interval(self.open_round, start_s, end_s, is_last, self._guidance, version, contents)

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
            if any(previous_s < s + FAILOVER_S <= time_s for s in self._leader_changes_s):
                self._start_leader(self._guidance.weights)
            self._guidance = self._controller.advance(time_s)
            if time_s // sample_interval_s > previous_s // sample_interval_s:
                sample = TaskWeightSample(time_s=time_s, weights=self._guidance.weights)
                self.weight_samples.append(sample)
            self._early_commits.observe_errors(self._controller.wrong_per_s, time_s)
            self._limit_round_end(time_s)
        self._now_s = interval.end_s

    def plan_round(self, updates: Mapping[str, StoredUpdate]) -> RoundPlan:
        summaries = {box_id: update.summary for box_id, update in updates.items()}
        return self._closer.plan_round(self._get_base(), summaries)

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
        if result.skip_reason is None:
            self._commit_version(result)
            self._recorded_weights = plan.task_weights
        version, table, models = self._version
        delay_s = self._get_commit_delay_s(closed.end_s)
        end_s = round(closed.end_s + context.scenario.round_period_s, 6)
        self.open_round = OpenRound(
            closed.round + 1, closed.end_s, end_s, closed.end_s + delay_s, version
        )
        self._limit_round_end(closed.end_s)
        return Manifest(
            round=closed.round,
            status="committed" if result.skip_reason is None else "skipped",
            reason=result.skip_reason,
            version=version,
            base_version=closed.version,
            model_digest=models[STABLE].digest,
            task_weights=dict(
                zip(context.model.spec.task_names, self._recorded_weights, strict=True)
            ),
            updates=tuple(
                CountedUpdate(box_id, updates[box_id].digest, item.weight, item.variant, item.note)
                for box_id, item in sorted(result.counted.items())
            ),
            rejected=tuple(itertools.starmap(RejectedUpdate, sorted(result.rejected.items()))),
            commit_delay_s=delay_s,
            variants=tuple(
                VariantRecord(
                    variant=item.variant,
                    created_version=item.created_version,
                    model_digest=models[item.variant].digest,
                )
                for item in table.variants
            ),
            gate_accuracies=result.gate_accuracies,
        )

    def _get_base(self) -> BaseVersion:
        return BaseVersion(self._version.version, self._version.table, self._weights)

    def _compute_result(
        self, boxes: list[BoxServing], plan: RoundPlan, sums: list[PartialSum]
    ) -> RoundResult:
        if self._oracle is not None:
            weights = self._oracle.train_model(self._weights[STABLE], boxes)
            if weights is None:
                return RoundResult(self._version.table, "no_examples")
            # The empty delta makes the oracle's downloads free.
            new_model = NewModel(self._context.model.serialize(weights), b"", STABLE)
            return RoundResult(self._version.table, models={STABLE: new_model})
        totals: dict[int, FloatArray] = {}
        for partial in sorted(sums, key=lambda partial: partial.shard_index):
            values = np.frombuffer(partial.values, np.float32)
            totals[partial.variant] = totals.get(partial.variant, np.float32(0)) + values
        return self._closer.finish_round(self._get_base(), plan, totals)

    def _commit_version(self, result: RoundResult) -> None:
        version, _, base_models = self._version
        models = dict(base_models)
        for variant, (content, delta, parent) in result.models.items():
            base_digest = None if delta is None else base_models[parent].digest
            models[variant] = CommittedModel(
                compute_digest(content), base_digest, len(delta or b"")
            )
            self._weights[variant] = self._context.model.deserialize(content)
            self._unsent_contents[models[variant].digest] = content
        for variant in models.keys() - {STABLE, *(item.variant for item in result.table.variants)}:
            del models[variant], self._weights[variant]
        self._version = CommittedVersion(version + 1, result.table, models)

    def _get_commit_delay_s(self, end_s: float) -> float:
        close_s = scale_to_period(self._context.scenario.round_period_s, 0.004, 0.05, 0.5)
        commit_s = end_s + close_s
        for change_s in self._leader_changes_s:
            if change_s < commit_s and end_s < change_s + FAILOVER_S:
                commit_s = change_s + FAILOVER_S + close_s
        return commit_s - end_s

    def _limit_round_end(self, now_s: float) -> None:
        end_s = self._early_commits.limit_round_end(self.open_round.end_s, now_s)
        self.open_round = msgspec.structs.replace(self.open_round, end_s=end_s)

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
