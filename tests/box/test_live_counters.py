from unittest.mock import Mock

import pytest

from mirabel.box.live_counts import LiveCounters, LiveCountLedger
from mirabel.cluster.backups import FIRST_VERSION_MAX
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import CameraStatus, DriftStatus, Report


@pytest.mark.parametrize("version", [1_800_000_000, 2 * FIRST_VERSION_MAX])
def test_labels_are_counted_for_the_versions_that_follow_a_restore(version):
    counters = LiveCounters()
    for is_wrong in (False, True):
        counters.add_label(version, 1, 0, is_wrong)
    assert counters.read_counts(1) == {(version, 1): [2, 1]}


@pytest.mark.parametrize(("camera_variant", "expected"), [(0, [(1,)]), (2, [])])
def test_stable_models_counts_stay_in_the_report_while_a_camera_uses_it(camera_variant, expected):
    counters = LiveCounters()
    ledger = LiveCountLedger(counters, Mock(read=bytes))
    counters.add_label(5, 0, 0, is_wrong=True)
    drift = DriftStatus(cameras=(CameraStatus("front", "ok", camera_variant),))
    for sequence in range(10):
        demand = DemandReport(1, sequence, sequence, *[(0,)] * 5)
        report = ledger.attach_counts(
            Report("box", demand, 5, 0, 0, serving_variant=2, drift=drift)
        )
        ledger.record_acknowledgement()
    assert [item.wrong for item in report.earlier_counts] == expected
