"""No fault at any step of a label's life loses it: it is drawn by a counted update, or reported.

`LabelJudge` checks each history by the frames that steps drew.
"""

import os
import random
import shutil

import pytest
from msgspec.structs import replace

from mirabel.box.storage import dropped_labels, outbox
from mirabel.box.storage.label_log import LabelLogReader, find_log_end
from mirabel.box.storage.label_segments import list_segments, pack_position, read_bodies
from mirabel.learning.training.store import ExampleStore
from mirabel.learning.training.unused_labels import UnusedLabels, UsedLabels
from mirabel.wire.client import ReplicaFailedError, UnavailableError
from tests.support.label_life import LabelJudge, run_faulty_box
from tests.support.virtual_box import LARGER_MODEL, MODEL

SMALL_LOG_BYTES = 1 << 14
SEED_COUNT = int(os.environ.get("MIRABEL_LABEL_SEED_COUNT", "1"))  # for each step
# By process and kind of file: the operations that `overflow_log` reaches.
OPERATIONS = {
    ("supervisor", "labels"): "iterdir",
    ("supervisor", "update_header"): "open",
    ("server", "data"): "fsync",
    ("server", "labels"): "iterdir fsync",
    ("server", "segment"): "open pwrite fsync unlink",
    ("server", "evicted"): "create fsync replace",
    ("server", "update"): "open",
    ("server", "update_header"): "open",
    ("trainer", "labels"): "iterdir",
    ("trainer", "segment"): "open",
    ("agent", "data"): "fsync",
    ("agent", "labels"): "iterdir",
    ("agent", "segment"): "open",
    ("agent", "evicted"): "open truncate unlink",
    ("agent", "damaged"): "open",
    ("agent", "update_header"): "open create fsync replace",
    ("agent", "update"): "open create fsync replace",
    ("agent", "update_history"): "open create fsync replace",
    ("agent", "counted_update"): "open create replace",
    ("agent", "refused_update"): "open",
    ("agent", "label_position.json"): "unlink",
    ("agent", "update_dropped_count"): "unlink",
    ("supervisor", "label_index"): "iterdir",
    ("server", "label_index"): "iterdir",
    ("server", "index"): "write unlink",
    ("trainer", "index"): "open",
    ("agent", "label_index"): "iterdir fsync",
    ("agent", "index"): "open unlink",
}
STEPS = [(name, x, kind) for (name, kind), text in OPERATIONS.items() for x in text.split()]
COMPACTION_STEPS = [
    *(("server", operation, "compacted") for operation in ("create", "fsync", "replace")),
    *((process, "open", "compacted") for process in ("trainer", "agent")),
    ("server", "unlink", "segment"),
    ("server", "fsync", "labels"),
]
FAULTS = ("error", "kill", "kill_after", "power_cut")


async def overflow_log(box, generator):
    """Run rounds that count, are rejected, starve the trainer and overflow the log."""

    async def post_labels():
        if generator.random() < 0.9:
            await box.post_labels(generator.choice([1, 3, 8]))

    for index, verdict in enumerate(["counted", "rejected", "absent", "counted"] * 2):
        box.has_compute = index not in (3, 4)
        await box.run_round(verdict, post_labels)
        if index in (0, 5):
            await box.boot()


async def compact_log(box, generator):
    """Put a label of a task that a rollback has removed into each segment, until it returns."""
    box.coordinators.replace_model(LARGER_MODEL)
    await box.run_round()
    version = box.coordinators.pointer.version
    box.coordinators.replace_model(MODEL)
    for index in range(15):
        await box.post_labels(1, version)
        await box.post_labels(generator.randint(9, 12))
        await box.run_round()
        if index == 12:
            await box.boot()
    box.coordinators.replace_model(LARGER_MODEL)


def create_history(seed, target=None, steps=None, run_rounds=overflow_log):
    """About every second time that the box reaches `target`, it meets the next of `FAULTS`."""
    generator, faults = random.Random(seed), []

    async def run_history(box):
        def choose_fault(step):
            if steps is not None:
                steps.add(step)
            if step != target or (faults and faults[-1] > box.clock[0] - 10):
                return None
            if faults and generator.random() < 0.5:
                return None
            fault = FAULTS[(seed + len(faults)) % len(FAULTS)]
            faults.append(box.clock[0])
            box.cuts_power = fault == "power_cut"
            return generator.choice(FAULTS[1:3]) if box.cuts_power else fault

        box.disk.choose_fault = choose_fault
        await run_rounds(box, generator)
        if target and not faults:
            pytest.fail(f"the history does not reach {target}")

    return run_history


