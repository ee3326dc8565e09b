from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tools.promise_check import load, model
from tools.promise_check.history import Inference, Traffic

ACCEPTED, TIMEOUT = (200, {"accepted": 1}), (504, {"error": "late: disk"})


@pytest.mark.parametrize(
    ("replies", "timeout_s", "expected_counts"),
    [
        ([TIMEOUT, TIMEOUT, ACCEPTED], 3600, [1]),
        ([TIMEOUT, (200, {"accepted": 0, "unknown": 1})], 3600, [0]),
        ([(200, {"accepted": 0, "dropped": 1}), ACCEPTED], 3600, [0]),
        ([(200, ConnectionError()), (200, {"accepted": 0, "unknown": 1})], 3600, []),
        ([TIMEOUT], 0, [0]),
    ],
)
async def test_labels_are_posted_again_and_only_a_timeout_is_excused(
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
