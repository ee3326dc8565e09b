"""The blob store on a real directory."""

import asyncio
import errno
from unittest import mock

import pytest

from mirabel.coordinator.storage.blobs import BlobKey, BlobStore
from mirabel.coordinator.storage.disk import CorruptDataError, DirectoryDisk


async def test_a_blob_is_read_again_after_a_transient_error(tmp_path):
    disk = DirectoryDisk(tmp_path)
    blobs, key = BlobStore(disk), BlobKey.from_content(1, "model", b"weights")
    await blobs.write_blob(key, b"weights")
    error = OSError(errno.EIO, "Input/output error")
    with mock.patch.object(disk, "read_file", side_effect=error), pytest.raises(CorruptDataError):
        await blobs.read_blob(key)
    assert key not in blobs  # so that catch-up rewrites it
    assert await asyncio.gather(blobs.read_blob(key), return_exceptions=True) == [b"weights"]
