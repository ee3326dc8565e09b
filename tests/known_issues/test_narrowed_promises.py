"""Promises of 0.3.0 that a fix narrowed. See journal/bug-fixes-narrow-promises.md."""

import contextlib
import os
import threading
from pathlib import Path

import pytest

from mirabel.coordinator import node
from mirabel.coordinator.consensus.sqlite_store import SqliteStore
from mirabel.coordinator.fleet import access
from mirabel.coordinator.metadata import MetadataUnavailableError
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec
from tests.box.serving.test_boot import is_listening
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue
from tests.support.serving import (
    SPEC,
    ServerProcess,
    create_config,
)
from tests.support.waiting import wait_until


@mark_known_issue("without a quorum, a replica cannot tell whether a credential was replaced")
async def test_replica_without_a_quorum_serves_the_dashboards_figures(tmp_path, monkeypatch):
    async def fail_operation(*_):
        raise MetadataUnavailableError("no quorum")

    async with run_embedded_replica(tmp_path) as replica:
        with monkeypatch.context() as patch:
            patch.setattr(node, "is_loopback", lambda _: False)
            if (status := (await replica.send_request("GET", "/dashboard/data.json"))[0]) != 200:
                pytest.fail(f"status with a quorum = {status}, expected 200")
            patch.setattr(SqliteStore, "_execute", fail_operation)
            patch.setattr(access, "CACHE_AGE_MAX_S", 0.0)
            assert (await replica.send_request("GET", "/dashboard/data.json"))[0] == 200


def create_unfinished_backbone(spec):
    Path(os.environ["FACTORY_MARKER"]).touch()
    threading.Event().wait()


@mark_known_issue("a server listens only after its model factory has returned")
def test_booting_box_accepts_connections_while_it_builds_its_model(tmp_path, monkeypatch):
    monkeypatch.setenv("FACTORY_MARKER", str(tmp_path / "building"))
    monkeypatch.setattr("tests.support.serving.load_model", Model)
    spec = ModelSpec(SPEC.tasks, f"{__name__}:create_unfinished_backbone")
    config = create_config(tmp_path, spec=spec)
    with contextlib.closing(ServerProcess(config, listens_at_once=False)) as server:
        wait_until((tmp_path / "building").exists)
        assert is_listening(server.port)
