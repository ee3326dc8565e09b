"""A real agent's downloads when versions have variants, a canary or more tasks."""

import asyncio
import errno
import logging
import tempfile
import time
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.box.agent import model_planner
from mirabel.box.agent.byte_budget import ByteBudget, Priority
from mirabel.box.agent.downloader import ModelDownloader
from mirabel.box.storage.models import VersionFloor
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.variants.signatures import create_reference, describe_frames, encode_signature
from mirabel.learning.variants.trials import TrialResult, TrialScore
from mirabel.wire.boxes import CameraStatus, DriftStatus, VariantPointer
from tests.support.waiting import wait_until_async

BRIGHT, DARK = 170, 80


@pytest.fixture(autouse=True)
async def boot_box(box):
    await box.boot(version_floor_file=box.directory / "second" / "floor")
    await box.wait_for_version(1)


def raise_alarm(box):
    """Send wrong labels for the announced model's answers to the first task."""
    announcement, inputs = box.state.get_announcement(), np.zeros((6, 8), np.uint8)
    for _ in range(30):
        box.state.record_label(inputs, 0, 0, True, announcement.version, announcement.variant)


async def receive_trial(box):
    async with asyncio.timeout(10):
        while not (job := await box.receive_job()).trial:
            pass
    return job


def send_winner(box, trial, variant):
    box.channel.send_message(TrialResult(trial, (TrialScore(variant, 4.5, 0.0),)))


def count_downloads(fleet):
    """Return the deltas, and the whole models after version 1."""
    return len(fleet.list_paths("/v1/deltas/")), len(fleet.list_paths("/v1/models/")) - 1


@pytest.mark.parametrize(("is_harmless", "delta_count"), [(True, 2), (False, 2 + 3)])
async def test_box_downloads_one_delta_of_only_the_model_that_it_serves(
    box, fleet, is_harmless, delta_count
):
    fleet.commit_version({0: 0, 1: 0, 2: 0}, is_harmless, assigned_variant=2)
    await box.wait_for_version(2, variant=2)
    fleet.commit_version({0: 0, 1: 1, 2: 2}, is_harmless)
    await box.wait_for_version(3, variant=2)
    fleet.commit_version({0: 0})
    await box.wait_for_version(4, variant=2)
    assert count_downloads(fleet) == (delta_count, 0)
    assert (await box.receive_job()).base[:2] == (4, 2)


async def test_tried_variant_comes_by_deltas_and_is_served_only_after_a_switch(box, fleet):
    for parents in ({0: 0, 1: 0}, {0: 0}, {0: 0, 1: 1}):
        await box.wait_for_version(fleet.commit_version(parents).version)
    raise_alarm(box)
    job = await receive_trial(box)
    assert (job.base[:2], job.candidates[0][:2]) == ((4, 0), (4, 1))
    await box.wait_for_version(4, variant=0)
    send_winner(box, job.trial, 1)
    await box.wait_for_version(4, variant=1)
    assert count_downloads(fleet) == (3 + 2, 0)


async def test_reboot_without_coordinators_serves_the_variant_of_before(box, fleet):
    await box.wait_for_version(fleet.commit_version({0: 0, 1: 0}).version)
    for variant in (1, 0):
        await box.receive_job()
        raise_alarm(box)
        send_winner(box, (await receive_trial(box)).trial, variant)
        await box.wait_for_version(2, variant)
        fleet.set_mode("unavailable")
        await box.boot(version_floor_file=box.config.version_floor_file)
        await box.wait_for_version(2, variant)
        fleet.set_mode("healthy")


async def test_the_result_of_an_older_version_s_trial_is_ignored(box, fleet):
    await box.wait_for_version(fleet.commit_version({0: 0, 1: 0}).version)
    raise_alarm(box)
    trial = (await receive_trial(box)).trial
    await box.wait_for_version(fleet.commit_version({0: 0, 1: 1}).version)
    await receive_trial(box)
    send_winner(box, trial, 1)
    await box.wait_for_requests("/v1/reports", 2)
    await box.wait_for_version(3, variant=0)


async def test_an_alarm_and_a_switch_are_logged_and_reported_with_no_trainer(
    box, fleet, caplog, monkeypatch
):
    caplog.set_level(logging.INFO)
    monkeypatch.setattr("mirabel.learning.variants.selection._TRIAL_TIMEOUT_S", 0.2)
    await box.wait_for_requests("/v1/reports", 1)
    raise_alarm(box)
    await wait_until_async(lambda: fleet.reports[-1].drift.alarm_duration_s > 0.1)
    assert (fleet.reports[-1].demand.alarm_task_indices, box.state.has_drift[0]) == ((0,), 1)
    fleet.commit_version({0: 0, 1: 0})
    await box.wait_for_version(2, variant=1)
    await wait_until_async(
        lambda: fleet.reports[-1].drift == DriftStatus((0,), 1, 0, 1, "untested", (), 0)
    )
    assert {"drift_alarm", "variant_switched", "drift_alarm_ended"} <= set(caplog.messages)


