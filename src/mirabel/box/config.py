"""A box's configuration file."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from mirabel.common.structs import Identifier, Port, PositiveFloat, PositiveInt, Settings
from mirabel.scheduling.costs import ComputeCosts
from mirabel.wire.fleet import FleetSettings


class DeviceSettings(Settings, frozen=True):
    kind: Literal["native", "metered"] = "native"
    budget_units_per_s: PositiveFloat = 350.0  # only the metered device reads this
    costs: ComputeCosts = ComputeCosts()


class BoxConfig(Settings, frozen=True, kw_only=True):
    id: Identifier
    data_dir: Path
    host: str = "127.0.0.1"
    port: Port = 9000
    coordinator_urls: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    credential_file: Path
    ca_file: Path | None = None
    version_floor_file: Path | None = None  # on separate storage; permits a boot while offline
    monthly_bytes_max: PositiveInt | None = None
    seed: int = 0
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    device: DeviceSettings = DeviceSettings()
    fleet: FleetSettings
