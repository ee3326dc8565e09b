"""The last report of each gateway that runs on a machine of its own."""

import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec.structs import asdict

from mirabel.common.structs import Identifier, Message, NonNegativeFloat
from mirabel.wire.operator import GatewayReport, GatewayState, GatewayStatus

GATEWAY_REPORT_PATH = "/v1/gateway/status"
GATEWAY_REPORT_INTERVAL_S = 1.0
SILENCE_DURATION_S = 5.0


class SavedGateway(Message, frozen=True):
    id: Identifier
    report: GatewayReport
    age_s: NonNegativeFloat
    is_silent: bool


class _Entry(NamedTuple):
    report: GatewayReport
    received_s: float
    silent_s: float  # when it counts as silent; infinite until this replica first takes reports


class GatewayTable:
    def __init__(self, is_revoked: Callable[[str], bool], clock: Callable[[], float]) -> None:
        self._is_revoked, self._clock = is_revoked, clock
        self._entries: dict[str, _Entry] = {}
        self._has_started = False

    def observe_report(self, gateway_id: str, report: GatewayReport) -> None:
        now_s = self._clock()
        self._entries[gateway_id] = _Entry(report, now_s, now_s + SILENCE_DURATION_S)

    def restart_timeouts(self) -> None:
        """This replica has become ready. Each gateway that was not silent has time to report."""
        now_s, self._has_started = self._clock(), True
        for key, entry in self._entries.items():
            if entry.silent_s > now_s:
                self._entries[key] = entry._replace(silent_s=now_s + SILENCE_DURATION_S)

    def export_reports(self) -> tuple[SavedGateway, ...]:
        now_s = self._clock()
        return tuple(
            SavedGateway(key, item.report, now_s - item.received_s, now_s > item.silent_s)
            for key, item in self._entries.items()
        )

    def adopt_reports(self, gateways: Iterable[SavedGateway], elapsed_s: float) -> None:
        """Adopt what `export_reports` returned `elapsed_s` ago, unless a report here is newer."""
        now_s = self._clock()
        timeout_s = SILENCE_DURATION_S if self._has_started else math.inf
        for item in gateways:
            received_s = now_s - elapsed_s - item.age_s
            if item.id not in self._entries or received_s > self._entries[item.id].received_s:
                silent_s = -math.inf if item.is_silent else now_s + timeout_s
                self._entries[item.id] = _Entry(item.report, received_s, silent_s)

    def list_statuses(self) -> tuple[GatewayStatus, ...]:
        return tuple(map(self._create_status, sorted(self._entries)))

    def _create_status(self, gateway_id: str) -> GatewayStatus:
        (report, received_s, silent_s), now_s = self._entries[gateway_id], self._clock()
        age_s = now_s - received_s
        is_ready = report.is_ready and age_s <= SILENCE_DURATION_S
        state: GatewayState = "ready" if is_ready else "waiting"
        if self._is_revoked(gateway_id):
            state = "revoked"
        elif now_s > silent_s:
            state = "silent"
        fields = asdict(report)
        del fields["is_ready"]
        return GatewayStatus(id=gateway_id, state=state, last_contact_age_s=age_s, **fields)