async def test_the_stable_model_of_each_version_is_announced_for_a_clean_camera(box, fleet):
    box.state.cameras.record_request("", (2,), time.monotonic())
    box.state.cameras.add_frame(2, bytes(48), time.monotonic())
    for version, assigned_variant in ((2, 1), (3, None)):
        fleet.commit_version({0: 0, 1: version - 2}, assigned_variant=assigned_variant)
        await box.wait_for_version(version, variant=1)
        await wait_until_async(lambda: box.state.get_announcement().stable_cameras == (1, 2))
        stable_path = box.state.get_announcement().stable_path
        assert stable_path.read_bytes() == fleet.get_model_bytes(version, 0)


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
    raise_alarm(box)
    box.state.cameras.record_request("", (2,), time.monotonic())
    box.state.cameras.add_frame(2, bytes(48), time.monotonic())
    fleet.set_remaining_s(1.0)
    await box.wait_for_result(2, "canary")
    await box.wait_for_version(2, variant=1)
    assert box.channel.receive_job() is None
    assert box.state.get_announcement().stable_path is None

    fleet.add_version(digest)
    await box.wait_for_version(3)
    assert count_downloads(fleet) == (0, 1)
    fleet.add_version(fleet.pointers[0].digest)  # a rollback
    await box.wait_for_version(4)


async def test_a_box_leaves_its_canary_when_its_tag_is_removed(box, fleet):
    digest = fleet.add_file(fleet.model.serialize(fleet.model.initialize_weights(2)))
    canary = VariantPointer(1, 2, digest, canary=True)
    pointer = fleet.add_version(fleet.pointers[0].digest, variants=(canary,), assigned_variant=1)
    await box.wait_for_version(2, variant=1)
    fleet.pointers[-1] = replace(pointer, variants=(), assigned_variant=None)
    await box.wait_for_version(2, variant=0)


async def test_file_that_drops_a_task_is_never_announced(box, fleet, caplog):
    smaller = fleet.model.replace_tasks((TaskSpec("other", 2),))
    fleet.add_version(fleet.add_file(smaller.serialize(smaller.initialize_weights(2))))
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    await box.wait_for_version(1)


async def serve_variant_beside_stable_model(box, fleet):
    """Return a list that collects the later announcements."""
    box.state.cameras.record_request("", (2,), time.monotonic())
    box.state.cameras.add_frame(2, bytes(48), time.monotonic())
    fleet.commit_version({0: 0, 1: 0}, assigned_variant=1)
    await wait_until_async(lambda: box.state.get_announcement().stable_cameras == (1, 2))
    announcements = []
    box.state.wake_server = lambda: announcements.append(box.state.get_announcement())
    return announcements


async def test_variant_is_not_announced_before_the_stable_model_for_its_clean_camera(
    box, fleet, caplog
):
    announcements = await serve_variant_beside_stable_model(box, fleet)
    digest = fleet.commit_version({0: 0, 1: 1}).digest
    withheld = {path: fleet.files.pop(path) for path in list(fleet.files) if digest in path}
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    fleet.files.update(withheld)
    await box.wait_for_version(3, variant=1)
    assert [(item.version, item.stable_cameras) for item in announcements] == [(3, (1, 2))]


async def test_reboot_without_coordinators_keeps_the_clean_camera_on_the_stable_model(box, fleet):
    await serve_variant_beside_stable_model(box, fleet)
    expected = box.state.get_announcement()
    fleet.set_mode("unavailable")
    await box.boot(version_floor_file=box.config.version_floor_file)
    await box.wait_for_version(2, variant=1)
    await box.wait_for_requests("/v1/reports", 6)
    assert box.state.get_announcement() == expected


async def test_canary_is_never_announced_with_the_stable_model(box, fleet):
    await serve_variant_beside_stable_model(box, fleet)
    digest = fleet.add_file(fleet.model.serialize(fleet.model.initialize_weights(2)))
    variants = (*fleet.pointers[-1].variants, VariantPointer(2, 3, digest, canary=True))
    pointer = fleet.add_version(fleet.pointers[-1].digest, variants=variants)
    await box.wait_for_version(3, variant=1)
    await wait_until_async(lambda: box.state.get_announcement().stable_cameras)
    announcements = []
    box.state.wake_server = lambda: announcements.append(box.state.get_announcement())
    fleet.pointers[-1] = replace(pointer, assigned_variant=2)
    await box.wait_for_version(3, variant=2)
    assert [item.stable_path for item in announcements] == [None]


