"""Rollouts that serve a bad model, or withdraw a good one."""

import asyncio

from benchmarks.rounds.rollouts import Case, simulate_rollout
from mirabel.cluster.backups import write_backup
from mirabel.cluster.withdrawals import find_rollback_target
from mirabel.wire.withdrawals import Withdrawals
from tests.coordinator.api.conftest import replica  # noqa: F401
from tests.coordinator.api.test_publishing import run_command, write_model
from tests.support.coordinators import restore_replica
from tests.support.known_issues import mark_known_issue


def generate_outcomes(canary, disturbance, box_count=4):
    case = Case(canary, box_count, "dense", disturbance)
    return (simulate_rollout(case, seed) for seed in range(1000, 1030))


@mark_known_issue("a drift on the only member looks like a worse model")
def test_rollout_on_four_boxes_withdraws_no_equal_model():
    assert {"early", "withdrawn"}.isdisjoint(generate_outcomes("equal", "drift"))


@mark_known_issue("the dashboard writes to no directory, so no record outlasts the replicas' disks")
async def test_restore_repeats_a_rollback_of_the_dashboard(replica, tmp_path):  # noqa: F811
    await run_command(replica, "publish", write_model(replica, "next")[1])
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    await asyncio.to_thread(replica.operator.send_with_failover, "POST", "/v1/admin/rollback/1")
    # Unlike the command line, this reads the state and records nothing.
    [status] = (await asyncio.to_thread(replica.operator.get_statuses)).values()
    expected = status.fleet.model.digest
    await restore_replica(replica, tmp_path / "backup.zip")
    assert (await asyncio.to_thread(replica.operator.resume_fleet)).model.digest == expected


@mark_known_issue("the head lists only the last 32 rollbacks")
def test_restore_follows_33_rollbacks_that_no_command_saw():
    withdrawals = Withdrawals().add_rollback(3, 1)
    for version in range(4, 36):
        withdrawals = withdrawals.add_rollback(version, 3)
    assert find_rollback_target(dict(withdrawals.rollbacks), saved_version=2) == 1
