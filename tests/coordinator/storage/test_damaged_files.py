"""One damaged file or inode does not keep a replica from starting."""

import os

import pytest

from mirabel.common.errors import OperationError
from mirabel.common.files import RAISED_DIRECTORY_FORMAT
from mirabel.coordinator.consensus.progress import ProgressCounter
from mirabel.coordinator.storage.blobs import BlobKey, BlobStore
from mirabel.coordinator.storage.data_directory import FORMAT_VERSION, open_replica_directory
from mirabel.coordinator.storage.disk import DirectoryDisk, clear_path
from mirabel.coordinator.storage.spool import UploadSpool
from tests.support.device_damage import damage_inode

FORMAT = b"mirabel-coordinator 4\n"


@pytest.fixture
def data_dir(tmp_path):
    (tmp_path / "FORMAT").write_bytes(FORMAT)
    (tmp_path / "metadata.copy").touch()
    return tmp_path


@pytest.mark.parametrize("content", [b"mir`bel-coordinator 4\n", FORMAT[:-1] + b"\x8a", b""])
def test_damaged_format_file_is_rewritten(data_dir, content):
    (data_dir / "FORMAT").write_bytes(content)
    os.close(open_replica_directory(data_dir))
    assert (data_dir / "FORMAT").read_bytes() == FORMAT


@pytest.mark.parametrize("version", [FORMAT_VERSION, RAISED_DIRECTORY_FORMAT])
def test_replica_starts_with_any_flipped_bit_in_its_format_file(data_dir, version):
    intact = b"mirabel-coordinator %d\n" % version
    for bit_index in range(8 * len(intact)):
        content = (int.from_bytes(intact) ^ 1 << bit_index).to_bytes(len(intact))
        (data_dir / "FORMAT").write_bytes(content)
        os.close(open_replica_directory(data_dir))
        assert (data_dir / "FORMAT").read_bytes().strip() in (intact.strip(), FORMAT.strip())


def test_format_file_of_another_program_or_a_later_release_is_kept(data_dir):
    (data_dir / "FORMAT").write_bytes(b"mirabel-coordinator 12\n")
    with pytest.raises(OperationError, match="run the later release that wrote it"):
        open_replica_directory(data_dir)
    (data_dir / "metadata.copy").unlink()
    (data_dir / "FORMAT").write_bytes(b"mirabel-box bus-1 1\n")
    with pytest.raises(OperationError, match="format is 'mirabel-box bus-1 1'"):
        open_replica_directory(data_dir)


def test_directory_is_locked_although_its_format_file_has_a_damaged_inode(data_dir, monkeypatch):
    damage_inode(monkeypatch, data_dir / "FORMAT")
    descriptor = open_replica_directory(data_dir)
    with pytest.raises(OperationError, match="in use"):
        open_replica_directory(data_dir)
    os.close(descriptor)


def load_blobs(directory):
    blobs = BlobStore(DirectoryDisk(directory))
    blobs.load_files()
    return blobs


async def test_blob_with_a_damaged_inode_is_stored_again(tmp_path, monkeypatch):
    key = BlobKey.from_content(1, "model", b"weights")
    await load_blobs(tmp_path).write_blob(key, b"weights")
    damage_inode(monkeypatch, tmp_path / key.file_name)
    blobs = load_blobs(tmp_path)
    assert key not in blobs
    await blobs.write_blob(key, b"weights")
    blobs = load_blobs(tmp_path)
    assert await blobs.read_blob(key) == b"weights"
    await blobs.prune_blobs(1, ())
    assert list(tmp_path.iterdir()) == [tmp_path / key.file_name]


def test_damaged_blob_directory_counts_as_empty(tmp_path, monkeypatch):
    damage_inode(monkeypatch, tmp_path / "blobs")
    assert load_blobs(tmp_path / "blobs").list_keys() == []


@pytest.mark.parametrize("name", ["spool", "spool/0"])
def test_directory_that_cannot_be_deleted_gets_a_successor(tmp_path, monkeypatch, name):
    UploadSpool(tmp_path / "spool").write_payload(b"old")
    (tmp_path / "spool/0").touch()
    damage_inode(monkeypatch, tmp_path / name)
    assert UploadSpool(tmp_path / "spool").write_payload(b"new").read_payload() == b"new"
    assert not clear_path(tmp_path / "spool").exists()


def test_second_record_with_a_damaged_inode_proves_nothing(tmp_path, monkeypatch):
    ProgressCounter(tmp_path / "data", tmp_path / "record").mark_recovered()
    damage_inode(monkeypatch, tmp_path / "data/progress")
    assert not ProgressCounter(tmp_path / "data", tmp_path / "record").is_current
