"""A real inference server in a child process, and a raw HTTP client for it."""

import contextlib
import json
import mmap
import os
import signal
import socket
import sys
import time
from dataclasses import dataclass

import msgspec
import numpy as np

from mirabel.box.config import BoxConfig, DeviceSettings
from mirabel.box.hooks import BoxHooks
from mirabel.box.serving.server import create_listener, run_server
from mirabel.box.serving.settings import ServerSettings
from mirabel.box.shared_state import SharedState
from mirabel.common.logs import configure_logging
from mirabel.common.processes import fork_process
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.wire.fleet import FleetSettings
from tests.support.metrics import parse_metrics
from tests.support.waiting import wait_until

SPEC = ModelSpec(
    tasks=(TaskSpec("crowding", 5), TaskSpec("doors", 4), TaskSpec("hazards", 3)),
    factory="mirabel.learning.reference:create_small_backbone",
)
INFER_PATH = "/v2/models/crowding/infer"


class AdjustableHooks(BoxHooks):
    """Hooks whose values the test process can change after the fork."""

    def __init__(self):
        self.values = np.frombuffer(mmap.mmap(-1, 16))
        self.set_budget_factor(1.0)

    def set_budget_factor(self, factor):
        self.values[0] = factor

    def set_wall_clock_offset(self, offset_s):
        self.values[1] = offset_s

    def get_budget_factor(self):
        return self.values.item(0)

    def get_wall_clock_offset_s(self):
        return self.values.item(1)


@dataclass
class Reply:
    status: int
    headers: dict
    body: bytes

    @property
    def document(self):
        return json.loads(
            self.body[: int(self.headers.get("inference-header-content-length", 1e9))]
        )


class Client:
    def __init__(self, port, tls_context=None):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=10)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.file = self.socket.makefile("rb")

    def read_reply(self, has_body=True):
        """Return the next reply, or None at the end of the stream."""
        status_line = self.file.readline()
        if not status_line:
            return None
        headers = {}
        while line := self.file.readline().strip():
            name, value = line.decode().split(": ", 1)
            headers[name.lower()] = value
        body = self.file.read(int(headers.get("content-length", 0))) if has_body else b""
        return Reply(int(status_line.split()[1]), headers, body)

    def send_request(self, request):
        self.socket.sendall(request)
        return self.read_reply()

    def close(self):
        self.file.close()
        self.socket.close()


def encode_request(path, body=None, headers=(), method=None):
    if isinstance(body, dict):
        body = json.dumps(body).encode()
    lines = [
        f"{method or ('GET' if body is None else 'POST')} {path} HTTP/1.1",
        "Host: box",
        *headers,
    ]
    if body is not None:
        lines.append(f"Content-Length: {len(body)}")
    return "\r\n".join([*lines, "", ""]).encode() + (body or b"")


def create_images(row_count, seed=0):
    return np.random.default_rng(seed).integers(0, 256, (row_count, 28, 28), np.uint8)


def create_json_body(images, tensor=None, **fields):
    description = {"name": "image", "datatype": "UINT8", "shape": list(images.shape)}
    return {"inputs": [description | {"data": images.ravel().tolist()} | (tensor or {})], **fields}


def encode_inference(images, path=INFER_PATH, **fields):
    """Return a request with a binary input."""
    tensor = {"name": "image", "datatype": "UINT8", "shape": list(images.shape)}
    tensor["parameters"] = {"binary_data_size": images.nbytes}
    text = json.dumps({"inputs": [tensor], **fields}).encode()
    header = f"Inference-Header-Content-Length: {len(text)}"
    return encode_request(path, text + images.tobytes(), [header])


