"""A box downloads, verifies and stores the base weights of a model that trains scales once."""

import shutil

import pytest
from msgspec.structs import replace

from mirabel.box.agent import downloader
from mirabel.box.agent.byte_budget import ByteBudget
from mirabel.box.serving.models import ModelLoader
from mirabel.box.shared_state import SharedState
from mirabel.box.storage import models
from mirabel.common.files import compute_digest
from mirabel.learning.exchange.variants import VariantPointer
from mirabel.learning.model.base_weights import split_model
from tests.box.agent.test_model_versions import corrupt_file
from tests.support.anchored_fleets import MODEL, create_anchored_model
from tests.support.fake_coordinator import serve_fake_fleet
from tests.support.waiting import wait_until_async


@pytest.fixture
async def fleet():
    async with serve_fake_fleet(MODEL) as fleet:
        yield fleet


def publish_seed(fleet, seed):
    """Return the digest of the new version's base file."""
    fleet.model, weights = create_anchored_model(seed)
    content, base_content = split_model(fleet.model, weights)
    fleet.add_version(fleet.add_file(content))
    return fleet.add_file(base_content)


def list_bases(box):
    return {path.stem for path in box.data_dir.glob("models/*.base")}


async def test_a_base_is_downloaded_and_hashed_once_and_kept_until_another_is_stored(
    box, fleet, monkeypatch
):
    digests = []

    def record_digest(content):
        digests.append(compute_digest(content))
        return digests[-1]

    for module in (models, downloader):
        monkeypatch.setattr(module, "compute_digest", record_digest)
    first = publish_seed(fleet, 1)
    await box.boot()
    await box.wait_for_version(2)
    assert digests.count(first) == 1
    for _ in range(3):
        await box.wait_for_version(fleet.commit_version().version)
    assert len(fleet.list_paths("/v1/deltas/")) == 3
    assert len(fleet.list_paths(f"/v1/models/{first}")) == digests.count(first) == 1

    second = publish_seed(fleet, 2)
    await box.wait_for_version(6)
    assert list_bases(box) == {first, second}
    # A rollback needs the base of the file that it replaces.
    await box.wait_for_version(fleet.add_version(fleet.pointers[1].digest).version)
    assert len(fleet.list_paths(f"/v1/models/{first}")) == 1
    await box.wait_for_version(fleet.add_version(fleet.pointers[5].digest).version)
    await box.wait_for_version(fleet.commit_version().version)
    assert list_bases(box) == {first, second}
    third = publish_seed(fleet, 3)
    await box.wait_for_version(fleet.pointers[-1].version)
    assert list_bases(box) == {second, third}


async def test_a_corrupt_download_of_a_base_is_repeated(box, fleet):
    path = f"/v1/models/{publish_seed(fleet, 1)}"
    content = fleet.files[path]
    fleet.files[path] = content[:-1] + bytes([content[-1] ^ 1])
    await box.boot()
    await wait_until_async(lambda: len(fleet.list_paths(path)) >= 2)
    assert not list_bases(box)
    fleet.files[path] = content
    await box.wait_for_version(2)


async def test_a_new_version_does_not_restart_the_download_of_its_base(box, fleet, caplog):
    path = f"/v1/models/{publish_seed(fleet, 1)}"
    for replica in fleet.replicas:
        replica.cut_after_bytes = len(fleet.files[path]) // 8
    await box.boot()
    await wait_until_async(lambda: len(fleet.list_paths(path)) >= 3)
    content = fleet.files.pop(path)
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    fleet.commit_version()
    await wait_until_async(lambda: fleet.list_paths(f"/v1/models/{fleet.pointers[-1].digest}"))
    fleet.files[path] = content
    await box.wait_for_version(3)

    expected_bytes = len(content) + 2 * len(fleet.get_model_bytes(3))
    assert sum(replica.transferred_bytes for replica in fleet.replicas) == expected_bytes


async def test_the_byte_budget_reserves_room_for_a_version_and_not_for_its_base(
    box, fleet, monkeypatch
):
    sizes = []
    monkeypatch.setattr(
        ByteBudget, "allows_transfer", lambda self, *_: sizes.append(self.model_bytes) or True
    )
    publish_seed(fleet, 1)
    await box.boot()
    await box.wait_for_version(2)
    await wait_until_async(lambda: sizes[-1] == len(fleet.get_model_bytes(2)))
    box.state.get_announcement().path.unlink()  # must not stop the next installation
    await box.wait_for_version(fleet.commit_version().version)


