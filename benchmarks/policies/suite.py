"""The workloads of the published comparison, and the policies that run on each."""

from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from mirabel.harness.events import Surge
from mirabel.harness.scenario import Scenario, load_scenario

MODELS = {
    "perceptron": None,
    "convnet": "convnet:create_backbone",
    "residual_net": "residual_net:create_backbone",
    "transformer": "transformer:create_backbone",
}
BASELINES = ("fedavg-adam", "lazy-fedavg", "static", "frozen")
# The ratios compare policies that all commit once a period.
COMPARED_POLICY = "dpp,early_commits.enabled=false"
USUAL_BUDGET = 350
SMALL_BOX_COUNT = 8
BOOT_DELAY_S = 240  # `night_after_boot` is `boot_at_night`, this much later
_CLASS_MIXES = {  # variations of `stadium_exit`
    "equal_class_mix": {"class_skew_alpha": 1e6},
    "moving_class_mix": {"class_mix_period_s": 60.0},
}
_ADAPTATION = "adaptation.enabled=true"

# FedAvg forgets so much that the gate would skip its rounds, so it does better without.
_NO_GATE = "aggregation.gate_tolerance=1"
_SGD, _ADAM, _STATIC = (f"{name},{_NO_GATE}" for name in ("lazy-fedavg", "fedavg-adam", "static"))
_RATE = "training.epoch_count_max=3,training.learning_rate"
_PLAIN_ADAM = f"{_ADAM},training.average_statistics=false,training.batch_size=8"
# Each baseline's best settings by model, and by whether boxes surge and then have compute to spare.
# journal/baseline-tuning.md has the search. A baseline that was clearly worse is left out.
TUNED_BASELINES = {
    ("perceptron", "no surge"): (_ADAM, _SGD),
    ("perceptron", "surge"): (_ADAM, _SGD),
    ("perceptron", "tight budget"): (_SGD, _STATIC),
    ("convnet", "surge"): (f"{_PLAIN_ADAM},{_RATE}=0.0003", f"{_ADAM},{_RATE}=0.001"),
    ("convnet", "tight budget"): (
        f"{_PLAIN_ADAM},{_RATE}=0.0004",
        f"{_ADAM},{_RATE}=0.001",
        f"{_STATIC},training.optimizer=adam,{_RATE}=0.0004",
    ),
    ("residual_net", "surge"): (f"{_PLAIN_ADAM},{_RATE}=0.0016",),
    ("residual_net", "tight budget"): (f"{_SGD},{_RATE}=0.045",),
    ("transformer", "surge"): (f"{_PLAIN_ADAM},{_RATE}=0.0005",),
    ("transformer", "tight budget"): (f"{_SGD},{_RATE}=0.025",),
}
# An ablation and no baseline: FedAvg with the optimiser of `dpp`.
WHITENED_FEDAVG_POLICY = (
    f"{_SGD},training.whitening.enabled=true,training.extrapolation=0.5,"
    "training.epoch_count_max=2,aggregation.server_learning_rate=1.05"
)
# With greedy batching it refuses the least, so it is also the reference for extra refusals.
FROZEN_POLICY = "frozen,serving.batching=greedy"


class Workload(NamedTuple):
    scenario: str
    ratio_min: float | None  # the goal for the best baseline's excess over that of `dpp`
    model: str = "perceptron"
    box_count: int = 20
    setting: str | None = None  # an override of `dpp` whose effect is reported
    has_ablation: bool = False

    def create_scenario(
        self, seed: int = 1, dataset: Path | None = None, box_count: int | None = None
    ) -> Scenario:
        name, options = self.scenario, (seed, box_count or self.box_count, dataset)
        if name == "night_after_boot":
            scenario = load_scenario("boot_at_night", *options, MODELS[self.model])
            events = tuple(replace(event, start_s=BOOT_DELAY_S) for event in scenario.events)
            return replace(scenario, name=name, events=events)
        if name in _CLASS_MIXES:
            scenario = load_scenario("stadium_exit", *options, MODELS[self.model])
            traffic = replace(scenario.traffic, **_CLASS_MIXES[name])
            return replace(scenario, name=name, traffic=traffic)
        return load_scenario(name, *options, MODELS[self.model])

    def list_policies(self) -> list[str]:
        policies = ["dpp", *([f"dpp,{self.setting}"] if self.setting else []), FROZEN_POLICY]
        if self.ratio_min is None:
            return policies
        scenario = self.create_scenario()
        load = "surge" if scenario.select_events(Surge) else "no surge"
        if scenario.compute.budget_units_per_s < USUAL_BUDGET:
            load = "tight budget"
        if self.has_ablation:
            policies.append(WHITENED_FEDAVG_POLICY)
        return ["oracle", *TUNED_BASELINES[self.model, load], COMPARED_POLICY, *policies]


_MAIN_SCENARIOS = ("stadium_exit", "storm", "two_drifts")
_LIFECYCLE_SCENARIOS = (
    *("six_drifts", "dusk", "drift_returns", "mild_drift", "moving_drift"),
    *("drifts_end", "boot_at_night"),
)
_TWO_MODELS = ("convnet", "perceptron")

# The longest come first, so that the cores finish together.
WORKLOADS = (
    Workload("stadium_exit", 2.5, box_count=200),
    Workload("long_drift", 2.0),
    *(
        Workload(name, 2.5, model, 30, has_ablation=name == "stadium_exit")
        for name in _MAIN_SCENARIOS
        for model in list(MODELS)[1:]
    ),
    Workload("storm", 2.5, box_count=60, has_ablation=True),
    Workload("two_drifts", 2.5, box_count=60, setting="variants.enabled=false", has_ablation=True),
    Workload("uneven_labels", 2.0, setting="training.use_task_weights=false"),
    *(Workload(name, 2.0) for name in _LIFECYCLE_SCENARIOS),
    *(Workload(name, None, "convnet") for name in _LIFECYCLE_SCENARIOS),
    *(Workload(name, 2.0) for name in ("two_tilts", "two_surges", "scarce_labels")),
    Workload("budget_420", 1.7, has_ablation=True),
    Workload("budget_315", 1.0),
    Workload("budget_280", 1.0),
    Workload("budget_245", 1.0, setting="serving.reserve_training=true"),
    *(Workload(name, None, setting=_ADAPTATION) for name in _CLASS_MIXES),
    Workload("drift_only", 2.0),
    Workload("minority", 2.0, box_count=40),
    Workload("surge_only", None),
    *(Workload("ordinary_day", None, model, 30) for model in _TWO_MODELS),
    *(Workload("night_after_boot", None, model) for model in _TWO_MODELS),
    Workload("surge_only", None, box_count=SMALL_BOX_COUNT),
    *(Workload("mislabelling", None, model, SMALL_BOX_COUNT) for model in _TWO_MODELS),
)
