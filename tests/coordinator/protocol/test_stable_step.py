"""A replica whose gate is slow. Each pass is counted, and may be held back."""

import asyncio
import threading
from unittest.mock import AsyncMock

import msgspec
import pytest

from mirabel.coordinator import main
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.rounds import Rounds
from mirabel.coordinator.rounds.round_timer import RoundTimer
from mirabel.learning.aggregation.gate import ValidationGate
from mirabel.learning.exchange import updates
from mirabel.learning.exchange.updates import create_random_update, replace_record
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


class SlowGateFleet:
    def __init__(self, replica, node, monkeypatch):
        self.replica, self.node = replica, node
        self.pass_count, self.is_hung, self.hang_duration_s = 0, False, 10.0
        self.is_early = False
        monkeypatch.setattr(Node, "is_round_early", property(lambda _: self.is_early))
        run_pass = ValidationGate._run_pass

        def run_counted_pass(gate, weights):
            self.pass_count += 1
            if self.is_hung:
                (gate.interruption or threading.Event()).wait(self.hang_duration_s)
            return run_pass(gate, weights)

        monkeypatch.setattr(ValidationGate, "_run_pass", run_counted_pass)

    async def send_updates(self, indices, is_old_box=False, **record):
        head = self.node.replica.view.get_head()
        for index in indices:
            payload = replace_record(create_random_update(self.replica.model, index), **record)
            if is_old_box:  # release 0.4.0 has the record's first nine fields
                header, body = updates._split_payload(payload)
                values = msgspec.structs.astuple(header.record)[:9]
                payload = updates._pack_header(values, header.quantized) + body
            fields = (f"box-{index}", head.round, head.current.version, payload)
            upload = self.replica.create_upload(*fields)
            await self.replica.send_upload(upload)

    async def send_drifted_updates(self):
        await self.send_updates([100], drift_scores=(20,) * self.replica.model.task_count)

    async def prepare_step(self):
        """Resume the fleet, and move the round's end into the gate's lead."""
        await asyncio.to_thread(self.replica.operator.resume_fleet)
        view = self.node.replica.view
        view.observe_head(view.get_head(), 100.0)
        self.pass_count = 0
        await wait_until_async(self._has_begun_gate)
        if not self.is_hung:
            [step] = self.node.replica.rounds.stable_steps.values()
            await step.is_gated.wait()
        self.pass_count = 0

    async def _has_begun_gate(self):
        return self.pass_count > 0

    async def close_round(self):
        """Return the number of counted updates by variant, and the reasons by box."""
        round_number = self.node.replica.view.get_head().round
        manifest = await self.replica.end_round(round_number, timeout_s=8)
        variants = [item.variant for item in manifest.updates]
        counts = {variant: variants.count(variant) for variant in variants}
        return counts, {item.box_id: item.reason for item in manifest.rejected}


@pytest.fixture
async def fleet(tmp_path, monkeypatch):
    async def is_measured():
        return get_duration_s(nodes[0].aggregator) > 0

    nodes, get_duration_s = [], ModelAggregator.gate_duration_s.fget
    monkeypatch.setattr(main, "Node", lambda config: nodes.append(Node(config)) or nodes[-1])
    monkeypatch.setattr(ModelAggregator, "gate_duration_s", 160.0)
    async with run_embedded_replica(tmp_path) as replica:
        await wait_until_async(is_measured)
        yield SlowGateFleet(replica, nodes[0], monkeypatch)


@pytest.mark.parametrize("has_drift", [False, True])
async def test_close_runs_no_gate_and_counts_an_update_from_after_the_first(fleet, has_drift):
    async def is_gated_again():
        steps = fleet.node.replica.rounds.stable_steps.values()
        return any(len(step.entries) == 13 and step.is_gated.is_set() for step in steps)

    await fleet.send_updates(range(12))
    await fleet.prepare_step()
    assert fleet.node.guidance.guidance.stable_lead_s == 200
    await fleet.send_updates([12])
    await wait_until_async(is_gated_again)
    fleet.pass_count = 0
    if has_drift:
        await fleet.send_drifted_updates()
    counts, reasons = await fleet.close_round()
    assert (counts[0], len(counts), reasons) == (13, 1 + has_drift, {})
    assert fleet.pass_count == 0


