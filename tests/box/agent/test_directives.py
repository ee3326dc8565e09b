"""A box guesses the order of its directives, and whether a round is early."""

import asyncio
import contextlib

from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.agent.reporter import Reporter
from mirabel.box.agent.round_machine import RoundMachine, StoreUpdate
from mirabel.box.training.messages import RoundKey
from mirabel.learning.variants.selection import VariantSelector
from mirabel.wire.client import CoordinatorClient
from tests.box.agent.conftest import box, fleet  # noqa: F401
from tests.box.agent.test_round_machine import BASE, create_checkpoint, create_directive
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until_async


@mark_known_issue("the box takes the time at which it reads a directive for the round's start")
def test_box_that_was_paused_as_a_full_round_began_uploads_in_it():
    machine = RoundMachine(120.0, ModelPlanner([BASE], BASE, VariantSelector(3)), None)
    machine.accept_directive(create_directive(120.0, 5), 0.0)
    pause_s, key = 40.0, RoundKey(6, 1)
    machine.accept_directive(create_directive(120.0, 6), 120 + pause_s)  # it waited in the socket
    machine.accept_directive(create_directive(119 - pause_s, 6), 121 + pause_s)
    effects = machine.accept_checkpoint(create_checkpoint(key), 235.0)
    assert effects == [StoreUpdate(key, b"update")]


@mark_known_issue("a reply discards a later push that arrived in the same read")
async def test_push_that_arrives_just_after_a_reply_is_applied(box, fleet, monkeypatch):  # noqa: F811
    async def receive_reply_and_push(client, report):
        if rounds:
            await asyncio.Event().wait()  # the next report is an interval away
        reply = await send_report(client, report)
        fleet.round += 1
        reporters[0].accept_push(await send_report(client, report))
        return reply

    def record_reporter(reporter, *arguments):
        initialize(reporter, *arguments)
        reporters.append(reporter)

    def record_directive(machine, directive, now_s):
        rounds.append(directive.round)
        return accept_directive(machine, directive, now_s)

    reporters, rounds = [], []
    send_report, initialize = CoordinatorClient.send_report, Reporter.__init__
    accept_directive = RoundMachine.accept_directive
    monkeypatch.setattr(CoordinatorClient, "send_report", receive_reply_and_push)
    monkeypatch.setattr(Reporter, "__init__", record_reporter)
    monkeypatch.setattr(RoundMachine, "accept_directive", record_directive)
    await box.boot()
    await wait_until_async(lambda: bool(rounds))
    with contextlib.suppress(TimeoutError):
        await wait_until_async(lambda: fleet.round in rounds, 0.5)
    assert fleet.round in rounds
