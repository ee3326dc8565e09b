"""A box's configuration file."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from mirabel.box.serving.settings import ServerSettings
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
    ca_file: Path | None = None  # by default, the system's authorities
    allow_plaintext: bool = False  # permits http:// coordinator URLs that leave loopback
    # Lets the box serve after a boot without a coordinator. Off by default, because it is safe only
    # on storage that is never restored together with `data_dir`. Set it on a bus that boots out of
    # coverage. See journal/box-boot-rule.md.
    version_floor_file: Path | None = None
    monthly_bytes_max: PositiveInt | None = None
    # The default follows the input's size.
    label_log_bytes_max: Annotated[int, msgspec.Meta(ge=1 << 16, le=1 << 40)] | None = None
    seed: int = 0
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    device: DeviceSettings = DeviceSettings()
    server: ServerSettings = ServerSettings()
    fleet: FleetSettings

    def __post_init__(self) -> None:
        floor_file = self.version_floor_file
        if floor_file is not None and floor_file.resolve().is_relative_to(self.data_dir.resolve()):
            raise ValueError(f"version_floor_file: {floor_file} must be outside data_dir")
