"""Labels from before an agent's first directive count in no round."""

import time

from msgspec.structs import replace

from mirabel.box.storage.label_log import LogPosition
from mirabel.wire.boxes import Directive
from tests.box.agent.conftest import box as box
from tests.box.agent.conftest import fleet as fleet
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until_async


@mark_known_issue("a frozen first directive that lists no freeze gives every label round 0")
async def test_labels_from_before_a_freeze_count_with_a_replica_of_0_3_0(box, fleet, monkeypatch):
    def flush_labels(offset):
        box.state.set_label_log_end(LogPosition(1, offset))
        box.state.record_label_flush(time.monotonic())

    def create_directive(**fields):
        return replace(Directive(**fields), frozen=True)

    fleet.set_mode("unavailable")
    await box.boot(round_period_s=20.0)
    flush_labels(0)  # the boot
    await box.wait_for_requests("/v1/reports", 1)
    flush_labels(10)
    fleet.set_remaining_s(20.0)
    with monkeypatch.context() as patch:
        patch.setattr("tests.support.fake_coordinator.Directive", create_directive)
        fleet.set_mode("healthy")
        await wait_until_async(lambda: box.state.read_boot_assignment().start_time_s)
    await box.wait_for_requests("/v1/reports", 2)
    await box.receive_job()
    assert box.state.list_label_flushes()[-1].round == 1
