import errno
import json
import mmap
import os
import shutil
import tempfile
from pathlib import Path

import pytest
import safetensors.numpy

from mirabel.box.agent.model_planner import DELTA_COUNT_MAX
from mirabel.box.serving.models import ModelLoader
from mirabel.box.storage.outbox import Outbox
from mirabel.common.files import compute_digest
from mirabel.learning.model.model_files import _METADATA_KEY, NEWEST_FORMAT
from mirabel.wire.client import CoordinatorClient, UnavailableError, Upload
from tests.support.fake_coordinator import BOX_ID, create_credential
from tests.support.waiting import wait_until_async


async def install_first_version(box, **options):
    await box.boot(**options)
    await box.wait_for_version(1)
    await box.stop()


def corrupt_file(path):
    content = bytearray(path.read_bytes())
    content[-3] ^= 1
    path.write_bytes(content)


async def test_old_disk_announces_nothing_before_a_linearizable_read(box, fleet):
    await install_first_version(box)
    fleet.stale_pointer = fleet.commit_version()
    fleet.commit_version()
    fleet.has_quorum = False
    await box.boot()
    await box.wait_for_requests("/v1/reports", 3)
    assert box.get_version() == 0
    fleet.has_quorum = True
    await wait_until_async(box.get_version)
    assert box.get_version() == 3


async def test_stale_directive_does_not_lower_the_version(box, fleet):
    fleet.commit_version()
    await box.boot()
    await box.wait_for_version(2)
    fleet.stale_pointer = fleet.pointers[0]
    await box.wait_for_requests("/v1/reports", 2)
    assert box.get_version() == 2


async def test_coordinators_behind_the_disk_do_not_lower_the_version(box, fleet, caplog):
    fleet.commit_version()
    await box.boot()
    await box.wait_for_version(2)
    corrupt_file(box.state.get_announcement().path)
    fleet.pointers.pop()
    await box.boot()
    await box.wait_for_requests("/v1/reports", 2)
    assert box.get_version() == 0
    assert "coordinator_version_behind" in caplog.messages


async def test_version_floor_permits_a_boot_without_coordinators(box, fleet, tmp_path):
    await install_first_version(box, version_floor_file=tmp_path / "floor")
    fleet.set_mode("unavailable")
    await box.boot(version_floor_file=tmp_path / "floor")
    await box.wait_for_version(1)


@pytest.mark.parametrize("has_newer_model", [False, True])
async def test_unwritable_floor_permits_its_own_version(
    box, fleet, tmp_path, monkeypatch, caplog, has_newer_model
):
    floor_file = tmp_path / "floor"
    await install_first_version(box, version_floor_file=floor_file)
    mkstemp = tempfile.mkstemp

    def create_temporary_file(**options):
        if options["dir"] == tmp_path:
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        return mkstemp(**options)

    monkeypatch.setattr(tempfile, "mkstemp", create_temporary_file)
    if has_newer_model:
        fleet.commit_version()
        await box.boot(version_floor_file=floor_file)
        await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    fleet.set_mode("unavailable")
    await box.boot(version_floor_file=floor_file)
    await box.wait_for_version(1)
    await box.wait_for_requests("/v1/reports", 1)
    assert ("model_install_failed" in caplog.messages) == has_newer_model


async def test_new_cause_of_a_failure_is_logged_whichever_replica_has_it(box, fleet, caplog):
    def list_errors():
        return [record.error for record in caplog.records if record.msg == "report_failed"]

    await box.boot()
    fleet.set_mode("unavailable")
    await box.wait_for_requests("/v1/reports", 9)
    assert len(list_errors()) == 1
    fleet.replicas[1].mode = "disconnect"
    await wait_until_async(lambda: "ServerDisconnectedError" in list_errors()[-1])


@pytest.mark.parametrize("fault", ["old_disk", "corrupt_floor", "missing_floor"])
async def test_offline_boot_refuses_unless_the_floor_proves_the_disk(box, fleet, tmp_path, fault):
    floor_file = tmp_path / "floor"
    await box.boot(version_floor_file=floor_file)
    await box.wait_for_version(1)
    shutil.copytree(box.data_dir, tmp_path / "copy")
    fleet.commit_version()
    await box.wait_for_version(2)
    await box.stop()
    shutil.rmtree(box.data_dir)
    shutil.copytree(tmp_path / "copy", box.data_dir)
    if fault == "corrupt_floor":
        floor_file.write_text(floor_file.read_text().replace('"version":2', '"version":1'))
    elif fault == "missing_floor":
        floor_file.unlink()
    fleet.set_mode("unavailable")
    await box.boot(version_floor_file=floor_file)
    await box.wait_for_requests("/v1/model", 4)
    assert box.get_version() == 0
    fleet.set_mode("healthy")
    await box.wait_for_version(2)


