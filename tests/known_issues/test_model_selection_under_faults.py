"""Combinations of faults under which a box still announces the wrong model."""

import os
import tempfile

import pytest

from tests.box.agent.conftest import box as box
from tests.box.agent.conftest import fleet as fleet
from tests.box.agent.test_model_versions import raise_read_only_error
from tests.support.waiting import wait_until_async


@pytest.mark.xfail(
    reason="neither disk has a record that the newer version was served",
    strict=True,
    raises=AssertionError,
)
async def test_old_read_only_floor_with_an_unwritable_selection_keeps_the_version(
    box, fleet, tmp_path, monkeypatch, caplog
):
    floor_file = tmp_path / "floor"
    await box.boot(version_floor_file=floor_file)
    await box.wait_for_version(1)
    old_floor, mkstemp = floor_file.read_bytes(), tempfile.mkstemp

    def create_temporary_file(**options):
        return raise_read_only_error() if "selection" in options["prefix"] else mkstemp(**options)

    with monkeypatch.context() as patch:
        patch.setattr(tempfile, "mkstemp", create_temporary_file)
        patch.setattr(os, "unlink", raise_read_only_error)
        await box.wait_for_version(fleet.commit_version().version)
        floor_file.write_bytes(old_floor)
        patch.setattr(tempfile, "mkstemp", raise_read_only_error)
        await box.boot(version_floor_file=floor_file)
        await wait_until_async(lambda: "model_install_failed" in caplog.messages)
        assert box.get_version() != 1
