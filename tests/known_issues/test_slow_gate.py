"""A variant's commit beside a slow gate of the stable model."""

import asyncio

from tests.coordinator.protocol.test_stable_step import fleet  # noqa: F401
from tests.support.known_issues import mark_known_issue

GATE_DURATION_S = 4.0


@mark_known_issue("one version holds every model's step, and the stable model must take some")
async def test_variant_of_a_whole_round_does_not_wait_for_a_running_gate(fleet):  # noqa: F811
    fleet.is_hung, fleet.hang_duration_s = True, GATE_DURATION_S
    await fleet.send_updates(range(3))
    await fleet.send_drifted_updates()
    start_s = asyncio.get_running_loop().time()
    await fleet.prepare_step()
    fleet.is_hung = False
    await fleet.close_round()
    assert asyncio.get_running_loop().time() - start_s < GATE_DURATION_S
