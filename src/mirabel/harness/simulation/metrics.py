"""The figures by which policies are compared, computed without a history."""

from collections import Counter
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.cluster.plan import format_box_id
from mirabel.harness.events import BadUpdate, Drift, Surge, TaskEvent, select_task_indices
from mirabel.harness.history.requests import Outcome
from mirabel.harness.scenario import Scenario
from mirabel.harness.simulation.messages import OpenRound, StoredUpdate, VariantSwitch
from mirabel.wire.manifest import Manifest

Counts = NDArray[np.int64]  # [period, box, task, outcome]


class GroupRates(msgspec.Struct, frozen=True):
    """Shares of offered requests. A round without requests has the rate 0."""

    bad_answer_rate: float
    refusal_rate: float
    round_rates: list[float]  # the bad-answer rate in each round period


class RoundMetrics(msgspec.Struct, frozen=True):
    status: str
    reason: str | None
    update_count: int
    # Of the boxes that surged for at least a tenth of the round; 0 if there were none. Each
    # variant's weights count in proportion to the requests of the boxes that trained it.
    surging_weight_share: float
    surging_request_share: float
    variant_count: int = 0
    end_s: float = 0.0
    commit_delay_s: float = 0.0


class Metrics(msgspec.Struct, frozen=True):
    """`groups` divides the requests:

    fleet           all of them
    hot             a task on the boxes where it ever surges or drifts
    quiet:<task>    such a task on the other boxes
    cold:<task>     a task that neither surges nor drifts

    `error_rates` has the wrong share of the answers in each round period, for these groups:

    drifted           a task on the boxes where it ever drifts
    side:<task>       a task that never drifts, on a box where another does
    undrifted:<task>  a task on the boxes that have no drift and no bad update
    """

    groups: dict[str, GroupRates]
    rounds: list[RoundMetrics]
    missed_count: int  # late and lost requests
    box_refusal_rates: list[float]
    bytes_per_box_per_round: float
    task_weights: list[tuple[float, ...]]  # the time, then each task's weight
    error_rates: dict[str, list[float]] = {}
    switches: list[VariantSwitch] = []

    @property
    def bad_answer_rate(self) -> float:
        return self.groups["fleet"].bad_answer_rate


def find_period(scenario: Scenario, time_s: float) -> int:
    """Return the index of the round period that starts at or contains `time_s`."""
    return int(round(time_s / scenario.round_period_s, 6))


def compute_group_rates(
    scenario: Scenario, task_names: Sequence[str], counts: Counts
) -> dict[str, GroupRates]:
    is_hot = np.zeros(counts.shape[1:3], np.bool_)
    for event in scenario.select_events(TaskEvent):
        tasks = select_task_indices(event.task, task_names)
        is_hot[np.ix_(event.select_boxes(scenario.box_count), tasks)] = True
    masks = {"fleet": np.ones_like(is_hot), "hot": is_hot}
    for index, name in enumerate(task_names):
        kind = "quiet" if is_hot[:, index].any() else "cold"
        masks[f"{kind}:{name}"] = ~is_hot & (np.arange(len(task_names)) == index)
    groups = {}
    for name, mask in masks.items():
        by_round = counts[:, mask].sum(axis=1)
        offered = by_round.sum(axis=1)
        bad = offered - by_round[:, Outcome.CORRECT]
        if total := int(offered.sum()):
            groups[name] = GroupRates(
                int(bad.sum()) / total,
                int(by_round[:, Outcome.REFUSED].sum()) / total,
                (bad / np.maximum(offered, 1)).tolist(),
            )
    groups.setdefault("fleet", GroupRates(0.0, 0.0, [0.0] * len(counts)))
    return groups


def compute_error_rates(
    scenario: Scenario, task_names: Sequence[str], counts: Counts
) -> dict[str, list[float]]:
    is_drifted = np.zeros(counts.shape[1:3], np.bool_)
    for drift in scenario.select_events(Drift):
        tasks = select_task_indices(drift.task, task_names)
        is_drifted[np.ix_(drift.select_boxes(scenario.box_count), tasks)] = True
    has_drift = is_drifted.sum(axis=1, keepdims=True) > 0
    is_undrifted = ~has_drift
    for event in scenario.select_events(BadUpdate):
        is_undrifted[event.select_boxes(scenario.box_count)] = False
    masks = {"drifted": is_drifted}
    for index, name in enumerate(task_names):
        is_task = np.arange(len(task_names)) == index
        masks[f"side:{name}"] = has_drift & ~is_drifted & is_task
        masks[f"undrifted:{name}"] = is_undrifted & is_task
    rates = {}
    for name, mask in masks.items():
        correct, wrong = counts[:, mask].sum(axis=1)[:, [Outcome.CORRECT, Outcome.WRONG]].T
        if correct.any() or wrong.any():
            rates[name] = (wrong / np.maximum(correct + wrong, 1)).tolist()
    return rates


def compute_round_metrics(
    scenario: Scenario,
    closed: OpenRound,
    manifest: Manifest,
    offered: NDArray[np.int64],
    updates: Mapping[str, StoredUpdate],
) -> RoundMetrics:
    """`offered` has the number of requests to each box during the round."""
    start_s, end_s = closed.start_s, closed.end_s
    surging = {
        index
        for surge in scenario.select_events(Surge)
        if min(surge.end_s, end_s) - max(surge.start_s, start_s) >= (end_s - start_s) / 10
        for index in surge.select_boxes(scenario.box_count)
    }
    surging_ids = set(map(format_box_id, surging))
    box_offered = {format_box_id(index): count for index, count in enumerate(offered.tolist())}
    variant_offered = Counter[int]()
    for update in manifest.updates:
        probability = updates[update.box_id].summary.record.invitation_probability
        variant_offered[update.variant] += round(box_offered[update.box_id] / probability)
    surging_weight = sum(
        update.weight * variant_offered[update.variant]
        for update in manifest.updates
        if update.box_id in surging_ids
    )
    return RoundMetrics(
        manifest.status,
        manifest.reason,
        len(manifest.updates),
        surging_weight / max(variant_offered.total(), 1),
        int(offered[list(surging)].sum()) / max(int(offered.sum()), 1),
        len(manifest.variants),
        end_s,
        manifest.commit_delay_s,
    )


def compute_box_refusal_rates(counts: Counts) -> list[float]:
    by_box = counts.sum(axis=(0, 2))
    return list((by_box[:, Outcome.REFUSED] / np.maximum(by_box.sum(axis=1), 1)).tolist())
