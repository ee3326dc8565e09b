import errno
import os
import struct
import threading
import time
from pathlib import Path

import numpy as np
import pytest

from mirabel.box.storage import frame_queue
from mirabel.box.storage.frame_segments import Segment
from mirabel.box.storage.frames import FrameSettings, FrameStore, remove_frames
from mirabel.box.storage.hash_index import HashIndex
from mirabel.box.storage.label_tokens import hash_token
from mirabel.box.storage.recent_answers import AnsweredRequest
from tests.support.serving import (
    create_images,
    encode_inference,
    run_server_process,
)

ROW_BYTES = 1000
ALL_PATH = "/v2/models/_all/infer"


class Clock:
    wall_s, monotonic_s = 1e9, 0.0
    error_s = 0.0  # the box's wall clock minus a coordinator's; None if none has answered

    def read_coordinator_clock(self):
        return None if self.error_s is None else self.wall_s - self.error_s

    def advance(self, duration_s):
        self.wall_s += duration_s
        self.monotonic_s += duration_s


def open_store(directory, clock=None, **settings):
    clock = clock or Clock()
    clocks = (clock.read_coordinator_clock, lambda: clock.wall_s, lambda: clock.monotonic_s)
    return FrameStore(directory, FrameSettings(**settings), ROW_BYTES, *clocks)


def create_request(number):
    inputs = number.to_bytes(ROW_BYTES)
    return AnsweredRequest(b"%d" % number, "frame", False, (0,), inputs, [number], 1, 0)


def list_kept_numbers(store, count):
    """Return the requests whose frames can be read, and check that each is the right frame."""
    hashes = [hash_token(b"%d" % number) for number in range(count)]
    found, numbers = store.find_answers(hashes), []
    for number, token_hash in enumerate(hashes):
        if found.get(token_hash) and (rows := store.read_rows(found[token_hash][0])):
            assert rows == (number.to_bytes(ROW_BYTES), [number])
            numbers.append(number)
    return numbers


def count_file_bytes(directory):
    return sum(path.stat().st_size for path in (directory / "frames").iterdir())


def post_labels(server, *entries):
    labels = [dict(zip(("id", "task", "label"), entry, strict=True)) for entry in entries]
    return server.post_labels(*labels)


def test_label_finds_its_frame_after_a_restart_once(tmp_path):
    images = create_images(2)
    with run_server_process(tmp_path, version=4, stored_frames={}) as server:
        for request_id in ("late", "early", "reused"):
            server.send_request(encode_inference(images, ALL_PATH, id=request_id))
        assert post_labels(server, ("early", "doors", [0, 0]))["accepted"] == 1
        server.stop()
    with run_server_process(tmp_path, version=5, stored_frames={}) as server:
        answers = server.predict_probabilities(4, images, task_index=1).argmax(1).tolist()
        labels = [answers[0], (answers[1] + 1) % 4]
        server.send_request(encode_inference(images + 1, "/v2/models/doors/infer", id="reused"))
        entries = [(request_id, "doors", labels) for request_id in ("late", "early", "reused")]

        reply = post_labels(server, *entries, ("late", None, labels))

        assert reply == {"accepted": 1, "unknown": 1, "ambiguous": 2}
        examples = server.shared_state.read_examples()
        np.testing.assert_array_equal(examples.inputs, images)
        assert (examples.task_indices.tolist(), examples.versions.tolist()) == ([1, 1], [4, 4])
        assert examples.is_wrong.tolist() == [False, True]
        assert post_labels(server, entries[0]) == {"accepted": 0, "unknown": 1}
    with run_server_process(tmp_path) as server:
        server.send_request(encode_inference(images, id="private"))
        assert not (tmp_path / "frames").exists()


def test_requests_are_answered_while_the_disk_hangs(tmp_path, monkeypatch):
    monkeypatch.setattr(FrameStore, "add_requests", lambda *_: threading.Event().wait())
    with run_server_process(tmp_path, stored_frames={}) as server:
        requests = [encode_inference(create_images(1), id=str(index)) for index in range(20)]
        assert {server.send_request(request).status for request in requests} == {200}


