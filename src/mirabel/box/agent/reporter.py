"""Sends the box's demand counters, and receives the coordinators' directives."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable

from mirabel.box.agent.concurrency import Signal
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.agent.unreported_labels import UnreportedLabels
from mirabel.box.agent.uploader import Uploader
from mirabel.box.agent.witness import WitnessStore
from mirabel.box.live_counts import LiveCountLedger
from mirabel.common.errors import InputError, OperationError
from mirabel.scheduling.cohorts import Announcement
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.report_timing import (
    PollPlanner,
    ReportPlanner,
    get_report_interval_s,
)
from mirabel.scheduling.upload_timing import get_wait_limit_s
from mirabel.security.credentials import read_credential
from mirabel.wire.boxes import Directive, Report
from mirabel.wire.client import RefusedError, UnavailableError
from mirabel.wire.stream_keeper import StreamKeeper

REPORT_BYTES = 1000
# A refused credential stays refused until an operator acts.
REFUSAL_INTERVAL_COUNT = 6
# These need no report of their own. Nearly the whole fleet gets `early_round` at the same time.
_DEFERRED_RESULTS = (None, "uploaded", "early_round", "not_invited")


class Reporter:
    def __init__(
        self,
        context: AgentContext,
        create_report: Callable[[DemandReport], Report],
        on_directive: Callable[[Directive], bool],
        uploader: Uploader,
    ) -> None:
        """`on_directive` returns false for a stale directive."""
        self._context = context
        self._create_report = create_report
        self._on_directive = on_directive
        self._uploader, self._machine = uploader, uploader.machine
        period_s = context.config.fleet.round_period_s
        self._interval_s = get_report_interval_s(period_s)
        self._overdue_s = get_wait_limit_s(period_s) + self._interval_s / 2
        self._planner = ReportPlanner(period_s)
        self._polls = PollPlanner(period_s, random.random)
        self._witnesses = WitnessStore(context.config.data_dir, context.disk)
        state = context.shared_state
        self._live_counts = LiveCountLedger(state.live_counters, state.live_count_ledger)
        self.unreported = UnreportedLabels(context)
        self._signal, self._push_signal = Signal(), Signal()
        self._streams = StreamKeeper(context.client, self, self._interval_s)
        self._poll_timer: asyncio.TimerHandle | None = None
        self._pushed: Directive | None = None  # the newest, until it is handled
        self._applied: Directive | None = None  # the last one given to `on_directive`
        self._round = 0  # of the last current directive
        self._failures = FailureLog("report")
        self._failed_time_s = -math.inf
        self._reported_round = 0  # `upload_round` of the last report
        self._announcement = Announcement()  # of the last report
        self._demand = self._read_demand()  # the counters that the next report carries
        self._planner.record_report(self._demand)

    def sample_demand(self, needs_directive: bool) -> bool:
        """Call once per tick. Return whether a report follows.

        A round waits for less than a report interval after an outage.
        """
        self._context.client.needs_directive = needs_directive
        demand, result = self._read_demand(), self._machine.last_result
        # The round's manifest keeps only a result that arrives before the decision.
        has_new_result = (
            result.round != self._reported_round and result.code not in _DEFERRED_RESULTS
        )
        if self._planner.is_report_due(demand, has_new_result) or needs_directive:
            return self._submit_demand(demand)
        round_number = self._uploader.get_announced_round()
        announcement = Announcement(round_number, self._machine.invitation.candidacy)
        if is_urgent := announcement.is_urgent(self._announcement):
            self._signal.notify()
        return is_urgent

    def accept_push(self, directive: Directive) -> None:
        self._pushed = directive
        self._push_signal.notify()

    def accept_notice(self, round_number: int, is_from_standby: bool) -> None:
        if round_number > self._round:
            self._polls.record_notice(time.monotonic(), is_from_standby)
            self._schedule_poll()

    def accept_stream_loss(self) -> None:
        self._polls.record_notice(time.monotonic())
        self._schedule_poll()

    async def run(self) -> None:
        await self.unreported.restore_counts()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._streams.run())
            tasks.create_task(self._follow_pushes())
            tasks.create_task(self._witnesses.run())
            while True:
                self._polls.poll_time_s = math.inf
                self._schedule_poll()
                if self._context.budget.admit_report(REPORT_BYTES):
                    await self._send_report()
                else:
                    self._streams.close_streams()
                self._schedule_poll()
                await self._signal.wait()

    def _schedule_poll(self) -> None:
        if self._poll_timer is not None:
            self._poll_timer.cancel()
        if math.isfinite(delay_s := self._polls.poll_time_s - time.monotonic()):
            self._poll_timer = asyncio.get_running_loop().call_later(delay_s, self._start_poll)

    def _start_poll(self) -> None:
        # An uploader polls anyway, to learn soon whether the replicas have lost its update.
        is_uploader = bool(self._uploader.get_announced_round())
        if self._polls.take_poll(self._streams.is_complete and not is_uploader):
            self._signal.notify()

    async def _follow_pushes(self) -> None:
        while True:
            await self._push_signal.wait()
            if (directive := self._pushed) is not None:
                self._pushed = None
                if not self._is_superseded(directive):
                    self._finish_directive(directive, self._on_directive(directive))

    async def _send_report(self) -> None:
        client = self._context.client
        report = self._live_counts.attach_counts(self._create_report(self._demand))
        self.unreported.record_sample(report.demand.sequence)
        report = self._witnesses.attach_witness(report)
        self._reported_round, self._announcement = report.upload_round, report.announcement
        try:
            directive = await client.send_report(report)
        except UnavailableError as error:
            self.unreported.store_position()
            self._failures.record_failure(error)
            self._failed_time_s = time.monotonic()
            self._polls.record_failure(self._failed_time_s)
            return
        except RefusedError as error:
            self.unreported.store_position()
            self._failures.record_failure(error)
            client.fail_over_from(client.current_url)
            await asyncio.sleep(REFUSAL_INTERVAL_COUNT * self._interval_s)
            # After `mirabel enroll`, the operator replaces the file. No restart is needed.
            with contextlib.suppress(InputError, OperationError):
                credential = read_credential(self._context.config.credential_file)
                if credential != client.credential:
                    client.credential = credential
                    self._streams.close_streams()  # each has the credential of its opening
            return
        self._failures.record_success()
        if self._is_superseded(directive):  # a push has overtaken the reply
            self._record_acknowledgement()
            return
        if self._pushed is not None and not self._pushed.is_newer_than(directive):
            self._pushed = None
        is_current = self._on_directive(directive)
        remaining_s = math.inf if directive.frozen else directive.remaining_s
        # An outage does not count towards a round's wait, so it makes no round overdue.
        delay_s = min(-remaining_s, time.monotonic() - self._failed_time_s)
        if not is_current or delay_s > self._overdue_s:
            # The replica may be cut off from the others.
            client.fail_over_from(client.current_url)
        else:
            self._record_acknowledgement()
        self._streams.record_reply(directive)
        self._finish_directive(directive, is_current)

    def _record_acknowledgement(self) -> None:
        self._live_counts.record_acknowledgement()
        self.unreported.record_acknowledgement()

    def _is_superseded(self, directive: Directive) -> bool:
        """Another gateway's older directive is stale instead, and the box leaves that gateway."""
        return self._applied is not None and self._applied.supersedes(directive)

    def _finish_directive(self, directive: Directive, is_current: bool) -> None:
        self._applied = directive
        self._round = directive.round if is_current else self._round
        remaining_s = math.inf if directive.frozen else directive.remaining_s
        self._polls.record_reply(remaining_s, time.monotonic(), self._machine.is_urgent)
        self._schedule_poll()
        if self._witnesses.observe_directive(directive):
            self._signal.notify()

    def _read_demand(self) -> DemandReport:
        # A clock reading keeps the sequence increasing when the agent restarts.
        state = self._context.shared_state
        return state.read_demand(int(1e6 * (time.monotonic() - state.booted_at_s)))

    def _submit_demand(self, demand: DemandReport) -> bool:
        """Return whether the report is sent at once."""
        self._planner.record_report(demand)
        if delay_s := self._context.hooks.get_report_delay_s():
            asyncio.get_running_loop().call_later(delay_s, self._release_demand, demand)
        else:
            self._release_demand(demand)
        return not delay_s

    def _release_demand(self, demand: DemandReport) -> None:
        self._demand = demand
        self._signal.notify()
