"""The upload log on a real directory."""

import asyncio
import contextlib
import os
from random import Random

import pytest

from mirabel.common.files import compute_digest
from mirabel.coordinator.storage.buffers import BLOCK_BYTES
from mirabel.coordinator.storage.disk import CorruptDataError, DirectoryDisk
from mirabel.coordinator.storage.segments import UploadEntry, encode_header
from mirabel.coordinator.storage.upload_log import RoundFencedError, UploadLog


def load_log(directory):
    log = UploadLog(DirectoryDisk(directory))
    log.load_files()
    return log


@contextlib.asynccontextmanager
async def run_log(directory):
    log = load_log(directory)
    writer = asyncio.create_task(log.write_groups())
    yield log
    writer.cancel()


def create_entry(box_id, payload, round_number=1):
    return UploadEntry(round_number, box_id, compute_digest(payload), len(payload), b"summary")


async def append_payloads(log, payloads, round_number=1):
    await asyncio.gather(
        *(
            log.append_upload(create_entry(key, item, round_number), item)
            for key, item in payloads.items()
        )
    )


def read_payloads(log):
    return {
        entry.box_id: bytes(
            log.read_upload(log.get_uploads(entry.round, entry.box_id)[entry.digest])
        )
        for entry in log.list_entries()
    }


PAYLOADS = {f"box-{size}": Random(size).randbytes(size) for size in (1, 4095, 4096, 4097, 20_000)}


async def test_concurrent_appends_share_one_fsync_that_precedes_every_acknowledgement(
    tmp_path, monkeypatch
):
    acknowledged_at_fsync = []
    async with run_log(tmp_path) as log:
        monkeypatch.setattr(
            os, "fdatasync", lambda _: acknowledged_at_fsync.append(log.list_entries())
        )
        await append_payloads(log, PAYLOADS)
    assert acknowledged_at_fsync == [[]]
    assert read_payloads(load_log(tmp_path)) == PAYLOADS


async def test_a_fence_waits_for_queued_appends_and_survives_a_restart(tmp_path):
    async with run_log(tmp_path) as log:
        appending = asyncio.create_task(log.append_upload(create_entry("box-a", b"a"), b"a"))
        await asyncio.sleep(0)
        await log.fence_round(1)
        assert read_payloads(log) == {"box-a": b"a"}
        await appending
    async with run_log(tmp_path) as log:
        with pytest.raises(RoundFencedError):
            await append_payloads(log, {"box-b": b"b"})
        await append_payloads(log, {"box-b": b"b"}, round_number=2)


async def test_damage_loses_only_the_records_that_it_touches(tmp_path):
    async with run_log(tmp_path) as log:
        await append_payloads(log, PAYLOADS)
    extents = {
        box_id: range(upload.offset - BLOCK_BYTES, upload.offset + upload.entry.size)
        for box_id in PAYLOADS
        for upload in log.get_uploads(1, box_id).values()
    }
    (path,) = tmp_path.glob("*.segment")
    original = path.read_bytes()
    random = Random(1)
    for _ in range(150):
        start = random.randrange(0, len(original), BLOCK_BYTES) + random.choice([0, 4, 20, 30, 999])
        is_truncated = random.random() < 0.3
        stop = len(original) if is_truncated else start + random.choice([1, 4, BLOCK_BYTES])
        damage = b"" if is_truncated else random.randbytes(stop - start)
        path.write_bytes(original[:start] + damage + original[stop:])

        intact_payloads = read_payloads(load_log(tmp_path))

        assert intact_payloads.items() <= PAYLOADS.items()
        assert all(
            box_id in intact_payloads
            for box_id, extent in extents.items()
            if extent.stop <= start or stop <= extent.start
        )


async def test_a_payload_that_imitates_a_record_is_not_indexed(tmp_path):
    header = encode_header("1-00.segment", create_entry("other-box", b"forged"))
    async with run_log(tmp_path) as log:
        await append_payloads(log, {"box-a": header.ljust(BLOCK_BYTES, b"\0") + b"forged"})
    (path,) = tmp_path.glob("*.segment")
    path.write_bytes(b"torn" + path.read_bytes()[4:])
    assert load_log(tmp_path).list_entries() == []


async def test_corruption_after_the_boot_is_detected_on_reading(tmp_path):
    async with run_log(tmp_path) as log:
        await append_payloads(log, {"box-a": b"intact"})
    (path,) = tmp_path.glob("*.segment")
    path.write_bytes(path.read_bytes().replace(b"intact", b"broken"))
    with pytest.raises(CorruptDataError, match=path.name):
        read_payloads(log)


async def test_a_cancelled_append_is_dropped_unless_another_caller_waits_for_it(tmp_path):
    log = load_log(tmp_path)
    cancelled = asyncio.create_task(append_payloads(log, PAYLOADS))
    repeated = asyncio.create_task(append_payloads(log, {"box-1": PAYLOADS["box-1"]}))
    for _ in range(3):
        await asyncio.sleep(0)
    cancelled.cancel()
    await asyncio.wait([cancelled])
    writer = asyncio.create_task(log.write_groups())
    await repeated
    await log.fence_round(1)
    writer.cancel()
    assert read_payloads(log) == {"box-1": PAYLOADS["box-1"]}
