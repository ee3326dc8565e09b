import pytest

from mirabel.learning.policy.early_commits import EarlyCommitRule, EarlyCommitSettings


def list_round_ends(get_wrong_per_s, enabled=True):
    rule = EarlyCommitRule(EarlyCommitSettings(enabled=enabled), period_s=120)
    end_s, ends_s = 120, []
    for now_s in range(600):
        if now_s >= end_s:
            ends_s.append(end_s)
            end_s += 120
        rule.observe_errors(get_wrong_per_s(now_s), now_s)
        end_s = rule.limit_round_end(end_s, now_s)
    return ends_s


def jump_at_150_s(now_s):
    return 100 if now_s < 150 else 2000


def test_one_onset_gives_four_short_rounds():
    assert list_round_ends(jump_at_150_s) == [120, 180, 210, 240, 270, 390, 510]


def test_the_switch_is_off_by_default():
    enabled = EarlyCommitSettings().enabled
    assert list_round_ends(jump_at_150_s, enabled) == [120, 240, 360, 480]


@pytest.mark.parametrize(
    "get_wrong_per_s",
    [
        lambda now_s: 100 + 30 * (now_s % 2),
        lambda now_s: 10 * min(now_s, 20),
        lambda now_s: 2000 if now_s < 150 else 100,
        lambda now_s: 0,
    ],
    ids=["noise", "start_up", "recovery", "no_traffic"],
)
def test_rounds_keep_their_period_without_an_onset(get_wrong_per_s):
    assert list_round_ends(get_wrong_per_s) == [120, 240, 360, 480]
