"""The workloads of the published comparison, and the policies that run on each."""

from typing import NamedTuple

MODELS = {
    "perceptron": None,
    "convnet": "convnet:create_backbone",
    "residual_net": "residual_net:create_backbone",
}
BASELINES = ("fedavg-adam", "lazy-fedavg", "static", "frozen")
RESERVING_POLICY = "dpp,serving.reserve_training=true"
UNWEIGHTED_POLICY = "dpp,training.use_task_weights=false"
SINGLE_MODEL_POLICY = "dpp,variants.enabled=false"

# Each baseline's best settings for each model; journal/baseline-tuning.md has the search. `dpp` has
# one setting for all. A baseline that tuning showed to be clearly worse than another is left out.
_EPOCHS = "training.epoch_count_max=3"
_ADAM = f"{_EPOCHS},training.optimizer=adam,training.batch_size=8,training.learning_rate="
TUNED_OVERRIDES = {
    "perceptron": {"fedavg-adam": "", "lazy-fedavg": ""},
    "convnet": {"fedavg-adam": f"{_ADAM}0.0003"},
    "residual_net": {"fedavg-adam": f"{_ADAM}0.0008"},
}
# These compete only where surging boxes are short of compute.
TIGHT_BUDGET_OVERRIDES = {
    "perceptron": {"static": ""},
    "convnet": {"static": f"{_ADAM}0.0004"},
    "residual_net": {
        "static": f"{_ADAM}0.0006",
        "lazy-fedavg": f"{_EPOCHS},training.learning_rate=0.045",
    },
}
_TIGHT_BUDGET_SCENARIOS = ("storm", "budget_245", "budget_280", "budget_315")
# FedAvg forgets so much that the gate would skip its rounds, so it does better without.
_NO_GATE = "aggregation.gate_tolerance=1"
# With greedy batching it refuses the least, so it is also the reference for extra refusals.
FROZEN_POLICY = "frozen,serving.batching=greedy"


class Workload(NamedTuple):
    scenario: str
    ratio_min: float | None  # the goal for the best baseline's excess over that of `dpp`
    model: str = "perceptron"
    box_count: int = 48
    extra_policies: tuple[str, ...] = ()

    def list_policies(self) -> list[str]:
        policies = ["dpp", *self.extra_policies, FROZEN_POLICY]
        if self.ratio_min is None:
            return policies
        tuned = TUNED_OVERRIDES[self.model]
        if self.scenario in _TIGHT_BUDGET_SCENARIOS:
            tuned = tuned | TIGHT_BUDGET_OVERRIDES[self.model]
        baselines = [
            f"{name},{_NO_GATE},{overrides}".rstrip(",") for name, overrides in tuned.items()
        ]
        return ["oracle", *baselines, *policies]


# The longest come first, so that the cores finish together.
WORKLOADS = (
    *(Workload("stadium_exit", 2.5, model) for model in MODELS),
    Workload("long_drift", 2.0),
    Workload("uneven_labels", 2.0, extra_policies=(UNWEIGHTED_POLICY,)),
    *(Workload("storm", 2.5, model) for model in MODELS),
    Workload("two_drifts", 2.5, extra_policies=(SINGLE_MODEL_POLICY,)),
    Workload("two_drifts", 2.5, "convnet"),
    Workload("two_drifts", 2.5, "residual_net"),
    Workload("two_tilts", 2.0, extra_policies=(SINGLE_MODEL_POLICY,)),
    Workload("drift_only", 2.0),
    Workload("minority", 2.0),
    Workload("two_surges", 2.0),
    Workload("scarce_labels", 2.0),
    Workload("budget_420", 1.7),
    Workload("budget_315", 1.7),
    Workload("budget_280", 1.7),
    Workload("budget_245", 1.25, extra_policies=(RESERVING_POLICY,)),
    Workload("surge_only", None),
    Workload("surge_only", None, box_count=8),
    Workload("mislabelling", None, box_count=8),
)
