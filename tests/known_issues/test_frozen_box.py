from tests.box.serving.test_pauses import TOLERANCE_S, measure_error_after_freeze
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a box that delays its reads notices a freezer only once a client has pipelined")
def test_first_pipeline_of_a_box_with_a_target_is_dated_from_before_a_freeze(monkeypatch):
    assert measure_error_after_freeze(monkeypatch, False, 0.001, 0) < TOLERANCE_S
