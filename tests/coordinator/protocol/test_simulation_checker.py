"""The checker of the protocol's simulation."""

from unittest.mock import Mock

from mirabel.common.files import compute_digest
from mirabel.wire.manifest import RejectedUpdate
from tests.support.protocol_simulation.checker import Checker, ViolationError


def test_simulation_reports_a_rejection_after_a_slow_gate():
    checker, violations = Checker([]), []
    rejected = [RejectedUpdate("box", "after_gate", compute_digest(b"update"))]
    checker.manifests[1] = Mock(status="committed", updates=[], rejected=rejected)
    try:
        checker.observe_receipt(1, "box", b"update")
    except ViolationError as error:
        violations.append(error)
    assert violations
