"""A trainer with nothing to do reads its labels later, with the same result."""

import contextlib
import time

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.storage.models import ModelStore
from mirabel.box.training import trainer as trainer_module
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.core import TrainerCore
from mirabel.box.training.device import NativeDevice
from mirabel.box.training.messages import RoundKey, TrainingJob
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from tests.box.training.test_trainer import BASE, MODEL, collect_checkpoints
from tests.support.learning import create_data, serve_examples

WEIGHTS = MODEL.initialize_weights(1)
GUIDANCE = TaskGuidance((0.4, 0.3, 0.3), (1.0, 1.0, 1.0))
IDLE_JOB = TrainingJob(RoundKey(1, 1), BASE, TrainingFocus(), None, (), GUIDANCE, None)


def run_jobs(data_dir, jobs, log_bytes_max, monkeypatch):
    """Pass five labels before each job. Return the update, and the labels that each job read."""
    calls, counts, add_labels = [], [], TrainerCore.add_labels

    def record_labels(core, examples, time_s, positions):
        calls.append((core.job.focus.onsets_s, time_s, positions.tolist()))
        add_labels(core, examples, time_s, positions)

    def create_learner(model):
        return VariantLearner(model, get_policy("dpp"), ComputeCosts(), seed=1)

    data_dir.mkdir()
    ModelStore(data_dir).write_model(BASE, MODEL.serialize(WEIGHTS))
    state, channel = SharedState(MODEL), TrainerChannel()
    trainer = trainer_module.Trainer(
        data_dir, MODEL, create_learner, NativeDevice(), channel, state
    )
    state.record_label_flush(0.0)
    writer = LabelLogWriter(data_dir, log_bytes_max)
    with contextlib.closing(writer), contextlib.closing(channel), monkeypatch.context() as patch:
        patch.setattr(TrainerCore, "add_labels", record_labels)
        for index, job in enumerate([*jobs, replace(jobs[-1], stop_time_s=100.0)], 1):
            examples = serve_examples(MODEL, WEIGHTS, create_data(5, seed=index), index % 3)
            writer.append_record(LabelRecord(time.time(), examples))
            state.set_label_log_end(writer.end)
            state.record_label_flush(float(index))
            trainer.accept_job(job, float(index))
            counts.append(len(calls))
        ((_, checkpoint),) = collect_checkpoints(trainer, channel, [90] * 10 + [100])
    return (bytes(checkpoint.payload), calls), np.diff(counts)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("log_bytes_max", [1 << 24, 1 << 14])
def test_deferral_changes_no_update(tmp_path, monkeypatch, seed, log_bytes_max):
    generator, jobs = np.random.default_rng(seed), [IDLE_JOB]
    for index in range(40):
        changes = [
            {"key": RoundKey(index + 2, 1)},
            {"focus": TrainingFocus(onsets_s=(float(index), -np.inf, -np.inf))},
            *[{"guidance": replace(GUIDANCE, demand_per_s=(index + 1.0, 1.0, 1.0))}] * 15,
        ]
        jobs.append(replace(jobs[-1], **changes[generator.integers(len(changes))]))
    result, read_counts = run_jobs(tmp_path / "deferred", jobs, log_bytes_max, monkeypatch)
    monkeypatch.setattr(TrainerCore, "is_idle_under", lambda *_: False)
    assert result == run_jobs(tmp_path / "prompt", jobs, log_bytes_max, monkeypatch)[0]
    assert read_counts.max() <= trainer_module.DEFERRED_FLUSH_COUNT_MAX + 1
    assert log_bytes_max < 1 << 20 or np.count_nonzero(read_counts) < len(jobs) / 2
