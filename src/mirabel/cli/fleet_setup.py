"""The part of creating a fleet that `up` and `init` share."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from rich.console import Console

from mirabel.box.config import DeviceSettings
from mirabel.cluster.plan import BoxPlan, CoordinatorPlan, FleetPlan
from mirabel.common.errors import InputError
from mirabel.harness.data.assets import prepare_assets
from mirabel.harness.data.sources import SYNTHETIC_SOURCE
from mirabel.learning.initial_training import INITIAL_STEP_COUNT, QUICK_INITIAL_STEP_COUNT
from mirabel.learning.policies import get_policy
from mirabel.wire.fleet import FleetSettings

progress_console = Console(stderr=True, markup=False, highlight=False)


@dataclass(frozen=True, kw_only=True)
class FleetOptions:
    dataset_file: Path | None
    validation_file: Path | None
    model_factory: str | None
    policy: str
    round_period_s: float
    deadline_ms: float
    seed: int
    device: DeviceSettings


def plan_fleet(
    options: FleetOptions, coordinators: Sequence[CoordinatorPlan], box_ports: Sequence[int]
) -> FleetPlan:
    """Train version 1, unless it is cached, and describe the fleet that starts from it."""
    if get_policy(options.policy, {}).central is not None:
        raise InputError(f"--policy {options.policy} exists only in `simulate`")
    with progress_console.status("Preparing version 1 of the model"):
        assets = prepare_assets(
            options.dataset_file or SYNTHETIC_SOURCE,
            options.seed,
            options.model_factory,
            options.validation_file,
            INITIAL_STEP_COUNT if options.dataset_file else QUICK_INITIAL_STEP_COUNT,
        )
    return FleetPlan(
        fleet=FleetSettings(
            fleet_id=f"fleet-{secrets.token_hex(4)}",
            model=assets.spec,
            policy=options.policy,
            deadline_ms=options.deadline_ms,
            round_period_s=options.round_period_s,
        ),
        initial_model_file=assets.initial_model_file,
        validation_file=assets.validation_file,
        coordinators=tuple(coordinators),
        boxes=tuple(
            BoxPlan(port=port, device=options.device, seed=index)
            for index, port in enumerate(box_ports)
        ),
        default_device=options.device,
    )
