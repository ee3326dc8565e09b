"""A box that has the real client and its streams, and does only what a test tells it to."""

import asyncio
import contextlib

from msgspec.structs import replace

from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from mirabel.wire.client import CoordinatorClient, create_session
from mirabel.wire.stream_keeper import StreamKeeper
from tests.support.waiting import wait_until_async


class StreamingBox:
    def __init__(self, client, box_id, events, alarm_task_indices):
        self.client, self.id, self.events = client, box_id, events
        self.keeper = StreamKeeper(client, self, 0.01)
        self._demand = DemandReport(1, 0, 0.0, *[(0, 0)] * 5, alarm_task_indices)

    def accept_push(self, directive):
        self.events.append((self.id, "push", directive))

    def accept_notice(self, round_number, is_from_standby):
        self.events.append((self.id, "standby" if is_from_standby else "notice", round_number))

    def accept_stream_loss(self):
        self.events.append((self.id, "loss", None))

    def list_events(self, kind):
        return [item for box_id, name, item in self.events if (box_id, name) == (self.id, kind)]

    async def send_report(self, **fields):
        """Each has 10 more requests of the first task."""
        step = self._demand.sequence + 1
        self._demand = replace(self._demand, sequence=step, uptime_s=step, offered=(10 * step, 0))
        report = Report(self.id, self._demand, 1, 0.0, 0.0, **fields)
        directive = await self.client.send_report(report)
        self.keeper.record_reply(directive)
        return directive

    async def open_streams(self):
        async def has_streams():
            await self.send_report()
            return len(self.client.streams) == min(len(self.client.urls), 2)

        await wait_until_async(has_streams)
        await self.send_report()

    @property
    def offered_count(self):
        return self._demand.offered[0]


@contextlib.asynccontextmanager
async def run_streaming_box(fleet, box_id, urls=None, events=None, alarm_task_indices=()):
    async with create_session(fleet.ssl_context) as session:
        client = CoordinatorClient(session, urls or fleet.urls, fleet.issue_credential(box_id))
        box = StreamingBox(client, box_id, [] if events is None else events, alarm_task_indices)
        keeping = asyncio.create_task(box.keeper.run())
        try:
            await box.open_streams()
            yield box
        finally:
            keeping.cancel()
            await asyncio.wait([keeping])