@pytest.mark.parametrize("has_drift", [False, True])
async def test_flood_after_the_gate_began_counts_whole(fleet, has_drift):
    await fleet.send_updates(range(3))
    await fleet.prepare_step()
    await fleet.send_updates(range(3, 12))
    if has_drift:
        await fleet.send_drifted_updates()
    counts, reasons = await fleet.close_round()
    assert (counts[0], len(counts), reasons) == (12, 1 + has_drift, {})


async def test_closer_that_prepared_no_step_counts_the_stable_updates(fleet, monkeypatch):
    await fleet.send_updates(range(3))
    await fleet.send_drifted_updates()
    monkeypatch.setattr(Rounds, "prepare_stable_step", AsyncMock())
    await asyncio.to_thread(fleet.replica.operator.resume_fleet)
    assert await fleet.close_round() == ({0: 3, 1: 1}, {})


async def test_replica_that_is_not_the_closer_prepares_the_step_too(fleet, monkeypatch):
    await fleet.send_updates(range(3))
    with monkeypatch.context() as patch:
        patch.setattr(RoundTimer, "_should_close", lambda _: False)
        await fleet.prepare_step()
    assert (await fleet.close_round(), fleet.pass_count) == (({0: 3}, {}), 0)


async def test_stable_model_trains_beside_a_variant_although_its_gate_outlasts_the_lead(fleet):
    fleet.is_hung, fleet.hang_duration_s = True, 1.5
    await fleet.send_updates(range(3))
    await fleet.prepare_step()
    fleet.is_hung = False
    await fleet.send_drifted_updates()
    assert await fleet.close_round() == ({0: 3, 1: 1}, {})
    assert fleet.pass_count == 0


@pytest.mark.parametrize("is_early", [False, True])
async def test_straggler_of_0_4_0_counts_since_it_keeps_no_labels(fleet, is_early):
    await fleet.send_updates(range(12))
    await fleet.prepare_step()
    fleet.is_early = is_early
    await fleet.send_updates([12], is_old_box=True)
    await fleet.send_drifted_updates()
    assert await fleet.close_round() == ({0: 13, 1: 1}, {})


async def test_timely_update_counts_although_a_slow_gate_has_begun(fleet):
    for _ in range(2):
        await fleet.send_updates(range(12))
        await fleet.prepare_step()
        await fleet.send_updates([12])
        assert await fleet.close_round() == ({0: 13}, {})


@pytest.mark.parametrize("is_early", [False, True])
async def test_close_abandons_a_running_gate_that_lacks_an_update(fleet, is_early):
    fleet.is_hung, fleet.is_early = True, is_early
    await fleet.send_updates(range(3))
    await fleet.prepare_step()
    fleet.is_hung = False
    await fleet.send_updates([3])
    await fleet.send_drifted_updates()
    assert await fleet.close_round() == ({0: 4, 1: 1}, {})


@pytest.mark.parametrize(("pass_duration_s", "expected_count"), [(0.1, 1), (0.9, 0)])
async def test_variant_runs_no_pass_of_a_slow_gate(fleet, pass_duration_s, expected_count):
    await fleet.send_updates(range(100, 103), drift_scores=(20, 0))
    fleet.node.aggregator._closer[1].gate.pass_duration_s, fleet.pass_count = pass_duration_s, 0
    await asyncio.to_thread(fleet.replica.operator.resume_fleet)
    assert (await fleet.close_round(), fleet.pass_count) == (({1: 3}, {}), expected_count)


@pytest.mark.parametrize("late_count", [0, 1])
async def test_early_round_counts_the_stable_updates_although_their_gate_is_slow(fleet, late_count):
    fleet.is_hung, fleet.is_early, fleet.hang_duration_s = True, True, 1.5
    await fleet.send_updates(range(3))
    await fleet.send_drifted_updates()
    await fleet.prepare_step()
    await fleet.send_updates(range(3, 3 + late_count))
    assert await fleet.close_round() == ({0: 3 + late_count, 1: 1}, {})
