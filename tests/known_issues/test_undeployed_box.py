"""See journal/bug-undeployed-box-counts-after-a-restore.md."""

import asyncio

from tests.coordinator.api.conftest import replica as replica
from tests.coordinator.api.test_small_fleet_steps import back_up_fleet, decide_single_step
from tests.support.coordinators import restore_replica
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the restore may have lost a report, so the box is assumed to have sent one")
async def test_plain_revoke_of_an_undeployed_box_after_a_restore_resumes_steps(replica, tmp_path):
    await back_up_fleet(replica, tmp_path / "backup.zip", "abc")
    await restore_replica(replica, tmp_path / "backup.zip")
    await asyncio.to_thread(replica.operator.revoke_box, "c")
    assert await decide_single_step(replica) is None
