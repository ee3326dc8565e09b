"""Sends the box's demand counters, and receives the coordinators' directives in return."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable

from mirabel.box.agent.byte_budget import Priority
from mirabel.box.agent.concurrency import Signal
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.failure_log import FailureLog
from mirabel.common.errors import InputError
from mirabel.scheduling.demand import DemandReport
from mirabel.scheduling.report_timing import (
    ReportPlanner,
    get_poll_delay_s,
    get_report_interval_s,
)
from mirabel.security.credentials import read_credential
from mirabel.wire.boxes import Directive, Report
from mirabel.wire.client import RefusedError, UnavailableError, Upload, generate_backoffs

REPORT_BYTES = 1000
# A refused credential stays refused until an operator acts.
REFUSAL_INTERVAL_COUNT = 6


class Reporter:
    def __init__(
        self,
        context: AgentContext,
        create_report: Callable[[DemandReport], Report],
        on_directive: Callable[[Directive], None],
        stored_upload: Upload | None,
    ) -> None:
        self._context = context
        self._create_report = create_report
        self._on_directive = on_directive
        self._round_period_s = context.config.fleet.round_period_s
        self._interval_s = get_report_interval_s(self._round_period_s)
        self._planner = ReportPlanner(self._round_period_s)
        self._signal = Signal()
        self._failures = FailureLog("report")
        self._demand = self._read_demand()  # the counters that the next report carries
        self._planner.record_report(self._demand)
        # The newest version and round that the box knows of. A stale directive after a restart
        # must not replace the stored update, or its round would get a second, different one.
        self._newest = (
            (stored_upload.base_version, stored_upload.round) if stored_upload else (0, 0)
        )
        self._poll_time_s = math.inf
        self._reset_backoff()

    def sample_demand(self) -> None:
        """Call once per tick."""
        demand = self._read_demand()
        if self._planner.is_report_due(demand):
            self._submit_demand(demand)

    async def run(self) -> None:
        while True:
            if self._context.budget.allows_transfer(Priority.REPORT, REPORT_BYTES):
                await self._send_report()
            else:
                self._poll_time_s = math.inf
            timeout_s = self._poll_time_s - time.monotonic()
            await self._signal.wait(timeout_s if math.isfinite(timeout_s) else None)

    async def _send_report(self) -> None:
        client = self._context.client
        self._poll_time_s = math.inf
        try:
            directive = await client.send_report(self._create_report(self._demand))
        except UnavailableError as error:
            self._failures.record_failure(error)
            self._poll_time_s = time.monotonic() + next(self._backoffs)
            return
        except RefusedError as error:
            self._failures.record_failure(error)
            client.fail_over_from(client.current_url)
            await asyncio.sleep(REFUSAL_INTERVAL_COUNT * self._interval_s)
            # After `mirabel enroll`, the operator replaces the file. No restart is needed.
            with contextlib.suppress(InputError):
                client.credential = read_credential(self._context.config.credential_file)
            return
        self._failures.record_success()
        self._reset_backoff()
        self._accept_directive(directive)

    def _accept_directive(self, directive: Directive) -> None:
        client = self._context.client
        is_stale = (directive.model.version, directive.round) < self._newest
        if not is_stale:
            self._newest = (directive.model.version, directive.round)
            self._on_directive(directive)
        is_overdue = not directive.frozen and directive.remaining_s < -self._interval_s / 2
        if is_stale or is_overdue:
            # The replica may be cut off from the others.
            client.fail_over_from(client.current_url)
        if not directive.frozen:
            # While the round is closing, the delay grows with the time since its end.
            poll_delay_s = get_poll_delay_s(self._round_period_s, random.random())
            wait_s = max(directive.remaining_s, -directive.remaining_s / 2)
            self._poll_time_s = time.monotonic() + wait_s + poll_delay_s

    def _reset_backoff(self) -> None:
        self._backoffs = generate_backoffs(self._interval_s / 10, 2 * self._interval_s)

    def _read_demand(self) -> DemandReport:
        # A clock reading keeps the sequence increasing when the agent restarts.
        state = self._context.shared_state
        return state.read_demand(int(1e6 * (time.monotonic() - state.booted_at_s)))

    def _submit_demand(self, demand: DemandReport) -> None:
        self._planner.record_report(demand)
        delay_s = self._context.hooks.get_report_delay_s()
        asyncio.get_running_loop().call_later(delay_s, self._release_demand, demand)

    def _release_demand(self, demand: DemandReport) -> None:
        self._demand = demand
        self._signal.notify()
