import os
from pathlib import Path

import numpy as np

from mirabel.box.shared_state import SharedState
from mirabel.common.processes import fork_process
from mirabel.learning.model import load_model
from mirabel.scheduling.meter import IdleAccount
from tests.support.serving import SPEC

MODEL = load_model(SPEC)


def append_example(state, version):
    probabilities = np.ones(MODEL.class_count_max)
    return state.append_example((np.full((28, 28), 9), 1, 2, probabilities, version))


def test_full_ring_drops_new_examples_and_wraps_after_a_read():
    state = SharedState(MODEL)
    count = 0
    while append_example(state, count):
        count += 1
    assert state.read_examples().versions.tolist() == list(range(count))
    assert append_example(state, -1)
    examples = state.read_examples()
    assert (examples.versions.tolist(), examples.labels.tolist()) == ([-1], [2])
    assert np.all(examples.inputs == 9)
    assert len(state.read_examples()) == 0


def test_concurrent_reader_sees_whole_values_and_every_example_once():
    state = SharedState(MODEL)
    count = 3000

    def write_values():
        for index in range(count):
            state.publish_device(index, IdleAccount(index, index, index))
            append_example(state, index)

    pid = fork_process(write_values)
    versions = []
    while len(versions) < count:
        assert len(set(state.get_idle_account())) == 1
        versions += state.read_examples().versions.tolist()
    os.waitpid(pid, 0)
    assert versions == list(range(count))


def test_announcement_crosses_a_fork():
    state = SharedState(MODEL)
    assert state.get_announcement() is None
    os.waitpid(fork_process(lambda: state.announce_model(3, Path("/models/é"))), 0)
    assert state.get_announcement() == (3, Path("/models/é"))
