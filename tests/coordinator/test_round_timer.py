"""When a round is fenced, in virtual time."""

import asyncio
import bisect
import math
from types import SimpleNamespace

import numpy as np
import pytest

from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.round_timer import RoundTimer
from tests.support.protocol_simulation.event_loop import VirtualTimeLoop

PERIOD_S = 120.0


class ScheduledUploads:
    """Uploads that are all in flight, and are stored at `times_s` after the round's end."""

    fenced_round = 0

    def __init__(self, times_s):
        self._times_s = sorted(times_s)

    def list_entries(self, round_number):
        return range(bisect.bisect(self._times_s, asyncio.get_running_loop().time() - PERIOD_S))

    @property
    def has_uploads_in_flight(self):
        return len(self.list_entries(1)) < len(self._times_s)


async def measure_close_delay_s(times_s):
    view, uploads = HeadView(), ScheduledUploads(times_s)
    view.observe_head(SimpleNamespace(sequence=1, round=1, frozen=False, remaining_s=PERIOD_S))
    closed = asyncio.Event()

    async def close_round(head):
        closed.set()

    node = SimpleNamespace(
        config=SimpleNamespace(id="a", fleet=SimpleNamespace(round_period_s=PERIOD_S)),
        replica=SimpleNamespace(
            view=view, uploads=uploads, rounds=SimpleNamespace(close_round=close_round)
        ),
        ingest=uploads,
        peers=SimpleNamespace(states={}),
        exchange_heartbeats=None,
        waiting_reason=None,
        leader_id="a",
        collect_heartbeats=lambda: {"a": None},
    )
    timer = asyncio.create_task(RoundTimer(node).close_rounds())
    await asyncio.wait_for(closed.wait(), 2 * PERIOD_S)
    timer.cancel()
    return -view.get_remaining_s()


@pytest.mark.parametrize(
    ("times_s", "expected_s"),
    [
        pytest.param([-1] * 1000, 0, id="none in flight"),
        pytest.param(np.linspace(-4, 11, 1000), 11, id="a backlog drains"),
        pytest.param(np.linspace(-4, 100, 1000), 20, id="a backlog outlasts the limit"),
        pytest.param([-1] * 1000 + list(range(1, 20)), 2, id="stragglers"),
        pytest.param([math.inf], 2, id="only a silent upload"),
    ],
)
def test_the_grace_lasts_while_it_gains_updates(times_s, expected_s):
    with asyncio.Runner(loop_factory=lambda: VirtualTimeLoop(lambda: 0.0)) as runner:
        assert runner.run(measure_close_delay_s(times_s)) == pytest.approx(expected_s, abs=0.1)
