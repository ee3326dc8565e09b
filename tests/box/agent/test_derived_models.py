"""Installs that write a version from a stored file, with no copy of the model in memory."""

import errno
import os
import tempfile
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from mirabel.box.agent import downloader
from mirabel.box.storage.models import ModelFile, ModelSource, ModelStore
from mirabel.common.files import compute_digest, write_sector
from mirabel.learning.exchange import deltas
from mirabel.learning.model.model import InvalidModelError
from tests.support.learning import load_small_model
from tests.support.waiting import wait_until_async


def commit_unchanged_version(fleet):
    return fleet.add_version(fleet.pointers[-1].digest).version


@pytest.mark.parametrize("seed", range(4))
def test_blocks_equal_the_result_of_apply_delta(tmp_path, monkeypatch, seed):
    generator, model, store = np.random.default_rng(seed), load_small_model(), ModelStore(tmp_path)
    monkeypatch.setattr(deltas, "_BLOCK_BYTES", 4 * int(generator.integers(1, 500)))
    serialize = model.serialize if seed % 2 else model.serialize_version
    content, chain = serialize(model.initialize_weights(seed)), []
    store.write_model(base := ModelFile(1, 0, compute_digest(content)), content)
    for version in range(2, 5):
        step = generator.standard_normal(model.parameter_count, np.float32)
        chain.append(deltas.encode_delta(model, step, 3))
        content = deltas.apply_delta(model, content, chain[-1])
        file = ModelFile(version, 0, compute_digest(content))
        store.derive_models(model, {file: ModelSource(base, chain)})
        assert store.get_path(file).read_bytes() == content


def test_no_file_gets_its_name_if_one_fails_its_digest(tmp_path):
    model, store = load_small_model(), ModelStore(tmp_path)
    content = model.serialize_version(model.initialize_weights(0))
    store.write_model(base := ModelFile(1, 0, compute_digest(content)), content)
    delta = deltas.encode_delta(model, np.ones(model.parameter_count, np.float32), 3)
    digest = compute_digest(deltas.apply_delta(model, content, delta))
    sources = {
        ModelFile(2, 0, base.digest): ModelSource(base, []),
        ModelFile(2, 1, "0" * 64): ModelSource(base, [delta]),
        ModelFile(2, 2, digest): ModelSource(base, [delta]),
    }
    with pytest.raises(InvalidModelError, match="fail digest"):
        store.derive_models(model, sources)
    assert list((tmp_path / "models").iterdir()) == [store.get_path(base)]


@pytest.mark.parametrize("changed_variant", [0, 1])
def test_no_variant_has_its_name_before_the_stable_model(tmp_path, monkeypatch, changed_variant):
    model, store = load_small_model(), ModelStore(tmp_path)
    content = model.serialize_version(model.initialize_weights(0))
    store.write_model(base := ModelFile(1, 0, compute_digest(content)), content)
    delta = deltas.encode_delta(model, np.ones(model.parameter_count, np.float32), 3)
    digest, listings = compute_digest(deltas.apply_delta(model, content, delta)), []
    sources = {
        ModelFile(2, changed_variant, digest): ModelSource(base, [delta]),
        ModelFile(2, 1 - changed_variant, base.digest): ModelSource(base, []),
    }
    monkeypatch.setattr(os, "fsync", lambda _: listings.append(store.list_models()[1:]))
    store.derive_models(model, sources)
    assert {tuple(file.variant for file in files) for files in listings} <= {(), (0,), (0, 1)}


async def test_delta_is_applied_with_no_model_in_memory(box, fleet, monkeypatch):
    await box.boot()
    await box.wait_for_version(1)
    monkeypatch.setattr(downloader, "apply_delta", Mock(side_effect=AssertionError))
    for _ in range(3):
        await box.wait_for_version(fleet.commit_version().version)
    assert len(list((box.data_dir / "models").iterdir())) == 2


async def test_unchanged_model_is_linked_durably_before_the_announcement(
    box, fleet, tmp_path, monkeypatch
):
    await box.boot(version_floor_file=tmp_path / "floor")
    await box.wait_for_version(1)
    first_path, events, fsync = box.state.get_announcement().path, [], os.fsync

    def record_fsync(descriptor):
        fsync(descriptor)
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        events.append((path if path.is_dir() else path.name[:3], box.get_version()))

    monkeypatch.setattr(os, "fsync", record_fsync)
    await box.wait_for_version(commit_unchanged_version(fleet))
    assert box.state.get_announcement().path.samefile(first_path)
    names = (first_path.name[:3], first_path.parent, ".se", box.data_dir, ".fl", tmp_path)
    assert events == [(name, 1) for name in names]
    fleet.set_mode("unavailable")
    await box.boot(version_floor_file=tmp_path / "floor")
    await box.wait_for_version(2)


@pytest.mark.parametrize("changes_model", [False, True])
async def test_damaged_file_does_not_reach_the_next_version(box, fleet, changes_model):
    await box.boot()
    await box.wait_for_version(1)
    path = box.state.get_announcement().path
    status = path.stat()
    path.write_bytes(path.read_bytes()[:-64] + b"\x01" * 64)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))  # a failing disk changes neither
    fleet.commit_version() if changes_model else commit_unchanged_version(fleet)
    await box.wait_for_version(2)  # it compares the content


@pytest.mark.parametrize("is_floor_disk_full", [False, True])
async def test_link_on_a_full_disk_leaves_a_version_for_a_boot_without_coverage(
    box, fleet, tmp_path, monkeypatch, caplog, is_floor_disk_full
):
    await box.boot(version_floor_file=tmp_path / "floor")
    await box.wait_for_version(1)
    mkstemp = tempfile.mkstemp

    def create_temporary_file(**options):
        if is_floor_disk_full or "floor" not in options["prefix"]:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return mkstemp(**options)

    monkeypatch.setattr(tempfile, "mkstemp", create_temporary_file)
    commit_unchanged_version(fleet)
    await wait_until_async(
        lambda: box.get_version() == 2 or "model_install_failed" in caplog.messages
    )
    assert ModelStore(box.data_dir).read_selection().file.version == box.get_version() == 1
    fleet.set_mode("unavailable")
    await box.boot(version_floor_file=tmp_path / "floor")
    await box.wait_for_version(1)
    monkeypatch.setattr(tempfile, "mkstemp", mkstemp)
    await box.wait_for_version(2)


async def test_unchanged_model_is_copied_on_a_file_system_without_links(box, fleet, monkeypatch):
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EPERM, "no hard links")))
    await box.boot()
    await box.wait_for_version(1)
    await box.wait_for_version(commit_unchanged_version(fleet))
    assert len(fleet.list_paths("/v1/models/")) == 1


def test_only_a_single_sector_is_overwritten_in_place(tmp_path, monkeypatch):
    path, inodes = tmp_path / "record", []
    monkeypatch.setattr(os, "fdatasync", Mock(wraps=os.fdatasync))
    for text in (b"first", b"2", b"x" * 513, b"4"):
        write_sector(path, text)
        assert path.read_bytes().rstrip() == text
        inodes.append(path.stat().st_ino)
    assert inodes[0] == inodes[1] != inodes[2] != inodes[3]
    os.fdatasync.assert_called_once()
