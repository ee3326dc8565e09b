import contextlib
import math
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest

from mirabel.box.serving import sealed_files
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import (
    UNASSIGNED_ROUND,
    LabelLogReader,
    LabelLogWriter,
    LabelRecord,
)
from mirabel.box.storage.models import ModelFile, ModelStore
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.device import NativeDevice
from mirabel.box.training.label_assignment import LabelAssignment
from mirabel.box.training.messages import RoundKey, TrainingJob
from mirabel.box.training.trainer import Trainer
from mirabel.common.files import compute_digest
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.spec import TaskSpec
from mirabel.learning.policy.policies import get_policy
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
    writer.append_record(LabelRecord(time.time(), examples, round=1))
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


def test_new_trainer_trains_on_the_log_and_checkpoints_early(trainer, channel, job):
    trainer.accept_job(job, 0.0)
    checkpoints = collect_checkpoints(trainer, channel, range(0, 130, 10))
    assert [(now_s, checkpoint.header.is_final) for now_s, checkpoint in checkpoints] == [
        (40, False),
        (80, False),
        (100, True),
    ]
    records = [inspect_update(MODEL, checkpoint.payload).record for _, checkpoint in checkpoints]
    assert [record.step_count for record in records] == [4, 7, 8]
    assert records[-1].example_counts == (200, 0, 0)


def test_restarted_trainer_counts_no_label_of_an_earlier_round(tmp_path, trainer, channel, job):
    examples = serve_examples(MODEL, MODEL.initialize_weights(1), create_data(30, seed=2), 1)
    writer = LabelLogWriter(tmp_path, 1 << 20)
    writer.append_record(LabelRecord(time.time(), examples, round=2))
    writer.close()
    trainer.accept_job(msgspec.structs.replace(job, key=RoundKey(2, 1)), 0.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [0, 100])
    assert inspect_update(MODEL, checkpoint.payload).record.example_counts == (0, 30, 0)


def append_labels(data_dir, round_number, count=30):
    """Append labels of the second task."""
    examples = serve_examples(MODEL, MODEL.initialize_weights(1), create_data(count, seed=2), 1)
    with contextlib.closing(LabelLogWriter(data_dir, 1 << 20)) as writer:
        writer.append_record(LabelRecord(time.time(), examples, round=round_number))


@pytest.mark.parametrize(
    ("arrival_round", "label_round", "step_round", "expected_count"),
    [
        pytest.param(1, 2, 2, 30, id="rebooted_after_the_upload"),
        pytest.param(2, 3, 3, 30, id="after_the_stop"),
        pytest.param(2, 2, 3, 30, id="no_compute_in_their_round"),
        pytest.param(3, 2, 3, 30, id="read_after_their_round"),
        pytest.param(2, 2, 4, 0, id="no_compute_for_two_rounds"),
    ],
)
def test_labels_outlast_one_round_with_no_step(
    tmp_path, trainer, channel, job, arrival_round, label_round, step_round, expected_count
):
    for round_number in range(1, step_round + 1):
        job = msgspec.structs.replace(job, key=RoundKey(round_number, 1))
        trainer.accept_job(job, 0.0)
        if round_number == arrival_round:
            append_labels(tmp_path, label_round)
            trainer.accept_job(job, 0.0)
    ((_, (_, payload)),) = collect_checkpoints(trainer, channel, [0, 100])
    counts = inspect_update(MODEL, payload).record.example_counts if payload else (0, 0, 0)
    # An earlier trainer may have uploaded the first task's labels, which belong to round 1.
    assert counts == (0, expected_count, 0)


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
    for round_number in range(2, 6):
        job = msgspec.structs.replace(job, key=RoundKey(round_number, 1))
        trainer.accept_job(job, 0.0)
        collect_checkpoints(trainer, channel, [0] * 100)
        if round_number == label_round:
            append_labels(tmp_path, round_number, label_count)
            trainer.accept_job(job, 30.0)
        if record := collect_record(trainer, channel, [30, 100]):
            counts[round_number] = record.example_counts
    assert counts == {label_round + 1: (0, label_count, 0)}


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
@pytest.mark.parametrize("step_count", [0, 1])
def test_labels_that_get_no_compute_count_once_in_their_own_round(
    tmp_path, monkeypatch, trainer, channel, job, step_count
):
    trainer.accept_job(job, 0.0)
    collect_checkpoints(trainer, channel, [0] * step_count)
    append_labels(tmp_path, 1)
    trainer.accept_job(job, 30.0)
    with monkeypatch.context() as patch:
        patch.setattr(NativeDevice, "get_wait_s", lambda *_: 1.0)
        ((_, checkpoint),) = collect_checkpoints(trainer, channel, [30, 100])
    assert checkpoint.payload
    summary = inspect_update(MODEL, checkpoint.payload)
    assert (summary.record.example_counts, summary.norm > 0) == ((200, 30, 0), step_count > 0)
    assert summary.record.task_weights == pytest.approx(job.guidance.weights)
    trainer.accept_job(msgspec.structs.replace(job, key=RoundKey(2, 1)), 30.0)
    assert collect_record(trainer, channel, [30, 100]) is None


