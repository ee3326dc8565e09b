"""The figures of a gateway on a machine of its own, for its `/metrics` and for `mirabel status`.

The supervisor sums its processes' figures twice a second. It gives the sum back to every process,
since any of them may get a scrape, and sends a summary to every replica.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from http import HTTPStatus

import aiohttp
import msgspec
from aiohttp import hdrs, web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector, CollectorRegistry

from mirabel import __version__
from mirabel.common.metrics import create_family
from mirabel.coordinator.fleet.gateways import GATEWAY_REPORT_INTERVAL_S, GATEWAY_REPORT_PATH
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.transport.gateway_pool import GatewayPool
from mirabel.coordinator.transport.transfers import create_connector, create_session
from mirabel.gateway.config import GatewayConfig
from mirabel.gateway.relay import relay_reply
from mirabel.gateway.service import Gateway
from mirabel.gateway.upstream import REPLY_TIMEOUT_S, ReplicaLink
from mirabel.security.tls import create_replica_context
from mirabel.wire.operator import GatewayReport


@dataclass(eq=False)
class Statistics(Collector):
    """Those of one process, or their sum."""

    is_ready: bool = False
    process_count: int = 0  # of those that answered
    box_count: int = 0
    failure_count: int = 0
    response_counts: Counter[int] = field(default_factory=Counter)  # by HTTP status
    is_restricted: bool = False  # the reader's credential could not be checked

    def collect(self) -> Iterator[Metric]:
        prefix = "mirabel_gateway"
        yield GaugeMetricFamily(f"{prefix}_ready", "1 if it can answer boxes.", self.is_ready)
        if self.is_restricted:
            return
        yield GaugeMetricFamily(f"{prefix}_processes", "Its running processes.", self.process_count)
        yield GaugeMetricFamily(f"{prefix}_boxes", "Boxes with a stream to it.", self.box_count)
        yield CounterMetricFamily(
            f"{prefix}_process_failures_total", "Processes that exited or hung.", self.failure_count
        )
        counts = ((str(code), count) for code, count in sorted(self.response_counts.items()))
        yield create_family("gateway_responses_total", "HTTP responses.", "code", counts)


class ProcessStatistics:
    def __init__(self, gateway: Gateway, link: ReplicaLink, is_public: bool) -> None:
        self._gateway = gateway
        self._link = link
        self._is_public = is_public
        self._response_counts = Counter[int]()  # since the last exchange
        self._total = Statistics()

    def add_routes(self, application: web.Application) -> None:
        async def count_response(_: web.Request, response: web.StreamResponse) -> None:
            self._response_counts[response.status] += 1

        application.on_response_prepare.append(count_response)
        application.router.add_get("/metrics", self._get_metrics)

    async def exchange_statistics(self, total: Statistics) -> Statistics:
        """The supervisor calls this with the last sum."""
        self._total, counts, self._response_counts = total, self._response_counts, Counter()
        follower, is_ready = self._gateway.follower, False
        with contextlib.suppress(UnavailableError):
            follower.get_state()
            is_ready = follower.has_fresh_view
        return Statistics(is_ready, 1, self._gateway.streams.count_boxes(), 0, counts)

    async def _get_metrics(self, request: web.Request) -> web.StreamResponse:
        """Like a replica, it reports its health even if it cannot check the credential."""
        statistics = self._total
        if not self._is_public:
            statistics = Statistics(statistics.is_ready, is_restricted=True)
            headers = {"Authorization": request.headers.get(hdrs.AUTHORIZATION, "")}
            with contextlib.suppress(ConnectionError, TimeoutError):
                async with (
                    asyncio.timeout(REPLY_TIMEOUT_S),
                    self._link.send_request("GET", "/v1/credential", headers) as reply,
                ):
                    if reply.status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN):
                        return await relay_reply(request, reply)
                    if reply.status == HTTPStatus.NO_CONTENT:
                        statistics = self._total
        (registry := CollectorRegistry()).register(statistics)
        return web.Response(
            body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST}
        )


async def publish_statistics(config: GatewayConfig, credential: str, pool: GatewayPool) -> None:
    """Run in the supervisor until cancelled. A silent replica or process delays no other."""
    total = Statistics()
    context = create_replica_context(config.tls.ca_file) if config.tls else None

    async def collect_statistics() -> None:
        nonlocal total
        parts: list[Statistics] = []

        async def call_process(index: int) -> None:
            with contextlib.suppress(KeyError, ConnectionError, TimeoutError):
                async with asyncio.timeout(REPLY_TIMEOUT_S):
                    parts.append(await pool.channels[index].call("exchange_statistics", total))

        await asyncio.gather(*map(call_process, pool.channels))
        total = Statistics(
            any(part.is_ready for part in parts),
            len(parts),
            sum(part.box_count for part in parts),
            pool.failure_count,
            sum((part.response_counts for part in parts), total.response_counts),
        )

    async def send_reports(url: str) -> None:
        headers = {"Authorization": f"Bearer {credential}"}
        while True:
            report = GatewayReport(
                config.url, total.is_ready, total.process_count, total.box_count, __version__
            )
            with contextlib.suppress(aiohttp.ClientError, OSError):  # the processes log the cause
                async with asyncio.timeout(2 * REPLY_TIMEOUT_S):
                    body = msgspec.json.encode(report)
                    async with session.post(url, data=body, headers=headers) as reply:
                        await reply.read()
            await asyncio.sleep(GATEWAY_REPORT_INTERVAL_S)

    async with create_session(create_connector(context)) as session, asyncio.TaskGroup() as tasks:
        for url in config.coordinator_urls:
            tasks.create_task(send_reports(url.rstrip("/") + GATEWAY_REPORT_PATH))
        while True:
            await collect_statistics()
            await asyncio.sleep(GATEWAY_REPORT_INTERVAL_S / 2)
