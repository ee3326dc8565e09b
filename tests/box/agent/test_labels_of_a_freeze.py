"""See journal/bug-labels-before-first-directive.md."""

import asyncio
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from mirabel.box.storage.label_log import LogPosition
from mirabel.coordinator.protocol.head import HeadView
from mirabel.wire.boxes import Directive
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


@pytest.mark.parametrize(("is_freeze_listed", "expected_round"), [(True, 1), (False, 0)])
async def test_labels_from_before_a_freeze_count_if_the_box_connects_in_it(
    box, fleet, replica, monkeypatch, is_freeze_listed, expected_round
):
    """A replica of 0.3.0 lists no freeze."""

    def flush_labels(offset, time_s):
        box.state.set_label_log_end(LogPosition(1, offset))
        box.state.record_label_flush(time_s)

    def relay_directive(model, guidance, **_):
        return replace(directives[-1], model=model, guidance=guidance, signature=None)

    async def relay_report(fake_replica, request):
        directive = await read_directive(replica, "box-a")
        # The interval of the fixture's initial freeze would cover every earlier label.
        ages_s = directive.freeze_ages_s[1:] if is_freeze_listed else ()
        directives.append(replace(directive, freeze_ages_s=ages_s))
        return await handle_report(fake_replica, request)

    directives, handle_report = [], FakeReplica._handle_report
    await asyncio.to_thread(replica.operator.resume_fleet)
    fleet.set_mode("unavailable")
    period_s = replica.config.fleet.round_period_s
    await box.boot(round_period_s=period_s)
    flush_labels(0, time.monotonic())  # the boot
    await box.wait_for_requests("/v1/reports", 1)
    flush_labels(10, time.monotonic() - period_s / 4)
    await asyncio.to_thread(replica.operator.freeze_fleet)
    flush_labels(20, time.monotonic())
    monkeypatch.setattr("tests.support.fake_coordinator.Directive", relay_directive)
    monkeypatch.setattr(FakeReplica, "_handle_report", relay_report)
    fleet.set_mode("healthy")
    await box.receive_job()
    assert [flush.round for flush in box.state.list_label_flushes()[-2:]] == [expected_round, 0]


async def test_frozen_time_does_not_count_in_the_age_of_a_label(box, fleet, monkeypatch):
    def create_directive(**fields):
        return replace(Directive(**fields), freeze_ages_s=freeze_ages_s)

    view, loop = HeadView(), Mock()
    with monkeypatch.context() as patch:
        patch.setattr("asyncio.get_running_loop", lambda: loop)
        for sequence, time_s in enumerate([0, 100, 200, 1000, 2000, 2001, 3000]):
            loop.time.return_value = time_s
            view.observe_head(Mock(sequence=sequence, frozen=sequence % 2, remaining_s=60.0))
        freeze_ages_s = view.list_freeze_ages_s(120.0)
    assert freeze_ages_s == ((2000, 1000), (999, 0))
    fleet.set_mode("unavailable")
    await box.boot(round_period_s=60.0)
    await box.wait_for_requests("/v1/reports", 1)
    for offset, age_s in enumerate([2200, 2020, 1500, 500]):
        box.state.set_label_log_end(LogPosition(1, offset))
        box.state.record_label_flush(time.monotonic() - age_s)
    fleet.set_remaining_s(60.0)
    monkeypatch.setattr("tests.support.fake_coordinator.Directive", create_directive)
    fleet.set_mode("healthy")
    await box.receive_job()
    assert [flush.round for flush in box.state.list_label_flushes()[-4:]] == [0, 1, 0, 0]
