"""A box on a variant gets more labels than it can train on, for 20 rounds."""

import pytest

from mirabel.box.storage.outbox import Outbox
from mirabel.learning.exchange.updates import read_record
from mirabel.learning.training import unused_labels
from tests.support.virtual_box import DAY, NIGHT, create_box, run_phases, run_round

ROUND_COUNT, ROUND_LABEL_COUNT = 20, 300


def run_surge(directory, log_bytes_max):
    """Return the box, and after each round its waiting labels and the size of its log."""

    async def run_history(box):
        await run_round(box)
        box.add_labels(DAY, 20)
        box.brightness = NIGHT
        for _ in range(3):
            await box.run_processes()
            box.add_labels(NIGHT, 30)
            await run_round(box)
        for _ in range(ROUND_COUNT):
            for _ in range(ROUND_LABEL_COUNT // 20):
                box.add_labels(NIGHT, 20)
            await run_round(box)
            waiting_counts.append(len(Outbox(directory).read_used_labels().list_exceptions()))
            log_sizes.append(sum(path.stat().st_size for path in directory.glob("label*/*")))

    waiting_counts, log_sizes = [], []
    with create_box(directory, 0, log_bytes_max) as box:
        run_phases(box, run_history)
    records = [read_record(item.payload) for item in box.coordinators.uploads.values()]
    assert [item.variant for item in records[-ROUND_COUNT:]].count(1) >= ROUND_COUNT - 1
    return box, waiting_counts, log_sizes


def test_surging_box_drops_no_label_while_its_log_has_room(tmp_path):
    box, waiting_counts, _ = run_surge(tmp_path, 1 << 20)
    assert waiting_counts[-1] > ROUND_COUNT * ROUND_LABEL_COUNT / 2
    assert box.count_dropped_labels() == 0


@pytest.mark.parametrize(("log_bytes_max", "count_max"), [(1 << 16, 8192), (1 << 20, 500)])
def test_backlog_stays_bounded_and_the_rest_is_reported(
    tmp_path, monkeypatch, log_bytes_max, count_max
):
    monkeypatch.setattr(unused_labels, "_EXCEPTION_COUNT_MAX", count_max)
    box, waiting_counts, log_sizes = run_surge(tmp_path, log_bytes_max)
    backlog_max = min(count_max, log_bytes_max // 48) + 2 * ROUND_LABEL_COUNT
    assert max(waiting_counts) <= backlog_max
    assert max(log_sizes) <= 1.1 * log_bytes_max
    settled_count = box.coordinators.counted.sum() + box.count_dropped_labels()
    assert 0 <= box.accepted.sum() - settled_count <= backlog_max
