"""The immutable inputs of a simulation, which workers inherit through fork."""

from dataclasses import dataclass
from pathlib import Path

from mirabel.common.errors import InputError
from mirabel.harness.data.assets import Assets, anchor_assets, prepare_assets
from mirabel.harness.data.pools import ScenePools, load_pools
from mirabel.harness.scenario import Scenario
from mirabel.harness.traffic import Traffic
from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.base_weights import ModelFiles, split_model
from mirabel.learning.model.model import Model, load_model
from mirabel.learning.policy.policies import Policy

# Boxes are divided into shards whatever the worker count, which fixes the order of float sums.
SHARD_COUNT_MAX = 64
_BOXES_PER_SHARD_MIN = 4
# Above these, a simulation would take hours.
BOX_REQUEST_COUNT_MAX = 20_000_000
FLEET_REQUEST_COUNT_MAX = 5_000_000_000


@dataclass(frozen=True)
class SimulationContext:
    scenario: Scenario
    policy: Policy
    assets: Assets
    model: Model
    first_model: ModelFiles  # version 1, as the coordinators store it
    pools: ScenePools
    traffic: Traffic
    output_directory: Path | None  # None records no history

    @property
    def shard_count(self) -> int:
        return max(1, min(self.scenario.box_count // _BOXES_PER_SHARD_MIN, SHARD_COUNT_MAX))

    def read_weights(self, content: bytes) -> Weights:
        """Every version shares the base weights of version 1, if it has any."""
        return self.model.deserialize(content, lambda _: self.first_model.base_content or b"")


def _check_size(scenario: Scenario, traffic: Traffic) -> None:
    counts = [scenario.duration_s * traffic.get_peak_rate(box) for box in range(scenario.box_count)]
    for scope, count, limit in (
        ("one box", max(counts), BOX_REQUEST_COUNT_MAX),
        ("the fleet", sum(counts), FLEET_REQUEST_COUNT_MAX),
    ):
        if count > limit:
            raise InputError(
                f"scenario {scenario.name!r}: duration_s times the peak rate is {count:,.0f} "
                f"requests for {scope}; the simulator's limit is {limit:,}"
            )


def create_context(
    scenario: Scenario, policy: Policy, output_directory: Path | None
) -> SimulationContext:
    pools = load_pools(scenario)
    traffic = Traffic(scenario, pools)
    _check_size(scenario, traffic)
    assets = anchor_assets(prepare_assets(scenario.data, scenario.seed), policy.training)
    content = assets.initial_model_file.read_bytes()
    model = load_model(assets.spec).read_architecture(content)
    files = split_model(model, model.deserialize(content))
    return SimulationContext(
        scenario, policy, assets, model, files, pools, traffic, output_directory
    )
