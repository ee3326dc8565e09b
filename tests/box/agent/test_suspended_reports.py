"""An agent that restarts in an outage with a stored update asks for a directive at every tick."""

import pytest

from mirabel.box.agent.round_machine import RoundMachine
from mirabel.wire.client import Upload
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize(
    ("was_refused", "now_s", "expected"),
    [(False, 1000, True), (False, 1239, True), (False, 1240, False), (True, 1000, False)],
)
def test_restarted_agent_awaits_a_directive_for_a_limited_time(was_refused, now_s, expected):
    machine = RoundMachine(120.0, None, Upload(5, "box", 1, "digest", b"1"), was_refused, 1000.0)
    assert machine.is_awaiting_directive(now_s) == expected


def test_agent_that_restarts_70_s_before_the_end_awaits_a_directive_55_s_after_it():
    upload = Upload(5, "box", 1, "digest", b"1")
    assert RoundMachine(120.0, None, upload, agent_start_time_s=-70.0).is_awaiting_directive(55.0)


async def test_restarted_agent_does_not_wait_for_a_routine_report(box, fleet, monkeypatch):
    monkeypatch.setattr("mirabel.box.agent.round_machine.get_wait_limit_s", lambda _: 60.0)
    monkeypatch.setattr("mirabel.box.agent.reporter.ReportPlanner.is_report_due", lambda *_: False)
    monkeypatch.setattr("mirabel.box.agent.reporter.PollPlanner.record_failure", lambda *_: None)
    clients, create_client = [], box.create_client

    def record_client(*arguments):
        clients.append(create_client(*arguments))
        return clients[-1]

    box.create_client, fleet.accepts_uploads = record_client, False
    await box.boot()
    await box.send_checkpoint(b"update")
    await wait_until_async(lambda: fleet.uploads)
    await box.stop()
    fleet.set_mode("unavailable")
    await box.boot()
    await box.wait_for_requests("/v1/reports", 2 * len(fleet.replicas))
    assert clients[-1].needs_directive
    fleet.set_mode("healthy")
    fleet.accepts_uploads = True
    await wait_until_async(lambda: box.receipts and not clients[-1].needs_directive)
