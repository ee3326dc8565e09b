"""The dashboard, its data and the metrics."""

import math
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, ProcessCollector
from prometheus_client.exposition import generate_latest
from prometheus_client.registry import Collector

from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.monitoring.assets import read_asset
from mirabel.coordinator.monitoring.last_figures import LastFigures
from mirabel.coordinator.monitoring.metrics import FleetCollector
from mirabel.coordinator.monitoring.monitor import FleetMonitor
from mirabel.coordinator.monitoring.snapshot import build_snapshot

# The cost of these routes to the event loop must not grow with the call rate.
CACHE_DURATION_S = 1.0
_HEADERS = {
    "Cache-Control": "no-cache",
    "Content-Security-Policy": "default-src 'self'; img-src data:; form-action 'none'; "
    "base-uri 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}


def create_monitoring_routes(
    monitor: FleetMonitor,
    authorize: Callable[[web.Request], Awaitable[None]] | None = None,
    last_figures: LastFigures | None = None,
) -> list[web.RouteDef]:
    """Return the routes. They answer in every state of the replica, and name no box.

    `authorize` raises unless the request may read the figures. If it cannot tell whether a
    credential was revoked, the reply is made of `last_figures`.
    """

    def create_route(
        path: str,
        content_type: str,
        render: Callable[[], bytes],
        is_public: bool = False,
        render_last: Callable[[LastFigures], bytes] | None = None,
    ) -> web.RouteDef:
        body, expiry_s = b"", -math.inf
        headers = _HEADERS | {"Content-Type": content_type}

        async def get_content(request: web.Request) -> web.Response:
            nonlocal body, expiry_s
            if authorize is not None and not is_public:
                try:
                    await authorize(request)
                except MetadataUnavailableError:
                    if last_figures is None or render_last is None:
                        raise
                    return web.Response(body=render_last(last_figures), headers=headers)
            if monitor.clock() >= expiry_s:
                body, expiry_s = render(), monitor.clock() + CACHE_DURATION_S
            return web.Response(body=body, headers=headers)

        return web.get(path, get_content)

    def create_asset_route(path: str, content_type: str, name: str) -> web.RouteDef:
        return create_route(
            path, f"{content_type}; charset=utf-8", read_asset(name).encode, is_public=True
        )

    return [
        create_asset_route("/", "text/html", "dashboard.html"),
        create_asset_route("/dashboard/style.css", "text/css", "style.css"),
        *(
            create_asset_route(f"/dashboard/{name}", "text/javascript", name)
            for name in ("charts.js", "tables.js", "operator.js", "dashboard.js")
        ),
        create_route(
            "/dashboard/data.json",
            "application/json",
            lambda: msgspec.json.encode(build_snapshot(monitor)),
            render_last=LastFigures.encode_snapshot,
        ),
        create_route(
            "/metrics",
            CONTENT_TYPE_LATEST,
            lambda: _encode_metrics(FleetCollector(monitor)),
            render_last=_encode_metrics,
        ),
    ]


def _encode_metrics(collector: Collector) -> bytes:
    registry = CollectorRegistry()
    registry.register(collector)
    ProcessCollector(registry=registry)
    return generate_latest(registry)
