"""A box is told the order of its directives, and whether a round is early."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.agent.reporter import Reporter
from mirabel.box.agent.round_machine import RoundMachine, StoreUpdate, UploadResult
from mirabel.box.training.messages import RoundKey
from mirabel.learning.variants.selection import VariantSelector
from mirabel.wire.client import CoordinatorClient
from tests.box.agent.test_round_machine import BASE, create_checkpoint, create_directive
from tests.support.waiting import wait_until_async

KEY = RoundKey(6, 1)


def create_machine():
    return RoundMachine(120.0, ModelPlanner([BASE], BASE, VariantSelector(3)), None)


def accept_directive(machine, remaining_s, round_number, now_s, is_early=False):
    directive = replace(create_directive(remaining_s, round_number), is_early=is_early)
    return machine.accept_directive(directive, now_s)


@pytest.mark.parametrize("pause_s", [40.0, 100.0])
def test_box_that_was_paused_as_a_full_round_began_uploads_in_it(pause_s):
    machine = create_machine()
    accept_directive(machine, 120.0, 5, 0.0)
    accept_directive(machine, 120.0, 6, 120 + pause_s)  # it waited in the socket
    accept_directive(machine, 119 - pause_s, 6, 121 + pause_s)
    effects = machine.accept_checkpoint(create_checkpoint(KEY), 235.0)
    assert effects == [StoreUpdate(KEY, b"update")]


def test_box_that_boots_into_an_early_round_skips_it():
    machine = create_machine()
    accept_directive(machine, 30.0, 6, 0.0, is_early=True)
    assert machine.handle_timer(29.0) == [UploadResult(6, "early_round")]


@pytest.mark.parametrize("seed", range(10))
def test_only_the_latest_directive_decides_whether_the_round_is_early(seed):
    generator, machine, round_number, now_s = random.Random(seed), create_machine(), 1, 0.0
    for _ in range(50):
        now_s += generator.choice([0.1, 10, 200])
        round_number += generator.random() < 0.3
        is_early = generator.random() < 0.5
        accept_directive(machine, generator.uniform(-5, 120), round_number, now_s, is_early)
        assert machine.is_early() == is_early


@pytest.fixture
def reporters(monkeypatch):
    def record_reporter(reporter, *arguments):
        initialize(reporter, *arguments)
        reporters.append(reporter)

    reporters, initialize = [], Reporter.__init__
    monkeypatch.setattr(Reporter, "__init__", record_reporter)
    return reporters


@pytest.fixture
def applied(monkeypatch):
    def record_directive(machine, directive, now_s):
        directives.append(directive)
        return accept(machine, directive, now_s)

    directives, accept = [], RoundMachine.accept_directive
    monkeypatch.setattr(RoundMachine, "accept_directive", record_directive)
    return directives


@pytest.mark.parametrize("has_push_been_applied", [False, True])
@pytest.mark.parametrize(
    ("reply_sequence", "push_sequence", "round_step", "is_push_newer"),
    [
        ((7, 1), (7, 2), 0, True),
        ((7, 1), (7, 2), 1, True),
        (None, None, 1, True),
        ((7, 2), (7, 1), 0, False),
        ((7, 1), (8, 2), 0, False),
        (None, None, 0, False),
    ],
)
async def test_newer_of_a_reply_and_a_concurrent_push_is_applied_last(
    box,
    reporters,
    applied,
    monkeypatch,
    has_push_been_applied,
    reply_sequence,
    push_sequence,
    round_step,
    is_push_newer,
):
    async def receive_reply_and_push(client, report):
        if sent:
            await asyncio.Event().wait()  # the next report is an interval away
        reply = replace(await send_report(client, report), sequence=reply_sequence)
        push = replace(reply, round=reply.round + round_step, sequence=push_sequence)
        reporters[0].accept_push(push)
        if has_push_been_applied:
            await wait_until_async(lambda: bool(applied))
        sent.extend([reply, push])
        return reply

    sent, send_report = [], CoordinatorClient.send_report
    monkeypatch.setattr(CoordinatorClient, "send_report", receive_reply_and_push)
    await box.boot()
    await wait_until_async(lambda: bool(sent))
    await asyncio.sleep(0.05)
    assert applied[-1] is sent[is_push_newer]
