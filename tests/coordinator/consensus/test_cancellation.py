"""A cancellation ends a task even if it coincides with a cleanup or an event."""

import asyncio

import pytest

from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.consensus.etcd_membership import EtcdMembership
from mirabel.coordinator.consensus.etcd_process import EtcdProcess
from mirabel.coordinator.consensus.progress import ProgressCounter
from tests.support.replicas import create_configs


@pytest.fixture
async def membership(tmp_path):
    with PortReservation() as ports:
        config = create_configs(tmp_path, ports, 3)[0]
        config.data_dir.mkdir()
        progress = ProgressCounter(config.data_dir, tmp_path / "second")
        membership = EtcdMembership(config, config.etcd, config.secret_file.read_bytes(), progress)
        yield membership
        if membership._supervisor is None:  # otherwise the test has stopped it
            await membership.stop()


async def test_database_check_is_cancelled_while_it_kills_its_member(membership, monkeypatch):
    kill = EtcdProcess.kill

    async def cancel_check(_):
        monkeypatch.setattr(EtcdProcess, "kill", kill)
        check.cancel()
        await asyncio.Event().wait()

    monkeypatch.setattr(EtcdProcess, "kill", cancel_check)
    check = asyncio.create_task(membership._trial._run_alone())
    with pytest.raises(asyncio.CancelledError):
        await check


async def test_supervisor_stops_although_an_error_replaces_its_cancellation(membership):
    has_started = asyncio.Event()
    attempt_count = 0

    async def prepare_member():
        nonlocal attempt_count
        attempt_count += 1
        if attempt_count > 1:
            raise asyncio.CancelledError
        has_started.set()
        try:
            await asyncio.Event().wait()
        finally:
            raise OSError("the cleanup failed")

    membership._prepare_member = prepare_member
    starting = asyncio.create_task(membership.start())
    await has_started.wait()
    starting.cancel()
    await membership.stop()
    assert attempt_count == 1


@pytest.mark.parametrize("trigger", ["peer start", "disagreement"])
async def test_monitor_is_cancelled_as_its_event_is_set(membership, trigger):
    agreement = membership._agreement
    event, run_monitor = {
        "peer start": (membership._has_peer_started, membership._monitor_checksums),
        "disagreement": (agreement._has_disagreed, agreement.wait_for_next_check),
    }[trigger]
    monitor = asyncio.create_task(run_monitor())
    await asyncio.sleep(0)
    event.set()
    monitor.cancel()
    await asyncio.wait([monitor], timeout=1)
    assert monitor.cancelled()
