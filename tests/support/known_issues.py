import pytest


def mark_known_issue(reason, is_deterministic=True):
    """Only a failed assertion is expected, so a test's set-up reports errors with `pytest.fail`."""
    return pytest.mark.xfail(reason=reason, strict=is_deterministic, raises=AssertionError)
