import contextlib
import errno
import resource
import signal
import struct
import tracemalloc
import zlib
from unittest.mock import Mock

import numpy as np
import pytest
import safetensors.numpy

from mirabel.box.storage import evicted_labels
from mirabel.box.storage.dropped_labels import DroppedLabels
from mirabel.box.storage.label_log import (
    LOG_POSITION_MAX,
    LabelLogReader,
    LabelLogWriter,
    LabelRecord,
)
from mirabel.box.storage.label_segments import pack_position, read_bodies
from mirabel.box.training.label_positions import read_labels_again
from mirabel.learning.model.examples import Examples
from mirabel.learning.training.unused_labels import UsedLabels
from tests.support.learning import create_data, load_small_model, serve_examples

BYTES_MAX = 1 << 18


@pytest.fixture(scope="module")
def examples():
    model = load_small_model()
    return serve_examples(model, model.initialize_weights(1), create_data(3, seed=1), 0)


def append_records(directory, examples, times_s):
    writer = LabelLogWriter(directory, BYTES_MAX)
    for time_s in times_s:
        writer.append_record(LabelRecord(time_s, examples))
    writer.close()


def read_times(reader):
    return [record.wall_time_s for record in reader.read_records()]


def test_reader_yields_each_record_once_across_writer_restarts(tmp_path, examples):
    reader = LabelLogReader(tmp_path)
    assert read_times(reader) == []
    for start in range(0, 40, 2):
        append_records(tmp_path, examples, [start, start + 1])
        assert read_times(reader) == [start, start + 1]
    records = list(LabelLogReader(tmp_path).read_records())
    assert len(records) == 40
    np.testing.assert_array_equal(records[0].examples.inputs, examples.inputs)


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_unused_labels_outlast_newer_used_ones_and_their_eviction_is_counted(
    tmp_path, monkeypatch, examples, is_disk_full
):
    def count_dropped_labels():
        dropped = DroppedLabels(tmp_path, 48, lambda _, count, __: dropped_counts.append(count))
        dropped.settle_evicted_labels(dropped.load_tombstones(used), used, used)
        return sum(dropped_counts)

    if is_disk_full:
        error = OSError(errno.ENOSPC, "no space")
        monkeypatch.setattr(evicted_labels, "write_atomically", Mock(side_effect=error))
    dropped_counts, used = [], UsedLabels()
    writer = LabelLogWriter(tmp_path, BYTES_MAX, 1, lambda: used)
    writer.append_record(LabelRecord(0, examples))
    deferred = pack_position(writer.end) - np.arange(2)
    for time_s in range(1, 1001):
        writer.append_record(LabelRecord(time_s, examples))
        used = UsedLabels.create(pack_position(writer.end), deferred)
    times_s = read_times(LabelLogReader(tmp_path))
    assert (times_s[0], times_s[-1], len(times_s) < 500) == (0, 1000, True)
    assert count_dropped_labels() == 0
    for time_s in range(1001, 2001):  # an outage
        writer.append_record(LabelRecord(time_s, examples))
    writer.close()
    first_time_s = read_times(LabelLogReader(tmp_path))[0]
    assert count_dropped_labels() == 2 + 3 * (first_time_s - 1001) > 2
    assert sum(path.stat().st_size for path in tmp_path.glob("labels/*")) <= BYTES_MAX


def test_record_of_the_first_release_is_read(tmp_path):
    body = safetensors.numpy.save(
        {
            "inputs": np.ones((2, 6, 8), np.uint8),
            "task_indices": np.array([0, 1]),
            "labels": np.array([1, 1]),
            "probabilities": np.array([[0.1, 0.9], [0.8, 0.2]], np.float32),
            "versions": np.array([3, 3]),
            "wall_time_s": np.array([5.0]),
        }
    )
    (tmp_path / "labels").mkdir()
    content = struct.pack("<II", len(body), zlib.crc32(body)) + body
    (tmp_path / "labels" / "000000000001").write_bytes(content)
    ((wall_time_s, examples, *_),) = LabelLogReader(tmp_path).read_records()
    assert wall_time_s == 5.0
    assert (examples.is_wrong.tolist(), examples.variants.tolist()) == ([False, True], [0, 0])


def test_log_keeps_the_newest_records_within_its_limit(tmp_path, examples):
    append_records(tmp_path, examples, range(1000))
    total_bytes = sum(path.stat().st_size for path in (tmp_path / "labels").iterdir())
    assert 0.7 * BYTES_MAX < total_bytes <= BYTES_MAX
    times_s = read_times(LabelLogReader(tmp_path))
    assert times_s == list(range(1000 - len(times_s), 1000))


@pytest.mark.parametrize("tail", [b"", bytes(4096), b"\xff" * 4096])
def test_torn_record_loses_only_itself(tmp_path, examples, tail):
    append_records(tmp_path, examples, [1, 2])
    (segment,) = (tmp_path / "labels").iterdir()
    segment.write_bytes(segment.read_bytes()[:-10] + tail)
    append_records(tmp_path, examples, [3])
    assert read_times(LabelLogReader(tmp_path)) == [1, 3]


def test_retries_on_a_full_disk_lose_and_repeat_nothing(tmp_path, examples):
    writer, reader = LabelLogWriter(tmp_path, BYTES_MAX), LabelLogReader(tmp_path)
    writer.append_record(LabelRecord(1, examples))
    assert read_times(reader) == [1]
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    handler = signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100, limits[1]))
    try:
        for _ in range(300):
            with pytest.raises(OSError, match="too large"):
                writer.append_record(LabelRecord(2, examples))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
    writer.append_record(LabelRecord(2, examples))
    writer.close()
    assert read_times(reader) == [2]
    assert read_times(LabelLogReader(tmp_path)) == [1, 2]


