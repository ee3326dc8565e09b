"""An operator's command takes effect once, in order and while its client runs, or not at all."""

import asyncio
import contextlib
import json
import threading

import pytest

from mirabel.cluster import operator_client
from mirabel.cluster.enrollment import revoke_and_check_id, tag_known_box
from mirabel.common.errors import InputError, OperationError
from mirabel.coordinator.api import command_leases
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.protocol.rounds import Rounds
from mirabel.coordinator.transport import connections
from mirabel.wire.operator import LEASE_HEADER, LEASE_PATH
from tests.support.commands import invoke_command
from tests.support.waiting import wait_until


async def read_revision(replica, path):
    return int((await replica.send_request("GET", path))[1])


async def read_tags(replica):
    return {box.id: box.tags for box in await asyncio.to_thread(replica.operator.list_boxes)}


async def acquire_lease(replica, path):
    headers = {"Authorization": f"Bearer {replica.issue_credential('operator', 'operator')}"}
    async with replica.session.get(replica.urls[0] + path, headers=headers) as response:
        return {LEASE_HEADER: response.headers.get(LEASE_HEADER, "")}


class CommitBarrier:
    """Holds each rollback before it lists the round's updates."""

    def __init__(self, monkeypatch):
        self.is_reached, self.is_open, self.is_left = (asyncio.Event() for _ in range(3))
        list_updates = Rounds.list_updates

        async def wait_and_collect(*arguments, **options):
            self.is_reached.set()
            try:
                await self.is_open.wait()
            finally:
                self.is_left.set()
            return await list_updates(*arguments, **options)

        monkeypatch.setattr(Rounds, "list_updates", wait_and_collect)

    async def is_cancelled_within(self, timeout_s):
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.is_left.wait(), timeout_s)
        self.is_open.set()
        return self.is_left.is_set()


async def test_delayed_attempt_of_a_tag_keeps_a_later_tag(replica):
    path = "/v1/admin/tag/box-a?tag=group=canary"
    path += f"&revision={await read_revision(replica, path)}&command=7"
    assert [(await replica.send_request("POST", path))[0] for _ in range(2)] == [200, 200]
    await asyncio.to_thread(replica.operator.tag_box, "box-a", ["group=production"])
    assert (await replica.send_request("POST", path))[0] == 409
    assert await read_tags(replica) == {"box-a": {"group": "production"}}


@pytest.mark.parametrize("later_command", ["enroll_box", "tag_box"])
async def test_overtaken_enrollment_changes_no_tag(replica, later_command):
    path = "/v1/admin/enroll/box-a?tag=group=canary"
    path += f"&revision={await read_revision(replica, path)}&command=7"
    await asyncio.to_thread(getattr(replica.operator, later_command), "box-a", ["group=stable"])
    assert (await replica.send_request("POST", path))[0] == 409
    assert await read_tags(replica) == {"box-a": {"group": "stable"}}


async def test_stored_generation_does_not_replay_an_enrollment(replica):
    await asyncio.to_thread(replica.operator.enroll_box, "enrolled")
    await replica.send_request("POST", "/v1/admin/revoke/revoked?revision=0&command=7")
    for box_id in ("provisioned", "enrolled", "revoked"):
        generation = await read_revision(replica, f"/v1/admin/generation/{box_id}")
        for command_id in (generation % 2**40, 7):
            path = f"/v1/admin/enroll/{box_id}?revision=1&command={command_id}"
            assert (await replica.send_request("POST", path))[0] == 409


@pytest.mark.parametrize("replica", [0, 1], indirect=True)
async def test_command_ends_when_its_client_disconnects(replica, monkeypatch):
    barrier = CommitBarrier(monkeypatch)
    request = asyncio.create_task(replica.send_request("POST", "/v1/admin/rollback/1"))
    await barrier.is_reached.wait()
    request.cancel()
    assert await barrier.is_cancelled_within(0.8 * connections.ABANDONED_REQUEST_TIMEOUT_S)
    assert await replica.get_open_round() == (1, 1)


async def test_command_that_arrives_after_its_lease_is_refused(replica, monkeypatch):
    actions = ("resume", "rollback/1", "promote", "viewer-credential", "enroll/a", "revoke/a")
    with monkeypatch.context() as patch:
        patch.setattr(command_leases, "LEASE_DURATION_S", 0.0)
        for action in (*actions, "tag/a?tag=group=canary", "publish", "gate-data"):
            lease = await acquire_lease(replica, f"/v1/admin/{action}")
            for path in (f"/v1/admin/{action}", LEASE_PATH):
                status, body = await replica.send_request("POST", path, headers=lease)
                assert status == 503 and json.loads(body)["code"] == "command_expired"
    lease = await acquire_lease(replica, "/v1/admin/rollback/1")
    await replica.stop()
    await replica.start()
    assert (await replica.send_request("POST", "/v1/admin/rollback/1", headers=lease))[0] == 503
    assert await replica.get_open_round() == (1, 1)
    assert await read_tags(replica) == {}