def test_size_limit_keeps_the_newest_frames(tmp_path):
    store = open_store(tmp_path, bytes_max=200_000)
    store.add_requests(map(create_request, range(1000)))
    assert count_file_bytes(tmp_path) <= 200_000
    numbers = list_kept_numbers(open_store(tmp_path, bytes_max=200_000), 1000)
    assert len(numbers) > 140
    assert numbers == list(range(1000 - len(numbers), 1000))


def test_sampling_and_the_write_rate_skip_frames(tmp_path):
    store = open_store(tmp_path, sample_fraction=0.25)
    store.add_requests(map(create_request, range(1000)))
    assert 200 < len(list_kept_numbers(store, 1000)) < 300
    remove_frames(tmp_path)

    clock = Clock()
    store = open_store(tmp_path, clock, write_bytes_per_s_max=2000)
    for number in range(2000):
        store.add_requests([create_request(number)])
        clock.advance(0.1)
    assert 0.95 * 260 * 2000 < count_file_bytes(tmp_path) < 1.01 * 260 * 2000
    assert store.stored_count + store.skipped_count == 2000


@pytest.mark.parametrize("wall_step_s", [0, -1e9])
def test_frames_expire_also_if_the_clock_restarts_at_1970(tmp_path, wall_step_s):
    clock = Clock()
    open_store(tmp_path, clock, expiry_s=7200).add_requests([create_request(0)])
    clock.wall_s += wall_step_s
    store = open_store(tmp_path, clock, expiry_s=7200)
    for expected in ([0], []):
        clock.advance(3600)
        store.delete_expired()
        assert list_kept_numbers(store, 1) == expected
    assert count_file_bytes(tmp_path) == 0


@pytest.mark.parametrize("is_set_before_reboot", [True, False])
def test_boot_at_1970_does_not_expire_the_frames(tmp_path, is_set_before_reboot):
    clock = Clock()
    open_store(tmp_path, clock, expiry_s=7200).add_requests([create_request(0)])
    clock.wall_s = 0.0
    store = open_store(tmp_path, clock, expiry_s=7200)
    store.add_requests([create_request(1)])
    clock.wall_s = 1e9 + 3600
    if is_set_before_reboot:
        store.delete_expired()
    for expected in ([0, 1], [1], []):
        assert list_kept_numbers(open_store(tmp_path, clock, expiry_s=7200), 2) == expected
        clock.advance(3600)


@pytest.mark.parametrize("unset_time_s", [10.0, 946_684_800.0], ids=["1970", "2000"])
def test_frames_of_a_boot_with_an_unset_clock_expire_with_the_next_boot(tmp_path, unset_time_s):
    clock = Clock()
    clock.wall_s = unset_time_s
    open_store(tmp_path, clock, expiry_s=7200).add_requests([create_request(0)])
    clock.wall_s = 2e9
    for expected in ([0], [0], []):
        assert list_kept_numbers(open_store(tmp_path, clock, expiry_s=7200), 1) == expected
        clock.advance(3600)


def test_setting_a_clock_that_resumed_from_the_shutdown_keeps_this_boots_frames(tmp_path):
    clock = Clock()
    for number in range(2):
        (store := open_store(tmp_path, clock)).add_requests([create_request(number)])
    clock.wall_s += 2 * 86_400
    store.delete_expired()
    for opened in (store, open_store(tmp_path, clock)):
        assert list_kept_numbers(opened, 2) == [1]


@pytest.mark.parametrize("off_days", [1, 7, 100, 10_000])
def test_frames_of_a_box_that_was_off_are_deleted_at_its_boot(tmp_path, off_days):
    clock = Clock()
    open_store(tmp_path, clock).add_requests([create_request(0)])
    clock.wall_s += off_days * 86_400
    assert list_kept_numbers(open_store(tmp_path, clock), 1) == []
    assert count_file_bytes(tmp_path) == 0


@pytest.mark.parametrize("is_connected", [False, True])
def test_boot_whose_clock_is_ahead_keeps_frames_until_their_expiry(tmp_path, is_connected):
    clock = Clock()
    open_store(tmp_path, clock).add_requests([create_request(0)])
    clock.wall_s, clock.error_s = 2e9, 1e9 if is_connected else None
    store = open_store(tmp_path, clock)
    for expected in ([0], [0], []):
        store.delete_expired()
        assert list_kept_numbers(store, 1) == expected
        clock.advance(43_200)
    assert count_file_bytes(tmp_path) == 0


