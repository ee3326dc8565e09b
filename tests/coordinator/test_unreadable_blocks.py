"""A block that the device cannot read counts as damaged, and does not stop the replica."""

import asyncio
import errno
from pathlib import Path

import pytest

from mirabel.coordinator.consensus.membership import Membership
from tests.support.coordinators import run_embedded_replica, run_embedded_replicas
from tests.support.waiting import wait_until_async


@pytest.mark.cluster
@pytest.mark.parametrize("pattern", ["*.wal", "metadata.copy", "progress"])
async def test_replica_with_an_unreadable_metadata_file_rejoins(tmp_path, monkeypatch, pattern):
    second_record_directory, open_path = tmp_path / "records", Path.open

    def open_unless_damaged(path, *arguments, **options):
        if path == damaged_path and path.exists() and path.samefile(tmp_path / "damaged"):
            raise OSError(errno.EIO, "Input/output error")
        return open_path(path, *arguments, **options)

    async with run_embedded_replicas(tmp_path, 3, record_root=second_record_directory) as (
        replica,
        *_,
    ):
        await replica.stop()
        directories = (replica.config.data_dir, replica.config.progress_dir)
        damaged_path = next(path for item in directories for path in item.rglob(pattern))
        (tmp_path / "damaged").hardlink_to(damaged_path)
        monkeypatch.setattr(Path, "open", open_unless_damaged)
        assert await asyncio.gather(replica.start(), return_exceptions=True) == [None]


@pytest.mark.cluster
async def test_copies_that_are_readable_again_start_as_they_are(tmp_path, monkeypatch):
    """Shared storage fails on every replica at once, so no member can be replaced."""
    open_path, failed_paths = Path.open, set()

    def open_unless_copy(path, *arguments, **options):
        if path.suffix == ".copy":
            failed_paths.add(path)
            raise OSError(errno.EIO, "Input/output error")
        return open_path(path, *arguments, **options)

    async def has_failed_everywhere():
        return len(failed_paths) == 2

    async with run_embedded_replicas(tmp_path, 3, record_root=tmp_path / "records") as replicas:
        await asyncio.gather(*(replica.stop() for replica in replicas))
        with monkeypatch.context() as patch:
            patch.setattr(Path, "open", open_unless_copy)
            starts = asyncio.gather(
                *(replica.start() for replica in replicas[:2]), return_exceptions=True
            )
            await wait_until_async(has_failed_everywhere)
        assert await starts == [None, None]


@pytest.mark.cluster
async def test_single_replica_starts_after_one_failed_read_of_its_record(tmp_path, monkeypatch):
    open_path, errors = Path.open, [OSError(errno.EIO, "Input/output error")]

    def open_after_error(path, *arguments, **options):
        if path.name == "progress" and errors:
            raise errors.pop()
        return open_path(path, *arguments, **options)

    async with run_embedded_replica(tmp_path, record_root=tmp_path / "records") as replica:
        await replica.stop()
        monkeypatch.setattr(Path, "open", open_after_error)
        assert await asyncio.gather(replica.start(), return_exceptions=True) == [None]


async def test_single_replica_waits_if_neither_record_is_readable(tmp_path):
    async with run_embedded_replica(tmp_path, record_root=tmp_path / "records") as replica:
        config = replica.config
    for directory in (config.data_dir, config.progress_dir):
        (directory / "progress").write_bytes(b"")  # what `read_if_intact` returns after EIO
    membership = Membership(config)
    await membership.stop()
    assert "trust-disk" in (membership.waiting_reason or "")
