"""A real agent's downloads when versions have variants, a canary or more tasks."""

import pytest

from mirabel.box.agent import model_planner
from mirabel.box.training.messages import RequestChange
from mirabel.learning.exchange.variants import VariantRequest
from mirabel.learning.model.spec import TaskSpec
from mirabel.wire.boxes import VariantPointer
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
async def boot_box(box):
    await box.boot(version_floor_file=box.directory / "second" / "floor")
    await box.wait_for_version(1)


def send_request(box, *request):
    box.channel.send_message(RequestChange(VariantRequest(*request)))


def count_downloads(fleet):
    """Return the deltas, and the whole models after version 1."""
    return len(fleet.list_paths("/v1/deltas/")), len(fleet.list_paths("/v1/models/")) - 1


async def test_box_downloads_one_delta_of_only_the_model_that_it_serves(box, fleet):
    fleet.commit_version({0: 0, 1: 0, 2: 0}, assigned_variant=2)
    await box.wait_for_version(2, variant=2)
    fleet.commit_version({0: 0, 1: 1, 2: 2})
    await box.wait_for_version(3, variant=2)
    fleet.commit_version({0: 0})
    await box.wait_for_version(4, variant=2)
    assert count_downloads(fleet) == (2, 0)
    assert (await box.receive_job()).base[:2] == (4, 2)


async def test_tried_variant_comes_by_deltas_and_is_served_only_after_a_switch(box, fleet):
    for parents in ({0: 0, 1: 0}, {0: 0}, {0: 0, 1: 1}):
        await box.wait_for_version(fleet.commit_version(parents).version)
    send_request(box, "try", 4, 1)
    while not (job := await box.receive_job()).candidates:
        pass
    assert (job.base[:2], job.candidates[0][:2]) == ((4, 0), (4, 1))
    await box.wait_for_version(4, variant=0)
    send_request(box, "switch", 4, 1)
    await box.wait_for_version(4, variant=1)
    assert count_downloads(fleet) == (3 + 2, 0)


async def test_reboot_without_coordinators_serves_the_variant_of_before(box, fleet):
    await box.wait_for_version(fleet.commit_version({0: 0, 1: 0}).version)
    for variant in (1, 0):
        send_request(box, "switch", 2, variant)
        await box.wait_for_version(2, variant)
        fleet.set_mode("unavailable")
        await box.boot(version_floor_file=box.config.version_floor_file)
        await box.wait_for_version(2, variant)
        fleet.set_mode("healthy")


async def test_request_for_an_older_version_or_an_unknown_variant_is_ignored(box, fleet):
    await box.wait_for_version(fleet.commit_version({0: 0, 1: 0}).version)
    await box.wait_for_version(fleet.commit_version({0: 0, 1: 1}).version)
    for request in (("switch", 2, 1), ("switch", 3, 4)):
        send_request(box, *request)
        await box.wait_for_requests("/v1/reports", 1)
    await box.wait_for_version(3, variant=0)
    assert count_downloads(fleet) == (2, 0)


async def test_box_leaves_an_evicted_variant_even_if_its_number_is_reused(box, fleet):
    fleet.commit_version({1: 0}, assigned_variant=1)
    await box.wait_for_version(2, variant=1)
    fleet.commit_version({1: 0})
    await box.wait_for_version(3, variant=0)


async def test_model_files_stay_bounded(box, fleet, monkeypatch):
    monkeypatch.setattr(model_planner, "FILE_COUNT_MAX", 3)
    fleet.commit_version({1: 0})
    for _ in range(3):
        await box.wait_for_version(fleet.commit_version().version)
    assert len(list((box.data_dir / "models").iterdir())) == 3


async def test_canary_with_a_new_task_is_binding_and_its_promotion_costs_no_download(box, fleet):
    larger = fleet.model.replace_tasks((*fleet.model.spec.tasks, TaskSpec("fourth", 6)))
    digest = fleet.add_file(larger.serialize(larger.initialize_weights(2)))
    canary = VariantPointer(1, 2, digest, canary=True)
    fleet.add_version(fleet.pointers[0].digest, variants=(canary,), assigned_variant=1)
    await box.wait_for_version(2, variant=1)
    send_request(box, "switch", 2, 0)
    fleet.set_remaining_s(1.0)
    await box.wait_for_result(2, "canary")
    await box.wait_for_version(2, variant=1)
    assert box.channel.receive_job() is None

    fleet.add_version(digest)
    await box.wait_for_version(3)
    assert count_downloads(fleet) == (0, 1)
    fleet.add_version(fleet.pointers[0].digest)  # a rollback
    await box.wait_for_version(4)


async def test_file_that_drops_a_task_is_never_announced(box, fleet, caplog):
    smaller = fleet.model.replace_tasks((TaskSpec("other", 2),))
    fleet.add_version(fleet.add_file(smaller.serialize(smaller.initialize_weights(2))))
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    await box.wait_for_version(1)
