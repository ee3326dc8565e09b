import contextlib
import math
import os
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest

from mirabel.box import sealed_files
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.storage.models import ModelFile, ModelStore
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.core import encode_snapshot
from mirabel.box.training.device import NativeDevice
from mirabel.box.training.messages import RoundKey, TrainingJob
from mirabel.box.training.trainer import Trainer
from mirabel.common.files import compute_digest
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.class_prior import ClassPrior
from mirabel.learning.training.position_ranges import POSITION_MAX
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.trials import Trial
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from tests.support.learning import create_data, load_small_model, serve_examples, train_small_model

MODEL = load_small_model()
BASE = ModelFile(1, 0, compute_digest(MODEL.serialize(MODEL.initialize_weights(1))))


def store_model(data_dir, version, variant, content):
    file = ModelFile(version, variant, compute_digest(content))
    ModelStore(data_dir).write_model(file, content)
    return file


@pytest.fixture
def job(tmp_path):
    weights = MODEL.initialize_weights(1)
    ModelStore(tmp_path).write_model(BASE, MODEL.serialize(weights))
    writer = LabelLogWriter(tmp_path, 1 << 20)
    examples = serve_examples(MODEL, weights, create_data(200, seed=1), 0)
    writer.append_record(LabelRecord(time.time(), examples))
    writer.close()
    guidance = TaskGuidance((0.4, 0.3, 0.3), (1.0, 1.0, 1.0))
    return TrainingJob(RoundKey(1, 1), BASE, TrainingFocus(), None, (), guidance, 100.0)


@pytest.fixture
def channel():
    return TrainerChannel()


@pytest.fixture
def trainer(tmp_path, channel, request):
    def create_learner(model):
        return VariantLearner(
            model, get_policy(getattr(request, "param", "lazy-fedavg")), ComputeCosts(), seed=1
        )

    return Trainer(tmp_path, MODEL, create_learner, NativeDevice(), channel, SharedState(MODEL))


def collect_checkpoints(trainer, channel, times_s):
    """Return the time and the checkpoint for each one that was sent."""
    checkpoints = []
    for now_s in times_s:
        trainer.run_next_step(now_s)
        if checkpoint := channel.receive_message():
            checkpoints.append((now_s, checkpoint))
    return checkpoints


def test_new_trainer_trains_on_the_log_and_saves_every_step(trainer, channel, job):
    trainer.accept_job(job, 0.0)
    snapshots = []
    for now_s in range(3):
        trainer.run_next_step(now_s)
        snapshots.append(channel.read_snapshot())
    assert [item.header.record.step_count for item in snapshots] == [1, 2, 3]
    assert (snapshots[1].parameters != snapshots[2].parameters).any()
    ((now_s, checkpoint),) = collect_checkpoints(trainer, channel, range(90, 130, 10))
    record = inspect_update(MODEL, checkpoint.payload).record
    assert (now_s, record.step_count, record.weight_counts) == (100, 4, (200, 0, 0))
    assert 24 <= record.example_counts[0] <= 32  # in four batches of 8, with replay


@pytest.mark.parametrize("fraction", [1.0, 0.25])
def test_recovered_update_has_the_learners_fraction(trainer, channel, job, monkeypatch, fraction):
    monkeypatch.setattr(ClassPrior, "update_fraction", fraction)
    trainer.accept_job(job, 0.0)
    trainer.run_next_step(0.0)
    snapshot, weights = channel.read_snapshot(), MODEL.initialize_weights(1)
    length = np.linalg.norm(snapshot.parameters - MODEL.flatten_parameters(weights))
    checkpoint = encode_snapshot(MODEL, get_policy("lazy-fedavg"), weights, snapshot)
    assert inspect_update(MODEL, checkpoint.payload).norm == pytest.approx(fraction * length, 0.1)


def test_trainer_that_stops_in_a_snapshot_leaves_the_step_before(
    trainer, channel, job, monkeypatch
):
    def write_part(descriptor, buffers, offset):
        os.pwrite(descriptor, bytes(1000), offset)
        raise KeyboardInterrupt

    trainer.accept_job(job, 0.0)
    collect_checkpoints(trainer, channel, range(2))
    expected = channel.read_snapshot()
    monkeypatch.setattr(os, "pwritev", write_part)
    with pytest.raises(KeyboardInterrupt):
        trainer.run_next_step(2.0)
    header, parameters = channel.read_snapshot()
    assert header == expected.header
    assert (parameters == expected.parameters).all()


