"""Two early rounds of three real boxes do not always halve a drift's error."""

import numpy as np
import pytest

from tests.harness.test_main_job import run_main_job
from tests.support.known_issues import mark_known_issue

pytestmark = [
    pytest.mark.cluster,
    mark_known_issue(
        "a box can lack classes, or look like a crowd",
        is_deterministic=False,
    ),
]


def test_main_job_in_the_default_precision_halves_the_error_of_each_task(tmp_path):
    for drift in run_main_job(tmp_path).drifts:
        first, *_, last = drift.errors["drifted"]
        assert last.error_rate < first.error_rate / 2


def test_boxes_without_any_label_halve_their_error(tmp_path):
    drifts = run_main_job(tmp_path, "fog", label_fraction=0).drifts
    first, last = (
        np.mean([drift.errors["drifted"][index].error_rate for drift in drifts])
        for index in (0, -1)
    )
    assert last < first / 2