async def test_running_command_expires_if_its_client_is_silent(replica, monkeypatch):
    barrier, path = CommitBarrier(monkeypatch), "/v1/admin/rollback/1"
    lease = await acquire_lease(replica, path)
    request = asyncio.create_task(replica.send_request("POST", path, headers=lease))
    await barrier.is_reached.wait()
    with monkeypatch.context() as patch:
        patch.setattr(command_leases, "LEASE_DURATION_S", 0.01)
        await replica.send_request("POST", LEASE_PATH, headers=lease)
    assert await barrier.is_cancelled_within(10)
    assert (await request)[0] == 503
    assert await replica.get_open_round() == (1, 1)


async def test_client_renews_the_lease_of_a_long_command(replica, monkeypatch):
    barrier = CommitBarrier(monkeypatch)
    monkeypatch.setattr(operator_client, "_RENEWAL_INTERVAL_S", 0.05)
    for module in (command_leases, operator_client):
        monkeypatch.setattr(module, "LEASE_DURATION_S", 5.0)
    command = asyncio.create_task(asyncio.to_thread(replica.operator.roll_back, 1))
    await barrier.is_reached.wait()
    assert not await barrier.is_cancelled_within(6)
    assert (await command).model.version == 2


async def test_client_leaves_an_attempt_whose_lease_it_cannot_renew(replica, monkeypatch):
    operator, is_finished = replica.operator, threading.Event()

    def hang_request(*_):
        monkeypatch.undo()
        is_finished.wait()

    monkeypatch.setattr(operator, "send_request", hang_request)
    monkeypatch.setattr(command_leases, "LEASE_DURATION_S", 0.0)
    with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as stack:
        stack.callback(is_finished.set)
        patch.setattr(operator_client, "LEASE_DURATION_S", 3.0)
        state = await asyncio.wait_for(asyncio.to_thread(operator.roll_back, 1), 30)
    assert state.model.version == 2


async def test_unknown_id_stays_unknown_after_its_revocation(replica):
    for box_id in ("box-000", "box-000", "coordinator-0"):
        with pytest.raises(OperationError, match="check the id"):
            await asyncio.to_thread(revoke_and_check_id, replica.operator, box_id)
    with pytest.raises(InputError, match="check the id"):
        await asyncio.to_thread(tag_known_box, replica.operator, "box-000", ["depot=north"])
    await asyncio.to_thread(replica.operator.enroll_box, "box-000")
    for _ in range(2):
        await asyncio.to_thread(revoke_and_check_id, replica.operator, "box-000")


async def test_viewer_credential_is_printed_as_json(replica):
    arguments = ("viewer-credential", "--json", "--data-dir", replica.layout.directory)
    output = await asyncio.to_thread(invoke_command, *arguments)
    assert json.loads(output)["credential"].startswith("v1.viewer.")


async def test_late_reply_of_a_write_keeps_a_later_tag_in_the_cache(replica, monkeypatch):
    is_written, may_reply, execute = asyncio.Event(), asyncio.Event(), SqliteStore._execute

    async def delay_first_write(store, operation):
        result = await execute(store, operation)
        if isinstance(result, int) and not is_written.is_set():  # a write returns its revision
            is_written.set()
            await may_reply.wait()
        return result

    monkeypatch.setattr(SqliteStore, "_execute", delay_first_write)
    first = asyncio.create_task(replica.send_request("POST", "/v1/admin/tag/box-a?tag=route=7"))
    await is_written.wait()
    await replica.send_request("POST", "/v1/admin/tag/box-a?tag=depot=north")
    await read_tags(replica)
    may_reply.set()
    await first
    assert await read_tags(replica) == {"box-a": {"route": "7", "depot": "north"}}


async def test_renewals_may_wait_behind_the_body_of_their_command(replica, monkeypatch):
    operator, is_finished, timeouts_s = replica.operator, threading.Event(), []
    barrier, open_reply = CommitBarrier(monkeypatch), operator._open_reply

    def delay_renewal(url, method, path, body=None, timeout_s=None, lease_id=None):
        if path == LEASE_PATH:
            timeouts_s.append(timeout_s)
            is_finished.wait(30)
        return open_reply(url, method, path, body, timeout_s, lease_id)

    monkeypatch.setattr(operator, "_open_reply", delay_renewal)
    monkeypatch.setattr(operator_client, "_RENEWAL_INTERVAL_S", 0.05)
    command = asyncio.create_task(asyncio.to_thread(operator.roll_back, 1))
    with contextlib.ExitStack() as stack:
        stack.callback(is_finished.set)
        stack.callback(barrier.is_open.set)
        await asyncio.to_thread(wait_until, lambda: timeouts_s)
        assert timeouts_s[0] == operator_client.LEASE_DURATION_S
        await asyncio.to_thread(wait_until, lambda: len(timeouts_s) > 1)
        barrier.is_open.set()
        assert (await asyncio.wait_for(command, 20)).model.version == 2