def test_snapshot_that_is_withdrawn_and_replaced_during_a_read_is_read_again(
    trainer, channel, job, monkeypatch
):
    def read_then_replace(*arguments):
        monkeypatch.undo()
        os.preadv(*arguments)
        channel.clear_snapshots()
        assert channel.read_snapshot() is None
        channel.write_snapshot(expected)

    trainer.accept_job(job, 0.0)
    trainer.run_next_step(0.0)
    expected = channel.read_snapshot()
    channel.clear_snapshots()
    channel.write_snapshot(expected)  # both of its writes have the same sizes
    expected.parameters[:] += 1
    monkeypatch.setattr(os, "preadv", read_then_replace)
    assert (channel.read_snapshot().parameters == expected.parameters).all()


def test_snapshot_is_invalid_after_an_alarm_a_switch_or_a_round(trainer, channel, job):
    trainer.accept_job(job, 0.0)
    trainer.run_next_step(0.0)
    header = channel.read_snapshot().header
    assert header.is_valid_for(job)
    for change in (
        {"focus": TrainingFocus((20, 0, 0))},
        {"base": BASE._replace(variant=1)},
        {"key": RoundKey(2, 1)},
    ):
        assert not header.is_valid_for(msgspec.structs.replace(job, **change))


def start_next_round(job, checkpoint):
    """Return the job after a round that counted `checkpoint`."""
    key = RoundKey(job.key.round + 1, 1)
    return msgspec.structs.replace(job, key=key, used_labels=checkpoint.header.next_used_labels)


def append_labels(data_dir, count=30):
    """Append labels of the second task."""
    examples = serve_examples(MODEL, MODEL.initialize_weights(1), create_data(count, seed=2), 1)
    with contextlib.closing(LabelLogWriter(data_dir, 1 << 20)) as writer:
        writer.append_record(LabelRecord(time.time(), examples))


