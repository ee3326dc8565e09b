import fcntl
import os
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.box import sealed_files
from mirabel.box.sealed_files import map_sealed_copy, map_sealed_tensors
from mirabel.box.verified_models import VerifiedModelReader
from mirabel.common.memory_files import F_ADD_SEALS, F_SEAL_WRITE, create_memory_file
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)  # as in conda-forge's Python
    monkeypatch.delattr(fcntl, "F_ADD_SEALS", raising=False)
    monkeypatch.setattr(sealed_files, "_LINK_DIRECTORY", tmp_path)
    (tmp_path / "model").write_bytes(b"weights")
    return tmp_path / "model"


def list_mapped_inodes():
    lines = Path("/proc/self/maps").read_text().splitlines()
    return {line.split()[4] for line in lines if "memfd:mirabel-model" in line}


def test_equal_files_share_one_copy_that_is_freed_with_its_last_user(path):
    inodes, descriptor_count = list_mapped_inodes(), len(list(Path("/proc/self/fd").iterdir()))
    buffers = [map_sealed_copy(path)[0] for _ in range(3)]
    path.write_bytes(b"damaged")
    assert [buffer[:] for buffer in buffers] == [b"weights"] * 3
    assert len(list_mapped_inodes() - inodes) == 1
    buffers.clear()
    assert list_mapped_inodes() <= inodes
    assert len(list(Path("/proc/self/fd").iterdir())) <= descriptor_count


def test_servers_share_no_copy_with_a_process_of_low_priority(path):
    model = load_model(ModelSpec((TaskSpec("task", 2),)))
    path.write_bytes(model.serialize(model.initialize_weights(0)))
    failure_count, inodes = memoryview(bytearray(8)).cast("q"), list_mapped_inodes()
    loaded, copy_counts = [], []
    for is_server in (False, True, True, False):
        loaded.append(VerifiedModelReader(model, failure_count, is_server).read_model(path))
        copy_counts.append(len(list_mapped_inodes() - inodes))
    assert copy_counts == [1, 2, 2, 3]


def test_equal_tensors_share_one_contiguous_copy(path):
    values = np.arange(24, dtype=np.float32).reshape(2, 3, 4)
    tensors, inodes = {"first": values.swapaxes(0, 1), "second": values[1]}, list_mapped_inodes()
    copies = [map_sealed_tensors(tensors) for _ in range(2)]
    assert len(list_mapped_inodes() - inodes) == 1
    for name, expected in tensors.items():
        np.testing.assert_array_equal(copies[1][name], expected)
        assert copies[1][name].flags.c_contiguous
    copies.clear()
    assert list_mapped_inodes() <= inodes


def test_link_to_other_content_or_to_a_writable_copy_is_ignored(path):
    map_sealed_copy(path)
    (link,) = path.parent.glob("mirabel-model-*")
    path.with_name("other").write_bytes(b"WEIGHTS")
    other_buffer, _ = map_sealed_copy(path.with_name("other"))
    (other_link,) = set(path.parent.glob("mirabel-model-*")) - {link}
    other_link.replace(link)
    assert map_sealed_copy(path)[0][:] == b"weights" != other_buffer[:]

    with os.fdopen(create_memory_file("mirabel-model"), "wb", 0) as writable:
        writable.write(b"weights".rjust(64, b"\0"))
        link.unlink()
        link.symlink_to(f"/proc/self/fd/{writable.fileno()}")
        buffer, _ = map_sealed_copy(path)
        os.pwrite(writable.fileno(), b"damaged", 57)
        assert buffer[:] == b"weights"


def test_link_to_a_copy_that_can_shrink_is_replaced(path):
    inodes = list_mapped_inodes()
    map_sealed_copy(path)
    (link,) = path.parent.glob(f"mirabel-model-{os.geteuid()}-*")
    with os.fdopen(create_memory_file("mirabel-model"), "wb", 0) as file:
        file.write(b"weights".rjust(64, b"\0"))
        fcntl.fcntl(file, F_ADD_SEALS, F_SEAL_WRITE)
        link.unlink()
        link.symlink_to(f"/proc/self/fd/{file.fileno()}")
        _buffers = [map_sealed_copy(path) for _ in range(2)]
        (inode,) = list_mapped_inodes() - inodes
        assert int(inode) != os.fstat(file.fileno()).st_ino


def test_stale_link_to_another_kind_of_descriptor_is_not_opened(path, monkeypatch):
    map_sealed_copy(path)
    (link,) = path.parent.glob("mirabel-model-*")
    link.unlink()
    link.symlink_to("/proc/self/fd/0")
    monkeypatch.setattr(os, "open", Mock(wraps=os.open))
    assert map_sealed_copy(path)[0][:] == b"weights"
    os.open.assert_not_called()


def test_copy_is_private_on_a_host_without_the_link_directory(path, monkeypatch):
    monkeypatch.setattr(sealed_files, "_LINK_DIRECTORY", path.parent / "absent")
    assert map_sealed_copy(path)[0][:] == b"weights"


def test_matrices_of_the_reference_model_start_on_cache_lines(path):
    model = load_model(ModelSpec((TaskSpec("a", 3), TaskSpec("b", 4))))
    path.write_bytes(model.serialize(model.initialize_weights(0)))
    weights = model.deserialize(map_sealed_copy(path)[0])
    assert [weights[f"layers.{index}.weight"].ctypes.data % 64 for index in range(3)] == [0] * 3
