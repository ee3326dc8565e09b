"""An agent that restarts in an outage with a stored update asks for a directive at every tick."""

import pytest

from mirabel.box.agent.round_machine import RoundMachine
from mirabel.wire.client import Upload
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("now_s", [55.0, 1000.0])
@pytest.mark.parametrize("was_refused", [False, True])
def test_restarted_agent_awaits_a_directive_unless_its_update_was_refused(was_refused, now_s):
    machine = RoundMachine(120.0, None, Upload(5, "box", 1, "digest", b"1"), was_refused)
    assert machine.is_awaiting_directive(now_s) != was_refused


async def test_restarted_agent_does_not_wait_for_a_routine_report(box, fleet, monkeypatch):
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
