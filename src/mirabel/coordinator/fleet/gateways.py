"""The last report of each gateway that runs on a machine of its own. It is soft state."""

import time

from msgspec.structs import asdict

from mirabel.coordinator.fleet.registry import BoxEntry, BoxRegistry
from mirabel.wire.operator import GatewayReport, GatewayState, GatewayStatus

GATEWAY_REPORT_PATH = "/v1/gateway/status"
GATEWAY_REPORT_INTERVAL_S = 1.0
SILENCE_DURATION_S = 5.0


class GatewayTable:
    def __init__(self, registry: BoxRegistry) -> None:
        self._registry = registry
        self._reports: dict[str, tuple[float, GatewayReport]] = {}  # with their times, by id

    def observe_report(self, gateway_id: str, report: GatewayReport) -> None:
        self._reports[gateway_id] = (time.monotonic(), report)

    def list_statuses(self) -> tuple[GatewayStatus, ...]:
        return tuple(map(self._create_status, sorted(self._reports)))

    def _create_status(self, gateway_id: str) -> GatewayStatus:
        received_s, report = self._reports[gateway_id]
        age_s = time.monotonic() - received_s
        state: GatewayState = "ready" if report.is_ready else "waiting"
        if self._registry.entries.get(gateway_id, BoxEntry()).revoked:
            state = "revoked"
        elif age_s > SILENCE_DURATION_S:
            state = "silent"
        fields = asdict(report)
        del fields["is_ready"]
        return GatewayStatus(id=gateway_id, state=state, last_contact_age_s=age_s, **fields)
