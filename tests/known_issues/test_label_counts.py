"""Labels that an eviction loses, or that an upgrade or a restore repeats."""

import contextlib

import numpy as np

from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.storage.old_updates import find_counted_labels
from mirabel.box.storage.task_history import TaskHistory
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.spec import TaskSpec
from mirabel.wire.boxes import UploadStatus
from mirabel.wire.client import Upload
from tests.box.agent.test_label_faults import count_labels
from tests.box.agent.test_label_restores import restore_backup, take_backup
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


@mark_known_issue("an earlier release recorded only which labels its last update used")
def test_restore_of_a_backup_from_before_an_upgrade_repeats_no_label(tmp_path):
    async def run_history(box):
        await count_labels(box)
        backup = take_backup(box)
        await count_labels(box)
        await box.stop()
        (box.config.data_dir / "update_history").unlink()
        undone = dict.fromkeys(box.coordinators.verdicts, UploadStatus("absent", reason="restore"))
        restore_backup(box, (undone | backup[0], backup[1]))
        await box.boot()

    assert not run_faulty_box(tmp_path, run_history).repeated


@mark_known_issue("only the published file's digest shows that the class is the same")
def test_box_that_misses_a_repeated_publish_keeps_the_labels_of_an_unnamed_class():
    small, large = (TaskSpec("weather", 3),), (TaskSpec("weather", 4),)
    history = TaskHistory(1).add_version(1, small, "first").add_version(2, large, "published")
    history = history.add_restore(3, small).add_version(5, large, "a round after the publish")
    assert not history.changes
