"""A box that has heard of a command starts to serve nothing that the command withdrew."""

import asyncio
import threading
import time

import pytest
from msgspec.structs import replace

from mirabel.box.agent.byte_budget import ByteBudget
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.models import ModelStore
from mirabel.learning.exchange.variants import VariantPointer
from mirabel.wire.client import CoordinatorClient, UnavailableError
from tests.support.waiting import wait_until_async


def add_model(fleet, seed):
    return fleet.add_file(fleet.model.serialize(fleet.model.initialize_weights(seed)))


def publish_bad_model(fleet, is_canary):
    digest = add_model(fleet, 2)
    if is_canary:
        canary = VariantPointer(1, 2, digest, canary=True)
        fleet.add_version(fleet.pointers[0].digest, variants=(canary,), assigned_variant=1)
    else:
        fleet.add_version(digest, command_version=2)
    return digest


async def withdraw_bad_model(box, fleet, is_canary):
    """A later round hides the command's missing delta. Return once the box has heard of it."""
    fields = {} if is_canary else {"command_version": 3}
    fleet.add_version(fleet.pointers[0].digest if is_canary else add_model(fleet, 3), **fields)
    fleet.commit_version(**fields)
    await box.wait_for_requests("/v1/reports", 2)


def list_announced_versions(caplog):
    return [record.version for record in caplog.records if record.msg == "model_announced"]


@pytest.mark.parametrize("is_canary", [False, True])
@pytest.mark.parametrize("link", ["hung", "slow", "cut"])
async def test_download_of_a_withdrawn_model_ends(box, fleet, monkeypatch, caplog, link, is_canary):
    caplog.set_level("INFO")
    await box.boot()
    await box.wait_for_version(1)
    has_begun, may_continue = asyncio.Event(), asyncio.Event()
    download_file = CoordinatorClient.download_file

    async def delay_download(client, path, content, bytes_max):
        is_bad = path.endswith(digest)
        if is_bad:
            content[:] = fleet.files[path][:1000]
            has_begun.set()
        if link == "cut" and not may_continue.is_set():
            raise UnavailableError("the link is down")
        await (asyncio.Event() if is_bad and link == "hung" else may_continue).wait()
        await download_file(client, path, content, bytes_max)

    monkeypatch.setattr(CoordinatorClient, "download_file", delay_download)
    digest = publish_bad_model(fleet, is_canary)
    await wait_until_async(has_begun.is_set)
    await withdraw_bad_model(box, fleet, is_canary)
    may_continue.set()
    await box.wait_for_version(4)
    assert 2 not in list_announced_versions(caplog)


@pytest.mark.parametrize("is_canary", [False, True])
@pytest.mark.parametrize("method", ["write_model", "write_selection"])
async def test_model_that_is_withdrawn_while_it_is_stored_is_not_served(
    box, fleet, monkeypatch, caplog, method, is_canary
):
    caplog.set_level("INFO")
    await box.boot()
    await box.wait_for_version(1)
    has_begun, may_continue, write = (
        threading.Event(),
        threading.Event(),
        getattr(ModelStore, method),
    )

    def delay_write(*arguments):
        has_begun.set()
        may_continue.wait(20)
        return write(*arguments)

    monkeypatch.setattr(ModelStore, method, delay_write)
    publish_bad_model(fleet, is_canary)
    await wait_until_async(has_begun.is_set)
    await withdraw_bad_model(box, fleet, is_canary)
    may_continue.set()
    await box.wait_for_version(4)
    assert 2 not in list_announced_versions(caplog)


async def test_canary_among_the_further_variants_is_served_and_withdrawn(box, fleet):
    """A gateway of 0.5.0 lists every number above 4 there."""
    await box.boot()
    await box.wait_for_version(1)
    canary = VariantPointer(5, 2, add_model(fleet, 2), canary=True)
    fleet.add_version(fleet.pointers[0].digest)
    await box.wait_for_version(2)
    # The box gets its tag after the version's commit.
    fleet.pointers[-1] = replace(fleet.pointers[-1], further_variants=(canary,), assigned_variant=5)
    await box.wait_for_version(2, variant=5)
    await withdraw_bad_model(box, fleet, is_canary=True)
    await box.wait_for_version(4)
    assert box.state.is_withdrawn(2, 5)


@pytest.mark.parametrize("is_canary", [False, True])
async def test_server_is_told_that_an_announced_model_is_withdrawn(box, fleet, is_canary):
    await box.boot()
    publish_bad_model(fleet, is_canary)
    await box.wait_for_version(2, variant=int(is_canary))
    await box.wait_for_requests("/v1/reports", 2)
    assert not box.state.is_withdrawn(2, int(is_canary))
    await withdraw_bad_model(box, fleet, is_canary)
    await box.wait_for_version(4)
    assert box.state.is_withdrawn(2, int(is_canary))
    assert not box.state.is_withdrawn(4, 0)


async def test_canary_that_returns_is_not_held_at_its_announcement(box, fleet, monkeypatch):
    announcements, announce_model = [], SharedState.announce_model

    def record_announcement(state, version, path, variant, *arguments):
        announcements.append((version, variant, state.is_withdrawn(version, variant)))
        announce_model(state, version, path, variant, *arguments)

    await box.boot()
    publish_bad_model(fleet, is_canary=True)
    await box.wait_for_version(2, variant=1)
    monkeypatch.setattr(SharedState, "announce_model", record_announcement)
    tagged = fleet.pointers[-1]
    fleet.pointers[-1] = replace(tagged, variants=(), assigned_variant=None)
    await box.wait_for_version(2, variant=0)
    fleet.pointers[-1] = tagged
    await box.wait_for_version(2, variant=1)
    assert announcements == [(2, 0, False), (2, 1, False)]


async def test_box_that_is_ahead_of_its_budget_follows_only_a_rollback(box, fleet, monkeypatch):
    offset_s = 60 - time.time()  # the start of a month
    box.get_wall_clock_offset_s = lambda: offset_s
    await box.boot(monthly_bytes_max=10**13)  # it has a report's tenth after 54 ms
    await box.wait_for_version(1)
    byte_counts, add_bytes = [10**12], ByteBudget.add_bytes
    monkeypatch.setattr(
        ByteBudget, "add_bytes", lambda x, _: byte_counts and add_bytes(x, byte_counts.pop())
    )
    await wait_until_async(lambda: not byte_counts)
    await box.wait_for_requests("/v1/reports", 2)
    fleet.add_version(add_model(fleet, 2), command_version=2)
    await box.wait_for_requests("/v1/reports", 3)
    assert box.get_version() == 1
    fleet.add_version(add_model(fleet, 3), command_version=3, rollback_version=3)
    await box.wait_for_version(3)
