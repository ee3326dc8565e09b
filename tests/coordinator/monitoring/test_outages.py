"""The figures after an outage of a replica or of a box are true, or unknown."""

import asyncio
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from mirabel.coordinator.fleet.guidance import GuidanceService
from mirabel.coordinator.monitoring.box_states import summarize_boxes
from mirabel.coordinator.monitoring.last_reports import follow_peer_silences, list_reports
from mirabel.coordinator.monitoring.snapshot import build_snapshot
from mirabel.coordinator.rounds.roster import RosterEntry
from mirabel.learning.policy.policies import get_policy
from mirabel.scheduling.demand import TaskGuidance
from tests.support.coordinators import run_embedded_replica
from tests.support.histories import create_manifest
from tests.support.metrics import parse_metrics
from tests.support.waiting import wait_until_async


def run_replica(fleet, duration_s, **status):
    for _ in range(duration_s):
        fleet.now_s += 1
        fleet.send_status(**status)


def read_demand_and_silent_count(fleet):
    snapshot = build_snapshot(fleet.monitor)
    return snapshot["current"]["offered_per_s"], snapshot["box_states"]["silent"]


@pytest.mark.parametrize("outage", ["pause", "no_majority", "restart"])
async def test_boxes_are_not_silent_and_demand_is_unknown_after_an_outage(fleet, outage):
    fleet.send_report("dead-before", 10)
    run_replica(fleet, 30)
    for box_id, uptime_s in (("alive", 10), ("alive", 20), ("dead-during", 20)):
        fleet.send_report(box_id, uptime_s)
    run_replica(fleet, 1)
    if outage == "pause":
        fleet.now_s += 60
    elif outage == "no_majority":
        run_replica(fleet, 60, ready=False)
    else:
        stopped, fleet = fleet, type(fleet)()
        await fleet.restore_reports(stopped, elapsed_s=30)
        run_replica(fleet, 30, ready=False)
    run_replica(fleet, 3)
    assert read_demand_and_silent_count(fleet) == (None, 1)
    for uptime_s in (80, 90, 100):
        fleet.send_report("alive", uptime_s)
        run_replica(fleet, 10)
    assert read_demand_and_silent_count(fleet) == (30, 2)


def test_rates_of_a_box_end_once_its_report_is_overdue(fleet):
    for uptime_s in (10, 20):
        fleet.send_report("box-0", uptime_s)
    run_replica(fleet, 14)
    assert read_demand_and_silent_count(fleet) == (30, 0)
    run_replica(fleet, 2)
    assert read_demand_and_silent_count(fleet) == (0, 0)


async def test_list_of_boxes_omits_rates_that_are_overdue_or_restored(fleet):
    def read_rate(fleet):
        telemetry, now = fleet.monitor.telemetry, datetime.now(UTC)
        row = np.array([0])
        (summary,) = summarize_boxes(telemetry, row, row, (), fleet.now_s, now, [{}])
        return summary.offered_per_s

    for uptime_s in (10, 20):
        fleet.send_report("box-0", uptime_s)
    restarted = type(fleet)()
    await restarted.restore_reports(fleet)
    assert (read_rate(fleet), read_rate(restarted)) == (30, None)
    run_replica(fleet, 16)
    assert read_rate(fleet) is None


def test_box_that_died_in_an_outage_of_all_replicas_is_not_serving(fleet):
    for box_id in ("alive", "dead"):
        fleet.send_report(box_id, 10, refused=(0, 0))
    run_replica(fleet, 1)
    run_replica(fleet, 60, ready=False)
    run_replica(fleet, 1)
    assert fleet.read_states() == {"alive": "unknown", "dead": "unknown"}
    run_replica(fleet, 19)
    fleet.send_report("alive", 91, refused=(0, 0))
    assert fleet.read_states() == {"alive": "serving", "dead": "unknown"}
    run_replica(fleet, 7)
    assert fleet.read_states() == {"alive": "serving", "dead": "silent"}


def test_silence_after_the_close_does_not_change_a_reason(fleet):
    for box_id in ("alive", "dead"):
        fleet.send_report(box_id, 10)
    run_replica(fleet, 5)
    absent, _ = fleet.monitor.list_absences(2, 5, ())
    assert absent == {"no_attempt": ("alive", "dead")}
    fleet.monitor.observe_manifest(create_manifest(2, absent=absent))
    run_replica(fleet, 120)
    fleet.send_report("alive", 135)
    assert fleet.monitor.list_absences(3, 5, ())[1] == {}


def test_dashboard_counts_the_absent_boxes_that_a_manifest_does_not_name(fleet):
    absent = {"offline": ("box-0",), "late": ("box-1",)}
    fleet.monitor.observe_manifest(create_manifest(2, absent=absent))  # as before 0.5.0
    counts = {"offline": 5000, "late": 1}
    fleet.monitor.observe_manifest(create_manifest(3, absent=absent, absent_counts=counts))
    assert [item.absent_count for item in fleet.monitor.rounds][-2:] == [2, 5001]


def test_quiet_box_is_not_in_trouble_after_two_early_rounds(fleet):
    for number in (1, 2):
        fields = {"upload_round": number, "upload_result": "early_round"}
        fleet.send_report("box-0", number, fields=fields, refused=(0, 0))
    fleet.send_status()
    assert fleet.read_states() == {"box-0": "serving"}