async def test_model_then_floor_are_fsynced_before_the_announcement(
    box, fleet, tmp_path, monkeypatch
):
    await box.boot(version_floor_file=tmp_path / "floor")
    await box.wait_for_version(1)
    events = []
    fsync = os.fsync

    def record_fsync(descriptor):
        fsync(descriptor)
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        events.append((path if path.is_dir() else path.name[:3], box.get_version()))

    monkeypatch.setattr(os, "fsync", record_fsync)
    fleet.commit_version()
    await box.wait_for_version(2)
    assert events == [
        (".2-", 1),
        (box.data_dir / "models", 1),
        (".se", 1),
        (box.data_dir, 1),
        (".fl", 1),
        (tmp_path, 1),
    ]


async def test_corrupt_model_file_is_downloaded_again(box, caplog):
    await install_first_version(box)
    corrupt_file(box.state.get_announcement().path)
    await box.boot()
    await box.wait_for_version(1)
    assert "model_file_corrupt" in caplog.messages


async def test_corrupt_download_is_never_announced(box, fleet):
    path = f"/v1/models/{fleet.pointers[0].digest}"
    content = fleet.files[path]
    fleet.files[path] = content[:-1] + b"\xff"
    await box.boot()
    await box.wait_for_requests(path, 2)
    assert box.get_version() == 0
    fleet.files[path] = content
    await box.wait_for_version(1)


async def test_full_disk_delays_the_swap_and_costs_one_download(box, fleet, monkeypatch, caplog):
    await box.boot()
    await box.wait_for_version(1)
    failures = []

    def fail_fsync(descriptor):
        failures.append(descriptor)
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_fsync)
        fleet.commit_version()
        await wait_until_async(lambda: len(failures) >= 2)
        await box.wait_for_version(1)
    await box.wait_for_version(2)
    assert len(fleet.list_paths("/v1/deltas/")) == 1
    assert caplog.messages.count("model_install_failed") == 1


@pytest.mark.parametrize(
    ("version_count", "delta_count", "model_count"),
    [(1, 1, 0), (3, 3, 0), (DELTA_COUNT_MAX + 1, 0, 1)],
)
async def test_box_catches_up_by_the_cheaper_of_deltas_and_the_newest_model(
    box, fleet, version_count, delta_count, model_count
):
    await install_first_version(box)
    for _ in range(version_count):
        fleet.commit_version()
    await box.boot()
    await box.wait_for_version(1 + version_count)
    assert len(fleet.list_paths("/v1/deltas/")) == delta_count
    assert len(fleet.list_paths("/v1/models/")) == 1 + model_count


async def test_box_uses_a_delta_after_many_versions_that_left_its_model_alone(box, fleet):
    await install_first_version(box)
    for _ in range(DELTA_COUNT_MAX + 1):
        fleet.commit_version({1: 0})
    fleet.commit_version()
    await box.boot()
    await box.wait_for_version(DELTA_COUNT_MAX + 3)
    assert (len(fleet.list_paths("/v1/deltas/")), len(fleet.list_paths("/v1/models/"))) == (1, 1)


async def test_box_rebuilds_a_variant_that_is_older_than_its_copy_of_the_parent(box, fleet):
    await box.boot()
    for parent in (0, 1, 1):
        await box.wait_for_version(fleet.commit_version({1: parent}).version)
    model_count = len(fleet.list_paths("/v1/models/"))
    await box.wait_for_version(fleet.commit_version({1: 1}, assigned_variant=1).version, 1)
    assert len(fleet.list_paths("/v1/deltas/")) == 4
    assert len(fleet.list_paths("/v1/models/")) == model_count


@pytest.mark.parametrize("fault", ["pruned", "malformed", "wrong_step", "corrupt_base"])
async def test_unusable_delta_falls_back_to_the_full_model(box, fleet, fault):
    await box.boot()
    await box.wait_for_version(1)
    earlier, target = (f"/v1/deltas/{fleet.commit_version().digest}" for _ in range(2))
    if fault == "pruned":
        del fleet.files[target]
    elif fault == "corrupt_base":
        corrupt_file(box.state.get_announcement().path)
    else:
        fleet.files[target] = b"malformed" if fault == "malformed" else fleet.files[earlier]
    await box.wait_for_version(3)


