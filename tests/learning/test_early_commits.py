import pytest

from mirabel.learning.policy.early_commits import EarlyCommitRule, EarlyCommitSettings


def list_round_ends(has_alarm, box_count=8):
    """`has_alarm` takes a box's index and the time."""
    rule = EarlyCommitRule(EarlyCommitSettings(), period_s=120)
    end_s, ends_s = 120, []
    for now_s in range(1200):
        if now_s >= end_s:
            ends_s.append(now_s)
            end_s = now_s + 120
        for index in range(box_count):
            rule.observe_alarm(f"box-{index}", has_alarm(index, now_s), now_s)
        end_s = rule.limit_round_end(end_s, now_s)
    return ends_s


@pytest.mark.parametrize(("alarm_count", "box_count"), [(3, 8), (2, 2)])
def test_an_alarm_on_three_boxes_or_on_all_gives_four_short_rounds(alarm_count, box_count):
    ends_s = list_round_ends(lambda index, now_s: index < alarm_count and now_s >= 150, box_count)
    assert ends_s[:7] == [120, 156, 168, 204, 312, 432, 552]


@pytest.mark.parametrize(
    "has_alarm",
    [
        lambda index, now_s: index < 2 and now_s >= 150,
        lambda index, now_s: index == 0 and now_s % 2 == 1,
        lambda index, now_s: now_s >= 100 * (index + 1),
    ],
    ids=["two_boxes", "one_box_repeatedly", "far_apart"],
)
def test_rounds_keep_their_period_without_an_onset(has_alarm):
    assert list_round_ends(has_alarm) == list(range(120, 1200, 120))


def test_a_box_that_alarms_again_does_not_keep_older_alarms_in_the_window():
    times_s = {0: (5, 40, 80), 1: (10,), 2: (100,)}
    assert list_round_ends(lambda index, now_s: now_s in times_s.get(index, ()))[0] == 120


@pytest.mark.parametrize(("alarm_count", "expected_end_s"), [(299, 120), (300, 6)])
def test_300_alarms_are_an_onset_in_any_fleet(alarm_count, expected_end_s):
    rule = EarlyCommitRule(EarlyCommitSettings(), period_s=120)
    for index in reversed(range(50_000)):
        rule.observe_alarm(f"box-{index}", index < alarm_count, 0)
    assert rule.limit_round_end(120, 0) == expected_end_s


def test_a_short_period_still_leaves_time_for_an_upload():
    rule = EarlyCommitRule(EarlyCommitSettings(), period_s=10)
    rule.observe_alarm("box-0", True, 0)
    assert rule.limit_round_end(10, 0) == 1.5


@pytest.mark.parametrize(
    ("trains_scales", "expected_ends_s"),
    [(True, [6, 18, 54, 162, 282, 402]), (False, [8, 21, 41, 74, 126, 210, 330])],
)
def test_a_whole_model_has_a_longer_first_round_and_more_short_ones(trains_scales, expected_ends_s):
    rule, end_s = EarlyCommitRule(EarlyCommitSettings(), period_s=120), 0
    rule.follow_model(trains_scales)
    rule.observe_alarm("box-0", True, 0)
    for expected_end_s in expected_ends_s:
        end_s = rule.limit_round_end(end_s + 120, end_s)
        assert round(end_s) == expected_end_s


def test_constant_new_alarms_only_double_the_rate_of_rounds():
    assert len(list_round_ends(lambda index, now_s: now_s % 10 == 5)) == 20


@pytest.mark.parametrize(("alarm_count", "expected_end_s"), [(19, 120), (20, 6)])
def test_a_large_fleet_needs_alarms_on_one_box_in_fifty(alarm_count, expected_end_s):
    rule = EarlyCommitRule(EarlyCommitSettings(), period_s=120)
    for index in range(1000):
        rule.observe_alarm(f"box-{index}", index >= 1000 - alarm_count, 0)
    assert rule.limit_round_end(120, 0) == expected_end_s


@pytest.mark.parametrize(
    ("enabled", "period_s", "expected"),
    [
        (None, 120, [True, True]),
        (None, 30, [False, True]),
        (False, 120, [False, False]),
        (True, 30, [True, True]),
    ],
)
def test_they_are_on_by_default_for_scales_and_for_long_periods(enabled, period_s, expected):
    rule = EarlyCommitRule(EarlyCommitSettings(enabled=enabled), period_s)
    assert [rule.follow_model(trains_scales) for trains_scales in (False, True)] == expected


def test_first_boxes_after_a_gap_in_coverage_are_not_the_whole_fleet():
    rule = EarlyCommitRule(EarlyCommitSettings(), period_s=120)
    box_ids = {f"box-{index}" for index in range(10)}
    for box_id in box_ids:
        rule.observe_alarm(box_id, False, 0)
    rule.exclude_boxes(box_ids, 30)
    rule.exclude_boxes(box_ids, 99)
    for box_id in ("box-0", "box-1"):
        rule.observe_alarm(box_id, True, 100)
    assert rule.limit_round_end(240, 100) == 240
    rule.exclude_boxes(box_ids - {"box-0", "box-1"}, 131)
    assert rule.limit_round_end(240, 131) < 240
