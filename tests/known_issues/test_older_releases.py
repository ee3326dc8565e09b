"""Boxes and programs of other releases."""

import json

import pytest
import safetensors.numpy

from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus.etcd_process import _find_executable
from mirabel.learning.model.model_files import _METADATA_KEY, NEWEST_FORMAT
from tests.box.agent.conftest import box as box
from tests.box.agent.conftest import fleet as fleet
from tests.support.known_issues import mark_known_issue


@mark_known_issue("without a floor, a box cannot tell that it never served the newer version")
async def test_box_that_cannot_load_the_current_version_serves_after_a_reboot(box, fleet):
    await box.boot()
    await box.wait_for_version(1)
    metadata = {_METADATA_KEY: json.dumps({"format": NEWEST_FORMAT + 1})}
    content = safetensors.numpy.save(dict(fleet.model.initialize_weights(2)), metadata)
    fleet.add_version(fleet.add_file(content))
    await box.wait_for_requests("/v1/reports", 3)
    if box.get_version() != 1:
        pytest.fail(f"the box announced version {box.get_version()} before its reboot, expected 1")
    await box.boot()
    await box.wait_for_requests("/v1/reports", 12)
    assert box.get_version() == 1


@pytest.mark.xfail(reason="only etcd 3.4 and 3.5 are supported", strict=True, raises=OperationError)
def test_etcd_3_6_is_accepted(tmp_path):
    executable = tmp_path / "etcd"
    executable.write_text("#!/bin/sh\necho 'etcd Version: 3.6.5'\n")
    executable.chmod(0o700)
    assert _find_executable(str(executable))[1] == (3, 6, 5)