def collect_record(trainer, channel, times_s):
    """Return the record of the last checkpoint's update, or `None`."""
    payload = collect_checkpoints(trainer, channel, times_s)[-1][1].payload
    return payload and inspect_update(MODEL, payload).record


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
@pytest.mark.parametrize(("label_round", "label_count"), [(2, 4), (3, 1)])
def test_labels_too_few_for_a_step_count_once_in_the_next_round(
    tmp_path, trainer, channel, job, label_round, label_count
):
    counts = {}
    for round_number in range(1, 6):
        trainer.accept_job(job, 0.0)
        collect_checkpoints(trainer, channel, [0] * 100)
        if round_number == label_round:
            append_labels(tmp_path, label_count)
            trainer.accept_job(job, 30.0)
        ((_, checkpoint),) = collect_checkpoints(trainer, channel, [30, 100])
        if checkpoint.payload:
            counts[round_number] = inspect_update(MODEL, checkpoint.payload).record.example_counts
        job = start_next_round(job, checkpoint)
    assert counts == {1: (200, 0, 0), label_round + 1: (0, label_count, 0)}


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
@pytest.mark.parametrize("step_count", [0, 1])
def test_labels_that_get_no_compute_have_weight_at_once_and_are_trained_on_later(
    tmp_path, monkeypatch, trainer, channel, job, step_count
):
    trainer.accept_job(job, 0.0)
    collect_checkpoints(trainer, channel, [0] * step_count)
    append_labels(tmp_path)
    trainer.accept_job(job, 30.0)
    with monkeypatch.context() as patch:
        patch.setattr(NativeDevice, "get_wait_s", lambda *_: 1.0)
        ((_, checkpoint),) = collect_checkpoints(trainer, channel, [30, 100])
    assert checkpoint.payload
    summary = inspect_update(MODEL, checkpoint.payload)
    assert (summary.record.weight_counts, summary.norm > 0) == ((200, 30, 0), step_count > 0)
    assert summary.record.task_weights == pytest.approx(job.guidance.weights)
    trainer.accept_job(start_next_round(job, checkpoint), 30.0)
    record = collect_record(trainer, channel, [30] * 99 + [100])
    assert (record.example_counts, record.arrival_counts) == ((200 - 8 * step_count, 30, 0), ())


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
def test_labels_of_a_trainer_that_was_starved_all_round_keep_their_weight(trainer, channel, job):
    trainer.accept_job(job, 0.0)
    record = collect_record(trainer, channel, [job.stop_time_s + 1])
    assert record is not None, "the agent reports `nothing_new`"
    assert record.weight_counts == (200, 0, 0)


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
@pytest.mark.parametrize("seed", range(8))
def test_weight_has_every_label_wherever_the_trainer_is_starved(
    tmp_path, trainer, channel, job, seed
):
    generator, label_count = np.random.default_rng(seed), 0
    trainer.accept_job(job, 0.0)
    for _ in range(generator.integers(1, 4)):
        collect_checkpoints(trainer, channel, [30] * generator.choice([0, 1, 5, 150]))
        append_labels(tmp_path, count := int(generator.integers(8, 40)))
        trainer.accept_job(job, 30.0)
        label_count += count
    assert collect_record(trainer, channel, [101]).weight_counts == (200, label_count, 0)


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
@pytest.mark.parametrize("has_labels", [False, True])
def test_starved_box_with_a_drift_reports_a_pending_step_only_with_labels(
    trainer, channel, job, has_labels
):
    used = UsedLabels(0 if has_labels else POSITION_MAX - 1)
    focus = TrainingFocus((20, 0, 0))
    trainer.accept_job(msgspec.structs.replace(job, focus=focus, used_labels=used), 0.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [101])
    assert (checkpoint.payload, checkpoint.header.is_step_pending) == (None, has_labels)


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
def test_a_drifted_box_with_no_compute_uploads_nothing(monkeypatch, trainer, channel, job):
    monkeypatch.setattr(NativeDevice, "get_wait_s", lambda *_: 1.0)
    trainer.accept_job(job, 0.0)
    assert collect_record(trainer, channel, [0, 100])
    job = msgspec.structs.replace(job, focus=TrainingFocus((20, 0, 0)), stop_time_s=200.0)
    trainer.accept_job(job, 150.0)
    assert collect_record(trainer, channel, [150, 200]) is None


def test_label_of_an_appended_class_is_trained_on_once_the_model_has_it(
    tmp_path, trainer, channel, job
):
    tasks = (*MODEL.spec.tasks, TaskSpec("passengers", 1, kind="count"))
    larger = MODEL.replace_tasks(tasks)
    file = store_model(tmp_path, 2, 0, larger.serialize(larger.initialize_weights(1)))
    ones = np.ones(30, np.int64)
    examples = Examples(create_data(30, seed=2).inputs, 3 * ones, 500 * ones, ones > 0, ones, ones)
    writer = LabelLogWriter(tmp_path, 1 << 20)
    writer.append_record(LabelRecord(time.time(), examples))
    writer.close()
    trainer.accept_job(job, 0.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [0] * 99 + [100])
    assert inspect_update(MODEL, checkpoint.payload).record.example_counts == (200, 0, 0)

    job = start_next_round(job, checkpoint)
    changes = {"key": RoundKey(2, 2), "base": file, "stop_time_s": 200.0}
    trainer.accept_job(msgspec.structs.replace(job, **changes), 101.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [101] * 99 + [200])
    assert inspect_update(larger, checkpoint.payload).record.example_counts == (0, 0, 0, 30)


def test_unused_labels_from_before_the_clock_was_set_back_are_trained_on(
    trainer, channel, job, monkeypatch
):
    monkeypatch.setattr(time, "time", lambda: 5.0)
    trainer.accept_job(job, 0.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [0, 100])
    assert checkpoint.payload is not None


def test_later_stop_time_resumes_training(trainer, channel, job):
    trainer.accept_job(job, 0.0)
    collect_checkpoints(trainer, channel, [0, 100])
    trainer.accept_job(msgspec.structs.replace(job, stop_time_s=300.0), 101.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [101, 300])
    assert inspect_update(MODEL, checkpoint.payload).record.step_count == 2


