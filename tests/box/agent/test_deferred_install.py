"""In an early round, a box whose weights are unchanged lets boxes with a drift install first."""

import numpy as np
import pytest

from mirabel.box.agent import installer
from mirabel.box.agent.round_machine import RoundMachine


@pytest.fixture(autouse=True)
async def boot_box(box, monkeypatch):
    monkeypatch.setattr(installer, "_DEFERRAL_WINDOW_MAX_S", 3600.0)
    monkeypatch.setattr(RoundMachine, "is_early", lambda _: True)
    await box.boot()
    await box.wait_for_version(1)


@pytest.mark.parametrize("cause", ["alarm", "new_weights", "whole_round", "timeout"])
async def test_unchanged_model_waits_until_the_box_needs_the_version(
    box, fleet, cause, monkeypatch
):
    fleet.commit_version({1: 0})
    await box.wait_for_requests("/v1/reports", 3)
    assert box.get_version() == 1
    if cause == "alarm":
        for _ in range(30):
            box.state.record_label(np.zeros((6, 8), np.uint8), 0, 0, True, 1, 0)
    else:
        monkeypatch.setattr(RoundMachine, "is_early", lambda _: cause != "whole_round")
        fleet.commit_version({0: 0} if cause == "new_weights" else {1: 1})
        if cause == "timeout":
            monkeypatch.setattr(installer, "_DEFERRAL_WINDOW_MAX_S", 0.5)
    await box.wait_for_version(len(fleet.pointers))
