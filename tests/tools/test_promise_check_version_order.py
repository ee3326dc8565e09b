from unittest.mock import Mock

import pytest

from tools.promise_check.history import Inference
from tools.promise_check.serving_checks import check_version_order


@pytest.mark.parametrize(("pipelines", "violation_count"), [((7, 7), 1), ((7, 8), 0)])
def test_overlapping_requests_are_compared_only_within_one_connection(pipelines, violation_count):
    fields = {"sent_s": 1.0, "received_s": 1.1, "status": 200}
    answers = [
        Inference("", "box-0000", "task", [0], True, pipeline=pipeline, version=version, **fields)
        for pipeline, version in zip(pipelines, (2, 1), strict=True)
    ]
    history = Mock(faults=[], replica_views=[Mock(version=2)], traffic=Mock(inferences=answers))
    result = Mock(figures={})
    check_version_order(history, {}, result)
    kinds = [call.args[0] for call in result.add_violation.call_args_list]
    assert kinds == ["P3 version_decreased"] * violation_count
    assert f"{violation_count} within a pipeline" in result.figures["versions"]
