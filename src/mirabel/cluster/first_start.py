"""Start a new or restored fleet whose replicas already run, and wait with empty disks."""

import asyncio
import time

from mirabel.cluster.coordinator_configs import read_coordinator_configs
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import create_replica_client
from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus.membership import bootstrap_running_replicas

START_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.2


def bootstrap_running_fleet(layout: FleetLayout) -> None:
    """Return once every replica is ready. No replica is marked until all of them answer."""
    _wait_for_replicas(layout, "/livez")
    asyncio.run(bootstrap_running_replicas(read_coordinator_configs(layout).values()))
    _wait_for_replicas(layout, "/readyz")


def _wait_for_replicas(layout: FleetLayout, path: str) -> None:
    client, deadline_s = create_replica_client(layout), time.monotonic() + START_TIMEOUT_S
    for url in client.config.coordinator_urls:
        while True:
            try:
                client.send_request(url, "GET", path)
                break
            except OperationError as error:
                if time.monotonic() > deadline_s:
                    raise OperationError(f"after {START_TIMEOUT_S:g} s, {error}") from None
                time.sleep(_POLL_INTERVAL_S)
