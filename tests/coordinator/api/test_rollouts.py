"""What each command does during a rollout, on one real replica with emulated boxes."""

import asyncio
import functools
import itertools
import math

import pytest
from msgspec.structs import replace

from mirabel.cluster.backups import write_backup
from mirabel.common.errors import InputError, OperationError
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.rollouts.watch import CanaryWatch
from mirabel.learning.model.quality import Assessment
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import LoadFailure, Report
from tests.coordinator.api.test_publishing import run_command, write_model
from tests.support.coordinators import restore_replica
from tests.support.waiting import wait_until_async


class EmulatedBoxes:
    """Each serves what its last directive assigned, and has 20% errors on the stable model."""

    def __init__(self, replica, box_count=20):
        self._replica, self._sequences = replica, itertools.count(1)
        self._models = {f"box-{index}": (1, 0) for index in range(box_count)}
        self._label_counts = dict.fromkeys(self._models, 0)
        self.canary_error, self.has_labels, self.cannot_load = 0.2, True, False

    async def send_reports(self):
        """Return the boxes that are assigned the canary."""
        sequence, member_ids = next(self._sequences), set()
        for box_id, (version, variant) in self._models.items():
            demand = DemandReport(1, sequence, sequence, (100 * sequence, 0), *[(0, 0)] * 4)
            count = self._label_counts[box_id] = self._label_counts[box_id] + 100 * self.has_labels
            report = Report(box_id, demand, version, 0.0, 0.0, serving_variant=variant)
            wrong_count = round(count * (self.canary_error if variant else 0.2))
            report = replace(report, model_labelled=(count, 0), model_wrong=(wrong_count, 0))
            if variant and self.cannot_load:
                failure = LoadFailure(version, variant, "no <b>memory</b>")
                report = Report(box_id, demand, 1, 0.0, 0.0, load_failure=failure)
            model = (await self._replica.create_client(box_id).send_report(report)).model
            self._models[box_id] = (model.version, model.assigned_variant or 0)
            self._label_counts[box_id] *= self._models[box_id] == (version, variant)
            if model.assigned_variant:
                member_ids.add(box_id)
        return member_ids

    async def wait_for_status(self, condition):
        async def read_status():
            await self.send_reports()
            status = await run_command(self._replica, "status")
            return condition(status) and status

        return await wait_until_async(read_status, 30)


@pytest.fixture
async def boxes(replica):
    boxes = EmulatedBoxes(replica)
    await boxes.wait_for_status(lambda status: status["box_counts_by_version"] == {"1": 20})
    return boxes


async def start_rollout(replica, stages="1%,25%,100%"):
    path = write_model(replica, "next")[1]
    return (await run_command(replica, "publish", path, "--stages", stages))["fleet"]["rollout"]


async def test_operator_advances_through_growing_stages_to_a_promotion(replica, boxes):
    digest = (await start_rollout(replica))["digest"]
    first_ids = await boxes.send_reports()
    outsider_id = min({"box-0", "box-1"} - first_ids)
    for box_id, expected in ((min(first_ids), 200), (outsider_id, 404)):
        assert (await replica.send_request("GET", f"/v1/models/{digest}", box_id, "box"))[
            0
        ] == expected

    state = await run_command(replica, "rollout", "advance")
    second_ids = await boxes.send_reports()
    assert (len(first_ids), len(second_ids), state["model"]["version"]) == (1, 5, 2)
    assert first_ids < second_ids

    state = await run_command(replica, "rollout", "advance")
    assert (state["model"]["digest"], state["rollout"]["state"]) == (digest, "completed")
    assert not await boxes.send_reports()
    for action, message in (("advance", "no rollout is running"), ("abort", "has no canary")):
        with pytest.raises(OperationError, match=message):
            await run_command(replica, "rollout", action)


def refuse_promotions(monkeypatch):
    """Let the gate find the canary worse from now on, as it may after `gate-data` or rounds."""
    assessment, calls = Assessment({}, {}, ["it is clearly worse"]), []

    def compare_model(*arguments):
        calls.append(arguments)
        return assessment

    monkeypatch.setattr(ModelAggregator, "compare_model", compare_model)
    return calls


async def test_last_stage_is_refused_like_a_promotion(replica, boxes, monkeypatch):
    await start_rollout(replica, "25%,100%")
    refuse_promotions(monkeypatch)
    with pytest.raises(OperationError, match="it is clearly worse; run `mirabel promote --force`"):
        await run_command(replica, "rollout", "advance")
    assert len(await boxes.send_reports()) == 5
    assert (await run_command(replica, "promote", "--force"))["version"] == 3


