"""A box's choice of a variant in long drifts."""

import pytest
from msgspec.structs import replace

from tests.learning.test_selection import NIGHT, Box, create_offer


@pytest.mark.parametrize("error_rates", [[0.5, 0.25], [0.6, 0.6]], ids=["better", "young"])
def test_a_box_stays_on_its_variant_for_600_s(error_rates):
    offer = replace(create_offer(1), error_rates=(error_rates[1],))
    box = Box(offer, start_variant=1, tasks=(0,) * 4, error_rate=0.27)
    assert box.run(600, error_rates) == 1
    assert 15 <= len(box.trials) <= 20
    assert box.take_reasons() == []


@pytest.mark.parametrize("seed", range(3))
def test_a_box_stays_for_1500_s_on_a_variant_that_is_5_points_better(seed):
    box = Box(create_offer(1), start_variant=1, error_rate=0.27, seed=seed)
    assert box.run(1500, [0.5, 0.45]) == 1
    assert box.trials
    assert box.take_reasons() == []


def test_trials_end_within_60_s_of_the_onset():
    box = Box(create_offer(1, 30), create_offer(2), create_offer(3, task_indices=(1,)))
    box.run(100, [0.1, 0.3, 0.3, 0.3])
    assert box.run(625, [0.9, 0.3, 0.0, 0.0], NIGHT) == 2
    assert max(trial.created_at_s for trial in box.trials) <= 160