async def test_a_corrupt_base_is_never_served_and_is_replaced(box, fleet, tmp_path):
    path = box.data_dir / f"models/{publish_seed(fleet, 1)}.base"
    await box.boot(version_floor_file=tmp_path / "floor")
    await box.wait_for_version(2)
    await box.stop()
    corrupt_file(path)
    content = fleet.files.pop(url := f"/v1/models/{path.stem}")
    await box.boot(version_floor_file=tmp_path / "floor")
    await wait_until_async(lambda: len(fleet.list_paths(url)) >= 2)
    assert box.get_version() == 0
    fleet.files[url] = content
    await box.wait_for_version(2)
    assert compute_digest(path.read_bytes()) == path.stem

    await box.wait_for_version(fleet.commit_version().version)
    corrupt_file(path)
    loader, announcement = ModelLoader(MODEL, box.state), box.state.get_announcement()
    with pytest.raises(OSError, match="corrupt"):
        loader._read_models(announcement)
    await box.wait_for_version(fleet.commit_version().version)
    assert loader._read_models(box.state.get_announcement()).model.trains_scales

    await box.wait_for_version(fleet.commit_version().version)
    path.unlink()  # the server keeps its copy
    assert loader._read_models(box.state.get_announcement()).version == 5


@pytest.mark.parametrize("is_found_by_server", [True, False])
async def test_a_corrupt_base_is_replaced_without_a_new_version(
    box, fleet, monkeypatch, is_found_by_server
):
    path = box.data_dir / f"models/{publish_seed(fleet, 1)}.base"
    if not is_found_by_server:  # it and the trainer use their own copies
        monkeypatch.setattr(models, "BASE_VERIFICATION_INTERVAL_S", 0)
    await box.boot()
    await box.wait_for_version(2)
    content = path.read_bytes()
    corrupt_file(path)
    wake_calls = []
    monkeypatch.setattr(SharedState, "wake_server", lambda _: wake_calls.append(None))
    if is_found_by_server:
        with pytest.raises(OSError, match="corrupt"):
            ModelLoader(MODEL, box.state)._read_models(box.state.get_announcement())
    await wait_until_async(lambda: wake_calls)  # which retries a failed load
    assert path.read_bytes() == content


async def test_a_serving_box_downloads_no_base_beyond_its_budget(box, fleet, monkeypatch):
    await box.boot()
    publish_seed(fleet, 1)
    await box.wait_for_version(2)
    box.state.set_serving_version(2)
    with monkeypatch.context() as patch:
        patch.setattr(
            ByteBudget, "allows_transfer", lambda _, __, count: count < MODEL.file_bytes // 2
        )
        digest = publish_seed(fleet, 2)
        await wait_until_async(lambda: fleet.list_paths(f"/v1/models/{fleet.pointers[-1].digest}"))
        await box.wait_for_requests("/v1/reports", 3)
        assert not fleet.list_paths(f"/v1/models/{digest}")
    await box.wait_for_version(3)


@pytest.mark.parametrize("has_new_version", [False, True])
async def test_deleted_model_directory_is_restored(box, fleet, has_new_version):
    digest = publish_seed(fleet, 1)
    await box.boot()
    await box.wait_for_version(2)
    shutil.rmtree(box.data_dir / "models")
    if has_new_version:
        await box.wait_for_version(fleet.commit_version().version)
    await wait_until_async(box.state.get_announcement().path.exists)
    assert list_bases(box) == {digest}


@pytest.mark.parametrize("command", ["rollback_version", "restored_version", "abort"])
@pytest.mark.parametrize("is_restarted", [False, True])
async def test_budget_does_not_delay_the_base_that_replaces_a_withdrawn_model(
    box, fleet, monkeypatch, command, is_restarted
):
    """The box has never had the good model, and the first attempt to download its base fails."""
    path = f"/v1/models/{publish_seed(fleet, 1)}"
    publish_seed(fleet, 2)
    good, bad = fleet.pointers[1:]
    if command == "abort":
        canary = VariantPointer(1, 3, bad.digest, canary=True)
        fleet.pointers[-1] = replace(
            bad, digest=good.digest, variants=(canary,), assigned_variant=1
        )
    await box.boot()
    await box.wait_for_version(3, variant=int(command == "abort"))
    box.state.set_serving_version(3)
    await box.wait_for_requests("/v1/reports", 2)
    monkeypatch.setattr(ByteBudget, "allows_transfer", lambda *_: False)
    monkeypatch.setattr(ByteBudget, "admit_report", lambda *_: True, raising=False)
    monkeypatch.setattr(ByteBudget, "allows_new_version", lambda _: False, raising=False)
    if is_restarted:
        await box.stop()
    content = fleet.files.pop(path)
    fields = {} if command == "abort" else {command: 4, "command_version": 4}
    fleet.add_version(good.digest, **fields)
    if is_restarted:
        await box.restart_agent()
    await wait_until_async(lambda: fleet.list_paths(path))
    fleet.files[path] = content
    await box.wait_for_version(4)


async def test_previous_base_outlasts_the_files_that_name_it(box, fleet):
    path = f"/v1/models/{publish_seed(fleet, 1)}"
    await box.boot()
    await box.wait_for_version(2)
    publish_seed(fleet, 2)
    await box.wait_for_version(3)
    for _ in range(3):
        await box.wait_for_version(fleet.commit_version().version)
    await box.wait_for_version(fleet.add_version(fleet.pointers[1].digest).version)
    assert len(fleet.list_paths(path)) == 1
