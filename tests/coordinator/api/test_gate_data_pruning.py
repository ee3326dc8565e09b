"""Replaced gate data leaves the disk, also while no round is decided."""

import asyncio

import msgspec
import numpy as np

from mirabel.cluster.publishing import replace_gate_data
from mirabel.coordinator.protocol.archive import Archive
from mirabel.coordinator.protocol.head import HeadStore
from mirabel.coordinator.storage.backup import BackupIndex
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.model.examples import LabelledData
from tests.support.waiting import wait_until_async


async def send_gate_data(replica, row_count):
    spec, path = replica.model.spec, replica.layout.directory / "gate.npz"
    inputs = np.zeros((row_count, *spec.input_shape), np.uint8)
    labels = tuple(np.zeros(row_count, np.int64) for _ in spec.tasks)
    write_dataset(path, spec, LabelledData(inputs, labels))
    await asyncio.to_thread(replace_gate_data, replica.operator, path)


async def test_frozen_fleet_keeps_only_the_newest_gate_data(replica):
    await asyncio.to_thread(replica.operator.freeze_fleet)

    async def has_only_current_dataset():
        reply = await asyncio.to_thread(replica.operator.send_with_failover, "GET", "/v1/backup")
        key = msgspec.json.decode(reply, type=BackupIndex).catalog.gate_data
        return [x.name for x in replica.config.data_dir.glob("blobs/*.dataset")] == [key.file_name]

    for row_count in (8, 16, 8, 8):
        await send_gate_data(replica, row_count)
        await wait_until_async(has_only_current_dataset)


async def test_lagging_replica_keeps_a_replaced_dataset_that_is_sent_again(replica, monkeypatch):
    """It prunes for the previous head after it has stored the command's dataset."""
    catch_up, swap_head, archives, heads = Archive.catch_up, HeadStore.swap_head, [], []

    async def skip_catch_up(archive, _):
        archives.append(archive)

    async def catch_up_and_swap(store, revision, head):
        if len(heads) == 2:
            await catch_up(archives[0], heads[-1])
        heads.append(head)
        return await swap_head(store, revision, head)

    async def has_archive():
        return bool(archives)

    monkeypatch.setattr(Archive, "catch_up", skip_catch_up)
    await asyncio.to_thread(replica.operator.freeze_fleet)
    await wait_until_async(has_archive)
    monkeypatch.setattr(HeadStore, "swap_head", catch_up_and_swap)
    for row_count in (8, 16, 8):
        await send_gate_data(replica, row_count)
    keys = [(await archives[0].read_catalog(head)).gate_data for head in heads[1:]]
    names = {path.name for path in replica.config.data_dir.glob("blobs/*.dataset")}
    assert names == {key.file_name for key in keys}