def test_history_has_no_other_step(tmp_path):
    judge = run_faulty_box(tmp_path, create_history(0, steps=(steps := set())), 0, SMALL_LOG_BYTES)
    assert steps == set(STEPS)
    assert judge.counted
    assert judge.reports


@pytest.mark.parametrize("step", COMPACTION_STEPS, ids="-".join)
def test_faults_in_a_compaction_lose_no_label(tmp_path, step):
    for seed in range(SEED_COUNT):
        (directory := tmp_path / str(seed := seed + COMPACTION_STEPS.index(step))).mkdir()
        history = create_history(seed, step, run_rounds=compact_log)
        run_faulty_box(directory, history, seed, 3 * SMALL_LOG_BYTES // 2)


@pytest.mark.parametrize("step", STEPS, ids="-".join)
def test_faults_at_a_step_lose_no_label(tmp_path, step):
    for seed in range(SEED_COUNT):
        (directory := tmp_path / str(seed := seed + STEPS.index(step))).mkdir()
        run_faulty_box(directory, create_history(seed, step), seed, SMALL_LOG_BYTES)


async def count_labels(box, count=12):
    await box.post_labels(count)
    await box.run_round()
    await box.run_round()


def flip_bit(path, index, bit=1):
    content = bytearray(path.read_bytes())
    content[index] ^= bit
    path.write_bytes(content)


def get_segments(box):
    return list_segments(box.config.data_dir / "labels")


async def reject_rounds(box):
    await box.post_labels(60)
    box.step_count_max = 100
    for _ in range(4):
        await box.run_round("rejected")


async def fail_first_update(box):
    await box.post_labels(20)
    box.disk.choose_fault = lambda step: "error" if step[2] == "update_header" else None
    await box.run_round()
    box.disk.choose_fault = lambda step: None
    await box.boot()


async def delete_log(box):
    for _ in range(2):
        await count_labels(box)
        await box.boot()
    for name in ("labels", "label_index"):
        shutil.rmtree(box.config.data_dir / name)
    for _ in range(2):
        await box.boot()
        await box.post_labels(5)


async def fail_reads_of_a_segment(box):
    await box.post_labels(20)
    (segment,) = get_segments(box)
    box.disk.unreadable_paths.add(segment)
    await box.boot()
    await count_labels(box)
    assert len(box.judge.counted) == 12
    box.disk.unreadable_paths.clear()
    assert "label_log_read_failed" in box.judge.events


async def flip_label_range(box):
    await count_labels(box)
    await box.post_labels(5)
    path = box.config.data_dir / "update"
    flip_bit(path, path.read_bytes().index(b"label_log_end") + len(b"label_log_end") + 1, 2)
    await box.boot()


async def kill_agent_at_a_report(box):
    box.has_compute = False
    for _ in range(20):
        await box.post_labels(8)
    faults = iter(["kill_after"])
    box.disk.choose_fault = lambda x: next(faults, None) if x[1:] == ("unlink", "evicted") else None
    await box.boot()
    await box.run_round()
    assert next(faults, None) is None


def mark_every_stored_label(patch):
    def mark_trained(labels, _, sequence_max):
        labels._rows["is_trained"][: labels.count_labels(sequence_max)] = True

    patch.setattr(UnusedLabels, "mark_trained", mark_trained)
    patch.setattr(ExampleStore, "clear_marks", lambda _: None)


def take_unrecorded_labels_as_used(patch):
    def load_update(self):
        upload, was_refused, labels = original(self)
        used = UsedLabels(pack_position(find_log_end(self._data_dir)) - (1 << 35))
        return upload, was_refused, labels if upload else outbox.LabelOutcomes(used, used)

    original = outbox.Outbox.load_update
    patch.setattr(outbox.Outbox, "load_update", load_update)


def reuse_positions(patch):
    patch.setattr(outbox.Outbox, "find_next_position", lambda x: find_log_end(x._data_dir))


def forget_unread_ranges(patch):
    patch.setattr(LabelLogReader, "list_unread_ranges", lambda _: ())


def omit_label_checksum(patch):
    patch.setattr(outbox._Record, "compute_label_checksum", lambda _: "constant")


def delete_before_reporting(patch):
    def settle_tombstone(self, path, *arguments):
        self._index.remove_segment(path.stem)
        path.unlink()
        original(self, path, *arguments)

    original = dropped_labels.DroppedLabels._settle_tombstone
    patch.setattr(dropped_labels.DroppedLabels, "_settle_tombstone", settle_tombstone)


PLANTED_BUGS = {
    reject_rounds: mark_every_stored_label,
    fail_first_update: take_unrecorded_labels_as_used,
    delete_log: reuse_positions,
    fail_reads_of_a_segment: forget_unread_ranges,
    flip_label_range: omit_label_checksum,
    kill_agent_at_a_report: delete_before_reporting,
}


@pytest.mark.parametrize("run_history", PLANTED_BUGS)
def test_history_loses_no_label_and_repeats_none(tmp_path, run_history):
    judge = run_faulty_box(tmp_path, run_history, log_bytes_max=SMALL_LOG_BYTES)
    assert "label_use_unknown" not in judge.events
    assert bool(judge.reports) == (run_history is kill_agent_at_a_report)


@pytest.mark.parametrize("run_history", PLANTED_BUGS)
def test_judge_catches_a_planted_bug(tmp_path, monkeypatch, run_history):
    PLANTED_BUGS[run_history](monkeypatch)
    with pytest.raises(AssertionError, match=r"labels are lost|it counts undrawn labels"):
        run_faulty_box(tmp_path, run_history, log_bytes_max=SMALL_LOG_BYTES)


def test_report_leaves_the_logs_queue_before_its_tombstone_is_deleted(tmp_path, monkeypatch):
    """A kill loses the queued lines."""

    def queue_line(judge, record):
        queued.extend([] if judge._box.disk.is_dead else [(judge, record)])

    def drain_queue():
        while queued:
            emit(*queued.pop(0))

    async def run_history(box):
        async def stop_agent(original=box.stop_agent):
            queued.clear()
            await original()

        box.stop_agent = stop_agent
        await kill_agent_at_a_report(box)

    queued, emit = [], LabelJudge.emit
    monkeypatch.setattr(LabelJudge, "emit", queue_line)
    monkeypatch.setattr("mirabel.box.agent.label_drops.drain_standard_error", drain_queue)
    assert run_faulty_box(tmp_path, run_history, log_bytes_max=SMALL_LOG_BYTES).reports


@pytest.mark.parametrize("record_index", [0, 1, 2])
@pytest.mark.parametrize("offset", [2, 5, 9, 20, 250, -1], ids=str)
def test_flipped_bit_loses_only_its_record_which_is_reported(tmp_path, record_index, offset):
    async def run_history(box):
        for count in (3, 4, 5):
            await box.post_labels(count)
        (segment,) = get_segments(box)
        start, stop, _ = list(read_bodies(segment, 0, 1 << 20))[record_index]
        flip_bit(segment, range(start, stop)[offset])
        await box.boot()

    judge = run_faulty_box(tmp_path, run_history)
    assert [(cause, count) for (cause, _), count in judge.reports.items()] == [
        ("damage", 3 + record_index)
    ]
    assert judge.events.count("labels_dropped") == 1


@pytest.mark.parametrize("loss", ["deleted", "truncated", "unreadable"])
def test_waiting_labels_of_a_lost_segment_are_reported(tmp_path, monkeypatch, loss):
    async def run_history(box):
        await box.post_labels(20)
        box.has_compute = False
        await box.run_round()  # its update of zeros leaves the labels waiting
        (segment,) = get_segments(box)
        if loss == "unreadable":
            box.disk.unreadable_paths.add(segment)
        else:
            segment.unlink() if loss == "deleted" else segment.write_bytes(b"")
        await box.boot()

    monkeypatch.setattr(dropped_labels, "_SEGMENT_READ_COUNT_MAX", 3)
    judge = run_faulty_box(tmp_path, run_history)
    assert (judge.count_reported_labels(), judge.events.count("labels_dropped")) == (20, 1)


@pytest.mark.parametrize("has_heard", [False, True])
@pytest.mark.parametrize("cause", ["no_manifest", "new_id"])
def test_box_that_gets_no_verdict_learns_again(tmp_path, cause, has_heard):
    async def run_history(box):
        async def read_upload_status(upload):
            if upload.round == round_number:
                raise ReplicaFailedError("the manifest has no readable copy")
            return await original(upload)

        await box.post_labels(12)
        round_number, original = box.coordinators.round, box.coordinators.read_upload_status
        for _ in range(1 + has_heard):
            await box.run_round()
        box.coordinators.read_upload_status = read_upload_status
        if cause == "new_id":
            box.config = replace(box.config, id="other")
        await box.boot()
        await box.post_labels(7)

    judge = run_faulty_box(tmp_path, run_history)
    assert (len(judge.counted), len(judge.repeated)) == (19, 0 if has_heard else 12)
    assert ("label_use_unknown" in judge.events) != has_heard
    assert ("verdict_query_failed" in judge.events) == (cause == "no_manifest")


def test_box_that_hears_of_rounds_between_outages_counts_no_label_twice(tmp_path):
    async def run_history(box):
        async def read_upload_status(upload):
            raise UnavailableError("the link is down")

        await box.post_labels(12)
        original = box.coordinators.read_upload_status
        box.coordinators.read_upload_status = read_upload_status
        for _ in range(6):
            await box.run_round()
        box.coordinators.read_upload_status = original

    judge = run_faulty_box(tmp_path, run_history)
    assert (len(judge.counted), len(judge.repeated)) == (12, 0)


def test_running_trainer_reads_the_labels_of_an_undone_round_again(tmp_path):
    async def run_history(box):
        await count_labels(box)
        box.coordinators.verdicts.clear()  # as after a restore
        box.judge.counted.clear()
        await box.stop_agent()
        await box.restart_agent()
        await box.post_labels(5)

    assert len(run_faulty_box(tmp_path, run_history).counted) == 17


def test_long_outage_does_not_end_the_wait_for_a_verdict(tmp_path):
    async def run_history(box):
        await box.post_labels(12)
        await box.run_round()
        box.coordinators.is_connected = False
        for _ in range(5):
            await box.run_round()
        box.coordinators.is_connected = True
        await box.post_labels(1)

    assert not run_faulty_box(tmp_path, run_history).repeated


def test_evicted_labels_of_a_missed_round_count_in_the_next_one(tmp_path):
    async def run_history(box):
        await box.run_round("absent", lambda: box.post_labels(6))
        assert sum(len(x.examples) for x in LabelLogReader(box.config.data_dir).read_records()) < 50

    judge = run_faulty_box(tmp_path, run_history, log_bytes_max=1 << 13)
    assert len(judge.counted) == 60
    assert judge.count_reported_labels() == 0


def test_evicted_labels_are_reported_although_every_round_is_missed(tmp_path):
    async def run_history(box):
        await box.run_round("absent", lambda: box.post_labels(10))
        for _ in range(9):
            await box.run_round("absent")
        assert box.judge.count_reported_labels() > 0

    run_faulty_box(tmp_path, run_history, log_bytes_max=1 << 13)


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("has_later_labels", [False, True])
@pytest.mark.parametrize("loss", ["segment", "directory", "truncated"])
def test_new_labels_of_a_deleted_segment_are_reported(tmp_path, loss, has_later_labels, is_running):
    async def run_history(box):
        await count_labels(box, 4)
        await box.boot()
        for count in (5, 7):
            await box.post_labels(count)
        if not is_running:
            await box.stop()
        segment = get_segments(box)[-1]
        if loss == "directory":
            shutil.rmtree(segment.parent)
        else:
            segment.unlink() if loss == "segment" else segment.write_bytes(b"")
        if not is_running:
            await box.boot()
        if has_later_labels:
            await box.post_labels(3)

    judge = run_faulty_box(tmp_path, run_history)
    assert (judge.count_reported_labels(), judge.events.count("labels_dropped")) == (12, 1)
