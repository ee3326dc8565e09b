"""Rollouts that serve a bad model, or withdraw a good one."""

import asyncio

import pytest

from benchmarks.rounds.rollouts import Case, simulate_rollout
from mirabel.cluster.backups import write_backup
from tests.coordinator.api.conftest import replica  # noqa: F401
from tests.coordinator.api.test_rollouts import boxes, start_rollout  # noqa: F401
from tests.support.coordinators import restore_replica
from tests.support.known_issues import mark_known_issue


def generate_outcomes(canary, disturbance, box_count=4):
    case = Case(canary, box_count, "dense", disturbance)
    return (simulate_rollout(case, seed) for seed in range(1000, 1030))


@mark_known_issue("the fleet's directory records only the commands that ran with it")
async def test_restore_does_not_revive_a_canary_that_was_withdrawn_with_no_record(
    replica,  # noqa: F811
    boxes,  # noqa: F811
    tmp_path,
):
    await start_rollout(replica, "50%,100%")
    if not await boxes.send_reports():
        pytest.fail("no box is assigned the canary")
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    await asyncio.to_thread(replica.operator.send_with_failover, "POST", "/v1/admin/rollout/abort")
    await restore_replica(replica, tmp_path / "backup.zip")
    assert await boxes.send_reports() == set()


@mark_known_issue("in a fleet of four, one box is the only evidence of the first two stages")
@pytest.mark.parametrize("canary", ["capacity/5", "error+15"])
def test_rollout_on_four_boxes_completes_no_bad_model(canary):
    assert "completed" not in generate_outcomes(canary, "none")


@mark_known_issue("a drift on the only member looks like a worse model")
def test_rollout_on_four_boxes_withdraws_no_equal_model():
    assert {"early", "withdrawn"}.isdisjoint(generate_outcomes("equal", "drift"))
