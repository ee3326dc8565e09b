import os

import numpy as np
import pytest

from mirabel.common.errors import InputError
from mirabel.common.processes import fork_process
from mirabel.harness.history.events import EventWriter, Transfer, read_events
from mirabel.harness.history.histogram import DurationHistogram
from mirabel.harness.history.requests import (
    BLOCK_RECORD_COUNT,
    RequestWriter,
    list_request_files,
)
from mirabel.harness.history.run import create_history
from mirabel.harness.results.summary import summarize_run
from tests.support.histories import RUN, HistoryBuilder, create_requests


def test_records_survive_a_round_trip_in_pieces_of_any_size(tmp_path):
    generator = np.random.default_rng(1)
    count = 2 * BLOCK_RECORD_COUNT + 17
    expected = create_requests(
        generator.uniform(0, 86_400, count), box_index=generator.integers(0, 100_000, count)
    )
    create_history(tmp_path, RUN)
    writer = RequestWriter(tmp_path, "shard")
    for piece in np.split(expected, [0, 1, 1000, count - 5]):
        writer.append_requests(piece)
    writer.close(count)
    (file,) = list_request_files(tmp_path)
    assert np.array_equal(np.concatenate(list(file.read_blocks())), expected)
    assert file.scheduled_count == file.record_count == count


def test_processes_share_an_event_file(tmp_path):
    create_history(tmp_path, RUN)

    def append_events():
        writer = EventWriter(tmp_path, "boxes")
        for second in range(500):
            writer.append_event(Transfer(time_s=second, box_index=0, up_bytes=1))

    for pid in [fork_process(append_events) for _ in range(4)]:
        os.waitpid(pid, 0)
    times_s = [event.time_s for event in read_events(tmp_path).get_events(Transfer)]
    assert times_s == sorted(list(range(500)) * 4)


def test_new_history_replaces_the_previous_one(tmp_path):
    history = HistoryBuilder(tmp_path)
    history.add_injection("crash", 1, 2)
    history.write_history()
    assert HistoryBuilder(tmp_path).summarize_run().injection_counts == {}


@pytest.mark.parametrize(
    ("name", "corrupt", "message"),
    [
        ("run.json", lambda _: b'{"format_version": 2}', "format_version = 2, expected 1"),
        ("run.json", lambda content: content[:-5], "run.json"),
        ("shard-0.requests", lambda c: c[:25] + bytes([c[25] ^ 1]) + c[26:], "corrupt block"),
        ("shard-0.requests", lambda content: b"\xff" * 8 + content, "corrupt block length"),
        ("observer.events", lambda _: b'{"type": "Other"}\n', "line 1"),
    ],
)
def test_corrupt_file_is_an_input_error(tmp_path, name, corrupt, message):
    HistoryBuilder(tmp_path).write_history()
    path = tmp_path / "history" / name
    path.write_bytes(corrupt(path.read_bytes()))
    with pytest.raises(InputError, match=message):
        summarize_run(tmp_path)


@pytest.mark.parametrize(
    "fields", [{"time_s": -1}, {"time_s": 61}, {"box_index": 4}, {"task_index": 2}]
)
def test_record_outside_the_run_is_an_input_error(tmp_path, fields):
    history = HistoryBuilder(tmp_path)
    history.add_requests(**{"time_s": 1} | fields)
    with pytest.raises(InputError, match="expected 0 to"):
        history.summarize_run()


def test_histogram_percentiles_are_within_one_bin():
    durations_us = np.random.default_rng(1).lognormal(10, 1, 200_000).astype(np.uint32)
    histogram = DurationHistogram()
    histogram.add_durations(durations_us)
    for percent in (50, 99, 99.99, 100):
        expected_ms = np.percentile(durations_us, percent, method="inverted_cdf") / 1000
        assert (
            expected_ms - 0.001 <= histogram.compute_percentile_ms(percent) <= expected_ms * 1.005
        )