def test_trainer_maps_nothing_from_the_disk(tmp_path, trainer, channel, job):
    trainer.accept_job(job, 0.0)
    assert not [item for item in psutil.Process().memory_maps() if str(tmp_path) in item.path]
    ModelStore(tmp_path).get_path(BASE).write_bytes(b"")
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [0, 100])
    assert checkpoint.payload is not None


def list_model_copies():
    """Return the inodes of the model copies that this process's mappings and descriptors hold."""
    lines = Path("/proc/self/maps").read_text().splitlines()
    inodes = {int(line.split()[4]) for line in lines if "memfd:mirabel-model" in line}
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "memfd:mirabel-model" in path.readlink().name:
                inodes.add(path.stat().st_ino)
    return inodes


@pytest.mark.parametrize("is_served", [True, False])
def test_base_takes_one_copy_that_no_server_maps(
    tmp_path, monkeypatch, trainer, channel, job, is_served
):
    monkeypatch.setattr(sealed_files, "_LINK_DIRECTORY", tmp_path)
    unrelated_copies = list_model_copies()
    for version in range(2, 6):
        base = store_model(tmp_path, version, 0, MODEL.serialize(MODEL.initialize_weights(version)))
        path, earlier_copies = ModelStore(tmp_path).get_path(base), list_model_copies()
        with sealed_files.map_sealed_copy(path)[0] if is_served else contextlib.nullcontext():
            other_copies = unrelated_copies | (list_model_copies() - earlier_copies)
            append_labels(tmp_path)
            job = msgspec.structs.replace(job, key=RoundKey(version, version), base=base)
            trainer.accept_job(job, 0.0)
            assert len(list_model_copies() - other_copies) == 1
            assert collect_record(trainer, channel, [0, 100])
            assert len(list_model_copies() - other_copies) == 1


def test_pruned_base_makes_the_trainer_wait(trainer, job):
    trainer.accept_job(msgspec.structs.replace(job, base=BASE._replace(version=2)), 0.0)
    assert trainer.run_next_step(1.0) == math.inf


def test_stopped_trainer_never_blocks_the_agent(channel, job):
    for _ in range(5000):
        channel.send_job(None)
    assert channel.receive_job() is None
    channel.send_job(job)
    assert channel.receive_job() == job


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
def test_a_trial_runs_once_and_pairs_the_answers_of_the_served_model(
    tmp_path, trainer, channel, job
):
    file = store_model(tmp_path, 1, 2, MODEL.serialize(train_small_model()))
    other = serve_examples(MODEL, train_small_model(), create_data(12, seed=3), 0, variant=2)
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 20)) as writer:
        writer.append_record(LabelRecord(time.time(), other))
    trial = Trial(1, (2,), (0,), -math.inf, 0.0)
    trainer.accept_job(msgspec.structs.replace(job, trial=trial, candidates=(file,)), 0.0)
    [(_, result)] = collect_checkpoints(trainer, channel, range(5))
    [score] = result.scores
    assert (result.trial, score.variant, score.error_rate) == (trial, 2, 0)
    assert math.sqrt(10) < score.z_score < math.sqrt(21)  # of 11 to 20 rows, all gained


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
@pytest.mark.parametrize(("onset_s", "is_trained"), [(-60.0, True), (0.5, False)])
def test_labels_from_before_a_drift_are_not_trained_on(trainer, channel, job, onset_s, is_trained):
    focus = TrainingFocus((20, 0, 0), (onset_s, -math.inf, -math.inf))
    trainer.accept_job(msgspec.structs.replace(job, focus=focus), 0.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [1, 100])
    assert (checkpoint.payload is not None) == is_trained
    assert checkpoint.header.is_alarmed
    if is_trained:
        assert inspect_update(MODEL, checkpoint.payload).record.drift_scores == (20, 0, 0)


def test_nothing_is_trained_from_a_corrupt_file_until_it_is_repaired(
    tmp_path, trainer, channel, job
):
    path = ModelStore(tmp_path).get_path(BASE)
    content = path.read_bytes()
    path.write_bytes(content[:-64] + bytes(64))
    trainer.accept_job(job, 0.0)
    assert not collect_checkpoints(trainer, channel, range(101))
    path.write_bytes(content)
    trainer.accept_job(job, 0.0)
    assert collect_checkpoints(trainer, channel, range(101))[-1][1].payload
