"""Every accepted label is counted once or reported as dropped, whatever the history."""

import errno
import random

import pytest

from mirabel.box.storage import evicted_labels
from mirabel.box.storage.label_log import LabelLogReader
from mirabel.common.files import write_atomically
from mirabel.learning.training import unused_labels
from mirabel.learning.training.learner import LocalLearner
from tests.support.virtual_box import DAY, GLARE, LARGER_MODEL, MODEL, NIGHT, run_box, run_round

HISTORY_ROUND_COUNT = 12


# In 68 an agent starts with an outdated model. The last two defer labels after the used position.
@pytest.mark.parametrize("seed", [*range(5), 68, 102, 103])
def test_every_label_is_counted_once_or_reported_as_dropped(tmp_path, monkeypatch, seed):
    async def run_history(box):
        coordinators = box.coordinators
        for _ in range(HISTORY_ROUND_COUNT):
            await run_round(box, generator)
        box.has_compute = coordinators.is_connected = True
        if box.accepted[-1] and coordinators.model is MODEL:  # those labels wait for their task
            await run_round(box)
            coordinators.replace_model(LARGER_MODEL)

    generator = random.Random(seed)
    log_bytes_max = generator.choice([1 << 13, 1 << 15, 1 << 20])
    if has_few_exceptions := seed % 5 == 4:
        monkeypatch.setattr(unused_labels, "_EXCEPTION_COUNT_MAX", 16)
    box = run_box(tmp_path, seed, log_bytes_max, run_history)
    assert box.coordinators.counted.sum() > 0
    if log_bytes_max == 1 << 20 and not has_few_exceptions:
        assert box.count_dropped_labels() == 0


@pytest.mark.parametrize("label_count", [96, 1000])
@pytest.mark.parametrize("fault", [None, "no_compute", "trainer", "agent", "box", "rollback"])
def test_evicted_labels_count_from_memory_or_are_reported_as_dropped(tmp_path, fault, label_count):
    async def run_history(box):
        await run_round(box)
        box.has_compute = fault != "no_compute"
        for _ in range(label_count // 8):
            box.clock[0] += 12 * 8 / label_count
            box.add_labels(DAY, 8)
            await box.run_processes()
        kept_counts.append(sum(len(x.examples) for x in LabelLogReader(tmp_path).read_records()))
        if fault == "trainer":
            box.restart_trainer()
        elif fault == "rollback":
            box.coordinators.replace_model(MODEL)
        elif fault in ("agent", "box"):
            await (box.boot() if fault == "box" else box.restart_agent())
        box.has_compute = True

    kept_counts = []
    box = run_box(tmp_path, 0, 1 << 13, run_history)
    assert kept_counts[0] < 96
    kept_count = 64 if fault == "rollback" else kept_counts[0]  # the trainer's store has 64 rows
    assert box.count_dropped_labels() == (label_count - kept_count if fault else 0)


def test_full_disk_does_not_report_counted_labels_as_dropped(tmp_path, monkeypatch):
    """The disk has no free block until an eviction releases its segment's."""

    def write_if_free(path, content, **options):
        if path.with_suffix("").stat().st_size:
            raise OSError(errno.ENOSPC, "no space")
        write_atomically(path, content, **options)

    async def run_history(box):
        for _ in range(3):
            await run_round(box)
            for _ in range(12):
                box.clock[0] += 1
                box.add_labels(DAY, 8)
                await box.run_processes()

    monkeypatch.setattr(evicted_labels, "write_atomically", write_if_free)
    box = run_box(tmp_path, 0, 1 << 13, run_history)
    assert (box.coordinators.counted.sum(), box.count_dropped_labels()) == (3 * 96, 0)


def test_box_that_boots_on_a_variant_trains_it_on_no_label_of_another_drift(tmp_path, monkeypatch):
    def record_step(learner, step, original=LocalLearner.run_step):
        brightnesses.extend(frame.mean() for frame in step.batch.inputs)
        original(learner, step)

    async def run_history(box):
        await run_round(box)
        box.brightness = NIGHT
        for _ in range(5):
            await box.run_processes()
            box.add_labels(NIGHT, 30)
            await run_round(box)
        assert box.state.get_announcement().variant == 1
        box.add_labels(GLARE, 40)
        box.add_labels(NIGHT, 10)
        await box.boot()
        brightnesses.clear()
        await run_round(box)
        assert max(brightnesses) < DAY

    brightnesses = []
    monkeypatch.setattr(LocalLearner, "run_step", record_step)
    run_box(tmp_path, 0, 1 << 20, run_history)
