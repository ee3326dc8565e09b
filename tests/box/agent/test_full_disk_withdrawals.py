"""A box with a full disk leaves a withdrawn model, with the space that it has reserved."""

import errno
import shutil

import pytest

from mirabel.box.storage.models import ModelStore
from mirabel.box.storage.space_reserve import SpaceReserve
from tests.box.agent.test_withdrawn_models import add_model, publish_bad_model
from tests.support.waiting import wait_until_async


def fill_disk(box, monkeypatch, names, error_number=errno.ENOSPC):
    """Make the methods `names` of `ModelStore` fail until the reserve is released."""
    reserve = SpaceReserve(box.data_dir)
    initial_bytes = reserve.read_size()

    def patch_method(name, original):
        def write_unless_full(*arguments, **options):
            if reserve.read_size() >= initial_bytes:
                if name == "write_selection":
                    return False
                raise OSError(error_number, "the disk takes no write")
            return original(*arguments, **options)

        monkeypatch.setattr(ModelStore, name, write_unless_full)

    for name in names:
        patch_method(name, getattr(ModelStore, name))
    monkeypatch.setattr(SpaceReserve, "allocate_space", lambda *_: None)


async def boot_on_bad_model(box, fleet, is_canary, has_floor=False):
    publish_bad_model(fleet, is_canary)
    await box.boot(version_floor_file=box.directory / "floor" if has_floor else None)
    await box.wait_for_version(2, int(is_canary))
    await wait_until_async(SpaceReserve(box.data_dir).read_size)


WRITE_METHODS = ("write_model", "derive_models", "check_writable", "write_selection")


@pytest.mark.parametrize("has_floor", [False, True])
@pytest.mark.parametrize("is_canary", [False, True])
async def test_box_with_a_full_disk_stops_serving_a_withdrawn_model(
    box, fleet, monkeypatch, caplog, is_canary, has_floor
):
    await boot_on_bad_model(box, fleet, is_canary, has_floor)
    fill_disk(box, monkeypatch, WRITE_METHODS)
    if is_canary:
        fleet.add_version(fleet.pointers[0].digest)
    else:  # a publish does not use up the reserve
        fleet.add_version(add_model(fleet, 3), command_version=3)
        await wait_until_async(lambda: "model_install_failed" in caplog.messages)
        await box.wait_for_requests("/v1/reports", 2)
        assert box.get_version() == 2
        fleet.add_version(fleet.pointers[0].digest, command_version=4, rollback_version=4)
    expected_version = 3 if is_canary else 4
    await box.wait_for_version(expected_version)
    store = ModelStore(box.data_dir)
    assert store.read_selection().file.version == expected_version
    assert store.is_intact(store.read_selection().file)


async def test_replacement_that_fills_the_disk_is_announced(box, fleet, monkeypatch):
    await boot_on_bad_model(box, fleet, is_canary=False, has_floor=True)
    fill_disk(box, monkeypatch, ["write_selection"])
    monkeypatch.setattr(
        "mirabel.box.agent.model_planner.ModelPlanner.is_replacement_urgent", lambda _: False
    )
    fleet.add_version(fleet.pointers[0].digest, command_version=3, rollback_version=3)
    await box.wait_for_version(3)


async def test_read_only_disk_downloads_no_replacement(box, fleet, monkeypatch, caplog):
    await boot_on_bad_model(box, fleet, is_canary=False)
    fill_disk(box, monkeypatch, WRITE_METHODS, errno.EROFS)
    fleet.add_version(add_model(fleet, 3), command_version=3)
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    digest = add_model(fleet, 4)
    fleet.add_version(digest, command_version=4, rollback_version=4)
    await box.wait_for_requests("/v1/reports", 3)
    assert not fleet.list_paths(f"/v1/models/{digest}")


@pytest.mark.parametrize(("free_bytes", "is_allocated"), [(2 << 20, False), (3 << 20, True)])
def test_reserve_takes_at_most_half_of_the_free_space(
    tmp_path, monkeypatch, free_bytes, is_allocated
):
    usage = shutil.disk_usage(tmp_path)._replace(free=free_bytes)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    reserve = SpaceReserve(tmp_path)
    reserve.allocate_space(1 << 20)
    allocated_bytes = sum(512 * path.stat().st_blocks for path in tmp_path.iterdir())
    assert reserve.has_capacity(1 << 20) == (allocated_bytes > 1 << 20) == is_allocated
