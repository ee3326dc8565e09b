"""See journal/bug-labels-before-first-directive.md."""

import asyncio
import time

from msgspec.structs import replace

from mirabel.box.storage.label_log import LogPosition
from tests.coordinator.api.conftest import replica as replica
from tests.coordinator.api.test_publishing import read_directive


async def test_labels_of_a_freeze_that_ends_before_the_first_directive_have_no_round(
    box, fleet, replica, monkeypatch
):
    """The fake fleet relays the directive that a real replica gives after a freeze."""

    def flush_labels(offset):
        box.state.set_label_log_end(LogPosition(1, offset))
        box.state.record_label_flush(time.monotonic())

    def relay_directive(model, guidance, **_):
        delay_s = time.monotonic() - read_time_s
        ages_s = tuple((start + delay_s, end + delay_s) for start, end in directive.freeze_ages_s)
        return replace(
            directive, model=model, guidance=guidance, signature=None, freeze_ages_s=ages_s
        )

    await asyncio.to_thread(replica.operator.freeze_fleet)
    fleet.set_mode("unavailable")
    await box.boot(round_period_s=replica.config.fleet.round_period_s)
    flush_labels(0)  # the boot
    await box.wait_for_requests("/v1/reports", 1)
    await asyncio.sleep(1.0)  # a directive's latency shifts the freeze's interval
    flush_labels(10)
    await asyncio.to_thread(replica.operator.resume_fleet)
    directive = await read_directive(replica, "box-a")
    read_time_s = time.monotonic()
    monkeypatch.setattr("tests.support.fake_coordinator.Directive", relay_directive)
    fleet.set_mode("healthy")
    await box.receive_job()
    assert box.state.list_label_flushes()[-1].round == 0
