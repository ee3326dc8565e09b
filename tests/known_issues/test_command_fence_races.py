"""A close commits the round that a command has fenced in order to skip it."""

import asyncio
import contextlib

import pytest

from mirabel.coordinator import round_timer
from mirabel.coordinator.protocol import operations
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.cluster


@pytest.fixture
async def replica(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(replica.operator.resume_fleet)
        await replica.send_upload(replica.create_upload("box-a"))
        yield replica


def delay_result_until_close(replica, monkeypatch, owner, name):
    """`owner.name` returns only when round 1 is decided, or after 20 s."""
    function = getattr(owner, name)

    async def call_and_wait(*arguments, **options):
        result = await function(*arguments, **options)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(20):
                while not await asyncio.to_thread(replica.operator.list_manifests, 0):
                    await asyncio.sleep(0.05)
        return result

    monkeypatch.setattr(owner, name, call_and_wait)


async def assert_rollback_skips_open_round(replica):
    status, body = await replica.send_request("POST", "/v1/admin/rollback/1")
    if status != 200:
        pytest.fail(f"the rollback got status {status}, expected 200: {body!r}")
    manifests = await asyncio.to_thread(replica.operator.list_manifests, 0)
    assert [item.box_id for item in manifests[0].updates] == []


@mark_known_issue("a closer of release 0.3.0 takes every fence for an interrupted close")
async def test_rollback_skips_the_open_round_with_a_closer_of_0_3_0(replica, monkeypatch):
    """The patched timer, like that of 0.3.0, does not read the heartbeats' command fence."""
    monkeypatch.setattr(round_timer.RoundTimer, "_get_command_delay_s", lambda *_: 0.0)
    delay_result_until_close(replica, monkeypatch, operations, "collect_inventory")
    await assert_rollback_skips_open_round(replica)