@pytest.mark.parametrize(("boot_time_s", "expected"), [(1e9, [0]), (0.0, []), (2e9, [])])
def test_coordinator_expires_frames_unless_the_box_disagrees(tmp_path, boot_time_s, expected):
    clock = Clock()
    open_store(tmp_path, clock).add_requests([create_request(0)])
    clock.wall_s, clock.error_s = boot_time_s, None
    store = open_store(tmp_path, clock)
    assert list_kept_numbers(store, 1) == [0]
    clock.error_s = boot_time_s - 2e9
    store.delete_expired()
    assert list_kept_numbers(store, 1) == expected


@pytest.mark.parametrize("error_s", [2 * 86_400, 400 * 86_400])
def test_fast_clock_with_no_coverage_deletes_no_frame(tmp_path, error_s):
    clock = Clock()
    open_store(tmp_path, clock).add_requests([create_request(0)])
    clock.wall_s, clock.error_s = clock.wall_s + error_s, None
    store = open_store(tmp_path, clock)
    clock.advance(86_000)
    store.delete_expired()
    assert list_kept_numbers(store, 1) == [0]


@pytest.mark.parametrize("restart_count", [0, 1, 2])
@pytest.mark.parametrize(
    ("step_s", "has_rebooted", "expected"),
    [(-2 * 86_400, False, [0]), (5, True, [0]), (5, False, []), (3600, True, [])],
    ids=["set back", "resumed from the shutdown", "restart of the program", "real-time clock"],
)
def test_unconfirmed_date_counts_only_if_the_clock_ran(
    tmp_path, monkeypatch, step_s, has_rebooted, expected, restart_count
):
    clock = Clock()
    open_store(tmp_path, clock).sync_files(is_final=True)
    if has_rebooted:
        monkeypatch.setattr("mirabel.box.storage.frames._read_boot_id", lambda: "other")
    clock.wall_s, clock.error_s = clock.wall_s + step_s, None
    for _ in range(restart_count):
        store = open_store(tmp_path, clock)
        clock.advance(100)
        store.sync_files(is_final=True)
    open_store(tmp_path, clock).add_requests([create_request(0)])
    clock.wall_s, clock.error_s = clock.wall_s + 2 * 86_400, 0.0
    assert list_kept_numbers(open_store(tmp_path, clock), 1) == expected
    clock.advance(86_400)
    assert list_kept_numbers(open_store(tmp_path, clock), 1) == []


def test_frames_of_a_boot_whose_clock_was_behind_survive_the_next_boot(tmp_path):
    clock = Clock()
    clock.error_s = -7 * 86_400
    open_store(tmp_path, clock).add_requests([create_request(0)])
    clock.wall_s, clock.error_s = clock.read_coordinator_clock(), 0.0
    assert list_kept_numbers(open_store(tmp_path, clock), 1) == [0]


@pytest.mark.parametrize("error_s", [None, -2 * 86_400])
def test_setting_the_clock_after_a_crash_loop_keeps_this_boots_frames(tmp_path, error_s):
    clock = Clock()
    for number in range(131):
        clock.error_s = error_s if number == 130 else 0.0
        (store := open_store(tmp_path, clock)).add_requests([create_request(number)])
    clock.wall_s, clock.error_s = clock.wall_s + 2 * 86_400, 0.0
    store.delete_expired()
    assert list_kept_numbers(store, 131) == [130]


@pytest.mark.parametrize("error_s", [0, 2 * 86_400], ids=["parked", "clock_ahead"])
def test_server_deletes_old_frames_once_a_coordinator_confirms_the_time(tmp_path, error_s):
    with run_server_process(tmp_path, stored_frames={}) as server:
        token = server.request_token(create_images(1))
        server.stop()
    (index,) = (tmp_path / "frames").glob("*.records")
    with index.open("r+b") as file:
        file.seek(8)  # the segment's wall time
        file.write(struct.pack("<d", time.time() - 2 * 86_400))
    with run_server_process(tmp_path, stored_frames={}) as server:
        server.shared_state.record_coordinator_time(time.time() - error_s)
        assert server.post_labels({"token": token, "label": 0})["accepted"] == bool(error_s)
        assert index.exists() == bool(error_s)


