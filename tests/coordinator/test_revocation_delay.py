"""No replica accepts a credential once the command that replaced it has returned."""

import asyncio

import pytest

from mirabel.coordinator.fleet import access
from tests.support.coordinators import run_embedded_replicas
from tests.support.waiting import wait_until_async


@pytest.mark.cluster
@pytest.mark.parametrize("is_cut_off", [False, True])
async def test_revoked_credential_is_refused_at_once_on_another_replica(
    tmp_path, monkeypatch, is_cut_off
):
    authenticate, read_changes = (
        access.AccessControl.authenticate,
        access.AccessControl._read_changes,
    )
    controls = set()  # of the replica that the box asks

    async def record_control(control, header, *roles):
        if "box" in roles:
            controls.add(control)
        return await authenticate(control, header, *roles)

    async def fail_read(control):
        if control in controls:
            await asyncio.sleep(0.05)
            control._pending_read = None
            return False
        return await read_changes(control)

    async def is_accepted():
        url = other.config.address.url
        status, _ = await other.send_request("GET", "/v1/versions/1", "box-a", "box", url=url)
        return status == 200

    monkeypatch.setattr(access, "REFRESH_PERIOD_S", 4.0)
    monkeypatch.setattr(access.AccessControl, "authenticate", record_control)
    async with run_embedded_replicas(tmp_path, 3) as (replica, _, other):
        await wait_until_async(is_accepted)
        if is_cut_off:
            monkeypatch.setattr(access.AccessControl, "_read_changes", fail_read)

        async def revoke_box():
            return (await replica.send_request("POST", "/v1/admin/revoke/box-a"))[0] == 204

        await wait_until_async(revoke_box, 60)
        assert not await is_accepted()
