from types import SimpleNamespace

import pytest

from mirabel.harness.runner.recovery import freeze_after_last_round


class FakeFleet:
    """One ready replica, which decides a round after each poll until it is frozen."""

    def __init__(self, remaining_s):
        self.remaining_s, self.round, self.frozen = remaining_s, 2, False

    def freeze_fleet(self):
        self.frozen = True

    def get_statuses(self):
        self.round += not self.frozen
        state = SimpleNamespace(**vars(self), model=SimpleNamespace(version=1, digest="a"))
        return {"replica": SimpleNamespace(ready=True, fleet=state, stored_models=["a"])}


@pytest.mark.parametrize(
    ("period_s", "remaining_s", "expected_round"), [(4, 3, 4), (4, 0.1, 5), (4, -9, 5), (120, 0, 4)]
)
async def test_a_round_that_faults_held_open_is_not_the_last(period_s, remaining_s, expected_round):
    fleet = FakeFleet(remaining_s)
    await freeze_after_last_round(fleet, fleet, period_s, had_faults=True)
    assert fleet.round == expected_round