async def test_clean_cameras_of_an_earlier_boot_end_with_the_variant(box, fleet):
    await serve_variant_beside_stable_model(box, fleet)
    await box.boot(version_floor_file=box.config.version_floor_file)
    await box.wait_for_version(fleet.commit_version(variants=()).version)
    fleet.commit_version({0: 0, 1: 0}, is_harmless=True, assigned_variant=1)
    await box.wait_for_version(4, variant=1)
    assert box.state.get_announcement().stable_path is None


async def test_camera_that_first_appears_in_an_outage_gets_the_stable_model(box, fleet):
    fleet.commit_version({0: 0, 1: 0}, assigned_variant=1)
    await box.wait_for_version(2, variant=1)
    fleet.set_mode("unavailable")
    box.state.cameras.record_request("", (2,), time.monotonic())
    box.state.cameras.add_frame(2, bytes(48), time.monotonic())
    await box.wait_for_requests("/v1/reports", 12)
    assert box.state.get_announcement().stable_cameras == (1, 2)


async def test_reboot_keeps_a_clean_camera_although_its_task_has_drifted_on_other_boxes(box, fleet):
    await serve_variant_beside_stable_model(box, fleet)
    variants = (replace(fleet.pointers[-1].variants[0], task_indices=(0, 2)),)
    fleet.add_version(fleet.pointers[-1].digest, variants=variants)
    await box.wait_for_version(3, variant=1)
    expected = box.state.get_announcement().stable_cameras
    assert expected == (1, 2)
    await box.boot(version_floor_file=box.config.version_floor_file)
    fleet.add_version(fleet.pointers[-1].digest, variants=variants)
    await box.wait_for_version(4, variant=1)
    assert box.state.get_announcement().stable_cameras == expected


class Cameras:
    """Version 3 has a variant for dark frames."""

    def __init__(self, box, fleet):
        self._box, self._generator = box, np.random.default_rng(0)
        reference = create_reference(describe_frames(self.draw_frames(BRIGHT, 500)).statistics)
        statistics = describe_frames(self.draw_frames(DARK, 50)).statistics
        first = fleet.commit_version({0: 0, 1: 0})
        self.offer = replace(first.variants[0], signature=encode_signature(statistics.mean(axis=0)))
        fleet.add_version(first.digest, variants=(self.offer,), input_reference=reference)

    def send_frame(self, brightness, name=""):
        """Return the variant that answers it."""
        state, now_s = self._box.state, time.monotonic()
        camera = state.cameras.record_request(name, (0,), now_s)
        state.cameras.add_frame(camera, self.draw_frames(brightness, 1).tobytes(), now_s)
        announcement = state.get_announcement()
        return 0 if camera in announcement.stable_cameras else announcement.variant

    def draw_frames(self, brightness, count):
        return self._generator.normal(brightness, 20, (count, 6, 8)).astype(np.uint8)


async def test_camera_follows_its_inputs_after_a_boot_with_no_coordinator(box, fleet):
    cameras = Cameras(box, fleet)
    await box.wait_for_version(3)
    await wait_until_async(lambda: cameras.send_frame(DARK) == 1)
    fleet.set_mode("unavailable")
    await box.boot(version_floor_file=box.config.version_floor_file)
    await box.wait_for_version(3, variant=1)
    await wait_until_async(lambda: cameras.send_frame(BRIGHT) == 0)
    await wait_until_async(lambda: cameras.send_frame(DARK) == 1)


async def test_clean_named_camera_gets_the_stable_model_from_its_first_frame_after_a_boot(
    box, fleet
):
    cameras = Cameras(box, fleet)

    def send_frames(**brightnesses):
        return [cameras.send_frame(item, name) for name, item in brightnesses.items()]

    await box.wait_for_version(3)
    await wait_until_async(lambda: send_frames(door=BRIGHT, road=DARK) == [0, 1])
    await box.boot(version_floor_file=box.config.version_floor_file)
    await box.wait_for_version(3, variant=1)
    for _ in range(10):  # in the other order, since that assigns a new camera's index
        assert send_frames(road=DARK, door=BRIGHT) == [1, 0]
        await asyncio.sleep(0.05)
    await wait_until_async(lambda: send_frames(road=DARK, door=DARK) == [1, 1])


