"""The configuration file of a gateway on a machine of its own."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from mirabel.common.structs import Identifier, Port, Settings
from mirabel.coordinator.config import TlsSettings


class GatewayConfig(Settings, frozen=True, kw_only=True):
    id: Identifier
    url: str  # at which boxes reach it; its certificate names that host
    host: str = "127.0.0.1"
    port: Port = 8400
    coordinator_urls: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    credential_file: Path
    # By default there is one for each core.
    process_count: Annotated[int, msgspec.Meta(ge=1, le=64)] | None = None
    allow_plaintext: bool = False  # permits HTTP off loopback, for a network that is encrypted
    public_monitoring: bool = False  # as for a replica
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    tls: TlsSettings | None = None