@pytest.mark.parametrize("is_clean_stop", [False, True])
def test_uptime_of_boots_with_a_reset_clock_adds_up_to_the_expiry(tmp_path, is_clean_stop):
    open_store(tmp_path).add_requests([create_request(0)])
    for expected in ([0], [0], [0], []):
        clock = Clock()
        clock.wall_s = 0.0
        store = open_store(tmp_path, clock)
        assert list_kept_numbers(store, 1) == expected
        clock.advance(8 * 3600)
        store.sync_files(is_final=is_clean_stop)
    assert count_file_bytes(tmp_path) == 0


def store_in_separate_segments(directory, count, clock=None):
    """Return the segments' indices."""
    for number in range(count):  # a request fills a segment of this store
        open_store(directory, clock, bytes_max=16_000).add_requests([create_request(number)])
    return sorted((directory / "frames").glob("*.records"))


@pytest.mark.parametrize("damaged_bytes", [[1], [15], [1, 14]], ids=["version", "time", "both"])
def test_frames_with_a_damaged_header_are_read_and_expire(tmp_path, damaged_bytes):
    clock = Clock()
    clock.wall_s = time.time() + 1
    index, _ = store_in_separate_segments(tmp_path, 2, clock)
    content = bytearray(index.read_bytes())
    for offset in damaged_bytes:
        content[offset] ^= 2 if offset != 14 else 0x40  # the latter makes the time earlier
    index.write_bytes(content)
    store = open_store(tmp_path, clock)
    for expected in ([0, 1], []):
        store.delete_expired()
        assert list_kept_numbers(store, 2) == expected
        clock.advance(86_400)
    assert count_file_bytes(tmp_path) == 0


@pytest.mark.parametrize("is_unreadable", [False, True], ids=["missing", "unreadable"])
def test_frames_without_an_index_are_deleted(tmp_path, is_unreadable):
    open_store(tmp_path).add_requests([create_request(0)])
    (index,) = (tmp_path / "frames").glob("*.records")
    index.unlink()
    if is_unreadable:
        index.mkdir()
    assert open_store(tmp_path).count_bytes() == 0
    assert not list((tmp_path / "frames").glob("*.data"))


@pytest.mark.parametrize(("segment_index", "expected"), [(0, [1, 2]), (1, [0, 2]), (2, [0, 1])])
def test_unreadable_index_loses_no_frame_of_another_segment(
    tmp_path, monkeypatch, segment_index, expected
):
    unreadable_path = store_in_separate_segments(tmp_path, 3)[segment_index]
    read_bytes = Path.read_bytes

    def read_or_fail(path):
        if path == unreadable_path:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(path)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", read_or_fail)
        assert list_kept_numbers(open_store(tmp_path), 3) == expected
    assert list_kept_numbers(open_store(tmp_path), 3) == [0, 1, 2]


def test_store_opens_once_a_full_disk_has_space(tmp_path):
    has_space = threading.Event()

    def create_store():
        if not has_space.is_set():
            raise OSError(errno.ENOSPC, "No space left on device")
        return open_store(tmp_path)

    open_store(tmp_path).add_requests([create_request(0)])
    queue = frame_queue.FrameQueue(create_store, lambda: None)
    queue.add_requests([create_request(1)])
    assert queue.submit(lambda store: True).result() is None
    has_space.set()
    assert queue.submit(lambda store: list_kept_numbers(store, 2)).result() == [0, 1]


def test_hash_index_finds_every_position():
    hashes = np.random.default_rng(0).integers(2**64 - 3000, 2**64, 12_000, np.uint64)
    index = HashIndex(hashes[:1000])
    for value in hashes[1000:].tolist():
        index.append_hash(value)
    queries = np.unique(np.array([5, *hashes[::100].tolist()], np.uint64))
    actual = {row: list(positions) for row, positions in index.find_positions(queries).items()}
    assert actual == {
        row: np.flatnonzero(hashes == queries[row]).tolist() for row in range(1, len(queries))
    }


