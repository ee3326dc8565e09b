"""Named combinations of serving, control and learning settings."""

import logging
import tomllib
from collections.abc import Mapping
from typing import Any

from mirabel.common.errors import InputError
from mirabel.common.structs import Settings
from mirabel.common.toml_files import convert_settings
from mirabel.learning.policy.early_commits import EarlyCommitSettings
from mirabel.learning.policy.settings import (
    AdaptationSettings,
    AggregationSettings,
    CentralSettings,
    CodecSettings,
    TrainingSettings,
    VariantSettings,
)
from mirabel.scheduling.controller import ControllerSettings
from mirabel.scheduling.settings import ServingSettings

logger = logging.getLogger(__name__)

# A stored configuration may still override these.
_REMOVED_KEYS = (
    "training.whitening.temperature",
    "aggregation.spectral_gain_max",
    "aggregation.spectral_exponent",
    "aggregation.half_gain_update_count",
    "early_commits.onset_ratio",
    "early_commits.duration_periods",
)


class Policy(Settings, frozen=True):
    name: str
    serving: ServingSettings = ServingSettings()
    controller: ControllerSettings = ControllerSettings()
    training: TrainingSettings = TrainingSettings()
    aggregation: AggregationSettings = AggregationSettings()
    variants: VariantSettings = VariantSettings()
    adaptation: AdaptationSettings = AdaptationSettings()
    codec: CodecSettings = CodecSettings()
    early_commits: EarlyCommitSettings = EarlyCommitSettings()
    # If set, every label is trained on centrally at no cost, which only the simulator can do.
    central: CentralSettings | None = None

    def __post_init__(self) -> None:
        if self.adaptation.enabled and not self.training.enabled:
            raise ValueError("adaptation.enabled = true needs training.enabled = true")


# Every value that dpp's tuning touches is given here, so that it cannot leak into a baseline.
_FEDAVG: dict[str, Any] = {
    "training.parameters": "all",
    "training.whitening.enabled": False,
    "training.extrapolation": 0.0,
    "training.learning_rate": 0.12,
    "training.gradient_norm_max": 2.0,
    "training.batch_size": 8,
    "training.epoch_count_max": 20.0,
    "training.step_count_max": 1000,
    "training.use_task_weights": False,
    "training.replay_fraction": 0.15,
    "variants.enabled": False,
    "aggregation.weighting": "examples",
    "aggregation.server_learning_rate": 1.5,
    "aggregation.half_rate_update_count": 0.0,
    # Without variants and early commits, a round can spend more bytes.
    "early_commits.enabled": False,
    "codec.update_bits": 2.5,
    "codec.delta_bits": 3.4,
}

# The baselines are tuned for the reference model. journal/baseline-tuning.md has the search, and
# benchmarks/policies/suite.py the settings for three other models.
_SERVE_FIRST = {
    "serving.batching": "greedy",
    "training.learning_rate": 0.08,
    "training.batch_size": 3,  # a surging box has only a few units a second
}

_STATIC = {
    "serving.batching": "greedy",
    "serving.serving_share": 0.93,
}

_ADAM = {
    "training.optimizer": "adam",
    "training.learning_rate": 0.0007,
    "training.batch_size": 16,
    "training.average_statistics": True,
}

_NO_LOCAL_TRAINING = {
    "training.enabled": False,
    "training.parameters": "all",
    "variants.enabled": False,
    "serving.learning_refusal_fraction": 0.0,
    "early_commits.enabled": False,
}

_ORACLE_TRAINING = {
    "step_count": 3000,
    "batch_size": 128,
    "learning_rate": 0.003,
    "weight_decay": 0.2,
}

# Each policy's differences from the default settings.
_POLICY_OVERRIDES: dict[str, dict[str, Any]] = {
    "dpp": {},
    "serve-first": _FEDAVG | _SERVE_FIRST,
    "static": _FEDAVG | _STATIC,
    "lazy-fedavg": _FEDAVG,
    "fedavg-adam": _FEDAVG | _ADAM,
    "frozen": _NO_LOCAL_TRAINING,
    "oracle": _NO_LOCAL_TRAINING | {"central": _ORACLE_TRAINING},
}

POLICY_NAMES = tuple(_POLICY_OVERRIDES)


def get_policy(name: str, overrides: Mapping[str, Any] | None = None) -> Policy:
    """Return policy `name`. `overrides` has nested tables or keys such as `codec.update_bits`."""
    if name not in _POLICY_OVERRIDES:
        raise InputError(f"policy = {name!r}: expected one of {', '.join(POLICY_NAMES)}")
    document: dict[str, Any] = {}
    for values in (_POLICY_OVERRIDES[name], overrides or {}):
        _merge_values(document, values)
    for key in _REMOVED_KEYS:
        if _remove_value(document, key):
            logger.warning("removed_setting_ignored", extra={"key": key})
    return convert_settings(document | {"name": name}, Policy, "policy_overrides")


def split_policy(text: str) -> tuple[str, dict[str, object]]:
    """Read a name with optional overrides, such as "dpp,training.batch_size=32"."""
    name, *assignments = (part.strip() for part in text.split(","))
    overrides = {}
    for assignment in assignments:
        key, separator, value = assignment.partition("=")
        if not separator:
            raise InputError(f"policy = {text!r}: expected KEY=VALUE, got {assignment!r}")
        try:
            overrides[key.strip()] = tomllib.loads(f"value = {value}")["value"]
        except tomllib.TOMLDecodeError:
            overrides[key.strip()] = value.strip()  # a string without quotes
    return name, overrides


def split_deployable_policy(text: str) -> tuple[str, dict[str, object]]:
    """As `split_policy`, and check that a real fleet can run it."""
    name, overrides = split_policy(text)
    if get_policy(name, overrides).central is not None:
        raise InputError(f"--policy {name} exists only in `simulate`")
    return name, overrides


def _remove_value(document: object, path: str) -> bool:
    key, _, remainder = path.partition(".")
    if not isinstance(document, dict) or key not in document:
        return False
    return _remove_value(document[key], remainder) if remainder else document.pop(key) is not None


def _merge_values(document: dict[str, Any], values: Mapping[str, Any]) -> None:
    for path, value in values.items():
        key, _, remainder = path.partition(".")
        if remainder or isinstance(value, Mapping):
            if not isinstance(document.get(key), dict):
                document[key] = {}
            _merge_values(document[key], {remainder: value} if remainder else value)
        else:
            document[key] = value
