"""The coordinators as one process: the product's controller, aggregation and validation gate."""

import itertools
import math
from collections.abc import Iterable, Mapping

import msgspec
import numpy as np

from mirabel.cluster.plan import format_box_id
from mirabel.common.files import compute_digest
from mirabel.harness.history.events import TaskWeightSample
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.faults import FAILOVER_S, find_leader_changes
from mirabel.harness.simulation.messages import (
    BoxServing,
    DeliveredReport,
    GuidanceTimeline,
    Interval,
    OpenRound,
    PartialSum,
    StoredUpdate,
)
from mirabel.harness.simulation.metrics import find_period
from mirabel.harness.simulation.oracle import Oracle
from mirabel.learning.aggregation import Candidate, RoundPlan, Skip, finish_round
from mirabel.learning.datasets import read_dataset_for_model
from mirabel.learning.early_commits import EarlyCommitRule
from mirabel.learning.gate import ValidationGate
from mirabel.scheduling.controller import TaskWeightController
from mirabel.scheduling.upload_timing import scale_to_period
from mirabel.wire.manifest import CountedUpdate, Manifest, RejectedUpdate


class SimulatedCoordinator:
    def __init__(self, context: SimulationContext) -> None:
        self._context = context
        model, policy, assets = context.model, context.policy, context.assets
        self._model_bytes = assets.initial_model_file.read_bytes()
        validation = read_dataset_for_model(assets.validation_file, assets.spec)
        tolerance = policy.aggregation.gate_tolerance
        self._gate = ValidationGate(
            model, model.deserialize(self._model_bytes), validation, tolerance
        )
        self._oracle = None if policy.central is None else Oracle(context, policy.central)
        self._leader_changes_s = find_leader_changes(context.scenario)
        self._recorded_weights = (1 / model.task_count,) * model.task_count
        self._start_leader(self._recorded_weights)
        self.timeline = GuidanceTimeline(
            [0.0], [self._controller.advance(0.0)]
        )  # of the open round
        self.weight_samples: list[TaskWeightSample] = []
        period_s = context.scenario.round_period_s
        self.open_round = OpenRound(1, 0.0, period_s, 0.0, 1, self._model_bytes, None)

    def plan_interval(self) -> Interval:
        """Return the next interval: as long as possible while the round's end cannot enter it."""
        scenario, early_commits = self._context.scenario, self._context.policy.early_commits
        start_s, period_s = self.timeline.times_s[-1], scenario.round_period_s
        end_s = round_end_s = min(self.open_round.end_s, scenario.duration_s)
        if early_commits.enabled:
            # Metrics are grouped by period, so no interval spans two.
            period_end_s = (find_period(scenario, start_s) + 1) * period_s
            end_s = min(end_s, start_s + early_commits.round_fraction * period_s, period_end_s)
        return Interval(self.open_round, start_s, end_s, end_s == round_end_s)

    def run_controller(self, interval: Interval, reports: Iterable[DeliveredReport]) -> None:
        """Deliver the reports of `interval` in order of time, and extend `timeline`."""
        step_s = scale_to_period(self._context.scenario.round_period_s, 0.1, 0.1, 1.0)
        step_count = math.ceil((interval.end_s - interval.start_s) / step_s)
        times_s = np.linspace(interval.start_s, interval.end_s, step_count + 1).tolist()
        pending = sorted(reports, key=lambda item: (item.time_s, item.box_index), reverse=True)
        for previous_s, time_s in itertools.pairwise(times_s):
            while pending and pending[-1].time_s <= time_s:
                item = pending.pop()
                box_id = format_box_id(item.box_index)
                self._controller.observe_report(box_id, item.report, item.time_s)
            if any(previous_s < s + FAILOVER_S <= time_s for s in self._leader_changes_s):
                self._start_leader(self.timeline.guidance[-1].weights)
            guidance = self._controller.advance(time_s)
            self.timeline.times_s.append(time_s)
            self.timeline.guidance.append(guidance)
            self.weight_samples.append(TaskWeightSample(time_s=time_s, weights=guidance.weights))
            self._early_commits.observe_errors(self._controller.wrong_per_s, time_s)
            self._limit_round_end(time_s)

    def close_round(
        self,
        boxes: list[BoxServing],
        updates: Mapping[str, StoredUpdate],
        plan: RoundPlan,
        sums: list[PartialSum],
    ) -> Manifest:
        """Decide the open round, and open the next."""
        closed, context = self.open_round, self._context
        outcome = self._compute_model(boxes, plan, sums)
        delay_s = self._get_commit_delay_s(closed.end_s)
        is_committed = isinstance(outcome, Candidate)
        model_bytes = delta_byte_count = None
        if isinstance(outcome, Candidate):
            self._model_bytes = model_bytes = outcome.model_bytes
            self._recorded_weights = plan.task_weights
            delta_byte_count = None if outcome.delta_bytes is None else len(outcome.delta_bytes)
        end_s = round(closed.end_s + context.scenario.round_period_s, 6)
        version = closed.version + is_committed
        self.open_round = OpenRound(
            closed.round + 1,
            closed.end_s,
            end_s,
            closed.end_s + delay_s,
            version,
            model_bytes,
            delta_byte_count,
        )
        self._limit_round_end(closed.end_s)
        self.timeline = GuidanceTimeline([closed.end_s], self.timeline.guidance[-1:])
        counted = tuple(
            CountedUpdate(box_id, update.digest, plan.backbone_weights[box_id])
            for box_id, update in updates.items()
        )
        rejected = tuple(RejectedUpdate(box_id, "round_skipped") for box_id in updates)
        return Manifest(
            round=closed.round,
            status="committed" if is_committed else "skipped",
            reason=outcome.reason if isinstance(outcome, Skip) else None,
            version=version,
            base_version=closed.version,
            model_digest=compute_digest(self._model_bytes),
            task_weights=dict(
                zip(context.model.spec.task_names, self._recorded_weights, strict=True)
            ),
            updates=counted if is_committed else (),
            rejected=() if is_committed else rejected,
            commit_delay_s=delay_s,
        )

    def _compute_model(
        self, boxes: list[BoxServing], plan: RoundPlan, sums: list[PartialSum]
    ) -> Candidate | Skip:
        model = self._context.model
        base_weights = model.deserialize(self._model_bytes)
        if self._oracle is not None:
            weights = self._oracle.train_model(base_weights, boxes)
            # The empty delta makes the oracle's downloads free.
            return (
                Skip("no_examples") if weights is None else Candidate(model.serialize(weights), b"")
            )
        ordered = sorted(sums, key=lambda partial: partial.shard_index)
        total = np.sum([np.frombuffer(partial.values, np.float32) for partial in ordered], axis=0)
        return finish_round(model, self._context.policy, base_weights, plan, total, self._gate)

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
