"""Stopping a local cluster."""

from unittest.mock import Mock

from mirabel.box.supervisor import STOP_TIMEOUT_S
from mirabel.cluster.launcher import Launcher


def test_launcher_waits_for_a_box_that_answers_within_a_long_deadline():
    launcher = Mock(_configs={"box-0": Mock(fleet=Mock(deadline_ms=30_000))})
    Launcher._stop_nodes(launcher, [Mock(id="box-0", pids=[])])
    _, timeout_s = launcher._wait_for_exit.call_args.args
    assert timeout_s > 30 + 2 * STOP_TIMEOUT_S
