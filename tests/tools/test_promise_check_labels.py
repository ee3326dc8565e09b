import time
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tools.promise_check import load, model, stalls
from tools.promise_check.evidence import Result
from tools.promise_check.history import Fault, History, Inference, LabelPost, Stall, Traffic
from tools.promise_check.serving_checks import check_labels

ACCEPTED, TIMEOUT = (200, {"accepted": 1}), (504, {"error": "late: disk"})


@pytest.mark.parametrize(
    ("replies", "timeout_s", "expected_counts"),
    [
        ([TIMEOUT, TIMEOUT, ACCEPTED], 3600, [0, 0, 1]),
        ([TIMEOUT, (200, {"accepted": 0, "unknown": 1})], 3600, [0, 0]),
        ([(200, {"accepted": 0, "dropped": 1}), ACCEPTED], 3600, [0]),
        ([(200, ConnectionError()), (200, {"accepted": 0, "unknown": 1})], 3600, []),
        ([TIMEOUT], 0, [0]),
    ],
)
async def test_labels_are_posted_again_and_every_timeout_is_recorded(
    monkeypatch, replies, timeout_s, expected_counts
):
    monkeypatch.setattr(load, "_LABEL_RETRY_DELAY_S", 0)
    monkeypatch.setattr(load, "_LABEL_RETRY_TIMEOUT_S", timeout_s)
    session, traffic = MagicMock(), Traffic()
    session.post.return_value.__aenter__.side_effect = [
        Mock(status=status, json=AsyncMock(side_effect=[document])) for status, document in replies
    ]
    client = load.BoxClient({"id": "box", "url": ""}, session, traffic, 1)
    await client._post_labels([Inference("a", "box", model.TASKS[0], [0], True)])
    assert session.post.call_count == len(replies)
    assert [post.accepted_count for post in traffic.label_posts] == expected_counts


@pytest.mark.parametrize(
    ("status", "faults", "stall", "is_excused"),
    [
        (504, [], None, False),
        (504, [Fault("box", "pause", 9, 11)], None, True),
        (504, [Fault("box", "pause", 8, 9)], None, False),
        (504, [Fault("other", "pause", 9, 13), Fault("box", "pause_trainer", 9, 13)], None, False),
        (504, [], Stall("disk", 10.1, 13, 2.9), True),
        (504, [], Stall("disk", 8, 11, 3), False),
        (200, [], Stall("disk", 9, 13, 4), False),
        (504, [], Stall("box:core", 9, 13, 4), True),
        (504, [], Stall("other:core", 9, 13, 4), False),
        (504, [], Stall("client", 9, 13, 4), False),
    ],
)
def test_label_timeout_needs_an_outage_or_a_measured_stall(status, faults, stall, is_excused):
    traffic, result = Traffic(label_posts=[LabelPost("box", 10, 12, 8, 0, status)]), Result()
    if stall:
        (traffic.disk_stalls if stall.source == "disk" else traffic.stalls).append(stall)
    check_labels(History(1, traffic, faults), {}, result)
    assert list(result.violations) == ([] if is_excused else ["P1 labels_not_accepted"])


def test_slow_fsync_is_measured(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(stalls, "generate_intervals", lambda _: [(0, time.monotonic())])
    monkeypatch.setattr("os.fsync", lambda _: time.sleep(0.02))
    stalls.watch_disk(tmp_path)
    (stall,) = stalls.parse_stalls(capsys.readouterr().out.splitlines())
    assert stall.source == "disk"
    assert stall.duration_s >= 0.02
