"""Damage to what earlier releases stored. tests/compatibility has their real, intact files."""

import errno
import struct
from random import Random

import blake3
import msgspec
import pytest

from mirabel.common.files import compute_digest
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.metadata import Entry
from mirabel.coordinator.protocol.old_uploads import MAGIC, RECEIPTS_PREFIX, OldUploadLog
from mirabel.coordinator.protocol.records import Architecture
from mirabel.coordinator.storage.buffers import BLOCK_BYTES
from tests.support.coordinators import run_embedded_replica
from tests.support.protocol_simulation.disk import SimulatedDisk
from tests.support.waiting import wait_until_async

SEGMENT_NAME = "1-0a.segment"


def encode_record(box_id, payload, summary=b""):
    body = msgspec.msgpack.encode([1, box_id, compute_digest(payload), len(payload), summary])
    checksum = blake3.blake3(SEGMENT_NAME.encode() + body).digest(16)
    header = struct.pack("<4s16sI", MAGIC, checksum, len(body)) + body
    return b"".join(bytes(item) + bytes(-len(item) % BLOCK_BYTES) for item in (header, payload))


@pytest.mark.parametrize("is_unreadable", [True, False])
@pytest.mark.parametrize("block_index", range(6))
def test_damaged_block_of_a_segment_loses_only_its_own_upload(block_index, is_unreadable):
    disk, box_ids = SimulatedDisk(Random(0)), ["box-a", "box-b", "box-c"]
    disk.replace_file(SEGMENT_NAME, b"".join(encode_record(key, b"payload") for key in box_ids))
    disk.corrupt_byte(SEGMENT_NAME, block_index * BLOCK_BYTES + 5)

    def read_blocks(name, offset, size):
        if is_unreadable and offset <= block_index * BLOCK_BYTES < offset + size:
            raise OSError(errno.EIO, "Input/output error")
        return SimulatedDisk.read_blocks(disk, name, offset, size)

    disk.read_blocks = read_blocks
    del box_ids[block_index // 2]
    assert [upload.entry.box_id for upload in OldUploadLog(disk).load_uploads()] == box_ids


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_every_old_receipt_is_counted_or_listed(tmp_path, monkeypatch, is_rolled_back):
    read_prefix = SqliteStore.read_prefix

    async def read_with_receipts(store, prefix, *arguments):
        if prefix != RECEIPTS_PREFIX:
            return await read_prefix(store, prefix, *arguments)
        digests = {item.box_id: item.digest[:16] for item in (receipted, lost)}
        return {"receipts/a/0": Entry(msgspec.msgpack.encode([1, 1, [[digests, False, 0]]]), 9)}

    monkeypatch.setattr(SqliteStore, "read_prefix", read_with_receipts)
    async with run_embedded_replica(tmp_path) as replica:
        other, receipted = (replica.create_upload("box-a", seed=seed) for seed in (1, 2))
        lost, aggregator = replica.create_upload("box-b"), ModelAggregator(replica.config)
        await replica.stop()
        (directory := replica.config.data_dir / "uploads").mkdir()
        summary = aggregator.summarize_update(Architecture(), receipted.payload)
        records = [encode_record("box-a", item.payload, summary) for item in (other, receipted)]
        (directory / SEGMENT_NAME).write_bytes(b"".join(records))
        await replica.start()
        if is_rolled_back:
            await replica.send_request("POST", "/v1/admin/rollback/1")
        manifest = await replica.decide_round(1)
        await wait_until_async(lambda: not any(directory.iterdir()))
    listed = [(item.box_id, item.digest) for item in (*manifest.updates, *manifest.rejected)]
    assert listed == [("box-a", receipted.digest), ("box-b", None)]
    assert len(manifest.updates) == (not is_rolled_back)
