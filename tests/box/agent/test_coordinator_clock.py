import time

import pytest


async def test_agent_passes_the_time_of_its_first_read_to_the_server(box):
    await box.boot()
    assert box.state.read_coordinator_clock() is None
    await box.wait_for_version(1)
    assert box.state.read_coordinator_clock() == pytest.approx(time.time(), abs=5)
