"""The parts that every gateway has, wherever it runs."""

import asyncio
from collections.abc import Callable

from aiohttp import hdrs, web

from mirabel.coordinator.api.bodies import read_small_body
from mirabel.gateway.files import FileCache
from mirabel.gateway.follower import FleetFollower, Upstream
from mirabel.gateway.reports import REPORT_BYTES_MAX, ReportService
from mirabel.gateway.streams import StreamService
from mirabel.wire.stream import STREAM_PATH


class Gateway:
    def __init__(self, upstream: Upstream, has_lease: bool) -> None:
        self.follower = FleetFollower(upstream, has_lease)
        self.files = FileCache(self.follower, upstream)
        self._reports = ReportService(self.follower, upstream)
        self.streams = StreamService(self.follower, self._reports, self.files)

    def add_routes(self, application: web.Application) -> None:
        async def abort_streams(_: web.Application) -> None:
            self.streams.abort_streams()

        application.router.add_post("/v1/reports", self._post_report)
        application.router.add_get(STREAM_PATH, self.streams.serve_stream, allow_head=False)
        application.on_shutdown.append(abort_streams)

    async def run(self, fail_over: Callable[[], None] | None = None) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.follower.follow_replica(fail_over))
            tasks.create_task(self._reports.send_batches())
            tasks.create_task(self.streams.push_directives())

    async def _post_report(self, request: web.Request) -> web.Response:
        authorization = request.headers.get(hdrs.AUTHORIZATION, "")
        if not request.content.is_eof():  # nobody else may make this process wait for a body
            await self.follower.authenticate(authorization)
        content = await read_small_body(request, REPORT_BYTES_MAX)
        report = await self._reports.accept_report(authorization, content)
        return web.Response(body=self._reports.encode_directive(report))
