import asyncio
import random
import time
from unittest.mock import MagicMock

import pytest

from mirabel.box.agent import label_observer
from mirabel.box.agent.label_observer import LabelObserver
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_segments import LogPosition
from mirabel.learning.variants.selection import VariantSelector
from tests.support.learning import load_small_model
from tests.support.waiting import wait_until_async


async def test_agent_runs_other_tasks_while_it_observes_many_labels(box, fleet, monkeypatch):
    def observe_labels(*_):
        events.append("label")
        asyncio.get_running_loop().call_soon(events.append, "other task")
        time.sleep(0.1)

    events = []
    monkeypatch.setattr(VariantSelector, "observe_labels", observe_labels)
    monkeypatch.setattr("mirabel.box.agent.label_observer._SLICE_BYTES_MAX", 1)
    await box.boot()
    for _ in range(5):
        box.state.record_label(bytes(fleet.model.spec.input_bytes), 0, 0, False, 1)
    await wait_until_async(lambda: len(events) == 10)
    assert "other task" in events[:5]


@pytest.mark.parametrize("seed", range(5))
def test_label_is_released_after_it_was_observed_and_with_that_time(monkeypatch, seed):
    def observe_labels(examples, now_s):
        assert len(examples) <= 3
        observed.extend((number, now_s) for number in examples.labels.tolist())

    model, generator, observed, label_count = load_small_model(), random.Random(seed), [], 0
    state = SharedState(model)
    state.record_label_flush(0.0)
    monkeypatch.setattr(label_observer, "_SLICE_BYTES_MAX", 3 * state.example_bytes)
    monkeypatch.setattr(label_observer, "_PAUSE_FRACTION", 0.0)
    observer = LabelObserver(MagicMock(observe_labels=observe_labels), state)
    for step in range(200):
        for _ in range(generator.randrange(9) if step < 60 else 0):  # faster than the slices
            state.record_label(bytes(model.spec.input_bytes), 0, label_count, False, 1)
            state.set_label_log_end(LogPosition(1, label_count := label_count + 1))
        observer.observe_labels(time.monotonic())
        released_count = state.get_released_log_end().offset
        assert released_count <= len(observed)
        assert observer.is_flushing == (released_count < len(observed))
    flushes = state.list_label_flushes()
    assert len(flushes) > 5
    assert observed == [
        (number, next(time_s for time_s, end in flushes if end.offset > number))
        for number in range(label_count)
    ]


async def test_agent_that_the_server_wakes_reports_its_alarm_before_a_tick(box, fleet, monkeypatch):
    monkeypatch.setattr("mirabel.box.agent.main.get_tick_interval_s", lambda _: 3600.0)
    await box.boot()
    await box.wait_for_version(1)
    for _ in range(30):
        box.state.record_label(bytes(fleet.model.spec.input_bytes), 0, 0, True, 1)
    box.state.wake_agent()
    await wait_until_async(lambda: any(x.demand.alarm_task_indices for x in fleet.reports))
    assert 0 < box.state.normal_error_rates[0] < 1