def test_torn_and_damaged_files_lose_only_their_frames(tmp_path):
    open_store(tmp_path).add_requests(map(create_request, range(4)))
    data, index = sorted((tmp_path / "frames").iterdir())
    index.write_bytes(index.read_bytes()[:-1])
    data.write_bytes(b"\1" + data.read_bytes()[1:])
    store = open_store(tmp_path)
    store.add_requests([create_request(4)])
    assert list_kept_numbers(store, 5) == [1, 2, 4]


def fail_appends(patch, error_number):
    """Make writes fail, and on a read-only disk also creations, renames and deletions."""
    open_file = os.open

    def raise_error(*_, **__):
        raise OSError(error_number, os.strerror(error_number))

    def open_for_reading(path, flags, *arguments, **options):
        return (raise_error if flags & os.O_WRONLY else open_file)(
            path, flags, *arguments, **options
        )

    patch.setattr(os, "open", open_for_reading)
    if error_number == errno.EROFS:
        patch.setattr(Path, "rename", raise_error)
        patch.setattr(Path, "unlink", raise_error)


def test_frames_that_were_answered_on_a_read_only_disk_are_stored_later(tmp_path, monkeypatch):
    queue = open_queue(tmp_path, 2)
    with monkeypatch.context() as patch:
        fail_appends(patch, errno.EROFS)
        add_failing_requests(queue, range(2, 7))
    assert queue.submit(lambda store: True).result()
    assert list_kept_numbers(open_store(tmp_path), 7) == list(range(7))


@pytest.mark.parametrize("is_restarted_while_full", [False, True])
def test_frames_survive_a_full_disk(tmp_path, monkeypatch, is_restarted_while_full):
    queue = frame_queue.FrameQueue(lambda: open_store(tmp_path), lambda: None)
    queue.add_requests([create_request(0)])
    assert queue.submit(lambda store: True).result()
    with monkeypatch.context() as patch:
        fail_appends(patch, errno.ENOSPC)
        queue.add_requests([create_request(1)])
        assert queue.submit(lambda store: True).result() is None
    if not is_restarted_while_full:
        assert queue.submit(lambda store: True).result()
    assert list_kept_numbers(open_store(tmp_path), 2) == (
        [0] if is_restarted_while_full else [0, 1]
    )


def open_queue(directory, frame_count):
    """Each of the stored frames has a segment of its own."""
    store_in_separate_segments(directory, frame_count)
    queue = frame_queue.FrameQueue(lambda: open_store(directory), lambda: None)
    assert queue.submit(lambda store: True).result()
    return queue


def add_failing_requests(queue, numbers):
    for number in numbers:
        queue.add_requests([create_request(number)])
        assert queue.submit(lambda store: True).result() is None


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EROFS])
def test_frames_survive_more_requests_than_can_wait(tmp_path, monkeypatch, error_number):
    monkeypatch.setattr(frame_queue, "_QUEUED_COUNT_MAX", 8)
    queue = open_queue(tmp_path, 2)
    with monkeypatch.context() as patch:
        fail_appends(patch, error_number)
        add_failing_requests(queue, range(2, 30))
    assert queue.submit(lambda store: True).result()
    queue.add_requests([create_request(30)])
    assert queue.submit(lambda store: list_kept_numbers(store, 31)).result() == [*range(10), 30]
    assert queue.overflow_count == 20


@pytest.mark.parametrize(("error_number", "first_number"), [(errno.ENOSPC, 1), (errno.EROFS, 0)])
def test_lasting_write_failure_evicts_at_most_the_oldest_frames(
    tmp_path, monkeypatch, error_number, first_number
):
    monkeypatch.setattr(frame_queue, "_FAILURE_TIMEOUT_S", 0)
    queue = open_queue(tmp_path, 4)
    with monkeypatch.context() as patch:
        fail_appends(patch, error_number)
        add_failing_requests(queue, range(4, 10))
    numbers = queue.submit(lambda store: list_kept_numbers(store, 10)).result()
    assert numbers == list(range(first_number, 10))


