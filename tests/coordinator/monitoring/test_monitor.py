import pytest
from msgspec.structs import replace

from mirabel.coordinator.monitoring.monitor import ROUND_COUNT_MAX, SAMPLE_COUNT_MAX
from mirabel.coordinator.monitoring.telemetry import RETENTION_S
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import DriftStatus, Report
from mirabel.wire.manifest import CountedUpdate, RejectedUpdate
from tests.support.batches import monitor_reports
from tests.support.histories import create_manifest
from tests.support.metrics import parse_metrics

REPORT_AGE_MAX_S = 25


async def read_metrics(client):
    text = await (await client.get("/metrics")).text()
    return parse_metrics(text)


async def read_snapshot(client):
    return await (await client.get("/dashboard/data.json")).json()


async def test_repeated_reordered_and_lost_reports_count_once(fleet, client):
    fleet.send_status()
    for uptime_s in (10, 30, 20, 30, 50):
        fleet.send_report("box-0", uptime_s)
    assert (await read_metrics(client))["mirabel_fleet_offered_total", "crowding"] == 20 * 40
    expected = {"offered_per_s": 30, "refusal_rate": 0.06667, "late_per_s": 0, "accuracy": 0.75}
    assert (await read_snapshot(client))["current"] == expected


async def test_restart_of_a_box_does_not_lower_a_counter(fleet, client):
    for boot_id, uptime_s in ((1, 100), (1, 110), (2, 1), (2, 6)):
        fleet.send_report("box-0", uptime_s, boot_id=boot_id)
    assert (await read_metrics(client))["mirabel_fleet_offered_total", "hazards"] == 10 * 16


def test_report_of_a_canary_with_another_task_counts_for_the_known_tasks(fleet):
    for uptime_s in (10, 20):
        fleet.send_report("box-0", uptime_s, offered=(uptime_s, 2 * uptime_s, 3 * uptime_s))
    assert fleet.monitor.telemetry.get_totals().offered.tolist() == [10, 20]


async def test_lateness_and_live_error_are_counted_per_version(fleet, client):
    fleet.send_status()
    for uptime_s, version, labelled, wrong in ((10, 4, 50, 5), (20, 4, 100, 10), (30, 5, 40, 20)):
        fields = {"late_count": uptime_s, "model_labelled": (labelled,), "model_wrong": (wrong,)}
        fleet.send_report("box-0", uptime_s, version, fields=fields)
    metrics = await read_metrics(client)
    assert metrics["mirabel_fleet_late_total",] == 20
    assert metrics["mirabel_fleet_box_states", "late"] == 1
    errors = (await read_snapshot(client))["live_errors"]
    assert [(e["version"], e["labelled"]["crowding"], e["wrong"]["crowding"]) for e in errors] == [
        (4, 100, 10),
        (5, 40, 20),
    ]


async def test_replica_without_a_majority_shows_no_old_rate_and_no_dead_fleet(fleet, client):
    fleet.send_status()
    for uptime_s in (10, 20):
        fleet.send_report("box-0", uptime_s)
    fleet.send_status(ready=False, blocked_reason="no majority")
    fleet.now_s += 10 * REPORT_AGE_MAX_S
    snapshot, metrics = await read_snapshot(client), await read_metrics(client)
    assert snapshot["current"]["offered_per_s"] is None
    assert (snapshot["figures_age_s"], snapshot["box_states"]["silent"]) == (250, 0)
    assert metrics["mirabel_rounds_blocked",] == 1
    assert ("mirabel_fleet_boxes", "silent") not in metrics


async def test_version_lag_counts_only_reporting_boxes(fleet, client):
    fleet.send_report("silent", 10, version=1)
    fleet.now_s += REPORT_AGE_MAX_S + 1
    for index, version in enumerate((6, 5, 4, 3, 2, 1, 0)):
        fleet.send_report(f"box-{index}", 10, version=version)
    fleet.send_status()
    snapshot = await read_snapshot(client)
    assert snapshot["version_lag"] == {"0": 2, "1": 1, "2": 1, "3+": 2, "not_serving": 1}
    assert snapshot["box_states"]["silent"] == 1
    assert fleet.monitor.get_last_report("silent")[1] == REPORT_AGE_MAX_S + 1


async def test_late_requests_between_two_samples_appear_in_the_chart(fleet, client):
    fleet.send_status()
    for boot_id, uptime_s, late_count in ((1, 1, 0), (1, 2, 6), (1, 3, 6), (2, 1, 4)):
        fleet.send_report("box-0", uptime_s, boot_id=boot_id, fields={"late_count": late_count})
    fleet.now_s += 2
    fleet.send_status()
    assert (await read_snapshot(client))["series"]["late_per_s"] == [0, 5, 0]


