"""A gateway on a machine of its own: it supervises its processes until a signal."""

import logging

from mirabel.common.cores import count_available_cores
from mirabel.common.processes import raise_open_file_limit
from mirabel.coordinator.config import check_listener
from mirabel.coordinator.restarts import run_until_signal
from mirabel.coordinator.transport.gateway_pool import GatewayPool, SharedSettings
from mirabel.gateway.config import GatewayConfig
from mirabel.gateway.statistics import publish_statistics
from mirabel.security.credentials import read_credential
from mirabel.security.tls import check_url, is_loopback
from mirabel.wire.client import order_replicas

logger = logging.getLogger(__name__)

DEFAULT_PROCESS_COUNT_MAX = 16


def run_gateway(config: GatewayConfig) -> None:
    """Run until SIGTERM or SIGINT."""
    raise_open_file_limit()
    run_until_signal(serve_gateway(config))


async def serve_gateway(config: GatewayConfig) -> None:
    """Run until cancelled."""
    check_listener(config.host, config.tls, config.allow_plaintext)
    for url in config.coordinator_urls:
        check_url(url, allow_plaintext=config.allow_plaintext)
    count = config.process_count or min(count_available_cores(), DEFAULT_PROCESS_COUNT_MAX)
    settings = SharedSettings(
        node_id=config.id,
        log_level=config.log_level,
        credential=read_credential(config.credential_file),
        # All processes prefer one replica, so an upload resumes through any of them.
        replica_urls=tuple(order_replicas(config.id, config.coordinator_urls)),
        has_public_metrics=config.public_monitoring or is_loopback(config.host),
    )
    async with (pool := GatewayPool(count)).serve(config.host, config.port, config.tls, settings):
        logger.info("gateway_started", extra={"url": config.url, "process_count": count})
        await publish_statistics(config, settings.credential, pool)
