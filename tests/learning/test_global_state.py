"""State outside a module, which only a rare input writes, changes no later answer."""

import queue
import threading
import types

import numpy as np
import pytest
import torch

from mirabel.learning.runtime import torch_state
from tests.learning.test_hidden_control_flow import INPUTS, create_backbone
from tests.support.waiting import wait_until

OFFSET = 0
HISTORY = {"rows": []}
TENSOR, ARRAY, NAMESPACE = torch.zeros(3), np.zeros(3), types.SimpleNamespace(offset=0)


@pytest.fixture(autouse=True)
def forget_global_writes(monkeypatch):
    monkeypatch.setattr(torch_state, "_has_global_write", threading.Event())


def create_closure():
    def count_in_a_closure(count):
        nonlocal offset
        offset += count
        return offset

    offset = 0
    return count_in_a_closure


def count_in_a_global(count):
    global OFFSET
    OFFSET += count
    return OFFSET


@torch.no_grad()
def count_behind_a_decorator(count):
    return count_in_a_global(count)


def count_in_a_new_global(count):
    global UNDEFINED_OFFSET
    if count:
        UNDEFINED_OFFSET = count
    return globals().get("UNDEFINED_OFFSET", 0)


def count_in_a_container(count):
    HISTORY["rows"] += [1] * count
    return len(HISTORY["rows"])


def count_in_a_tensor(count):
    return TENSOR.add_(count) if count else TENSOR


def count_in_an_array(count):
    ARRAY[:] += count
    return float(ARRAY[0])


def count_in_an_object(count):
    NAMESPACE.offset += count
    return NAMESPACE.offset


def count_in_a_default(count, rows=[]):  # noqa: B006
    rows += [1] * count
    return len(rows)


class ClassCounter:
    total = 0

    @classmethod
    def count_in_a_class(cls, count):
        cls.total += count
        return cls.total


@pytest.mark.parametrize(
    "add_count",
    [
        create_closure(),
        count_in_a_global,
        count_behind_a_decorator,
        count_in_a_new_global,
        count_in_a_container,
        count_in_a_tensor,
        count_in_an_array,
        count_in_an_object,
        count_in_a_default,
        ClassCounter.count_in_a_class,
    ],
    ids=lambda function: function.__name__,
)
def test_state_outside_the_module_does_not_change_a_later_answer(add_count):
    backbone = create_backbone(lambda _, x: x + 100 * add_count(int(bool(x.max() > 1e6))))
    first, second = (backbone.prepare(backbone.initialize_weights(0), 1) for _ in range(2))
    rows = np.concatenate([INPUTS * 1e6, INPUTS])
    expected = rows + 100 * (rows.max(axis=1, keepdims=True) > 1e6)
    for prepared in (first, second, first):
        np.testing.assert_allclose(prepared.compute_features(rows), expected)
        np.testing.assert_allclose(prepared.compute_features(INPUTS), INPUTS)


def test_pass_does_not_read_what_another_variants_pass_is_writing():
    def add_offset(_, inputs):
        nonlocal offset
        if inputs.max() > 1e6:
            offset = 1
            has_written.set()
            has_answered.wait(5)
        return inputs + offset

    offset, has_written, has_answered = 0, threading.Event(), threading.Event()
    backbone = create_backbone(add_offset)
    first, second = (backbone.prepare(backbone.initialize_weights(0), 1) for _ in range(2))
    thread = threading.Thread(target=first.compute_features, args=(INPUTS[1:2] * 1e6,))
    thread.start()
    assert has_written.wait(5)
    features = second.compute_features(INPUTS)
    has_answered.set()
    thread.join()
    np.testing.assert_allclose(features, INPUTS)


def test_module_that_only_reads_globals_takes_no_lock():
    backbone = create_backbone(lambda _, x: x + TENSOR + (OFFSET if x.max() > 1 else 0))
    backbone.prepare(backbone.initialize_weights(0), 1).compute_features(INPUTS)
    assert not torch_state._has_global_write.is_set()


@pytest.mark.parametrize("is_attribute", [False, True])
def test_module_may_use_the_queue_of_a_worker_thread(is_attribute):
    def run_jobs():
        while (job := worker.jobs.get()) is not None:
            job[1].put(job[0] + 1)

    def run_in_worker(_, inputs):
        worker.jobs.put((inputs.numpy(force=True), results := queue.SimpleQueue()))
        return torch.from_numpy(results.get(timeout=5))

    worker = types.SimpleNamespace(jobs=queue.Queue())
    threading.Thread(target=run_jobs, daemon=True).start()
    backbone = create_backbone(run_in_worker, worker if is_attribute else None)
    prepared = backbone.prepare(backbone.initialize_weights(0), 1)
    for _ in range(3):
        wait_until(lambda: worker.jobs.not_empty._waiters)
        np.testing.assert_allclose(prepared.compute_features(INPUTS), INPUTS + 1)
    worker.jobs.put(None)
    assert not torch_state._has_global_write.is_set()
