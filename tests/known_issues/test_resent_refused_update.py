"""See journal/bug-restart-resends-refused-update.md."""

from tests.box.agent.conftest import box as box
from tests.box.agent.conftest import fleet as fleet
from tests.support.fake_coordinator import FakeReplica, create_error
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the refusal of a stored update is recorded only in memory")
async def test_restarted_agent_does_not_resend_a_refused_update(box, fleet, monkeypatch):
    async def refuse_upload(*_):
        return create_error(401, "unauthenticated")

    with monkeypatch.context() as patch:
        patch.setattr(FakeReplica, "_handle_upload", refuse_upload)
        await box.boot()
        await box.send_checkpoint(b"update")
        await box.wait_for_result(1, "refused")
        await box.stop()
    fleet.set_remaining_s(60.0)
    await box.restart_agent()
    await box.wait_for_requests("/v1/reports", 20)
    assert fleet.uploads == []
