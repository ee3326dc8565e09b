"""A real box's agent on its streams."""

import time

import pytest

from tests.support.clusters import run_cluster
from tests.support.waiting import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]


def test_box_gets_each_version_without_waiting_for_its_next_report(tmp_path):
    """Reports are 10 s apart, so by polling alone the versions would take nearly a minute."""
    with run_cluster(tmp_path, round_period_s=1000.0, start_frozen=True, tls=True) as cluster:
        operator, log_file = (
            cluster.create_operator_client(),
            cluster.layout.get_log_file("box-0000"),
        )
        started_s = time.monotonic()
        for _ in range(8):
            text = f'"event":"model_announced","version":{operator.roll_back(1).model.version},'
            wait_until(lambda text=text: text in log_file.read_text())
        assert time.monotonic() - started_s < 30
    assert "Traceback" not in log_file.read_text()
