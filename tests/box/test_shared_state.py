import mmap
import os
from pathlib import Path

import numpy as np
import pytest

from mirabel.box.shared_memory import SharedAllocator
from mirabel.box.shared_state import RING_ROW_COUNT, SharedState
from mirabel.common.processes import fork_process
from mirabel.learning.model.model import load_model
from mirabel.scheduling.meter import IdleAccount
from tests.support.serving import SPEC

MODEL = load_model(SPEC)


def append_example(state, version):
    return state.record_label(bytes([9] * 28 * 28), 1, 2, True, version)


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


@pytest.mark.parametrize("page_bytes", [4096, 65536])
def test_ring_capacity_does_not_depend_on_the_page_size(monkeypatch, page_bytes):
    monkeypatch.setattr(mmap, "PAGESIZE", max(page_bytes, mmap.PAGESIZE))
    state = SharedState(MODEL)
    for row_count in (77, RING_ROW_COUNT, RING_ROW_COUNT):
        assert all(append_example(state, index) for index in range(row_count))
        assert state.read_examples().versions.tolist() == list(range(row_count))


def test_swap_may_add_a_task():
    state = SharedState(MODEL)
    state.set_serving_version(2, variant=1, task_count=4)
    state.set_serving_version(3, task_count=3)
    assert len(state.read_demand(0).offered) == 4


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
    os.waitpid(fork_process(lambda: state.announce_model(3, Path("/models/é"), 2)), 0)
    assert state.get_announcement() == (3, Path("/models/é"), 2, None, ())


def test_shared_allocations_are_zeroed_aligned_and_disjoint():
    allocator, sizes = SharedAllocator(), np.random.default_rng(0).integers(1, 1500, 200).tolist()
    arrays = [np.asarray(allocator.allocate_bytes(size)) for size in sizes]
    assert list(map(len, arrays)) == sizes
    for array in arrays:
        assert array.ctypes.data % 8 == 0
        assert not array.any()
        array[:] = 1