@pytest.mark.parametrize("trainer", ["dpp"], indirect=True)
def test_a_drifted_box_with_no_compute_uploads_nothing(monkeypatch, trainer, channel, job):
    monkeypatch.setattr(NativeDevice, "get_wait_s", lambda *_: 1.0)
    trainer.accept_job(job, 0.0)
    assert collect_record(trainer, channel, [0, 40])
    trainer.accept_job(msgspec.structs.replace(job, focus=TrainingFocus((20, 0, 0))), 50.0)
    assert collect_record(trainer, channel, [50, 100]) is None


def test_label_of_an_appended_class_is_trained_on_once_the_model_has_it(
    tmp_path, trainer, channel, job
):
    tasks = (*MODEL.spec.tasks, TaskSpec("passengers", 1, kind="count"))
    larger = MODEL.replace_tasks(tasks)
    file = store_model(tmp_path, 2, 0, larger.serialize(larger.initialize_weights(1)))
    ones = np.ones(30, np.int64)
    examples = Examples(create_data(30, seed=2).inputs, 3 * ones, 500 * ones, ones > 0, ones, ones)
    writer = LabelLogWriter(tmp_path, 1 << 20)
    writer.append_record(LabelRecord(time.time(), examples, round=2))
    writer.close()
    trainer.accept_job(job, 0.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [0, 100])
    assert inspect_update(MODEL, checkpoint.payload).record.example_counts == (200, 0, 0)

    changes = {"key": RoundKey(2, 2), "base": file, "stop_time_s": 200.0}
    trainer.accept_job(msgspec.structs.replace(job, **changes), 101.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [101, 200])
    assert inspect_update(larger, checkpoint.payload).record.example_counts == (0, 0, 0, 30)


def test_labels_from_before_the_clock_was_set_back_are_not_recent(
    trainer, channel, job, monkeypatch
):
    monkeypatch.setattr(time, "time", lambda: 5.0)
    trainer.accept_job(job, 0.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [0, 100])
    assert checkpoint.payload is None


def test_later_stop_time_resumes_training(trainer, channel, job):
    trainer.accept_job(job, 0.0)
    collect_checkpoints(trainer, channel, [0, 100])
    trainer.accept_job(msgspec.structs.replace(job, stop_time_s=300.0), 101.0)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [101, 300])
    assert inspect_update(MODEL, checkpoint.payload).record.step_count == 2


