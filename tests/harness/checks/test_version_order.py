from hypothesis import given
from hypothesis import strategies as st

from mirabel.harness.checks.version_order import VersionOrderChecker
from tests.support.histories import RUN, create_requests


def test_older_version_after_a_newer_one_is_caught(history):
    history.add_requests([1, 2, 3], version=[1, 3, 2])
    assert history.count_violations("P3") == {"version_decreased": 1}


def test_replies_reordered_across_connections_pass(history):
    history.add_requests(1.00, version=1, latency_ms=100)
    history.add_requests(1.01, version=2, latency_ms=10)
    assert history.count_violations("P3") == {}


def test_order_uses_the_actual_send_time(history):
    history.add_requests(1.00, version=1, lag_ms=25, latency_ms=30)
    history.add_requests(1.01, version=2, latency_ms=10)
    assert history.count_violations("P3") == {"version_decreased": 1}


def test_a_restart_does_not_exempt_an_older_version(history):
    history.add_injection("crash", 2, 4, disk="old")
    history.add_requests([1, 5], version=[2, 1])
    assert history.count_violations("P3") == {"version_decreased": 1}


def test_boxes_are_independent(history):
    history.add_requests([1, 2], version=[2, 1], box_index=[0, 1])
    assert history.count_violations("P3") == {}


@given(
    st.lists(
        st.tuples(st.integers(0, 1), st.integers(1, 4), st.integers(0, 20), st.integers(0, 5)),
        max_size=8,
    )
)
def test_checker_agrees_with_a_comparison_of_all_pairs(answers):
    checker = VersionOrderChecker(RUN)
    for box, version, sent_s, duration_s in answers:
        checker.observe_requests(
            create_requests(sent_s, duration_s * 1000, 0, box_index=box, version=version)
        )
    expected = any(
        box == other_box and version > other_version and sent_s + duration_s < other_sent_s
        for box, version, sent_s, duration_s in answers
        for other_box, other_version, other_sent_s, _ in answers
    )
    assert bool(checker.build_finding().violations) == expected
