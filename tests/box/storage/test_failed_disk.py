"""What a box reads from a disk that is damaged or read-only."""

import contextlib
import errno
import os
from pathlib import Path
from unittest.mock import Mock

import numpy as np

from mirabel.box.storage.models import ModelFile, ModelStore
from mirabel.box.storage.outbox import LabelOutcomes, Outbox
from mirabel.common.files import compute_digest, open_data_directory
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.wire.client import Upload
from tests.support.learning import load_small_model


def test_no_flipped_bit_changes_the_stored_update(tmp_path):
    outbox, path = Outbox(tmp_path), tmp_path / "update"
    used = UsedLabels.create(1 << 37, np.array([5, 1 << 36]), ((7, 9),))
    labels = LabelOutcomes(used, used._replace(position=1 << 38, dropped_count=3, outlier_count=4))
    upload = Upload(3, "box-0000", 2, compute_digest(b"step"), b"step")
    outbox.write_upload(upload, labels)
    assert outbox.read_upload() == upload
    content = path.read_bytes()
    for index in range(8 * len(content)):
        path.unlink()
        path.write_bytes((int.from_bytes(content) ^ 1 << index).to_bytes(len(content)))
        assert outbox.read_upload() in (None, upload)
        assert outbox.load_update()[2] == labels


def test_read_only_directory_with_a_temporary_file_opens(tmp_path, monkeypatch):
    os.close(open_data_directory(tmp_path, "box", 1))
    model = load_small_model()
    expected = model.serialize(model.initialize_weights(1))
    ModelStore(tmp_path).write_model(file := ModelFile(1, 0, compute_digest(expected)), expected)
    (tmp_path / "models/.2.safetensors.a1b2c3d4.tmp").touch()
    actual, failure = None, Mock(side_effect=OSError(errno.EROFS, "Read-only file system"))
    with monkeypatch.context() as patch, contextlib.suppress(OSError):
        patch.setattr(Path, "unlink", failure)
        patch.setattr(os, "fsync", failure)
        os.close(open_data_directory(tmp_path, "box", 1))
        actual = ModelStore(tmp_path).read_model(file)
    assert actual == expected
