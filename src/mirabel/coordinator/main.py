"""The replica process: start-up order, background tasks and shutdown."""

import asyncio
import contextlib
import functools
import logging
import os

from aiohttp import web

from mirabel.common.allocator import use_single_arena
from mirabel.common.processes import raise_open_file_limit
from mirabel.coordinator.api.box_routes import BoxRoutes
from mirabel.coordinator.api.gateway_routes import GatewayRoutes
from mirabel.coordinator.api.inventory_routes import InventoryRoutes
from mirabel.coordinator.api.join_routes import JoinRoutes
from mirabel.coordinator.api.maintenance_routes import MaintenanceRoutes
from mirabel.coordinator.api.operator_routes import OperatorRoutes
from mirabel.coordinator.api.peer_routes import PeerRoutes
from mirabel.coordinator.api.privacy_routes import PrivacyRoutes
from mirabel.coordinator.api.publishing_routes import PublishingRoutes
from mirabel.coordinator.api.replies import convert_errors
from mirabel.coordinator.api.revocation_sync import RevocationSync
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.fleet.small_steps import SmallSteps
from mirabel.coordinator.memory import reduce_garbage_collection, release_memory_after_rounds
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.coordinator.monitoring.last_reports import follow_peer_silences, keep_last_reports
from mirabel.coordinator.monitoring.routes import create_monitoring_routes
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.records import Architecture
from mirabel.coordinator.restarts import restart_on_error, run_until_signal
from mirabel.coordinator.rollouts.driver import drive_rollouts
from mirabel.coordinator.rounds.deadline import keep_deadline
from mirabel.coordinator.rounds.round_timer import RoundTimer
from mirabel.coordinator.storage.backup import seed_from_backup
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.coordinator.storage.data_directory import open_replica_directory
from mirabel.gateway.service import Gateway

logger = logging.getLogger(__name__)


def run_coordinator(config: CoordinatorConfig) -> None:
    """Run one replica until SIGTERM or SIGINT."""
    raise_open_file_limit()
    use_single_arena()
    lock_descriptor = open_replica_directory(config.data_dir)
    reduce_garbage_collection()
    try:
        run_until_signal(serve_replica(config))
    finally:
        os.close(lock_descriptor)


async def serve_replica(config: CoordinatorConfig) -> None:
    """Run one replica until cancelled. The caller has locked the data directory."""
    async with contextlib.AsyncExitStack() as stack:
        node = Node(config)
        stack.push_async_callback(node.port.transfers.close)
        stack.push_async_callback(node.peers.close)
        stack.push_async_callback(node.membership.stop)
        application, gateways, own_gateway = _create_application(node)
        # Peers need this replica's answers to recover, so it listens before it has joined.
        await stack.enter_async_context(node.port.serve(application, node.secret))
        await _run_tasks(node, gateways, own_gateway)


async def _run_tasks(node: Node, gateways: GatewayRoutes, own_gateway: Gateway | None) -> None:
    """An unexpected error in a task of the protocol stops the process: its state is unknown."""
    replica, membership = node.replica, node.membership
    started_at = asyncio.get_running_loop().time()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(restart_on_error(node.update_soft_state))
        tasks.create_task(restart_on_error(gateways.follow_head))
        if own_gateway is not None:
            tasks.create_task(restart_on_error(own_gateway.run))
        tasks.create_task(restart_on_error(node.update_status_periodically))
        for peer_id in node.peers.states:
            tasks.create_task(restart_on_error(node.send_heartbeats, peer_id))
            tasks.create_task(restart_on_error(node.copy_last_reports, peer_id))
            fetch_reports = functools.partial(node.peers.fetch_last_reports, peer_id)
            tasks.create_task(restart_on_error(follow_peer_silences, node.monitor, fetch_reports))
        tasks.create_task(restart_on_error(keep_last_reports, node.monitor, node.config))
        loading = tasks.create_task(replica.load_files())
        await membership.start()
        tasks.create_task(membership.watch_member())
        tasks.create_task(node.access.refresh_periodically())
        await node.witnesses.load_evidence()
        tasks.create_task(node.witnesses.refresh_periodically())
        await loading
        await replica.join_fleet(
            lambda: membership.is_disk_current,
            membership.progress.mark_recovered,
            functools.partial(_restore_fleet, node, set()) if node.config.restore else None,
        )
        # A ready replica must answer reports. `follow_manifests` then adds any published tasks.
        node.guidance.follow_model(replica.view.get_head(), Architecture())
        logger.info("replica_ready", extra={"round": replica.view.get_head().round})
        tasks.create_task(replica.follow_head())
        tasks.create_task(replica.watch_incarnation())
        tasks.create_task(replica.prepare_gates())
        tasks.create_task(node.registry.refresh_periodically())
        tasks.create_task(node.disk.probe_periodically())
        tasks.create_task(node.follow_leader())
        tasks.create_task(restart_on_error(node.follow_manifests))
        tasks.create_task(restart_on_error(drive_rollouts, node))
        tasks.create_task(restart_on_error(node.outdated_state.follow_commands))
        tasks.create_task(keep_deadline(node, started_at))
        tasks.create_task(RoundTimer(node).close_rounds())
        period_s = node.config.fleet.round_period_s
        tasks.create_task(
            restart_on_error(
                release_memory_after_rounds,
                replica.view,
                period_s,
                lambda: node.ingest.has_uploads_in_flight,
                node.port.pool.release_memory,
            )
        )


async def _restore_fleet(node: Node, replicated_keys: set[BlobKey]) -> None:
    await seed_from_backup(node.config, node.replica, node.membership.store, replicated_keys)
    with contextlib.suppress(MetadataUnavailableError):
        await node.access.refresh_cache()  # before the replica reports that it is ready


def _create_application(node: Node) -> tuple[web.Application, GatewayRoutes, Gateway | None]:
    """The last result is the gateway in this process, if the replica has no other."""
    small_steps = SmallSteps(node.replica, node.aggregator.policy.variants)
    box_routes = BoxRoutes(node, small_steps)
    gateways = GatewayRoutes(node, small_steps, box_routes)
    leases, revocations = node.command_leases, RevocationSync(node, gateways)
    maintenance = MaintenanceRoutes(node, revocations)
    application = web.Application(
        middlewares=[convert_errors, maintenance.refuse_superseded_keys, leases.expire_commands]
    )
    for routes in (
        leases,
        box_routes,
        gateways,
        PeerRoutes(node),
        OperatorRoutes(node),
        InventoryRoutes(node, revocations),
        JoinRoutes(node, small_steps),
        PrivacyRoutes(node, small_steps),
        PublishingRoutes(node, small_steps),
        maintenance,
    ):
        application.add_routes(routes.list_routes())
    application.add_routes(node.membership.routes)
    application.add_routes(create_monitoring_routes(node.monitor, node.authorize_monitoring))
    own_gateway = None if node.port.pool.process_count else Gateway(gateways, has_lease=False)
    if own_gateway is not None:
        own_gateway.add_routes(application)
    return application, gateways, own_gateway
