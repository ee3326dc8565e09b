"""The workloads of the published comparison, and the policies that run on each."""

from typing import NamedTuple

MODELS = {
    "perceptron": None,
    "convnet": "convnet:create_backbone",
    "residual_net": "residual_net:create_backbone",
}
BASELINES = ("fedavg-adam", "lazy-fedavg", "static", "serve-first", "frozen")
RESERVING_POLICY = "dpp,serving.reserve_training=true"
UNWEIGHTED_POLICY = "dpp,training.use_task_weights=false"
SINGLE_MODEL_POLICY = "dpp,variants.enabled=false"

# Each baseline's best settings for each model; journal/baseline-tuning.md has the search. `dpp` has
# one setting for all.
TUNED_OVERRIDES: dict[str, dict[str, str]] = {
    "perceptron": {},
    "convnet": {},
    "residual_net": {},
}


class Workload(NamedTuple):
    scenario: str
    ratio_min: float | None  # the goal for the best baseline's excess over that of `dpp`
    model: str = "perceptron"
    box_count: int = 60
    extra_policies: tuple[str, ...] = ()

    def list_policies(self) -> list[str]:
        names = ("oracle", *BASELINES) if self.ratio_min else ("frozen", "serve-first")
        overrides = TUNED_OVERRIDES[self.model]
        tuned = [f"{name},{overrides[name]}" if name in overrides else name for name in names]
        return [*tuned, "dpp", *self.extra_policies]


WORKLOADS = (
    *(Workload("stadium_exit", 2.5, model, 200) for model in MODELS),
    *(Workload("storm", 2.5, model) for model in MODELS),
    Workload("two_drifts", 2.5, extra_policies=(SINGLE_MODEL_POLICY,)),
    Workload("two_drifts", 2.5, "convnet"),
    Workload("two_drifts", 2.5, "residual_net"),
    Workload("two_tilts", 2.0, extra_policies=(SINGLE_MODEL_POLICY,)),
    Workload("drift_only", 2.0),
    Workload("minority", 2.0),
    Workload("two_surges", 2.0),
    Workload("scarce_labels", 2.0),
    Workload("uneven_labels", 2.0, extra_policies=(UNWEIGHTED_POLICY,)),
    Workload("long_drift", 2.0),
    Workload("budget_420", 1.7),
    Workload("budget_315", 1.7),
    Workload("budget_280", 1.7),
    Workload("budget_245", 1.25, extra_policies=(RESERVING_POLICY,)),
    Workload("surge_only", None),
    Workload("surge_only", None, box_count=8),
    Workload("mislabelling", None, box_count=8),
)
