import pytest

from mirabel.scheduling.costs import ComputeCosts
from mirabel.scheduling.meter import Meter


def test_idle_units_accrue_only_between_batches():
    meter = Meter(100, ComputeCosts())
    assert meter.start_batch(8, now_s=1.0) == pytest.approx(1.1)
    assert meter.get_idle_units(1.05) == pytest.approx(100)
    assert meter.get_idle_units(2.0) == pytest.approx(190)
    assert meter.busy_s == pytest.approx(0.1)


def test_budget_change_during_a_batch_applies_after_it():
    meter = Meter(100, ComputeCosts())
    meter.start_batch(8, now_s=0.0)
    meter.set_budget(50, now_s=0.05)
    assert meter.get_idle_units(1.1) == pytest.approx(50)
    assert meter.get_batch_duration(8) == pytest.approx(0.2)


def test_static_share_partitions_the_device():
    meter = Meter(100, ComputeCosts(), serving_share=0.8)
    assert meter.start_batch(6, now_s=0.0) == pytest.approx(0.1)
    assert meter.get_idle_units(1.0) == pytest.approx(20)
