"""A server that is building or loading its model leaves no request waiting."""

import contextlib
import ctypes
import os
import socket
import time
from pathlib import Path

import psutil
import pytest

from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.reference import Perceptron
from tests.support.serving import (
    SPEC,
    ServerProcess,
    create_config,
    create_images,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.waiting import wait_until

LIVE = encode_request("/v2/health/live")


def create_blocking_backbone(spec):
    """Hold the GIL until the test writes to the pipe, as a long call of a C library does."""
    ctypes.PyDLL(None).read(int(os.environ["FACTORY_PIPE"]), ctypes.create_string_buffer(1), 1)
    return Perceptron(spec, (8,))


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def test_server_listens_only_after_its_model_factory_has_returned(tmp_path, monkeypatch):
    read_descriptor, write_descriptor = os.pipe()
    monkeypatch.setenv("FACTORY_PIPE", str(read_descriptor))
    monkeypatch.setattr("tests.support.serving.load_model", Model)
    config = create_config(
        tmp_path, spec=ModelSpec(SPEC.tasks, f"{__name__}:create_blocking_backbone")
    )
    with contextlib.closing(ServerProcess(config, listens_at_once=False)) as server:
        time.sleep(0.5)
        assert not is_listening(server.port)
        os.write(write_descriptor, b"1")
        wait_until(lambda: is_listening(server.port))
        assert server.send_request(LIVE).status == 200
    os.close(read_descriptor)
    os.close(write_descriptor)


def create_spinning_backbone(spec):
    class SpinningBackbone(Perceptron):
        def prepare(self, weights, thread_count):
            os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
            Path(os.environ["LOAD_MARKER"]).touch()
            while True:
                pass

    return SpinningBackbone(spec, (8,))


@pytest.mark.cluster
def test_load_that_runs_python_code_does_not_starve_the_event_loop(tmp_path, monkeypatch):
    """The wait is measured by the load's CPU time, which a busy host does not lengthen."""
    monkeypatch.setenv("LOAD_MARKER", str(tmp_path / "loading"))
    spec = ModelSpec(SPEC.tasks, f"{__name__}:create_spinning_backbone")
    with run_server_process(tmp_path, version=None, spec=spec) as server:
        server.announce_model(1)
        wait_until((tmp_path / "loading").exists)
        os.sched_setaffinity(server.pid, {min(os.sched_getaffinity(0))})
        with server.pause(0):
            clients = [server.connect() for _ in range(100)]
            for client in clients:
                client.socket.sendall(encode_inference(create_images(1)))
        before_s = psutil.Process(server.pid).cpu_times().user
        assert {client.read_reply().status for client in clients} == {503}
        assert psutil.Process(server.pid).cpu_times().user - before_s < 0.75
