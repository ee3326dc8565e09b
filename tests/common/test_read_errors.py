"""systemd restarts a node after an `OperationError`, and not after an `InputError`."""

import errno
import io
from pathlib import Path

import pytest

from mirabel.common.errors import InputError, OperationError
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.storage.backup import BackupReader
from mirabel.learning.datasets.datasets import read_dataset
from mirabel.learning.fitting.checkpoints import read_checkpoint
from mirabel.security.credentials import read_credential, read_secret
from mirabel.security.label_credentials import read_label_credential
from mirabel.security.tls import create_client_context, create_server_context

# No process maps address 0, so reading this file's start fails with EIO.
FAILING_FILE = Path("/proc/self/mem")
READERS = {
    "credential": read_credential,
    "secret": read_secret,
    "label_credential": read_label_credential,
    "toml": lambda path: read_toml(path, dict),
    "authority": create_client_context,
    "certificate": lambda path: create_server_context(path, path),
    "checkpoint": read_checkpoint,
    "dataset": read_dataset,
}


@pytest.mark.parametrize("name", READERS)
def test_only_an_io_error_is_transient(tmp_path, name):
    path = tmp_path / "file.csv"
    with pytest.raises(InputError, match="No such file"):
        READERS[name](path)
    path.write_text("damaged")
    with pytest.raises(InputError, match=r"file\.csv"):
        READERS[name](path)
    path.unlink()
    path.symlink_to(FAILING_FILE)
    with pytest.raises(OperationError, match="Input/output error"):
        READERS[name](path)


@pytest.mark.parametrize("read", [read_dataset, lambda path: BackupReader(path, None)])
def test_an_io_error_in_an_archive_is_not_taken_for_damage(tmp_path, monkeypatch, read):
    class FailingFile(io.FileIO):
        def read(self, *_):
            raise OSError(errno.EIO, "Input/output error")

    path = tmp_path / "file.npz"
    path.write_bytes(bytes(100))
    with pytest.raises(InputError):
        read(path)
    monkeypatch.setattr(io, "open", FailingFile)
    with pytest.raises(OperationError, match="Input/output error"):
        read(path)
