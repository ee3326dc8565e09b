"""See journal/bug-real-time-loader-starves.md."""

import itertools
from concurrent.futures import Future
from unittest.mock import Mock

from mirabel.box.serving import reservations
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a server with a third of a core does not count its loader as starved")
def test_starved_loader_is_detected_on_a_core_that_three_servers_fill(monkeypatch):
    """The clocks are mocked, since busy real-time threads would stall other tests.

    Detection alone is no fix, because the other servers would take the idle time.
    """
    clocks = Mock(
        monotonic=itertools.count().__next__, process_time=itertools.count(step=1 / 3).__next__
    )
    monkeypatch.setattr(reservations, "time", clocks)
    waits = [Mock(done=False)] * 20 + [Mock(done=True)] * 2
    monkeypatch.setattr(reservations, "wait", Mock(side_effect=waits))
    post_reservation = Mock(side_effect=lambda reservation: reservation.started.set())
    reservations.wait_for_loader(Mock(read_cpu_time=lambda: 0.0), Future(), post_reservation)
    assert post_reservation.called
