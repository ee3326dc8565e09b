"""The dashboard, its data and the metrics."""

import math
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, ProcessCollector
from prometheus_client.exposition import generate_latest

from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.monitoring.assets import read_asset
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
    monitor: FleetMonitor, authorize: Callable[[web.Request], Awaitable[None]] | None = None
) -> list[web.RouteDef]:
    """Return the routes. They answer in every state of the replica, and name no box.

    `authorize` raises unless the request may read the figures. If it cannot tell whether a
    credential was revoked, the metrics have only the replica's health, which alerts need.
    """
    registry = CollectorRegistry()
    registry.register(FleetCollector(monitor))
    ProcessCollector(registry=registry)
    health_registry = CollectorRegistry()
    health_registry.register(FleetCollector(monitor, has_fleet_figures=False))

    def create_route(
        path: str, content_type: str, render: Callable[[], bytes], is_public: bool = False
    ) -> web.RouteDef:
        body, expiry_s = b"", -math.inf

        async def get_content(request: web.Request) -> web.Response:
            nonlocal body, expiry_s
            if authorize is not None and not is_public:
                await authorize(request)
            if monitor.clock() >= expiry_s:
                body, expiry_s = render(), monitor.clock() + CACHE_DURATION_S
            return web.Response(body=body, headers=_HEADERS | {"Content-Type": content_type})

        return web.get(path, get_content)

    def create_asset_route(path: str, content_type: str, name: str) -> web.RouteDef:
        return create_route(
            path, f"{content_type}; charset=utf-8", read_asset(name).encode, is_public=True
        )

    metrics_route = create_route("/metrics", CONTENT_TYPE_LATEST, lambda: generate_latest(registry))

    async def get_metrics(request: web.Request) -> web.StreamResponse:
        try:
            return await metrics_route.handler(request)
        except MetadataUnavailableError:
            headers = _HEADERS | {"Content-Type": CONTENT_TYPE_LATEST}
            return web.Response(body=generate_latest(health_registry), headers=headers)

    return [
        create_asset_route("/", "text/html", "dashboard.html"),
        create_asset_route("/dashboard/style.css", "text/css", "style.css"),
        *(
            create_asset_route(f"/dashboard/{name}", "text/javascript", name)
            for name in ("charts.js", "tables.js", "operator.js", "rollout.js", "dashboard.js")
        ),
        create_route(
            "/dashboard/data.json",
            "application/json",
            lambda: msgspec.json.encode(build_snapshot(monitor)),
        ),
        web.get("/metrics", get_metrics),
    ]