async def test_camera_is_drifted_while_its_variant_cannot_be_downloaded(box, fleet, caplog):
    cameras = Cameras(box, fleet)
    for path in [path for path in fleet.files if cameras.offer.digest in path]:
        del fleet.files[path]
    await box.wait_for_version(3)
    await wait_until_async(
        lambda: cameras.send_frame(DARK) == 0 and "model_install_failed" in caplog.messages
    )
    count = len(fleet.reports)
    await wait_until_async(lambda: cameras.send_frame(DARK) == 0 and fleet.reports[count + 1 :])
    assert fleet.reports[-1].drift.cameras == (CameraStatus(0, "drifted", 0),)


async def test_new_camera_gets_the_stable_model_on_a_low_budget(box, fleet, monkeypatch):
    cameras = Cameras(box, fleet)
    await box.wait_for_version(3)
    await wait_until_async(lambda: cameras.send_frame(DARK, "road") == 1)
    monkeypatch.setattr(ByteBudget, "allows_transfer", lambda _, x, __: x < Priority.UPLOAD)
    offer = replace(cameras.offer, is_harmless=True, task_indices=(0,))
    fleet.add_version(fleet.pointers[-1].digest, variants=(offer,))
    await box.wait_for_version(4, variant=1)
    await wait_until_async(
        lambda: [cameras.send_frame(DARK, "road"), cameras.send_frame(BRIGHT, "door")] == [1, 0]
    )


async def test_first_unnamed_frame_beside_a_named_camera_gets_the_stable_model(box, fleet):
    cameras = Cameras(box, fleet)
    await box.wait_for_version(3)
    await wait_until_async(lambda: cameras.send_frame(DARK, "road") == 1)
    assert cameras.send_frame(DARK) == 0
    await wait_until_async(lambda: [cameras.send_frame(DARK, x) for x in ("road", "")] == [1, 1])


async def start_variant_of_scales(box, fleet):
    """Return the cameras and the offer, once a dark camera has variant 1 of version 4."""
    cameras = Cameras(box, fleet)
    await box.wait_for_version(3)
    await wait_until_async(lambda: cameras.send_frame(DARK) == 1)
    offer = replace(cameras.offer, is_harmless=True, task_indices=(0,))
    fleet.add_version(fleet.pointers[-1].digest, variants=(offer,), trains_scales=True)
    await box.wait_for_version(4, variant=1)
    await wait_until_async(lambda: box.state.get_announcement().stable_path)
    return cameras, offer


async def test_camera_leaves_its_variant_on_a_full_disk(box, fleet, monkeypatch, caplog):
    cameras, offer = await start_variant_of_scales(box, fleet)
    for name in ("mkstemp", "TemporaryFile"):  # a link needs no space
        monkeypatch.setattr(tempfile, name, Mock(side_effect=OSError(errno.ENOSPC, "full")))
    fleet.add_version(fleet.pointers[-1].digest, variants=(offer,), trains_scales=True)
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    await wait_until_async(lambda: cameras.send_frame(BRIGHT) == 0)


@pytest.mark.parametrize("is_kept", [False, True])
async def test_camera_leaves_its_variant_with_a_read_only_floor(
    box, fleet, monkeypatch, caplog, is_kept
):
    await box.boot(version_floor_file=box.directory / "floor")
    await box.wait_for_version(1)
    cameras, offer = await start_variant_of_scales(box, fleet)
    with monkeypatch.context() as patch:
        patch.setattr(VersionFloor, "write_version", Mock(side_effect=OSError("read-only")))
        fleet.add_version(
            fleet.pointers[-1].digest, variants=(offer,) * is_kept, trains_scales=True
        )
        await wait_until_async(lambda: "model_install_failed" in caplog.messages)
        assert cameras.send_frame(DARK) == is_kept
        await wait_until_async(lambda: cameras.send_frame(BRIGHT) == 0)
        await wait_until_async(lambda: cameras.send_frame(DARK) == is_kept)
        assert box.state.get_announcement().version == 4
    await box.wait_for_version(5, variant=int(is_kept))


@pytest.mark.parametrize("has_reboot", [False, True])
async def test_camera_leaves_its_variant_while_a_download_hangs(
    box, fleet, monkeypatch, has_reboot
):
    (cameras, _), is_downloading = await start_variant_of_scales(box, fleet), asyncio.Event()

    async def hang_download(*_):
        is_downloading.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(ModelDownloader, "fetch_source", hang_download)
    fleet.commit_version()
    if has_reboot:
        await box.boot(version_floor_file=box.config.version_floor_file)
        await box.wait_for_version(4, variant=1)
    await wait_until_async(is_downloading.is_set)
    await wait_until_async(lambda: cameras.send_frame(BRIGHT) == 0)
    assert box.state.get_announcement().version == 4
