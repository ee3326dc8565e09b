import numpy as np
import pytest

from mirabel.harness.history.requests import RequestWriter
from mirabel.harness.results.summary import summarize_run
from tests.support.histories import HistoryBuilder, create_requests

TIMES_S = np.arange(1000) / 100


@pytest.mark.parametrize(("count", "expected"), [(5, {}), (20, {"generator_fell_behind": 1})])
def test_generator_that_fell_behind_fails_the_run(history, count, expected):
    history.add_requests(TIMES_S, lag_ms=np.where(np.arange(1000) < count, 40, 1), latency_ms=50)
    assert history.count_violations() == expected
    assert history.summarize_run().load_generator_lag_ms == 40


def test_one_send_after_the_deadline_is_attributed_to_the_generator(history):
    history.add_requests(TIMES_S)
    history.add_requests(5, lag_ms=200, latency_ms=210)
    assert history.count_violations("load") == {"sent_after_deadline": 1}


def test_sends_blocked_by_a_paused_box_are_not_lag(history):
    history.add_injection("pause", 0, 11)
    history.add_requests(TIMES_S, lag_ms=500, latency_ms=600)
    assert history.count_violations() == {}


@pytest.mark.parametrize("defect", ["missing", "truncated", "short"])
def test_incomplete_history_fails_the_run(tmp_path, defect):
    HistoryBuilder(tmp_path, shard_count=2).write_history()
    if defect != "missing":
        writer = RequestWriter(tmp_path, "shard-1")
        writer.append_requests(create_requests(TIMES_S))
        writer.close(len(TIMES_S) + (defect == "short"))
    if defect == "truncated":
        path = tmp_path / "history" / "shard-1.requests"
        path.write_bytes(path.read_bytes()[:-1])
    assert [item.rule for item in summarize_run(tmp_path).violations] == ["incomplete_history"]


def test_run_with_no_request_fails(history):
    history.blocks.clear()
    assert history.count_violations() == {"incomplete_history": 1}
