"""See journal/bug-interrupted-revoke-is-not-recorded.md."""

import asyncio
import contextlib

from mirabel.cluster.backups import write_backup
from mirabel.common.errors import OperationError
from tests.coordinator.api.conftest import replica as replica
from tests.support.coordinators import restore_replica
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a command records only a change that it has read back")
async def test_revocation_whose_command_ends_after_the_write_survives_a_restore(
    replica, tmp_path, monkeypatch
):
    send_with_failover = replica.operator.send_with_failover

    def discard_reply(method, *arguments):
        if method == "POST":
            send_with_failover(method, *arguments)
        raise OperationError("no coordinator succeeded")

    await asyncio.to_thread(replica.operator.tag_box, "a", ["depot=north"])
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    with monkeypatch.context() as patch, contextlib.suppress(OperationError):
        patch.setattr(replica.operator, "send_with_failover", discard_reply)
        await asyncio.to_thread(replica.operator.revoke_box, "a")
    (before,) = await asyncio.to_thread(replica.operator.list_boxes)
    await restore_replica(replica, tmp_path / "backup.zip")
    (after,) = await asyncio.to_thread(replica.operator.list_boxes)
    assert after.state == before.state
