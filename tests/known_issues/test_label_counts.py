"""Labels that an eviction loses, or that an upgrade repeats."""

import contextlib

import numpy as np

from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.storage.old_updates import find_counted_labels
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.model.examples import Examples
from mirabel.wire.client import Upload
from tests.support.known_issues import mark_known_issue
from tests.support.label_life import run_faulty_box
from tests.support.virtual_box import DAY, MODEL, draw_frames


@mark_known_issue("the log has room for 48 of the 100 labels, and the trainer's memory for 64")
def test_labels_of_a_missed_round_that_exceed_the_memory_count_in_the_next_one(tmp_path):
    async def run_history(box):
        await box.run_round("absent", lambda: box.post_labels(10))

    judge = run_faulty_box(tmp_path, run_history, log_bytes_max=1 << 13)
    assert judge.count_reported_labels() == 0


@mark_known_issue("of two runs of records with the update's counts, the upgrade takes the first")
def test_upgrade_from_0_4_0_leaves_no_counted_label_unused(tmp_path):
    """The previous update had the first record, and the stored update has the second."""
    generator, zeros = np.random.default_rng(0), np.zeros(4, np.int64)
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 20)) as writer:
        for time_s in (1.0, 2.0):
            frames = draw_frames(generator, DAY, 4)
            examples = Examples(frames, zeros, zeros, zeros > 0, zeros + 1, zeros)
            writer.append_record(LabelRecord(time_s, examples, round=5))
        log_end = writer.end
    record = TrainingRecord((4, 0, 0), (0, 0, 0), (1, 0, 0), 4)
    payload = encode_update(MODEL, record, np.ones(MODEL.parameter_count, np.float32))
    upload = Upload(box_id="box", round=5, base_version=1, digest="", payload=payload)
    assert find_counted_labels(tmp_path, upload, log_end)[1] == log_end
