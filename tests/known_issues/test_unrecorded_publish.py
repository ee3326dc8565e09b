"""A restore knows only the later commands that ran with its own directory."""

import asyncio
import shutil

import pytest

from mirabel.cluster.backups import write_backup
from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.publishing import publish_model
from mirabel.learning.model.spec import TaskSpec
from tests.support.coordinators import restore_replica, run_embedded_replica


@pytest.mark.xfail(
    reason="a restore frees the index of a task that another directory published after the "
    "backup, and boxes store labels by index",
    strict=True,
    raises=AssertionError,
)
async def test_index_of_a_task_from_another_directory_stays_reserved(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        shutil.copytree(tmp_path / "operator", tmp_path / "laptop" / "operator")
        other_client = OperatorClient(tmp_path / "laptop" / "operator" / "config.toml")
        await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
        model = replica.model.replace_tasks((*replica.model.spec.tasks, TaskSpec("weather", 3)))
        (tmp_path / "model").write_bytes(model.serialize(model.initialize_weights(7)))
        await asyncio.to_thread(publish_model, other_client, tmp_path / "model", force=True)
        await restore_replica(replica, tmp_path / "backup.zip")
        assert b"weather" in (await replica.send_request("GET", "/v1/architecture"))[1]