@pytest.mark.parametrize("restart_time_s", [85, 100])
def test_restarted_agent_gets_the_newest_checkpoint(trainer, channel, job, restart_time_s):
    trainer.accept_job(job, 0.0)
    assert collect_checkpoints(trainer, channel, [0, restart_time_s])
    job = msgspec.structs.replace(job, agent_start_time_s=restart_time_s)
    trainer.accept_job(job, restart_time_s)
    ((_, checkpoint),) = collect_checkpoints(trainer, channel, [restart_time_s])
    assert inspect_update(MODEL, checkpoint.payload).record.example_counts == (200, 0, 0)
    trainer.accept_job(job, restart_time_s)
    assert not collect_checkpoints(trainer, channel, [restart_time_s])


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
def test_base_takes_no_memory_if_it_is_served_and_else_one_copy(
    tmp_path, monkeypatch, trainer, channel, job, is_served
):
    monkeypatch.setattr(sealed_files, "_LINK_DIRECTORY", tmp_path)
    unrelated_copies = list_model_copies()
    for version in range(2, 6):
        base = store_model(tmp_path, version, 0, MODEL.serialize(MODEL.initialize_weights(version)))
        path, earlier_copies = ModelStore(tmp_path).get_path(base), list_model_copies()
        with sealed_files.map_sealed_copy(path)[0] if is_served else contextlib.nullcontext():
            other_copies = unrelated_copies | (list_model_copies() - earlier_copies)
            append_labels(tmp_path, version)
            job = msgspec.structs.replace(job, key=RoundKey(version, version), base=base)
            trainer.accept_job(job, 0.0)
            assert len(list_model_copies() - other_copies) == (0 if is_served else 1)
            assert collect_record(trainer, channel, [0, 100])
            assert len(list_model_copies() - other_copies) == (0 if is_served else 1)


def test_unassigned_labels_of_an_earlier_boot_count_unless_uploaded_old_or_frozen(
    tmp_path, channel, job
):
    def create_learner(model):
        return VariantLearner(model, get_policy("lazy-fedavg"), ComputeCosts(), seed=1)

    ends, weights = [], MODEL.initialize_weights(1)
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 20)) as writer:
        for count, age_s in ((1, 90), (2, 300), (4, 70), (8, 50), (16, 30)):
            examples = serve_examples(MODEL, weights, create_data(count, seed=2), 1)
            writer.append_record(LabelRecord(time.time() - age_s, examples, UNASSIGNED_ROUND))
            ends.append(writer.end)
    state = SharedState(MODEL)
    state.assign_label_rounds(LabelAssignment(2, -200.0, ((-60.0, -40.0),), ends[0]))
    trainer = Trainer(tmp_path, MODEL, create_learner, NativeDevice(), channel, state)
    trainer.accept_job(msgspec.structs.replace(job, key=RoundKey(2, 1)), 0.0)
    assert collect_record(trainer, channel, [0, 100]).example_counts == (0, 4 + 16, 0)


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
        writer.append_record(LabelRecord(time.time(), other, round=1))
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


@pytest.mark.parametrize("is_read_in_their_round", [False, True])
def test_labels_that_the_agent_counted_add_no_weight_to_the_next_round(
    tmp_path, trainer, channel, job, is_read_in_their_round
):
    trainer.accept_job(job, 0.0)
    append_labels(tmp_path, 2)
    if is_read_in_their_round:
        trainer.accept_job(msgspec.structs.replace(job, key=RoundKey(2, 1)), 0.0)
    append_labels(tmp_path, 3, 20)
    trainer.accept_job(msgspec.structs.replace(job, key=RoundKey(3, 1), counted_round=2), 0.0)
    assert collect_record(trainer, channel, [0, 100]).example_counts == (0, 20, 0)


@pytest.mark.parametrize(("has_restarted", "expected_count"), [(False, 30), (True, 0)])
def test_labels_of_this_boot_count_in_the_next_round_unless_an_earlier_trainer_had_them(
    tmp_path, channel, job, has_restarted, expected_count
):
    def create_learner(model):
        return VariantLearner(model, get_policy("lazy-fedavg"), ComputeCosts(), seed=1)

    def flush_labels(time_s):
        reader = LabelLogReader(tmp_path)
        list(reader.read_records())
        state.set_label_log_end(reader.position)
        state.record_label_flush(time_s)

    state = SharedState(MODEL)
    flush_labels(-20.0)
    state.label_round[0] = 3
    append_labels(tmp_path, 3)
    flush_labels(-10.0)
    for round_number in (3, 4) if has_restarted else (4,):
        trainer = Trainer(tmp_path, MODEL, create_learner, NativeDevice(), channel, state)
        trainer.accept_job(msgspec.structs.replace(job, key=RoundKey(round_number, 1)), 0.0)
    record = collect_record(trainer, channel, [0, 100])
    assert (record.example_counts[1] if record else 0) == expected_count