def test_intermittently_full_disk_evicts_nothing(tmp_path, examples, monkeypatch):
    monkeypatch.setattr("mirabel.box.storage.label_log.SEGMENT_COUNT_MAX", 4)
    writer, limits = LabelLogWriter(tmp_path, BYTES_MAX), resource.getrlimit(resource.RLIMIT_FSIZE)
    for time_s in range(10):
        writer.append_record(LabelRecord(time_s, examples))
        resource.setrlimit(resource.RLIMIT_FSIZE, (writer.end.offset + 100, limits[1]))
        try:
            with pytest.raises(OSError, match="too large"):
                writer.append_record(LabelRecord(-1, examples))
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    writer.close()
    assert read_times(LabelLogReader(tmp_path)) == list(range(10))


def test_failed_record_is_not_completed_when_space_returns(tmp_path, examples):
    writer, limits = LabelLogWriter(tmp_path, BYTES_MAX), resource.getrlimit(resource.RLIMIT_FSIZE)
    writer.append_record(LabelRecord(1, examples))

    def restore_limits(*_):
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    handler = signal.signal(signal.SIGXFSZ, restore_limits)
    resource.setrlimit(resource.RLIMIT_FSIZE, (writer.end.offset + 100, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            writer.append_record(LabelRecord(2, examples))
    finally:
        restore_limits()
        signal.signal(signal.SIGXFSZ, handler)
    writer.append_record(LabelRecord(2, examples))
    writer.close()
    assert read_times(LabelLogReader(tmp_path)) == [1, 2]


def test_old_segment_that_cannot_be_deleted_blocks_no_label(tmp_path, examples):
    (tmp_path / "labels" / "000000000001").mkdir(parents=True)
    append_records(tmp_path, examples, range(1000))
    assert read_times(LabelLogReader(tmp_path))[-1] == 999
    files = [path for path in tmp_path.glob("labels/*") if path.is_file()]
    assert sum(path.stat().st_size for path in files) <= BYTES_MAX


def append_with_waiting_labels(directory, examples, record_count):
    """One row of every 20th record waits. Return the final used labels, and those rows' inputs."""
    used, inputs = UsedLabels(), {}
    writer = LabelLogWriter(directory, BYTES_MAX, 1, lambda: used)
    for index in range(record_count):
        writer.append_record(LabelRecord(index, examples))
        if index % 20 == 0:
            inputs[pack_position(writer.end) - index % 3] = examples.inputs[2 - index % 3].tobytes()
        used = UsedLabels.create(pack_position(writer.end), np.array([*inputs]))
    writer.close()
    return used, inputs


def read_unused_labels(directory, used):
    return {
        position: row.tobytes()
        for examples, positions in read_labels_again(directory, LOG_POSITION_MAX, 1, 0)
        for position, row in zip(positions.tolist(), examples.inputs, strict=True)
        if used.find_unused(np.array([position]))[0]
    }


def report_dropped_labels(directory, used):
    reports = []
    dropped = DroppedLabels(directory, 48, lambda cause, count, _: reports.append((cause, count)))
    dropped.settle_evicted_labels(dropped.load_tombstones(used), used, used)
    dropped.settle_damaged_labels(used.position, used)
    return reports


def test_few_waiting_labels_in_every_segment_are_all_kept(tmp_path, examples):
    used, inputs = append_with_waiting_labels(tmp_path, examples, 1200)
    assert read_unused_labels(tmp_path, used) == inputs
    assert report_dropped_labels(tmp_path, used) == []
    assert sum(path.stat().st_size for path in tmp_path.glob("labels/*")) <= BYTES_MAX


@pytest.mark.parametrize("cause", ["damage", "disk"])
def test_lost_labels_of_a_compacted_segment_are_reported(tmp_path, examples, cause):
    used, inputs = append_with_waiting_labels(tmp_path, examples, 400)
    path = min(tmp_path.glob("labels/*.compacted"))
    if cause == "damage":
        path.write_bytes(path.read_bytes()[:-1] + b"x")
    else:
        with contextlib.closing(LabelLogWriter(tmp_path, BYTES_MAX, 1, lambda: used)) as writer:
            while path.exists():
                writer.append_record(LabelRecord(0, examples))
    lost_count = len(inputs.keys() - read_unused_labels(tmp_path, used).keys())
    reports = report_dropped_labels(tmp_path, used)
    assert {item for item, _ in reports} == {cause}
    assert sum(count for _, count in reports) == lost_count > 0
    assert report_dropped_labels(tmp_path, used) == []


def test_compaction_copies_no_whole_segment(tmp_path):
    """Such a copy holds the GIL, so the server's loop would wait for it."""

    def measure_peak_bytes(function):
        tracemalloc.start()
        try:
            function()
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    record = LabelRecord(0, Examples(np.zeros((1, 1 << 15), np.uint8), *np.zeros((5, 1), int)))
    positions, used = [], UsedLabels()
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 24, 1, lambda: used)) as writer:
        while len(list(tmp_path.glob("labels/*"))) < 8:
            writer.append_record(record)
            positions.append(pack_position(writer.end))
        used = UsedLabels.create(positions[-1], np.array(positions[::2]))
        peak_bytes = measure_peak_bytes(lambda: [writer.append_record(record) for _ in range(64)])
    path = min(tmp_path.glob("labels/*.compacted"))
    assert peak_bytes < 2 * path.stat().st_size
    peak_bytes = measure_peak_bytes(lambda: next(read_bodies(path, 0, 1 << 24)))
    assert peak_bytes < 1.5 * path.stat().st_size
