"""Once a credential's replacement has returned, nothing that the old one began takes effect."""

import asyncio

import msgspec
import pytest

from mirabel.cluster.rotation import rotate_operator_credential
from mirabel.coordinator.api import gateway_routes
from mirabel.coordinator.api.gateway_messages import REPORTS_PATH, VIEW_PATH, Cursor, ViewRequest
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.protocol.commits import Committer
from mirabel.coordinator.protocol.rounds import Rounds
from mirabel.wire.operator import LEASE_BODY_PATH, LEASE_PATH

COMMAND_PATHS = (
    "resume",
    "rollback/1",
    "publish?force=true",
    "small-steps/off",
    "enroll/box-a",
    "revoke/box-a",
    "tag/box-a?tag=depot=north",
    "viewer-credential",
    "cancel/box/box-a",
    f"join-tokens/abc/create?hash={'0' * 64}&uses=1&lifetime_s=60",
)


@pytest.mark.parametrize("path", COMMAND_PATHS)
async def test_write_that_is_delayed_past_the_rotation_fails(replica, monkeypatch, path):
    swap_entries, revisions = SqliteStore.swap_entries, []

    async def rotate_and_swap(store, entries):
        monkeypatch.undo()
        await asyncio.to_thread(rotate_operator_credential, replica.layout)
        revisions.append(await swap_entries(store, entries))
        return revisions[0]

    body = replica.model.serialize(replica.model.initialize_weights(7))
    monkeypatch.setattr(SqliteStore, "swap_entries", rotate_and_swap)
    status, _ = await replica.send_request("POST", f"/v1/admin/{path}", data=body)
    assert (status, revisions) == (401, [None])


async def test_concurrent_commands_on_one_fence_all_succeed(replica, monkeypatch):
    monkeypatch.setattr("mirabel.coordinator.protocol.fences.OPERATOR_FENCE_KEYS", ("fence",))
    paths = [f"/v1/admin/tag/box-{index}?tag=depot=north" for index in range(4)]
    replies = await asyncio.gather(*(replica.send_request("POST", path) for path in paths))
    assert [status for status, _ in replies] == [200] * 4


async def test_operator_cannot_cancel_its_rotation_or_renew_a_lease_after_it(replica):
    assert (await replica.send_request("POST", "/v1/admin/cancel/operator/operator"))[0] == 403
    await asyncio.to_thread(rotate_operator_credential, replica.layout)
    for path in (LEASE_PATH, LEASE_BODY_PATH):
        assert (await replica.send_request("POST", path))[0] == 401


@pytest.mark.parametrize("path", [VIEW_PATH, REPORTS_PATH])
async def test_gateway_that_is_revoked_during_its_body_is_refused(replica, monkeypatch, path):
    read_large_body = gateway_routes.read_large_body

    async def revoke_and_read(*arguments):
        await asyncio.to_thread(replica.operator.revoke_box, "gateway-0")
        return await read_large_body(*arguments)

    monkeypatch.setattr(gateway_routes, "read_large_body", revoke_and_read)
    body = msgspec.msgpack.encode(ViewRequest(process_id="a", cursor=Cursor(), has_lease=False))
    assert (await replica.send_request("POST", path, "gateway-0", "gateway", data=body))[0] == 401


@pytest.mark.parametrize(
    ("enrolled_id", "counted_ids", "expected_close_count"),
    [("box-b", ["box-a"], 2), ("box-c", ["box-a", "box-b"], 1)],
)
async def test_enrollment_during_a_close_removes_only_its_own_update(
    replica, monkeypatch, enrolled_id, counted_ids, expected_close_count
):
    commit_rounds, close_round = Committer.commit_rounds, Rounds.close_round
    enrolled_ids, closes = [enrolled_id], []

    async def commit_after_enrollment(committer, *arguments):
        async def read_guard_and_enroll():
            guard = await arguments[-1]()
            if enrolled_ids:
                await asyncio.to_thread(replica.operator.enroll_box, enrolled_ids.pop())
            return guard

        return await commit_rounds(committer, *arguments[:-1], read_guard_and_enroll)

    monkeypatch.setattr(Committer, "commit_rounds", commit_after_enrollment)
    monkeypatch.setattr(Rounds, "close_round", lambda *x: closes.append(x) or close_round(*x))
    for index, box_id in enumerate(["box-a", "box-b"]):
        await replica.send_upload(replica.create_upload(box_id, seed=index))
    assert [item.box_id for item in (await replica.decide_round(1)).updates] == counted_ids
    assert len(closes) == expected_close_count
