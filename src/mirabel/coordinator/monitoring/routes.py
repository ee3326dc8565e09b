"""The routes that need no credential."""

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, ProcessCollector
from prometheus_client.exposition import generate_latest

from mirabel.coordinator.monitoring.metrics import FleetCollector
from mirabel.coordinator.monitoring.monitor import FleetMonitor


def create_monitoring_routes(monitor: FleetMonitor) -> list[web.RouteDef]:
    """Return the routes. They answer in every state of the replica, and name no box."""
    registry = CollectorRegistry()
    registry.register(FleetCollector(monitor))
    ProcessCollector(registry=registry)

    async def get_metrics(_: web.Request) -> web.Response:
        headers = {"Content-Type": CONTENT_TYPE_LATEST}
        return web.Response(body=generate_latest(registry), headers=headers)

    return [web.get("/metrics", get_metrics)]
