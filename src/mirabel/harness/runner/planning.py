"""Turns a scenario into the plan of a local fleet and the routes of its proxies."""

import dataclasses
import functools
import os
import secrets
from typing import Literal

import psutil

from mirabel.box.config import DeviceSettings
from mirabel.box.serving.settings import ServerSettings
from mirabel.cluster.cores import DENSE_BOXES_PER_CORE
from mirabel.cluster.local import plan_local_coordinator
from mirabel.cluster.plan import BoxPlan, CoordinatorPlan, FleetPlan
from mirabel.cluster.ports import PortReservation
from mirabel.coordinator.transport.replica_port import DEFAULT_WORKER_COUNT_MAX
from mirabel.harness.clock import RunClock
from mirabel.harness.conditions import BoxConditions
from mirabel.harness.data.assets import Assets
from mirabel.harness.events import Partition
from mirabel.harness.faults.links import BoxLink
from mirabel.harness.faults.partitions import Partitions
from mirabel.harness.faults.proxy import Route
from mirabel.harness.scenario import Scenario
from mirabel.learning.policy.policies import split_deployable_policy
from mirabel.wire.fleet import FleetSettings

TARGET_LATENCY_KEY = "serving.target_latency_ms"
DENSE_TARGET_LATENCY_MS = 90.0
_BOX_MEMORY_BYTES_MIN = 25 << 20
_BOXES_PER_PROXY = 250
_BOXES_PER_PROCESS = 300  # beyond this, a replica needs gateway processes for a flood of uploads
# Boxes keep requests for as long as labels take, and the size limit does not cut that short.
_LABEL_SLACK_S = 5.0
_LABEL_STORE_BYTES_MAX = 256 << 20


def count_boxes_in_memory() -> int:
    return psutil.virtual_memory().available // _BOX_MEMORY_BYTES_MIN


def resolve_policy(text: str, box_count: int) -> tuple[str, dict[str, object]]:
    """Return the name and overrides in `text`. A dense fleet batches on quiet boxes too."""
    name, overrides = split_deployable_policy(text)
    if box_count > DENSE_BOXES_PER_CORE * len(os.sched_getaffinity(0)):
        overrides = {TARGET_LATENCY_KEY: DENSE_TARGET_LATENCY_MS} | overrides
    return name, overrides


def plan_fleet(
    scenario: Scenario,
    assets: Assets,
    policy: tuple[str, dict[str, object]],
    tls: bool,
    device: Literal["metered", "native"],
    ports: PortReservation,
) -> FleetPlan:
    """Only the connections that an event or `[network]` affects go through a proxy."""
    return FleetPlan(
        fleet=FleetSettings(
            fleet_id=f"run-{secrets.token_hex(4)}",
            model=assets.spec,
            policy=policy[0],
            policy_overrides=policy[1],
            deadline_ms=scenario.deadline_ms,
            round_period_s=scenario.round_period_s,
        ),
        initial_model_file=assets.initial_model_file,
        validation_file=assets.validation_file,
        coordinators=tuple(
            _plan_coordinator(scenario, ports) for _ in range(scenario.coordinator_count)
        ),
        boxes=tuple(
            _plan_box(scenario, index, device, ports) for index in range(scenario.box_count)
        ),
        tls=tls,
        start_frozen=True,
        worker_count=DEFAULT_WORKER_COUNT_MAX if scenario.box_count > _BOXES_PER_PROCESS else None,
    )


def plan_proxies(
    scenario: Scenario, plan: FleetPlan, clock: RunClock, partitions: Partitions
) -> list[list[Route]]:
    """Return the routes of each proxy process."""
    peer_routes = [
        Route(
            proxy_port, port, functools.partial(partitions.create_channel, index, is_etcd=is_etcd)
        )
        for index, coordinator in enumerate(plan.coordinators)
        for proxy_port, port, is_etcd in (
            (coordinator.replica_proxy_port, coordinator.port, False),
            (coordinator.etcd_proxy_port, coordinator.etcd_peer_port, True),
        )
        if proxy_port is not None
    ]
    box_routes = []
    for index, box in enumerate(plan.boxes):
        if box.coordinator_proxy_ports is not None:
            link = BoxLink(scenario, index, clock)
            box_routes += [
                Route(port, coordinator.port, link.create_channel, has_small_buffers=True)
                for port, coordinator in zip(
                    box.coordinator_proxy_ports, plan.coordinators, strict=True
                )
            ]
    step = _BOXES_PER_PROXY * scenario.coordinator_count
    groups = [box_routes[start : start + step] for start in range(0, len(box_routes), step)]
    return [peer_routes, *groups] if peer_routes else groups


def _plan_coordinator(scenario: Scenario, ports: PortReservation) -> CoordinatorPlan:
    plan = plan_local_coordinator(ports)
    if not scenario.select_events(Partition):
        return plan
    return dataclasses.replace(
        plan, replica_proxy_port=ports.reserve_port(), etcd_proxy_port=ports.reserve_port()
    )


def _plan_box(
    scenario: Scenario, box_index: int, device: Literal["metered", "native"], ports: PortReservation
) -> BoxPlan:
    conditions = BoxConditions(scenario, box_index)
    proxy_ports = None
    if conditions.has_limited_link():
        proxy_ports = tuple(ports.reserve_port() for _ in range(scenario.coordinator_count))
    return BoxPlan(
        port=ports.reserve_port(),
        device=DeviceSettings(device, conditions.budget_units_per_s, scenario.compute.costs),
        server=ServerSettings(
            label_timeout_s=scenario.traffic.label_delay_s + _LABEL_SLACK_S,
            label_store_bytes_max=_LABEL_STORE_BYTES_MAX,
        ),
        seed=box_index,
        coordinator_proxy_ports=proxy_ports,
    )