async def test_rollout_that_passed_waits_if_its_promotion_is_refused(replica, boxes, monkeypatch):
    await start_rollout(replica, "25%,100%")
    calls, observe_fleet = refuse_promotions(monkeypatch), CanaryWatch.observe_fleet

    def end_period(watch, fleet, *arguments):
        watch._period_start_s = -math.inf
        observe_fleet(watch, fleet, *arguments)

    monkeypatch.setattr(CanaryWatch, "observe_fleet", end_period)
    await run_command(replica, "resume")
    status = await boxes.wait_for_status(lambda item: "it is clearly worse" in str(item["canary"]))
    assert (status["rollout"]["state"], len(calls)) == ("running", 1)


async def test_withdrawal_of_one_canary_spares_its_successor(replica, boxes):
    await start_rollout(replica)
    await start_rollout(replica)
    send_command = functools.partial(asyncio.to_thread, replica.operator.send_with_failover, "POST")
    with pytest.raises(OperationError, match="no longer the canary"):
        await send_command("/v1/admin/rollout/abort?from=2")
    assert await boxes.send_reports()
    await send_command("/v1/admin/rollout/abort?from=3")
    assert not await boxes.send_reports()


@pytest.mark.parametrize("command", [(), ("rollout", "abort"), ("promote",)])
async def test_rollback_keeps_a_canary_with_a_tag_but_revives_none(replica, boxes, command):
    await run_command(replica, "tag", "box-3", "ring=1")
    await run_command(replica, "publish", write_model(replica, "next")[1], "--canary", "ring=1")
    if command:
        await run_command(replica, *command)
    await run_command(replica, "rollback", 2)
    assert await boxes.send_reports() == (set() if command else {"box-3"})


@pytest.mark.parametrize("command", ["abort", "rollback", "publish", "canary", "promote"])
async def test_command_ends_the_rollout_and_no_rollback_revives_it(replica, boxes, command):
    path = write_model(replica, "other")[1]
    await start_rollout(replica)
    arguments = {
        "abort": ("rollout", "abort"),
        "rollback": ("rollback", 2),
        "publish": ("publish", path),
        "canary": ("publish", path, "--canary", "depot=north"),
        "promote": ("promote",),
    }
    await run_command(replica, *arguments[command])
    rollout = (await run_command(replica, "status"))["rollout"]
    assert rollout["state"] == ("completed" if command == "promote" else "aborted")
    assert not await boxes.send_reports()
    state = await run_command(replica, "rollback", 2)
    assert (state["rollout"], state["model"]["variants"]) == (None, [])


async def test_second_rollout_replaces_the_first_and_outlives_a_restore(replica, boxes, tmp_path):
    await start_rollout(replica, "50%,100%")
    assert (await start_rollout(replica, "10%"))["version"] == 3
    member_ids = await boxes.send_reports()
    with pytest.raises(OperationError, match="`promote` gives every box the model"):
        await run_command(replica, "rollout", "advance")
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    await restore_replica(replica, tmp_path / "backup.zip")
    assert len(member_ids) == 2
    assert await boxes.send_reports() == set()
    await run_command(replica, "rollout", "advance")
    assert await boxes.send_reports() == member_ids


async def test_rollout_withdraws_a_model_that_does_not_load_and_names_the_box(
    replica, boxes, monkeypatch
):
    monkeypatch.setattr("mirabel.coordinator.rollouts.watch.CONFIRMATION_MAX_S", 0.0)
    await start_rollout(replica)
    [box_id], boxes.cannot_load = await boxes.send_reports(), True
    await boxes.send_reports()
    warning = f"boxes cannot load a model: {box_id}. {box_id}, version 2, variant 1: no <b>memory"

    async def has_warning():
        return warning in str((await run_command(replica, "status"))["warnings"])

    await wait_until_async(has_warning)
    status = await boxes.wait_for_status(lambda item: "was withdrawn" in str(item["warnings"]))
    assert status["rollout"]["reason"].startswith("failed loads 100.0%")
    assert (status["fleet"]["model"]["variants"], status["fleet"]["frozen"]) == ([], True)
    await run_command(replica, "rollout", "abort")
    await boxes.wait_for_status(lambda item: "was withdrawn" not in str(item["warnings"]))


async def test_worse_canary_with_a_tag_raises_a_warning_and_stays(replica, boxes):
    await run_command(replica, "tag", "box-3", "ring=1")
    await run_command(replica, "publish", write_model(replica, "next")[1], "--canary", "ring=1")
    boxes.canary_error = 0.68
    warning = "the canary is clearly worse than the stable model in crowding error"
    await boxes.wait_for_status(lambda status: warning in str(status["warnings"]))
    assert b"mirabel_canary_worse 1.0" in (await replica.send_request("GET", "/metrics"))[1]
    assert await boxes.send_reports() == {"box-3"}
    await run_command(replica, "rollout", "abort")
    assert not await boxes.send_reports()


async def test_rollout_is_refused_with_a_tag_or_without_boxes(replica):
    path = write_model(replica, "next")[1]
    with pytest.raises(InputError, match="pass only one"):
        await run_command(replica, "publish", path, "--stages", "5%", "--canary", "ring=1")
    with pytest.raises(OperationError, match="no box reports"):
        await start_rollout(replica)
