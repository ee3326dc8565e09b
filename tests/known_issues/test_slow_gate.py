"""A variant's commit beside a slow gate of the stable model."""

import asyncio

import pytest

from tests.coordinator.protocol.test_stable_step import fleet  # noqa: F401
from tests.support.known_issues import mark_known_issue

GATE_DURATION_S = 4.0


@mark_known_issue("one version holds every model's step, and each timely update must count in it")
@pytest.mark.parametrize("is_early", [False, True])
async def test_variant_does_not_wait_for_a_running_gate(fleet, is_early):  # noqa: F811
    fleet.is_hung, fleet.is_early, fleet.hang_duration_s = True, is_early, GATE_DURATION_S
    await fleet.send_updates(range(3))
    await fleet.send_drifted_updates()
    start_s = asyncio.get_running_loop().time()
    await fleet.prepare_step()
    fleet.is_hung = False
    await fleet.close_round()
    assert asyncio.get_running_loop().time() - start_s < GATE_DURATION_S
