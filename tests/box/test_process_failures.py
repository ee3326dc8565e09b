"""Which failures end one of a box's processes, and which must not end the others."""

import asyncio
import configparser
import contextlib
import errno
import os
import signal
import socket
from pathlib import Path
from unittest.mock import MagicMock, Mock

import pytest

from mirabel.box import supervisor
from mirabel.box.agent import main
from mirabel.box.hooks import BoxHooks
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.messages import Checkpoint, CheckpointHeader, RoundKey
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec
from tests.support.serving import SPEC, run_server_process
from tests.support.waiting import wait_until


def create_failing_backbone(spec):
    raise FileNotFoundError("calibration.bin")


def test_failing_model_factory_ends_the_server(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.support.serving.load_model", Model)
    spec = ModelSpec(SPEC.tasks, f"{__name__}:create_failing_backbone")
    with run_server_process(tmp_path, version=None, spec=spec) as server:
        wait_until(lambda: (tmp_path / "server.log").exists())
        wait_until(lambda: "calibration.bin" in server.read_log())
        assert server.wait_for_exit() == 1


def test_checkpoint_whose_descriptor_was_dropped_is_not_taken_for_an_empty_one(monkeypatch):
    receive = socket.recv_fds
    monkeypatch.setattr(socket, "recv_fds", lambda source, size, _: receive(source, size, 0))
    with contextlib.closing(TrainerChannel()) as channel:
        channel.send_message(Checkpoint(CheckpointHeader(RoundKey(1, 1), True, False), b"step"))
        with pytest.raises(OSError, match="no descriptor"):
            channel.receive_message()


def test_exception_in_a_callback_ends_the_agent(monkeypatch):
    async def serve_agent(*arguments):
        asyncio.get_running_loop().call_soon(int, "not a number")
        await asyncio.sleep(0.1)

    monkeypatch.setattr(main, "serve_agent", serve_agent)
    with pytest.raises(ValueError, match="not a number"):
        asyncio.run(main._serve_until_signal(*[None] * 5))


def test_failed_fork_is_retried(monkeypatch):
    agent = supervisor._Child("agent", BoxHooks(), Mock())
    running, stop = Mock(pid=1, reap=lambda: None), Mock(si_signo=signal.SIGTERM)
    monkeypatch.setattr(os, "fork", Mock(side_effect=[OSError(errno.ENOMEM, "no memory"), 2]))
    monkeypatch.setattr(signal, "sigtimedwait", lambda *_: stop if agent.pid else None)
    with contextlib.suppress(OSError):
        supervisor._supervise_children(
            running, agent, running, Mock(probe_time_s=0), None, None, []
        )
    assert agent.pid == 2


@pytest.mark.parametrize("node", ["box", "coordinator"])
def test_systemd_does_not_stop_a_node_for_one_child_or_for_its_second_record(node):
    unit = configparser.ConfigParser(strict=False)
    unit.read_string((Path(__file__).parents[2] / f"deploy/mirabel-{node}.service").read_text())
    assert unit["Service"].get("OOMPolicy") == "continue"
    assert "RequiresMountsFor" not in unit["Unit"]


def test_stopping_server_has_time_to_answer_within_a_long_deadline(tmp_path, monkeypatch):
    children = {name: Mock() for name in ("server", "agent", "trainer")}
    monkeypatch.setattr(supervisor, "_Child", lambda name, *_: children[name])
    for name in ("create_listener", "gc", "_Watchdog", "_supervise_children"):
        monkeypatch.setattr(supervisor, name, MagicMock())
    config = Mock(data_dir=tmp_path, fleet=Mock(deadline_ms=10_000))
    supervisor._run_children(config, Mock(), Mock(), BoxHooks(), -1, None, [])
    assert children["server"].stop.call_args.args[0] > 10
