"""The immutable inputs of a simulation, which workers inherit through fork."""

from dataclasses import dataclass
from pathlib import Path

from mirabel.harness.data.assets import Assets, prepare_assets
from mirabel.harness.data.pools import ScenePools, load_pools
from mirabel.harness.scenario import Scenario
from mirabel.harness.simulation.serving import prepare_traces
from mirabel.harness.traffic import Traffic
from mirabel.learning.model import Model, load_model
from mirabel.learning.policies import Policy

# Boxes are divided into shards whatever the worker count, which fixes the order of float sums.
SHARD_COUNT_MAX = 64
_BOXES_PER_SHARD_MIN = 4


@dataclass(frozen=True)
class SimulationContext:
    scenario: Scenario
    policy: Policy
    assets: Assets
    model: Model
    pools: ScenePools
    traffic: Traffic
    trace_directory: Path
    output_directory: Path | None  # None records no history

    @property
    def shard_count(self) -> int:
        return max(1, min(self.scenario.box_count // _BOXES_PER_SHARD_MIN, SHARD_COUNT_MAX))


def create_context(
    scenario: Scenario, policy: Policy, output_directory: Path | None, process_count: int
) -> SimulationContext:
    pools = load_pools(scenario)
    assets = prepare_assets(scenario.data.source, scenario.seed, scenario.data.model)
    traffic = Traffic(scenario, pools)
    traces = prepare_traces(scenario, policy.serving, assets.spec, traffic, process_count)
    model = load_model(assets.spec)
    return SimulationContext(
        scenario, policy, assets, model, pools, traffic, traces, output_directory
    )
