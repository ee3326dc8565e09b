import pytest

from tests.support.histories import create_manifest

LATE = {"latency_ms": 150.001}
LOST = {"status": 0, "latency_ms": 2000}
UNREACHABLE = {"status": 1}


def test_answers_and_refusals_within_the_deadline_pass(history):
    history.add_requests(1, latency_ms=150)
    history.add_requests(2, correct=False)
    history.add_requests(3, status=503, version=0)
    assert history.count_violations() == {}


@pytest.mark.parametrize(
    ("fields", "rule"),
    [
        (LATE, "late"),
        ({"status": 504, "latency_ms": 20}, "late"),
        ({"status": 503, "latency_ms": 151}, "late"),
        (LOST, "lost"),
        (UNREACHABLE, "unreachable"),
        ({"status": 500}, "unexpected_status"),
        ({"version": 0}, "uncommitted_version"),
        ({"version": 3}, "uncommitted_version"),
    ],
)
def test_planted_violation_is_caught(history, fields, rule):
    history.add_rounds(create_manifest(1))
    history.add_requests(30, box_index=1, version=2)
    history.add_requests(5, **fields)
    assert history.count_violations() == {rule: 1}


@pytest.mark.parametrize("kind", ["crash", "pause", "throttle", "cpu_shortage"])
def test_miss_that_overlaps_a_fault_of_its_box_is_published_by_cause(history, kind):
    history.add_injection(kind, 10, 20)
    history.add_requests([9.9, 10.99], **LATE)
    history.add_requests(10.5, **LOST)
    summary = history.summarize_run()
    assert summary.passed
    assert summary.misses_by_cause == {kind: 3}


@pytest.mark.parametrize(
    ("kind", "target", "time_s", "fields"),
    [
        ("crash", "box", 15, LATE | {"box_index": 1}),
        ("crash", "box", 20.01, UNREACHABLE),
        ("crash", "box", 9.8, LOST),  # its deadline passed before the kill
        ("crash", "box", 15, {"status": 500}),
        ("pause", "box", 20.01, LATE),
        ("throttle", "box", 11.01, LATE),
        ("throttle", "box", 10.5, UNREACHABLE),
        ("cpu_shortage", "box", 11.01, LATE),
        ("cpu_shortage", "box", 10.5, UNREACHABLE),
        ("crash", "trainer", 15, LATE),
        ("crash", "coordinator", 15, LATE),
        ("offline", "box", 15, LATE),
        ("surge", "box", 15, LATE),
    ],
)
def test_nothing_else_is_exempt(history, kind, target, time_s, fields):
    history.add_injection(kind, 10, 20, target=target)
    history.add_requests(time_s, **fields)
    assert sum(history.count_violations("P1").values()) == 1
    assert history.summarize_run().misses_by_cause == {}


def test_miss_under_two_faults_has_one_cause(history):
    history.add_injection("throttle", 10, 20)
    history.add_injection("crash", 10.2, 20)
    history.add_injection("pause", 10.3, 20)
    history.add_requests(10.5, **LOST)
    history.add_requests(10.6, **UNREACHABLE)
    summary = history.summarize_run()
    assert (summary.misses_by_cause, summary.unreachable_by_cause) == ({"crash": 1}, {"crash": 1})


def test_violation_names_the_earliest_request(history):
    history.add_requests([7, 3, 5], box_index=[0, 2, 1], **LATE)
    (violation,) = history.summarize_run().violations
    assert violation.count == 3
    assert violation.example.startswith("box-0002 at 3.000 s")
