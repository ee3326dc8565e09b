"""Boxes expose coordinators that were rolled back."""

import asyncio
import contextlib
import hmac
import shutil

import msgspec
import pytest

from mirabel.box.agent.concurrency import DiskThread
from mirabel.box.agent.witness import WitnessStore
from mirabel.box.shared_state import SharedState
from mirabel.cluster.backups import prepare_restore, write_backup
from mirabel.security.credentials import read_secret
from mirabel.wire.boxes import Report, Witness
from mirabel.wire.client import UnavailableError
from tests.support.coordinators import EmbeddedReplica, run_embedded_replica
from tests.support.waiting import wait_until_async


def create_report(replica, serving_version, **fields):
    demand = SharedState(replica.model).read_demand(1)
    return Report("bus-7", demand, serving_version, 0.0, 0.0, **fields)


async def send_report(replica, store, serving_version):
    """Return whether the box would report again at once."""
    report = store.attach_witness(create_report(replica, serving_version))
    is_due = store.observe_directive(await replica.create_client("bus-7").send_report(report))
    await store.save_witness()
    return is_due


async def get_status(replica):
    return await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])


async def test_signed_version_above_the_head_halts_the_fleet_until_a_restore(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        data_dir, disk = replica.config.data_dir, DiskThread()
        await replica.stop()
        shutil.copytree(data_dir, tmp_path / "old")
        await replica.start()
        await asyncio.to_thread(replica.operator.roll_back, 1)
        assert not await send_report(replica, WitnessStore(tmp_path, disk), 2)
        await replica.stop()
        shutil.rmtree(data_dir)
        (tmp_path / "old").rename(data_dir)
        await replica.start()

        store = WitnessStore(tmp_path, disk)  # the box has rebooted
        assert await send_report(replica, store, 0)
        with pytest.raises(UnavailableError, match="bus-7 proves that version 2"):
            await send_report(replica, store, 0)
        await replica.stop()
        await replica.start(waits_for_health=False)
        await wait_until_async(lambda: is_halted_after_recovery(replica))
        assert (await replica.send_request("GET", "/v1/model"))[0] == 503

        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "fleet.zip")
        await replica.stop()
        shutil.rmtree(data_dir)
        prepare_restore(replica.layout, tmp_path / "fleet.zip", None)
        restored = EmbeddedReplica(tmp_path)
        await restored.start()
        assert not await send_report(restored, store, 2)
        assert (await get_status(restored)).ready
        # The fleet that the backup was taken from has committed a later version.
        claims = f"witness1.{restored.config.fleet.fleet_id}.{10**10}.{'0' * 64}".encode()
        key = read_secret(restored.config.secret_file).split()[0]
        witness = Witness(10**10, "0" * 64, hmac.digest(key, claims, "sha256")[:16].hex())
        with pytest.raises(UnavailableError, match=f"bus-7 proves that version {10**10}"):
            report = create_report(restored, 0, witness=witness)
            await restored.create_client("bus-7").send_report(report)
        await restored.stop()
        await restored.session.close()


async def test_signature_from_a_restore_drill_does_not_halt_the_original_fleet(tmp_path):
    (tmp_path / "fleet").mkdir()
    async with run_embedded_replica(tmp_path / "fleet") as replica:
        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "fleet.zip")
        await replica.stop()
        shutil.copytree(tmp_path / "fleet", tmp_path / "drill")
        drill = EmbeddedReplica(tmp_path / "drill")
        assert drill.config.data_dir.is_relative_to(tmp_path / "drill")
        shutil.rmtree(drill.config.data_dir)
        await drill.session.close()
        version = prepare_restore(drill.layout, tmp_path / "fleet.zip", None)
        drill, store = EmbeddedReplica(tmp_path / "drill"), WitnessStore(tmp_path, DiskThread())
        await drill.start()
        assert not await send_report(drill, store, 0)
        await drill.stop()
        await drill.session.close()

        await replica.start()
        assert await send_report(replica, store, version)
        assert not await send_report(replica, store, version)  # this one presents the signature
        assert (await get_status(replica)).ready


async def is_halted_after_recovery(replica):
    status = await get_status(replica)
    return status.fleet and "the disks are old" in status.waiting_reason


async def test_unsigned_claim_only_names_the_box(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        client = replica.create_client("bus-7")
        directive = await client.send_report(create_report(replica, 0, witness_version=0))
        forged = Witness(10, directive.model.digest, directive.signature)
        report = create_report(replica, 10, witness=forged, witness_version=10)
        assert (await client.send_report(report)).signature is None

        async def get_warnings():
            return (await get_status(replica)).warnings

        assert "without proof: bus-7" in (await wait_until_async(get_warnings))[0]
        status = msgspec.structs.asdict(await get_status(replica))
        assert status["ready"] and status["box_ids_without_record"] == ("bus-7",)


async def test_witness_with_a_damaged_version_is_replaced(tmp_path):
    path = tmp_path / "witness.json"
    async with run_embedded_replica(tmp_path) as replica:
        await send_report(replica, WitnessStore(tmp_path, DiskThread()), 1)
        expected = path.read_bytes()
        path.write_bytes(expected.replace(b"[1,[1,", b"[1,[9,"))
        store = WitnessStore(tmp_path, DiskThread())
        assert await send_report(replica, store, 1)
        assert not await send_report(replica, store, 1)
    assert path.read_bytes() == expected


@pytest.mark.parametrize(("version", "is_halted"), [(2, True), (1000, True), (10**9, False)])
async def test_signature_of_an_earlier_release_halts_unless_it_has_a_restores_version(
    tmp_path, version, is_halted
):
    """A restore drill of 0.2.0 signed the same claims, from the Unix time by default."""
    async with run_embedded_replica(tmp_path) as replica:
        digest = "0" * 64
        claims = f"witness1.{replica.config.fleet.fleet_id}.{version}.{digest}".encode()
        key = read_secret(replica.config.secret_file).split()[0]
        witness = Witness(version, digest, hmac.digest(key, claims, "sha256")[:16].hex())
        with contextlib.suppress(UnavailableError):
            await replica.create_client("bus-7").send_report(
                create_report(replica, 0, witness=witness)
            )
        assert ((await get_status(replica)).waiting_reason is not None) == is_halted
