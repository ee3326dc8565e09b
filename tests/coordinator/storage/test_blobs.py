"""The blob store on a real directory."""

import asyncio
import errno
from unittest import mock

import pytest

from mirabel.coordinator.storage import blobs as blobs_module
from mirabel.coordinator.storage.blobs import BlobKey, BlobStore
from mirabel.coordinator.storage.disk import CorruptDataError, DirectoryDisk
from tests.support.device_damage import simulate_device_damage


async def test_a_blob_is_read_again_after_a_transient_error(tmp_path):
    disk = DirectoryDisk(tmp_path)
    blobs, key = BlobStore(disk), BlobKey.from_content(1, "model", b"weights")
    await blobs.write_blob(key, b"weights")
    error = OSError(errno.EIO, "Input/output error")
    with mock.patch.object(disk, "read_file", side_effect=error), pytest.raises(CorruptDataError):
        await blobs.read_blob(key)
    assert key not in blobs  # so that catch-up rewrites it
    assert await asyncio.gather(blobs.read_blob(key), return_exceptions=True) == [b"weights"]


async def write_blobs(directory, kind, count):
    contents = {
        BlobKey.from_content(1, kind, b"%d" % index): b"%d" % index for index in range(count)
    }
    blobs = BlobStore(DirectoryDisk(directory))
    for key, content in contents.items():
        await blobs.write_blob(key, content)
    return blobs, contents


async def test_running_replica_finds_damage_in_a_file_that_nobody_reads(tmp_path, monkeypatch):
    blobs, contents = await write_blobs(tmp_path, "model", 3)
    damaged_key, *intact_keys = contents
    with simulate_device_damage(monkeypatch, tmp_path / damaged_key.file_name):
        for _ in contents:
            await blobs.verify_next_blobs()
    assert blobs.list_keys() == intact_keys


async def test_history_is_unproven_until_it_is_read_and_if_damaged_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(blobs_module, "VERIFIED_BYTES_MAX", 2)
    _, contents = await write_blobs(tmp_path, "history", 5)
    for key in contents:
        (tmp_path / key.file_name).write_bytes(b"x")
    blobs = BlobStore(DirectoryDisk(tmp_path))
    blobs.load_files()
    assert (len(blobs.list_keys()), blobs.count_unproven_histories()) == (3, 5)
    await blobs.verify_next_blobs()
    assert (len(blobs.list_keys()), blobs.count_unproven_histories()) == (0, 5)
    for key, content in contents.items():
        await blobs.write_blob(key, content)
    assert blobs.count_unproven_histories() == 0