@pytest.mark.parametrize("has_newer_report", [False, True])
async def test_a_restarted_replica_remembers_late_boxes(fleet, has_newer_report):
    for uptime_s, late_count in ((10, 0), (20, 1)):
        fleet.send_report("box-0", uptime_s, fields={"late_count": late_count})
    restarted = type(fleet)()
    if has_newer_report:
        restarted.send_report("box-0", 30, fields={"late_count": 1})
    await restarted.restore_reports(fleet, elapsed_s=10)
    restarted.send_status()
    assert restarted.read_states() == {"box-0": "late"}


async def test_a_box_that_missed_two_reports_adds_no_rate_and_is_offline(fleet, client):
    for uptime_s in (10, 20):
        fleet.send_report("box-0", uptime_s)
    fleet.now_s += 28
    fleet.send_status()
    snapshot = await read_snapshot(client)
    assert (snapshot["current"]["offered_per_s"], snapshot["box_states"]["silent"]) == (0, 1)
    assert fleet.monitor.list_absences(2, 5, ())[0] == {"offline": ("box-0",)}


def test_a_box_whose_last_two_rounds_were_lost_is_not_learning(fleet):
    results = {
        "box-0": ("trainer_late", "no_compute"),
        "box-1": ("uploaded", "refused"),
        "box-2": ("nothing_new", "nothing_new"),
        "box-3": ("uploaded", "uploaded"),
    }
    for number in (1, 2):
        for box_id, codes in results.items():
            fields = {"upload_round": number, "upload_result": codes[number - 1]}
            fleet.send_report(box_id, number, fields=fields, refused=(0, 0))
        rejected = (RejectedUpdate("box-3", "validation_failed"),)
        fleet.monitor.observe_manifest(create_manifest(number, rejected=rejected))
    fleet.send_status()
    states = fleet.read_states()
    assert [states[key] for key in results] == [
        "not_learning",
        "serving",
        "serving",
        "not_learning",
    ]
    assert [text.split("(")[1] for text in fleet.monitor.list_warnings()] == [
        "no_compute): box-0",
        "validation_failed): box-3",
    ]


def test_a_box_whose_last_two_updates_had_no_step_is_not_learning(fleet):
    for number in (1, 2):
        fields = {"upload_round": number, "upload_result": "uploaded"}
        fleet.send_report("box-0", number, fields=fields)
        updates = (CountedUpdate("box-0", "0" * 64, 1.0, note="no_compute"),)
        fleet.monitor.observe_manifest(create_manifest(number, updates=updates))
    fleet.send_status()
    assert fleet.read_states()["box-0"] == "not_learning"


def test_one_lost_round_or_a_routine_rejection_is_no_warning(fleet):
    fleet.send_report("box-0", 1, fields={"upload_result": "trainer_late"})
    for box_id in ("box-1", "box-2"):
        fleet.send_report(box_id, 1)
    rejected = (RejectedUpdate("box-1", "no_examples"), RejectedUpdate("box-2", "refused"))
    fleet.monitor.observe_manifest(create_manifest(1, rejected=rejected))
    fleet.monitor.observe_manifest(create_manifest(2, rejected=rejected))
    fleet.monitor.observe_manifest(create_manifest(3, status="skipped", reason="rollback"))
    fleet.send_status()
    assert [text.split(": ")[1] for text in fleet.monitor.list_warnings()] == ["box-2"]


def test_short_rounds_do_not_make_a_box_silent_during_a_failover(fleet):
    report = Report("box-0", DemandReport(1, 1, 1.0, *[(0, 0)] * 5), 1, 0.0, 0.0)
    monitor = monitor_reports(replace(fleet.monitor.fleet, round_period_s=1.0), [report])
    assert monitor.telemetry.find_reporting(monitor.clock() + 4.0).all()


async def test_a_drift_alarm_that_outlasts_two_rounds_is_a_warning(fleet, client):
    for box_id, duration_s in (("box-0", 230), ("box-1", 250)):
        fields = {"drift": DriftStatus(alarm_duration_s=duration_s)}
        fleet.send_report(box_id, 10, fields=fields, alarm_task_indices=(1,))
    fleet.send_status()
    metrics = await read_metrics(client)
    assert metrics["mirabel_fleet_box_states", "drifting"] == 2
    assert metrics["mirabel_fleet_unrecovered_boxes",] == 1
    assert [text.split(": ")[1] for text in fleet.monitor.list_warnings()] == ["box-1"]