async def test_at_most_two_model_files_remain(box, fleet):
    await box.boot()
    await box.wait_for_version(1)
    for _ in range(2):
        await box.wait_for_version(fleet.commit_version().version)
    assert sorted(path.name[0] for path in (box.data_dir / "models").iterdir()) == ["2", "3"]


async def test_revoked_box_recovers_when_its_credential_file_is_replaced(box, fleet, caplog):
    await box.boot()
    await box.wait_for_version(1)
    fleet.credential = create_credential()
    await wait_until_async(lambda: "report_failed" in caplog.messages)
    fleet.commit_version()
    box.config.credential_file.write_text(fleet.credential)
    await box.wait_for_version(2)


async def test_traffic_of_each_round_is_logged(box, fleet, caplog):
    caplog.set_level("INFO")
    await box.boot()
    await box.wait_for_version(1)
    await box.receive_job()
    await box.wait_for_version(fleet.commit_version().version)
    (record,) = [record for record in caplog.records if record.msg == "round_traffic"]
    assert record.round == 1
    assert record.received_bytes > fleet.model.file_bytes > record.sent_bytes > 0


async def test_file_that_the_server_finds_corrupt_is_replaced_without_a_new_version(box, fleet):
    await box.boot()
    await box.wait_for_version(1)
    corrupt_file(box.state.get_announcement().path)
    loader = ModelLoader(fleet.model, box.state)
    await wait_until_async(lambda: loader.poll_model(0.0))
    await box.wait_for_version(1)


async def test_old_unwritable_floor_does_not_lower_the_version(
    box, fleet, tmp_path, monkeypatch, caplog
):
    floor_file = tmp_path / "floor"
    await box.boot(version_floor_file=floor_file)
    await box.wait_for_version(1)
    old_floor = floor_file.read_bytes()
    await box.wait_for_version(fleet.commit_version().version)
    await box.stop()
    floor_file.write_bytes(old_floor)
    with monkeypatch.context() as patch:
        patch.setattr(tempfile, "mkstemp", raise_read_only_error)
        await box.boot(version_floor_file=floor_file)
        await wait_until_async(lambda: "model_install_failed" in caplog.messages)
        assert box.get_version() == 0
    await box.wait_for_version(2)


@pytest.mark.parametrize(
    ("was_served", "is_current", "expected_version"),
    [(True, True, 1), (False, True, 0), (True, False, 0)],
)
async def test_failed_floor_device_permits_only_a_current_version_that_was_served(
    box, fleet, tmp_path, caplog, was_served, is_current, expected_version
):
    floor_file = tmp_path / "device" / "floor"
    await box.boot(version_floor_file=floor_file)
    await box.wait_for_version(1)
    box.state.set_serving_version(int(was_served))
    await box.stop()
    shutil.rmtree(floor_file.parent)
    floor_file.parent.touch()  # so nothing can be created in it
    if not is_current:
        fleet.commit_version()
    await box.boot(version_floor_file=floor_file)
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    assert box.get_version() == expected_version


async def test_old_read_only_floor_with_an_unwritable_selection_lowers_no_version(
    box, fleet, tmp_path, monkeypatch, caplog
):
    floor_file = tmp_path / "floor"
    await box.boot(version_floor_file=floor_file)
    await box.wait_for_version(1)
    old_floor, mkstemp = floor_file.read_bytes(), tempfile.mkstemp

    def create_temporary_file(**options):
        return raise_read_only_error() if "selection" in options["prefix"] else mkstemp(**options)

    with monkeypatch.context() as patch:
        patch.setattr(tempfile, "mkstemp", create_temporary_file)
        patch.setattr(os, "unlink", raise_read_only_error)
        fleet.commit_version()
        await wait_until_async(
            lambda: box.get_version() == 2 or "model_install_failed" in caplog.messages
        )
        await box.stop()
        served_version = box.get_version()
        floor_file.write_bytes(old_floor)
        patch.setattr(tempfile, "mkstemp", raise_read_only_error)
        await box.boot(version_floor_file=floor_file)
        await wait_until_async(box.get_version)
        assert box.get_version() == served_version
    await box.wait_for_version(2)


def raise_read_only_error(*arguments, **options):
    raise OSError(errno.EROFS, os.strerror(errno.EROFS))