def test_label_that_the_awaited_version_may_allow_is_refused_until_then(tmp_path):
    with run_server_process(tmp_path, stored_frames={}) as server:
        server.send_request(encode_inference(create_images(1), id="a"))
        server.stop()
    with run_server_process(tmp_path, version=0, stored_frames={}) as server:
        for entry in (("a", "crowding", 5), ("a", "seats", 0)):
            assert post_labels(server, entry)["error"].startswith("refused: no_model")
        assert post_labels(server, ("a", "crowding", 4))["accepted"] == 1


def test_damaged_row_count_loses_only_its_label(tmp_path):
    with run_server_process(tmp_path, stored_frames={}) as server:
        for request_id in "ab":
            server.send_request(encode_inference(create_images(1), id=request_id))
        server.stop()
    (index,) = (tmp_path / "frames").glob("*.records")
    content = bytearray(index.read_bytes())
    content[16 + 10] ^= 2  # the first record follows a header of 16 bytes
    index.write_bytes(content)
    with run_server_process(tmp_path, stored_frames={}) as server:
        assert post_labels(server, ("a", None, 1), ("b", None, 1)) == {"accepted": 1, "unknown": 1}


@pytest.mark.parametrize("failing_call", ["open", "pread"])
def test_failed_search_deletes_no_frame(tmp_path, monkeypatch, failing_call):
    def raise_error(*_, **__):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    def search_failing_disk(store):
        with monkeypatch.context() as patch:
            patch.setattr(Path if failing_call == "open" else os, failing_call, raise_error)
            return list(store.find_answers([hash_token(b"0")]).values())

    queue = open_queue(tmp_path, 2)
    assert queue.submit(search_failing_disk).result() == [None]  # its label is `dropped`
    assert queue.submit(lambda store: list_kept_numbers(store, 2)).result() == [0, 1]


@pytest.mark.parametrize("failing_index", range(6))
def test_frames_of_shared_appends_are_stored_once_after_a_failure(
    tmp_path, monkeypatch, failing_index
):
    def append_or_fail(segment, records, data):
        sizes.append(len(records))
        if len(sizes) == failing_index + 1:
            raise OSError(errno.ENOSPC, "No space left on device")
        return append_records(segment, records, data)

    sizes, append_records = [], Segment.append_records
    monkeypatch.setattr(Segment, "append_records", append_or_fail)
    monkeypatch.setattr("mirabel.box.storage.frames._GROUP_BYTES_MAX", 10 * (ROW_BYTES + 264))
    queue = frame_queue.FrameQueue(lambda: open_store(tmp_path), lambda: None)
    queue.add_requests([create_request(number) for number in range(100)])
    queue.submit(lambda store: None).result()
    assert queue.submit(lambda store: list_kept_numbers(store, 100)).result() == list(range(100))
    assert queue.get_store().stored_count == sum(sizes) - sizes[failing_index] == 100
    assert max(sizes) == 10


def reboot_with_no_coverage(directory, monkeypatch, step_s, **settings):
    clock = Clock()
    (store := open_store(directory, clock, **settings)).add_requests([create_request(0)])
    store.sync_files(is_final=True)
    monkeypatch.setattr("mirabel.box.storage.frames._read_boot_id", lambda: "other")
    clock.wall_s, clock.error_s = clock.wall_s + step_s, None
    return open_store(directory, clock, **settings), clock


@pytest.mark.parametrize(
    ("boot_step_s", "later_step_s"),
    [
        pytest.param(13 * 3600, 0, id="local time"),
        pytest.param(2 * 86_400, 0, id="wrong day"),
        pytest.param(31 * 86_400, 0, id="wrong month"),
        pytest.param(400 * 86_400, 0, id="corrupt"),
        pytest.param(60, 2 * 86_400, id="set forward later"),
        pytest.param(2 * 86_400, -2 * 86_400, id="corrected"),
    ],
)
def test_wrong_clock_after_a_reboot_deletes_no_frame(
    tmp_path, monkeypatch, boot_step_s, later_step_s
):
    store, clock = reboot_with_no_coverage(tmp_path, monkeypatch, boot_step_s, expiry_s=3600)
    clock.wall_s += later_step_s
    clock.advance(3000)
    store.delete_expired()
    assert list_kept_numbers(store, 1) == [0]
