"""Boxes and programs of other releases."""

from unittest.mock import Mock

import pytest

from mirabel.common.errors import OperationError
from mirabel.coordinator.api.change_checks import _has_old_gateway
from mirabel.coordinator.consensus.etcd_process import _find_executable
from tests.support.known_issues import mark_known_issue


@pytest.mark.xfail(reason="only etcd 3.4 and 3.5 are supported", strict=True, raises=OperationError)
def test_etcd_3_6_is_accepted(tmp_path):
    executable = tmp_path / "etcd"
    executable.write_text("#!/bin/sh\necho 'etcd Version: 3.6.5'\n")
    executable.chmod(0o700)
    assert _find_executable(str(executable))[1] == (3, 6, 5)


@mark_known_issue("a replica takes a node that it has not heard from for an upgraded one")
def test_canary_takes_no_high_number_beside_a_replica_of_an_unknown_release():
    peers = Mock(states={"coordinator-1": Mock(heartbeat=None)})
    assert _has_old_gateway(Mock(peers=peers, gateways=Mock(list_statuses=tuple)))
