"""Settings that must be equal on every node of a fleet."""

from typing import Any

from mirabel.common.structs import Identifier, PositiveFloat, Settings
from mirabel.learning.spec import ModelSpec


class FleetSettings(Settings, frozen=True, kw_only=True):
    fleet_id: Identifier
    model: ModelSpec
    policy: str = "dpp"
    policy_overrides: dict[str, Any] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    deadline_ms: PositiveFloat = 150.0
    round_period_s: PositiveFloat = 120.0
