"""A change of a credential is recorded for a restore while the replica waits for its peers."""

import asyncio

import pytest

from mirabel.cluster.change_records import ChangeRecords
from mirabel.coordinator.api.revocation_sync import RevocationSync


@pytest.mark.parametrize("action", ["revoke", "enroll"])
async def test_change_is_recorded_while_the_command_waits(replica, monkeypatch, action):
    records, snapshots = ChangeRecords(replica.operator.config_file), {}

    async def wait_for_record(_):
        for _ in range(100):
            snapshots.update(records.read_boxes())
            if snapshots:
                return
            await asyncio.sleep(0.05)

    monkeypatch.setattr(RevocationSync, "wait_for_peers", wait_for_record)
    await asyncio.to_thread(getattr(replica.operator, f"{action}_box"), "a")
    assert snapshots == records.read_boxes()
    assert snapshots["a"].entry.revoked == (action == "revoke")