def test_commit_is_dated_by_its_decision_and_not_by_the_restart(fleet):
    decided_at = (datetime.now(UTC) - timedelta(hours=1)).isoformat()
    fleet.monitor.observe_manifest(create_manifest(1))
    fleet.monitor.observe_manifest(create_manifest(2, decided_at=decided_at))
    ages_s = [item["age_s"] for item in build_snapshot(fleet.monitor)["rounds"]]
    assert ages_s == [None, pytest.approx(3600, abs=60)]


async def test_restarted_replica_does_not_count_earlier_rounds_again(tmp_path):
    async def count_commits():
        async def has_observed_commit():
            _, body = await replica.send_request("GET", "/dashboard/data.json")
            return b'"committed"' in body

        await wait_until_async(has_observed_commit)
        _, body = await replica.send_request("GET", "/metrics")
        return parse_metrics(body.decode())["mirabel_rounds_total", "committed"]

    async with run_embedded_replica(tmp_path) as replica:
        await asyncio.to_thread(replica.operator.roll_back, 1)
        assert await count_commits() == 1
        await replica.stop()
        await replica.start()
        assert await count_commits() == 0


@pytest.mark.parametrize(("state", "is_early"), [("revoked", 1), ("silent", 1), ("serving", 0)])
async def test_small_fleet_commits_early_without_its_inactive_boxes(fleet, state, is_early):
    guidance = GuidanceService(fleet.monitor.fleet, get_policy("dpp"), fleet.monitor)
    fleet.observe_batch, send_report = guidance.observe_batch, fleet.send_report
    for box_id in ("box-0", "box-1", "box-2"):
        send_report(box_id, 1)
    fleet.monitor.telemetry.register_box("box-2", state == "revoked")
    run_replica(fleet, 30 if state == "silent" else 3)
    guidance.advance_controller(is_leader=True)
    for box_id in ("box-0", "box-1"):
        send_report(box_id, 39)
    guidance.advance_controller(is_leader=True)
    send_report("box-0", 40, alarm_task_indices=(0,))
    assert guidance.limit_remaining_s(100) == pytest.approx(100)
    send_report("box-1", 40, alarm_task_indices=(0,))
    assert (guidance.limit_remaining_s(100) < 50) == is_early


async def test_early_round_is_paced_for_one_cohort(fleet):
    guidance = GuidanceService(fleet.monitor.fleet, get_policy("dpp"), fleet.monitor)
    guidance.guidance = TaskGuidance((1.0,), (1.0,), cohort_thresholds={0: 2.0})
    for index in range(1000):
        fleet.send_report(f"box-{index}", 1)
        guidance.roster.observe_entry(f"box-{index}", RosterEntry(1, 0, 1.0, False), 0.0)
    counts = [guidance.count_uploaders(False, is_early) for is_early in (False, True)]
    assert counts == [1000, 300]


@pytest.mark.parametrize(("is_peer_ready", "expected"), [(True, "silent"), (False, "unknown")])
async def test_restarted_replica_adopts_the_silence_that_a_ready_peer_saw(
    fleet, is_peer_ready, expected
):
    fleet.send_report("box-0", 10, refused=(0, 0))
    restarted = type(fleet)()
    await restarted.restore_reports(fleet, elapsed_s=60)
    run_replica(fleet, 60, ready=is_peer_ready)
    await restarted.restore_reports(fleet)
    run_replica(restarted, 3)
    assert restarted.read_states() == {"box-0": expected}


async def test_resumed_replica_asks_a_peer_which_boxes_are_silent(fleet):
    peer, has_asked = type(fleet)(), asyncio.Event()

    async def fetch_reports():
        has_asked.set()
        return list_reports(peer.monitor), b""

    for replica in (fleet, peer):
        for box_id in ("alive", "dead"):
            replica.send_report(box_id, 10)
        run_replica(replica, 1)
    run_replica(peer, 60)
    peer.send_report("alive", 70)
    fleet.now_s += 60
    run_replica(fleet, 1)
    task = asyncio.create_task(follow_peer_silences(fleet.monitor, fetch_reports))
    await asyncio.wait_for(has_asked.wait(), 30)
    task.cancel()
    assert fleet.read_states() == {"alive": "serving", "dead": "silent"}


@pytest.mark.parametrize("source", ["last_reports", "registry"])
@pytest.mark.parametrize(("box_count", "alarm_count_min"), [(1, 1), (3, 3), (6, 3), (500, 10)])
async def test_early_commits_count_the_known_boxes_after_a_restart(
    fleet, source, box_count, alarm_count_min
):
    restarted = type(fleet)()
    guidance = GuidanceService(fleet.monitor.fleet, get_policy("dpp"), restarted.monitor)
    restarted.observe_batch = guidance.observe_batch
    for index in range(box_count):
        fleet.send_report(f"box-{index}", 1, alarm_task_indices=(0,))
    if source == "registry":
        for box_id in fleet.monitor.telemetry.box_ids:
            restarted.monitor.telemetry.register_box(box_id, False)
    else:
        await restarted.restore_reports(fleet, elapsed_s=1)
    guidance.advance_controller(is_leader=True)
    for index in range(alarm_count_min):
        assert guidance.limit_remaining_s(100) == pytest.approx(100)
        restarted.send_report(f"box-{index}", 1, alarm_task_indices=(0,))
    assert guidance.limit_remaining_s(100) < 50
