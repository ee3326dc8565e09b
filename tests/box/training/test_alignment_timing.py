"""A drift's first alignment, when the round stops before it is complete."""

import contextlib
import math
import time

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.storage.models import ModelFile
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.core import ALIGNMENT_TIMEOUT_S, TrainerCore
from mirabel.box.training.device import NativeDevice
from mirabel.box.training.messages import RoundKey, TrainingJob
from mirabel.box.training.trainer import Trainer
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.training import alignment
from mirabel.learning.variants.selection import TrainingFocus
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from mirabel.scheduling.detection import ALARM_SCORE
from tests.box.training.test_trainer import store_model
from tests.support.alignment import ALARM, anchor_version_1, create_frames
from tests.support.scales import SCALES_POLICY, list_examples

STOP_TIME_S = 10.0


def create_job(round_number, stop_time_s):
    base, guidance = ModelFile(1, 0, "0" * 64), TaskGuidance((0.5, 0.5), (1.0, 1.0))
    return TrainingJob(RoundKey(round_number, 1), base, ALARM, None, (), guidance, stop_time_s)


@pytest.fixture
def core():
    core = TrainerCore(
        lambda model: VariantLearner(model, SCALES_POLICY, ComputeCosts(), 0),
        lambda _file: anchor_version_1(),
        NativeDevice(),
    )
    core.accept_job(create_job(1, STOP_TIME_S))
    return core


def run_until_idle(core, now_s):
    """Return the messages, and when the trainer would wake."""
    messages = []
    while (progress := core.run_next_step(now_s)).wake_time_s <= now_s:
        messages += filter(None, [progress.message])
    return messages, progress.wake_time_s


def count_frames(checkpoint):
    return inspect_update(anchor_version_1()[0], checkpoint.payload).record.unlabelled_count


def test_first_alignment_counts_although_it_ends_after_the_stop(core):
    assert run_until_idle(core, STOP_TIME_S) == ([], STOP_TIME_S + ALIGNMENT_TIMEOUT_S)
    core.add_frames(create_frames(64, 2, has_fog=True).inputs)
    (checkpoint,), wake_time_s = run_until_idle(core, STOP_TIME_S + 1)
    assert (count_frames(checkpoint), wake_time_s) == (32, math.inf)


def test_alignment_after_an_empty_checkpoint_counts_in_the_next_round(core):
    (checkpoint,), _ = run_until_idle(core, STOP_TIME_S + ALIGNMENT_TIMEOUT_S)
    assert checkpoint.payload is None
    core.accept_job(create_job(1, None))
    core.add_frames(create_frames(64, 2, has_fog=True).inputs)
    assert run_until_idle(core, 20.0)[0] == []
    core.accept_job(create_job(2, 21.0))
    (checkpoint,), _ = run_until_idle(core, 22.0)
    assert count_frames(checkpoint) == 64


def test_agent_recovers_no_step_on_a_few_labels_in_place_of_the_alignment(tmp_path):
    model, weights = anchor_version_1()
    content, channel = model.serialize(weights), TrainerChannel()
    base = store_model(tmp_path, 1, 0, content)
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 20)) as writer:
        writer.append_record(LabelRecord(time.time(), list_examples(create_frames(3, 1, True))))
    trainer = Trainer(
        tmp_path,
        model,
        lambda model: VariantLearner(model, SCALES_POLICY, ComputeCosts(), 0),
        NativeDevice(),
        channel,
        SharedState(model),
    )
    first_alarm = TrainingFocus((int(ALARM_SCORE),) * 2)
    job = replace(create_job(1, STOP_TIME_S), base=base, focus=first_alarm)
    trainer.accept_job(job, 1.0)
    trainer.run_next_step(1.0)
    assert channel.read_snapshot().header.record.is_pooled
    trainer.accept_job(replace(job, focus=ALARM), 2.0)
    assert channel.read_snapshot() is None


@pytest.mark.parametrize(
    ("frames", "has_estimate"),
    [
        pytest.param(create_frames(20, 1, True), True, id="the labels show a gain"),
        pytest.param(create_frames(20, 1), False, id="the labels show a loss"),
        pytest.param(create_frames(20, 1, True, is_crowd=True), False, id="they lack classes"),
        pytest.param(create_frames(4, 1, True), False, id="they are few"),
    ],
)
def test_labels_decide_an_alignment_that_its_answers_leave_in_doubt(
    core, monkeypatch, frames, has_estimate
):
    monkeypatch.setattr(alignment, "_CONFIDENCE_GAIN_MIN", 1.0)
    core.add_frames(create_frames(64, 2, has_fog=True).inputs)
    assert run_until_idle(core, STOP_TIME_S)[0] == []
    examples = list_examples(frames)
    examples.is_wrong[::4] = False
    core.add_labels(examples, STOP_TIME_S, 1 + np.arange(len(examples)))
    checkpoints, _ = run_until_idle(core, STOP_TIME_S + 1)
    assert len(checkpoints) == has_estimate
    for checkpoint in checkpoints:
        assert (count_frames(checkpoint), checkpoint.header.next_used_labels.position) == (64, 0)


def test_labels_of_mistakes_alone_do_not_confirm_an_alignment(core, monkeypatch):
    monkeypatch.setattr(alignment, "_CONFIDENCE_GAIN_MIN", 1.0)
    core.add_frames(create_frames(64, 2, has_fog=True).inputs)
    run_until_idle(core, STOP_TIME_S)
    examples = list_examples(create_frames(20, 1, True))
    core.add_labels(examples, STOP_TIME_S, 1 + np.arange(len(examples)))
    assert not any(map(count_frames, run_until_idle(core, STOP_TIME_S + 1)[0]))