def test_rounds_that_too_few_boxes_join_are_a_warning_until_a_commit(fleet):
    skipped, counts = {"status": "skipped", "reason": "too_few_contributors"}, []
    for number, fields in enumerate((skipped, skipped, skipped, {}), 1):
        fleet.monitor.observe_manifest(create_manifest(number, **fields))
        counts.append(sum("shares_small_steps" in text for text in fleet.monitor.list_warnings()))
    assert counts == [0, 0, 1, 0]


async def test_follower_shows_the_weights_of_the_leader(fleet, client):
    fleet.send_status("coordinator-1", task_weights={"crowding": 0.1, "hazards": 0.9})
    fleet.send_status(leader_id="coordinator-1")
    metrics = await read_metrics(client)
    assert metrics["mirabel_task_weight", "hazards"] == 0.9
    assert metrics["mirabel_coordinator_leader",] == 0


async def test_routes_answer_before_anything_is_known(client):
    assert (await read_metrics(client))["mirabel_coordinator_ready",] == 0
    assert (await read_snapshot(client))["current"]["accuracy"] is None


async def test_output_names_no_box_and_does_not_grow_with_the_fleet(fleet, client):
    fleet.send_status()
    fleet.monitor.observe_manifest(create_manifest(1))
    series = set(await read_metrics(client))
    for index in range(6000):
        fleet.send_report(f"box-{index:04}", 10, version=index)
    fleet.now_s += 2
    assert set(await read_metrics(client)) == series
    for path in ("/metrics", "/dashboard/data.json"):
        text = await (await client.get(path)).text()
        assert "box-0" not in text
        assert len(text) < 15_000


def test_state_is_bounded(fleet):
    fleet.send_report("box-0", 10)
    for number in range(1, 2 * SAMPLE_COUNT_MAX):
        fleet.now_s += RETENTION_S / SAMPLE_COUNT_MAX
        fleet.send_status()
        fleet.monitor.observe_manifest(create_manifest(number))
        fleet.monitor.observe_manifest(create_manifest(number))
    assert fleet.monitor.round_counts["committed"] == number
    assert len(fleet.monitor.samples) == SAMPLE_COUNT_MAX
    assert len(fleet.monitor.rounds) == ROUND_COUNT_MAX
    assert fleet.monitor.get_last_report("box-0") is None


@pytest.mark.parametrize("boot_ids", [(1, 2, 1, 2), (2, 1, 2), (1, 2, 3, 1, 2, 3)])
def test_delayed_report_of_the_previous_boot_counts_no_label_twice(fleet, boot_ids):
    fleet.send_status()
    fields = {"model_labelled": (100, 0), "model_wrong": (0, 0), "late_count": 1}
    fleet.send_report("box-0", 10, boot_id=9, fields=fields)
    for index, boot_id in enumerate(boot_ids, 1):
        fleet.send_report("box-0", 10 * index, boot_id=boot_id, fields=fields)
    (error,) = fleet.monitor.live_errors.list_errors(fleet.monitor.task_names)
    assert error.labelled["crowding"] == 100 + 100 * len(set(boot_ids))
    assert fleet.monitor.telemetry.get_totals().late == len(set(boot_ids))


async def test_revoked_box_is_not_counted_as_silent(fleet, client):
    for box_id in ("parked", "retired"):
        fleet.send_report(box_id, 10)
    fleet.monitor.telemetry.register_box("retired", True)
    fleet.now_s += REPORT_AGE_MAX_S + 1
    fleet.send_status()
    assert (await read_metrics(client))["mirabel_fleet_boxes", "silent"] == 1


def test_each_boot_is_compared_with_its_own_label_count(fleet):
    fleet.send_status()
    for boot_id, uptime_s, label_count in ((1, 10, 200), (2, 10, 100), (1, 20, 200), (2, 20, 100)):
        fields = {"model_labelled": (label_count, 0), "model_wrong": (0, 0)}
        fleet.send_report("box-0", uptime_s, boot_id=boot_id, fields=fields)
    (error,) = fleet.monitor.live_errors.list_errors(fleet.monitor.task_names)
    assert error.labelled["crowding"] == 300


@pytest.mark.parametrize("is_known", [True, False])
def test_first_report_of_a_new_boot_counts_from_zero(fleet, is_known):
    if is_known:
        fleet.send_report("box-0", 10)  # this boot began before the replica did
    else:
        fleet.now_s += 700
    for _ in range(2):
        fleet.send_report("box-0", 600, boot_id=2, refused=(12_000, 0))
    totals = fleet.monitor.telemetry.get_totals()
    assert (totals.offered.tolist(), totals.refused.tolist()) == ([12_000, 6000], [12_000, 0])
