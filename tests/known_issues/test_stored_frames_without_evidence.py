"""In these cases a box's disk and clock look the same as in a case that needs the other result."""

import shutil

import pytest

from mirabel.box.storage.evicted_ids import EvictedIds
from tests.box.storage.test_frames import (
    Clock,
    create_request,
    list_kept_numbers,
    open_store,
    post_labels,
    stop_server,
)
from tests.support.known_issues import mark_known_issue
from tests.support.serving import create_images, encode_inference, run_server_process


@pytest.mark.xfail(
    reason="no answer waits for the disk, so a power cut can lose the record that an id repeated",
    strict=True,
    raises=AssertionError,
)
def test_id_whose_repeat_a_power_cut_lost_is_not_accepted(tmp_path):
    for boot, frame in enumerate(create_images(2)[:, None]):
        with run_server_process(tmp_path, stored_frames={}) as server:
            server.send_request(encode_inference(frame, id="17"))
            stop_server(server)
        shutil.copytree(tmp_path / "frames", tmp_path / f"frames-{boot}")
    shutil.rmtree(tmp_path / "frames")
    (tmp_path / "frames-0").rename(tmp_path / "frames")
    with run_server_process(tmp_path, stored_frames={}) as server:
        assert post_labels(server, ("17", None, 1))["accepted"] == 0


@pytest.mark.xfail(
    reason="a clock that stays a week ahead looks like a bus that was parked for a week",
    strict=True,
    raises=AssertionError,
)
def test_clock_that_is_a_week_ahead_expires_no_frame(tmp_path):
    clock = Clock()
    open_store(tmp_path, clock).add_requests([create_request(0)])
    clock.wall_s += 7 * 86_400
    store = open_store(tmp_path, clock)
    clock.advance(2 * 3600)
    store.delete_segments()
    assert list_kept_numbers(open_store(tmp_path, Clock()), 1) == [0]


@mark_known_issue("the memory for ids is bounded")
def test_id_is_remembered_after_more_than_a_million_answers():
    ids = EvictedIds()
    for number in range(300_000):
        ids.add_id(str(number), (0, 1, 2, 3))
    assert ids.find_task_indices(["0"], count_max=256)
