"""Boxes and programs of other releases."""

import pytest

from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus.etcd_process import _find_executable


@pytest.mark.xfail(reason="only etcd 3.4 and 3.5 are supported", strict=True, raises=OperationError)
def test_etcd_3_6_is_accepted(tmp_path):
    executable = tmp_path / "etcd"
    executable.write_text("#!/bin/sh\necho 'etcd Version: 3.6.5'\n")
    executable.chmod(0o700)
    assert _find_executable(str(executable))[1] == (3, 6, 5)
