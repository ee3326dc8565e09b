import pytest

from mirabel.box.training.device import MeteredDevice
from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.meter import Meter

BUDGET = 350.0


def create_device():
    meter = Meter(BUDGET, ComputeCosts())
    return meter, MeteredDevice(lambda: meter.idle_account, lambda: BUDGET)


def count_immediate_steps(device, units, now_s):
    for step_count in range(1000):
        device.begin_step(units, now_s)
        if device.get_wait_s(now_s) > 0:
            return step_count
    raise AssertionError("the device never waits")


def test_step_waits_for_the_units_that_serving_leaves():
    meter, device = create_device()
    device.begin_step(35, 0.0)
    completion_s = meter.start_batch(33, 0.05)
    assert completion_s == pytest.approx(0.15)
    assert device.get_wait_s(0.199) > 0
    assert device.get_wait_s(0.201) == 0


def test_idle_time_without_work_is_not_saved():
    _, device = create_device()
    device.begin_step(50, 0.0)
    device.stop_training()
    assert count_immediate_steps(device, 50, 100.0) == 0


def test_starved_trainer_gains_at_most_one_step():
    _, device = create_device()
    device.begin_step(50, 0.0)
    assert device.get_wait_s(100.0) == 0
    assert count_immediate_steps(device, 50, 100.0) == 1


@pytest.mark.parametrize(("batch_rows", "units"), [(2, 50), (28, 50), (2, 1), (28, 1)])
def test_trainer_uses_nearly_all_idle_units_and_never_more(batch_rows, units):
    meter, device = create_device()
    now_s, batch_count, step_count = 0.0, 0, 0
    device.begin_step(units, now_s)
    while now_s < 120:
        while batch_count * 0.1 <= now_s:
            meter.start_batch(batch_rows, batch_count * 0.1)
            batch_count += 1
        if wait_s := device.get_wait_s(now_s):
            now_s += wait_s
        else:
            step_count += 1
            device.begin_step(units, now_s)
    idle_units = 120 * BUDGET - 1200 * (2 + batch_rows)
    assert 0.97 <= step_count * units / idle_units <= 1
