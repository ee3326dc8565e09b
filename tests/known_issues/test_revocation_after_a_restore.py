"""After a restore, the fleet cannot tell which revoked boxes count for the rule of three."""

import asyncio

from mirabel.cluster.backups import write_backup
from tests.coordinator.api.conftest import replica as replica
from tests.coordinator.api.test_inventory import send_report
from tests.support.coordinators import restore_replica
from tests.support.known_issues import mark_known_issue


@mark_known_issue("after the restore, a repeated `enroll` looks like that of a new box")
async def test_revoked_box_of_another_directory_counts_after_a_restore(replica, tmp_path):
    for box_id in "ab":
        await asyncio.to_thread(replica.operator.tag_box, box_id, ["depot=north"])
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    await send_report(replica, "c")
    await replica.send_request("POST", "/v1/admin/revoke/c")
    await restore_replica(replica, tmp_path / "backup.zip")
    await replica.send_request("POST", "/v1/admin/enroll/c")
    await asyncio.to_thread(replica.operator.revoke_box, "c")
    await asyncio.to_thread(replica.operator.resume_fleet)
    number, version = await replica.get_open_round()
    await replica.send_upload(replica.create_upload("a", number, version))
    assert (await replica.decide_round(number)).reason == "too_few_contributors"


@mark_known_issue("the restore may have lost a report, so the box is assumed to have sent one")
async def test_undeployed_box_that_is_revoked_after_a_restore_does_not_count(replica, tmp_path):
    for box_id in "abc":
        await asyncio.to_thread(replica.operator.tag_box, box_id, ["depot=north"])
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    await restore_replica(replica, tmp_path / "backup.zip")
    await asyncio.to_thread(replica.operator.revoke_box, "c")
    await asyncio.to_thread(replica.operator.resume_fleet)
    number, version = await replica.get_open_round()
    await replica.send_upload(replica.create_upload("a", number, version))
    assert (await replica.decide_round(number)).reason is None
