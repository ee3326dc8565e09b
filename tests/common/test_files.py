import os

import pytest

from mirabel.common.errors import OperationError
from mirabel.common.files import open_data_directory, write_atomically


def test_failed_write_keeps_the_old_content(tmp_path, monkeypatch):
    def fail_sync(_):
        raise OSError("No space left on device")

    write_atomically(tmp_path / "state", b"old")
    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="No space"):
        write_atomically(tmp_path / "state", b"new")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"state": b"old"}


def test_error_names_the_target_and_not_the_temporary_file(tmp_path):
    with pytest.raises(FileNotFoundError, match=r"missing/state'$"):
        write_atomically(tmp_path / "missing" / "state", b"")


def test_failed_rename_names_only_the_target(tmp_path):
    (tmp_path / "state").mkdir()
    with pytest.raises(IsADirectoryError, match=r"directory: '[^']*/state'$"):
        write_atomically(tmp_path / "state", b"")
    assert [path.name for path in tmp_path.iterdir()] == ["state"]


def test_data_directory_is_exclusive_and_versioned(tmp_path):
    descriptor = open_data_directory(tmp_path, "example", 2)
    with pytest.raises(OperationError, match="in use"):
        open_data_directory(tmp_path, "example", 2)
    os.close(descriptor)
    with pytest.raises(OperationError, match="'example 2', expected 'example 1'"):
        open_data_directory(tmp_path, "example", 1)
