import errno

from mirabel.box.storage.models import ModelStore
from tests.box.agent.conftest import box as box
from tests.box.agent.conftest import fleet as fleet
from tests.box.agent.test_withdrawn_models import publish_bad_model, withdraw_bad_model
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until_async


@mark_known_issue("a version must be durable before it is served")
async def test_box_with_a_read_only_disk_stops_serving_a_withdrawn_model(
    box, fleet, monkeypatch, caplog
):
    def fail_write(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    publish_bad_model(fleet, is_canary=False)
    await box.boot()
    await box.wait_for_version(2)
    monkeypatch.setattr(ModelStore, "write_model", fail_write)
    await withdraw_bad_model(box, fleet, is_canary=False)
    await wait_until_async(lambda: "model_install_failed" in caplog.messages)
    await box.wait_for_requests("/v1/reports", 2)
    assert box.get_version() != 2
