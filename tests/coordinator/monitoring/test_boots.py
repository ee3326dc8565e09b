"""Reports of several boots under one id."""

import random

import pytest

from mirabel.coordinator.fleet.mismatches import MismatchDetector
from mirabel.coordinator.monitoring.report_batches import decode_batch
from tests.coordinator.monitoring.conftest import MonitoredFleet


def test_delayed_report_of_an_earlier_boot_does_not_replace_the_newest():
    replica = MonitoredFleet()
    replica.send_status()
    for boot_id, uptime_s, version in ((1, 500, 4), (2, 10, 5), (1, 510, 4)):
        replica.send_report("box-0", uptime_s, version, boot_id)
    report, _ = replica.monitor.get_last_report("box-0")
    assert report.serving_version == 5


def test_demand_includes_both_boxes_that_share_an_id():
    fleet = MonitoredFleet()
    for uptime_s in (10, 20, 30):
        for boot_id in (1, 2):
            fleet.send_report("box-0", uptime_s, boot_id=boot_id)
    rates_per_s = fleet.monitor.telemetry.take_demand()[0]
    assert rates_per_s.tolist() == [40, 20]


def detect_mismatches(fleet):
    def observe_batch(batch):
        for report in fleet.monitor.observe_batch(decode_batch(batch))[0]:
            detector.observe_report(report, fleet.now_s)

    detector, fleet.observe_batch = MismatchDetector(fleet.monitor.fleet), observe_batch
    return detector


def read_rates(fleet):
    return fleet.monitor.telemetry.take_demand()[0].tolist()


@pytest.mark.parametrize("seed", range(10))
def test_delayed_reports_change_no_status_or_demand_and_lose_no_count(fleet, seed):
    generator, detector = random.Random(seed), detect_mismatches(fleet)
    earlier = [(x + generator.uniform(0, 30) * (x > 160), 1, x) for x in range(0, 200, 10)]
    newer = [(201 + x, 2, x) for x in range(1, 100, 10)]
    for fleet.now_s, boot_id, uptime_s in sorted(earlier + newer):
        fleet.send_report("box-0", uptime_s, 3 + boot_id, boot_id, gateway=generator.randrange(2))
        if fleet.now_s >= 202:
            assert fleet.monitor.count_boxes_by_version() == {5: 1}
            assert read_rates(fleet) == pytest.approx([20, 10])
    assert fleet.monitor.telemetry.get_totals().offered[0] == 20 * (190 + 91)
    assert not detector.list_warnings(fleet.now_s)


@pytest.mark.parametrize("gateway_count", [1, 2])
@pytest.mark.parametrize("stopped_boot_id", [1, 2])
@pytest.mark.parametrize("lead_s", [0, 1000])
def test_second_box_with_an_id_is_reported_and_counts_until_it_stops(
    fleet, gateway_count, stopped_boot_id, lead_s
):
    detector = detect_mismatches(fleet)
    for fleet.now_s in range(10, 300, 5):
        boot_id = 1 + fleet.now_s // 5 % 2
        if fleet.now_s < 100 or boot_id != stopped_boot_id:
            uptime_s = fleet.now_s + lead_s * (boot_id == 1)
            fleet.send_report("box-0", uptime_s, boot_id, boot_id, gateway=boot_id % gateway_count)
        fleet.send_status()
        if 50 <= fleet.now_s < 100:
            assert read_rates(fleet) == pytest.approx([40, 20])
            assert detector.list_warnings(fleet.now_s) == ("several boxes use the same id: box-0",)
    assert read_rates(fleet) == pytest.approx([20, 10])
    assert fleet.monitor.count_boxes_by_version() == {3 - stopped_boot_id: 1}
