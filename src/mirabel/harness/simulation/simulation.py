"""Runs a scenario under one policy in virtual time.

The workers play their boxes through an interval of a few seconds, in parallel, and the controller
then consumes the interval's reports. At a round's end the workers also sum their boxes' updates.
"""

import contextlib
import functools
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import numpy as np

from mirabel.cluster.plan import format_coordinator_id
from mirabel.harness.history.events import ManifestObservation
from mirabel.harness.history.requests import Outcome
from mirabel.harness.history.run import create_history
from mirabel.harness.injections import describe_event, describe_scenario
from mirabel.harness.scenario import Scenario
from mirabel.harness.simulation import metrics
from mirabel.harness.simulation.context import SimulationContext, create_context
from mirabel.harness.simulation.coordinator import SimulatedCoordinator
from mirabel.harness.simulation.faults import find_leader_changes
from mirabel.harness.simulation.messages import (
    BoxServing,
    BoxTraining,
    OpenRound,
    PartialSum,
    StoredUpdate,
    VariantSwitch,
)
from mirabel.harness.simulation.processes import Channel, count_available_cores, start_worker
from mirabel.harness.simulation.recording import EventRecorder
from mirabel.harness.simulation.worker import run_worker
from mirabel.learning.policy.policies import Policy
from mirabel.wire.manifest import Manifest

T = TypeVar("T")


def simulate_scenario(
    scenario: Scenario,
    policy: Policy,
    output_directory: Path | None = None,
    worker_count: int | None = None,
    on_round: Callable[[list[BoxServing]], None] = lambda boxes: None,
) -> metrics.Metrics:
    """Simulate, and record a history for `write_results` if `output_directory` is given.

    The outcome does not depend on `worker_count`, which defaults to the number of cores.
    """
    find_leader_changes(scenario)  # rejects a scenario that cannot be simulated before any work
    worker_count = worker_count or count_available_cores()
    context = create_context(scenario, policy, output_directory)
    if output_directory is not None:
        run = describe_scenario(
            scenario, context.model.spec, policy.name, "simulated", context.shard_count
        )
        create_history(output_directory, run)
    worker_count = min(worker_count, context.shard_count)
    with contextlib.ExitStack() as stack:
        channels = []
        for first in range(worker_count):
            shard_indices = range(first, context.shard_count, worker_count)
            target = functools.partial(run_worker, context, shard_indices)
            channels.append(stack.enter_context(start_worker(target)))
        simulation = _Simulation(context, channels)
        while not simulation.is_finished:
            on_round(simulation.run_round())
    simulation.record_events()
    return simulation.compute_metrics()


class _Simulation:
    def __init__(self, context: SimulationContext, channels: list[Channel]) -> None:
        self._context = context
        self._channels = channels
        self._coordinator = SimulatedCoordinator(context)
        self._observations: list[ManifestObservation] = []
        self._rounds: list[metrics.RoundMetrics] = []
        self._period_counts: dict[int, metrics.Counts] = {}
        self._switches: list[VariantSwitch] = []
        self._byte_count = 0
        self.is_finished = False

    def run_round(self) -> list[BoxServing]:
        context, coordinator = self._context, self._coordinator
        boxes = self._serve_round()
        results = self._receive_replies(list[BoxTraining])
        results.sort(key=lambda box: box.box_index)
        self._byte_count += sum(box.up_bytes + box.down_bytes for box in results)
        updates = coordinator.wait_for_updates(results)
        variants = {switch.box_index: switch.variant for switch in self._switches}
        plan = coordinator.plan_round(updates, Counter(variants.values()))
        sums = self._exchange(plan, list[PartialSum])
        closed = coordinator.open_round
        self.is_finished = closed.end_s >= context.scenario.duration_s
        if closed.end_s <= context.scenario.duration_s:
            manifest = coordinator.close_round(boxes, updates, plan, sums)
            self._record_round(closed, manifest, boxes, updates)
        return boxes

    def _serve_round(self) -> list[BoxServing]:
        """Return each box's result for each interval of the open round."""
        served = []
        while True:
            interval = self._coordinator.plan_interval()
            boxes = self._exchange(interval, list[BoxServing])
            boxes.sort(key=lambda box: box.box_index)
            served += boxes
            self._switches += [switch for box in boxes for switch in box.switches]
            period = metrics.find_period(self._context.scenario, interval.start_s)
            counts = np.array([box.outcome_counts for box in boxes])
            self._period_counts[period] = counts + self._period_counts.get(period, 0)
            reports = [report for box in boxes for report in box.reports]
            self._coordinator.run_controller(interval, reports)
            self._coordinator.observe_announcements(x for box in boxes for x in box.announcements)
            if interval.is_last:
                return served

    def _record_round(
        self,
        closed: OpenRound,
        manifest: Manifest,
        boxes: list[BoxServing],
        updates: dict[str, StoredUpdate],
    ) -> None:
        scenario = self._context.scenario
        offered = np.zeros(scenario.box_count, np.int64)
        for box in boxes:
            offered[box.box_index] += sum(map(sum, box.outcome_counts))
        self._rounds.append(
            metrics.compute_round_metrics(scenario, closed, manifest, offered, updates)
        )
        self._observations.append(
            ManifestObservation(
                time_s=closed.end_s + manifest.commit_delay_s,
                replica_id=format_coordinator_id(0),
                manifest=manifest,
            )
        )

    def record_events(self) -> None:
        scenario = self._context.scenario
        injections = [describe_event(scenario, event) for event in scenario.events]
        with contextlib.closing(EventRecorder(self._context.output_directory, "fleet")) as recorder:
            for event in (*injections, *self._observations, *self._coordinator.weight_samples):
                recorder.record_event(event)

    def compute_metrics(self) -> metrics.Metrics:
        scenario, counts = self._context.scenario, np.array(list(self._period_counts.values()))
        task_names = self._context.model.spec.task_names
        return metrics.Metrics(
            metrics.compute_group_rates(scenario, task_names, counts),
            self._rounds,
            int(counts[..., [Outcome.LATE, Outcome.LOST]].sum()),
            metrics.compute_box_refusal_rates(counts),
            self._byte_count / (scenario.box_count * max(len(self._rounds), 1)),
            [(sample.time_s, *sample.weights) for sample in self._coordinator.weight_samples],
            metrics.compute_error_rates(scenario, task_names, counts),
            self._switches,
        )

    def _exchange(self, message: object, reply_type: type[list[T]]) -> list[T]:
        for channel in self._channels:
            channel.send(message)
        return self._receive_replies(reply_type)

    def _receive_replies(self, reply_type: type[list[T]]) -> list[T]:
        return [item for channel in self._channels for item in channel.receive(reply_type)]
