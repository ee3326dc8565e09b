"""See journal/bug-labels-before-first-directive.md."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from mirabel.box.storage.label_log import LogPosition
from tests.coordinator.api.conftest import replica as replica
from tests.coordinator.api.test_publishing import read_directive
from tests.support.fake_coordinator import FakeReplica


async def test_labels_of_a_freeze_that_ends_before_the_first_directive_have_no_round(
    box, fleet, replica, monkeypatch
):
    """The fake fleet relays the directive that a real replica gives after a freeze."""

    def flush_labels(offset):
        box.state.set_label_log_end(LogPosition(1, offset))
        box.state.record_label_flush(time.monotonic())

    def relay_directive(model, guidance, **_):
        return replace(directive, model=model, guidance=guidance, signature=None)

    await asyncio.to_thread(replica.operator.freeze_fleet)
    fleet.set_mode("unavailable")
    await box.boot(round_period_s=replica.config.fleet.round_period_s)
    flush_labels(0)  # the boot
    await box.wait_for_requests("/v1/reports", 1)
    flush_labels(10)
    await asyncio.to_thread(replica.operator.resume_fleet)
    directive = await read_directive(replica, "box-a")
    monkeypatch.setattr("tests.support.fake_coordinator.Directive", relay_directive)
    fleet.set_mode("healthy")
    await box.receive_job()
    assert box.state.list_label_flushes()[-1].round == 0


@pytest.mark.parametrize("reply_latency_s", [0.0, 0.5])
async def test_reply_latency_gives_the_first_labels_of_a_freeze_no_round(
    box, fleet, replica, monkeypatch, reply_latency_s
):
    """The replica observes this freeze's start, so the interval has a lower bound."""

    def flush_labels(offset):
        box.state.set_label_log_end(LogPosition(1, offset))
        box.state.record_label_flush(time.monotonic())

    def relay_directive(model, guidance, **_):
        return replace(directives[-1], model=model, guidance=guidance, signature=None)

    async def relay_report(fake_replica, request):
        directive = await read_directive(replica, "box-a")
        # The interval of the fixture's initial freeze would also cover the labels.
        directives.append(replace(directive, freeze_ages_s=directive.freeze_ages_s[1:]))
        await asyncio.sleep(reply_latency_s)
        return await handle_report(fake_replica, request)

    directives, handle_report = [], FakeReplica._handle_report
    await asyncio.to_thread(replica.operator.resume_fleet)  # the fixture starts frozen
    await asyncio.to_thread(replica.operator.freeze_fleet)
    fleet.set_mode("unavailable")
    await box.boot(round_period_s=replica.config.fleet.round_period_s)
    flush_labels(0)  # the boot
    await box.wait_for_requests("/v1/reports", 1)
    flush_labels(10)
    await asyncio.to_thread(replica.operator.resume_fleet)
    monkeypatch.setattr("tests.support.fake_coordinator.Directive", relay_directive)
    monkeypatch.setattr(FakeReplica, "_handle_report", relay_report)
    fleet.set_mode("healthy")
    await box.receive_job()
    assert box.state.list_label_flushes()[-1].round == 0