def create_config(
    directory,
    host="127.0.0.1",
    device="native",
    spec=SPEC,
    policy="dpp",
    deadline_ms=None,
    policy_overrides=None,
    **server,
):
    """The native device gets a long deadline by default, so that its tests ignore timing.

    Unlike a deployed box, it lets a label name any id, unless `unique_request_ids` is False.
    """
    server.setdefault("unique_request_ids", True)
    return BoxConfig(
        id="box-0000",
        data_dir=directory,
        host=host,
        port=0,
        coordinator_urls=("http://127.0.0.1:1",),
        credential_file=directory / "credential",
        device=DeviceSettings(kind=device),
        server=msgspec.convert(server, ServerSettings, dec_hook=lambda _, value: value),
        fleet=FleetSettings(
            fleet_id="test",
            model=spec,
            policy=policy,
            policy_overrides=policy_overrides or {},
            deadline_ms=deadline_ms or (150 if device == "metered" else 20_000),
        ),
    )


class ServerProcess:
    def __init__(self, config, listens_at_once=True):
        self.directory = config.data_dir
        self.model = load_model(config.fleet.model)
        self.shared_state = SharedState(self.model)
        self.hooks = AdjustableHooks()
        self.clients = []
        self.exit_status = None
        with create_listener(config) as listener:
            self.port = listener.getsockname()[1]
            if listens_at_once:  # so that a test need not wait for the server
                listener.listen()
            self.pid = fork_process(lambda: self._run_server(config, listener))

    def _run_server(self, config, listener):
        sys.stderr = (self.directory / "server.log").open("w")
        configure_logging(config.id)
        run_server(config, self.model, self.shared_state, self.hooks, listener)

    def read_log(self):
        return (self.directory / "server.log").read_text()

    def announce_model(self, version):
        """Announce weights that are a function of `version`."""
        path = self.directory / f"{version}.safetensors"
        if not path.exists():
            path.write_bytes(self.model.serialize(self.model.initialize_weights(version)))
        self.shared_state.announce_model(version, path)

    def serve_model(self, version):
        self.announce_model(version)
        wait_until(lambda: self.shared_state.get_serving_version() == version)

    def predict_probabilities(self, version, images, task_index=0):
        weights = self.model.initialize_weights(version)
        prediction = self.model.predict(weights, images, np.full(len(images), task_index))
        return prediction.probabilities[:, : self.model.class_counts[task_index]]

    def connect(self, tls_context=None):
        self.clients.append(Client(self.port, tls_context))
        return self.clients[-1]

    def send_request(self, request):
        with contextlib.closing(Client(self.port)) as client:
            return client.send_request(request)

    def request_token(self, images, path=INFER_PATH, request_id="frame"):
        """Have `images` answered, and return the answer's label token."""
        reply = self.send_request(encode_inference(images, path, id=request_id))
        assert reply.status == 200
        return reply.document["parameters"]["label_token"]

    def post_labels(self, *entries):
        """Return the reply's document."""
        return self.send_request(encode_request("/v1/labels", {"labels": entries})).document

    def stop(self):
        os.kill(self.pid, signal.SIGTERM)
        assert self.wait_for_exit() == 0

    def read_metrics(self):
        """Return each sample's value by its name and label values."""
        text = self.send_request(encode_request("/metrics")).body.decode()
        return parse_metrics(text, "mirabel_box_")

    @contextlib.contextmanager
    def pause(self, duration_s):
        """Keep the server stopped during the block and for `duration_s` after it."""
        os.kill(self.pid, signal.SIGSTOP)
        os.waitpid(self.pid, os.WUNTRACED)
        yield
        time.sleep(duration_s)
        os.kill(self.pid, signal.SIGCONT)

    def wait_for_exit(self):
        if self.exit_status is None:
            self.exit_status = os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])
        return self.exit_status

    def close(self):
        for client in self.clients:
            client.close()
        if self.exit_status is None:
            os.kill(self.pid, signal.SIGKILL)
            self.wait_for_exit()


@contextlib.contextmanager
def run_server_process(directory, version=1, **options):
    with contextlib.closing(ServerProcess(create_config(directory, **options))) as server:
        if version:
            server.serve_model(version)
        yield server