async def test_agent_maps_no_model_file_since_a_read_error_would_be_sigbus(box, fleet, monkeypatch):
    await box.boot()
    await box.wait_for_version(1)
    descriptors = []

    class RecordingMapping(mmap.mmap):
        def __init__(self, descriptor, *arguments, **options):
            descriptors.append(descriptor)

    monkeypatch.setattr(mmap, "mmap", RecordingMapping)
    await box.wait_for_version(fleet.commit_version().version)
    assert not descriptors


@pytest.mark.parametrize("event", ["commit", "publish", "prune"])
async def test_cut_download_is_finished_if_newer_versions_descend_from_it(
    box, fleet, monkeypatch, caplog, event
):
    caplog.set_level("INFO")
    path, is_link_down = f"/v1/models/{fleet.pointers[0].digest}", True
    prefix = fleet.files[path][:1000]
    download_file = CoordinatorClient.download_file

    async def download_prefix(client, requested_path, content, bytes_max):
        if not is_link_down:
            return await download_file(client, requested_path, content, bytes_max)
        if requested_path == path:
            content[:] = prefix
        raise UnavailableError("the link is down")

    monkeypatch.setattr(CoordinatorClient, "download_file", download_prefix)
    await box.boot()
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    if event == "publish":
        fleet.add_version(fleet.add_file(fleet.model.serialize(fleet.model.initialize_weights(2))))
    else:
        fleet.commit_version()
    if event == "prune":
        del fleet.files[path]
    await box.wait_for_requests("/v1/model", 2)
    is_link_down = False
    await box.wait_for_version(2)
    assert len(fleet.list_paths("/v1/deltas/")) == (event == "commit")
    assert caplog.messages.count("model_announced") == 1 + (event == "commit")


async def test_box_that_cannot_write_downloads_nothing_more(box, fleet, monkeypatch, caplog):
    await box.boot()
    await box.wait_for_version(1)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", raise_read_only_error)
        fleet.commit_version()
        await wait_until_async(lambda: "model_install_failed" in caplog.messages)
        for _ in range(DELTA_COUNT_MAX):
            fleet.commit_version()
        await box.wait_for_requests("/v1/reports", 3)
        assert len(fleet.list_paths("/v1/models/")) == 1
    await box.wait_for_version(2 + DELTA_COUNT_MAX)


async def test_stored_update_of_a_future_version_does_not_pin_the_version(box, fleet):
    box.data_dir.mkdir()
    Outbox(box.data_dir).write_upload(Upload(1, BOX_ID, 65, compute_digest(b"step"), b"step"))
    await box.boot()
    await box.wait_for_version(1)
    await box.wait_for_version(fleet.commit_version().version)


async def test_boot_removes_only_its_own_temporary_files_beside_the_floor(box, tmp_path):
    own, other = tmp_path / ".floor.a1b2c3d4.tmp", tmp_path / ".floor.other.a1b2c3d4.tmp"
    own.touch()
    other.touch()
    await install_first_version(box, version_floor_file=tmp_path / "floor")
    assert (own.exists(), other.exists()) == (False, True)


async def test_deleted_model_file_is_downloaded_again_without_a_new_version(box):
    await box.boot()
    await box.wait_for_version(1)
    path = box.state.get_announcement().path
    path.unlink()
    await wait_until_async(path.exists)
    await box.wait_for_version(1)


@pytest.mark.parametrize("name", [f"0-{'0' * 64}.safetensors", f"{'0' * 64}.base"])
async def test_obsolete_file_that_cannot_be_deleted_blocks_no_version(box, fleet, name):
    await box.boot()
    await box.wait_for_version(1)
    (box.data_dir / "models" / name).mkdir()
    for _ in range(3):
        await box.wait_for_version(fleet.commit_version().version)
    assert sum(path.is_file() for path in box.data_dir.glob("models/*")) == 2


async def test_box_that_cannot_load_the_current_version_refuses_after_a_reboot(box, fleet):
    """Without a floor, it may have served that version before its disk was restored."""
    await box.boot()
    await box.wait_for_version(1)
    metadata = {_METADATA_KEY: json.dumps({"format": NEWEST_FORMAT + 1})}
    content = safetensors.numpy.save(dict(fleet.model.initialize_weights(2)), metadata)
    fleet.add_version(fleet.add_file(content))
    await box.wait_for_requests("/v1/reports", 3)
    assert box.get_version() == 1
    await box.boot()
    await box.wait_for_requests("/v1/reports", 12)
    assert not box.get_version()
