"""Nodes start without a standard output, a working directory or a temporary directory."""

import asyncio
import os
import resource
import subprocess
import sys
import tempfile

import pytest

from mirabel.box.serving.server import create_listener
from mirabel.common.errors import InputError
from mirabel.common.processes import fork_process
from tests.support.commands import COMMAND
from tests.support.coordinators import run_embedded_replicas
from tests.support.serving import create_config


def test_process_forks_without_a_standard_output(monkeypatch):
    monkeypatch.setattr(sys, "stdout", None)
    assert os.waitpid(fork_process(lambda: None), 0)[1] == 0


def test_command_runs_in_a_deleted_directory(tmp_path):
    (directory := tmp_path / "release").mkdir()
    script = 'rmdir "$PWD" && exec "$@"'
    subprocess.run(["sh", "-c", script, "sh", *COMMAND, "--version"], cwd=directory, check=True)


def test_low_limit_on_open_files_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (100, 100))
    with pytest.raises(InputError, match=r"open files \(ulimit -n\) is 100"):
        create_listener(create_config(tmp_path)).close()


@pytest.mark.cluster
async def test_replicas_and_their_gateways_need_no_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    async with asyncio.timeout(60), run_embedded_replicas(tmp_path, 3, worker_count=1) as replicas:
        assert (await replicas[0].send_request("GET", "/livez"))[0] == 200
