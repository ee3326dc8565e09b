"""A drift's first alignment, when the round stops before it is complete."""

import math

import pytest

from mirabel.box.storage.models import ModelFile
from mirabel.box.training.core import ALIGNMENT_TIMEOUT_S, TrainerCore
from mirabel.box.training.device import NativeDevice
from mirabel.box.training.messages import RoundKey, TrainingJob
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.variants.variant_learner import VariantLearner
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.demand import TaskGuidance
from tests.support.alignment import ALARM, anchor_version_1, create_frames
from tests.support.scales import SCALES_POLICY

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
