import pytest

from mirabel.scheduling.upload_timing import UploadPlanner


def test_upload_ends_before_the_pacing_lead_on_the_measured_link():
    planner = UploadPlanner(120)
    planner.record_upload(100_000, 2.0, completed=True)
    schedule = planner.plan_upload(pacing_lead_s=5, byte_count=200_000)
    assert schedule.start_lead_s == pytest.approx(5 + 1.5 * 4)
    assert schedule.stop_lead_s > schedule.start_lead_s


def test_slow_upload_is_forgotten_after_three_fast_uploads():
    planner = UploadPlanner(120)
    planner.record_upload(100_000, 10.0, completed=True)
    estimates = []
    for _ in range(3):
        planner.record_upload(100_000, 0.1, completed=True)
        estimates.append(planner.estimate_transfer_s(100_000))
    assert estimates == pytest.approx([10, 10, 0.1])


def test_incomplete_upload_moves_the_start_earlier_than_a_completed_upload():
    completed, incomplete = UploadPlanner(120), UploadPlanner(120)
    completed.record_upload(100_000, 5.0, completed=True)
    incomplete.record_upload(100_000, 5.0, completed=False)
    assert incomplete.plan_upload(0, 100_000) > completed.plan_upload(0, 100_000)


@pytest.mark.parametrize("round_period_s", [4, 15, 120, 3600])
def test_training_time_remains_on_any_link(round_period_s):
    planner = UploadPlanner(round_period_s)
    planner.record_upload(1000, 1000.0, completed=False)
    assert planner.plan_upload(round_period_s, 2_000_000).stop_lead_s <= 0.75 * round_period_s


@pytest.mark.parametrize(
    ("round_duration_s", "pacing_lead_s", "transfer_s", "expected"),
    [
        pytest.param(8, 2.4, 0.2, (1.4, 0.2), id="only the trainer's timeout"),
        pytest.param(8, 5.4, 0.2, (1.5, 0.3), id="a shorter pacing window"),
        pytest.param(30, 5.4, 0.2, (3.3, 2.1), id="the whole pacing window"),
        pytest.param(30, 2.4, 4.0, (6.0, 4.8), id="a slow link"),
    ],
)
def test_early_round_keeps_no_margin_for_a_failover(
    round_duration_s, pacing_lead_s, transfer_s, expected
):
    planner = UploadPlanner(120)
    planner.record_upload(100_000, transfer_s, completed=True)
    schedule = planner.plan_upload(pacing_lead_s, 100_000, False, round_duration_s, is_awaited=True)
    assert schedule == pytest.approx(expected)


def test_early_round_allows_for_waits_only_once_a_timely_upload_had_them():
    planner, leads_s = UploadPlanner(120), []
    planner.record_upload(100_000, 0.1, completed=True)
    for is_late in (True, False):
        planner.record_elapsed_time(100_000, 8.0, completed=True, is_late=is_late)
        leads_s.append(planner.plan_upload(0, 100_000, False, 30, is_awaited=True).start_lead_s)
    assert leads_s[0] < 1 < 8 < leads_s[1]
