"""Each box's last report on this gateway, from which the rows of a batch are computed."""

from collections.abc import Iterable

from mirabel.coordinator.monitoring.report_batches import (
    ReceivedReport,
    RowSettings,
    create_batch,
    encode_batch,
    is_older,
    measure_report,
)
from mirabel.wire.fleet import list_differing_settings


class Baselines:
    def __init__(self) -> None:
        self._reports: dict[str, ReceivedReport] = {}
        self._older_reports: dict[str, ReceivedReport] = {}

    def get_baseline(self, box_id: str) -> ReceivedReport | None:
        return self._reports.get(box_id) or self._older_reports.get(box_id)

    def forget_silent_boxes(self) -> None:
        """Forget those that have not reported since the previous call."""
        self._older_reports, self._reports = self._reports, {}

    def encode_batch(
        self, reports: Iterable[ReceivedReport], settings: RowSettings, settings_checksums: bytes
    ) -> bytes:
        """`reports` has one for each box. A row with no baseline makes the replicas read it."""
        rows = []
        for received in reports:
            report, baseline = received.report, self.get_baseline(received.report.box_id)
            self._reports[report.box_id] = received
            if baseline and (
                baseline.report.demand.boot_id != report.demand.boot_id
                or is_older(report, baseline.report)
                or (
                    report.settings_checksums != settings_checksums
                    and list_differing_settings(report.settings_checksums, settings_checksums)
                )
            ):
                baseline = None
            rows.append(measure_report(received, baseline, settings))
        return encode_batch(create_batch(rows, settings))
