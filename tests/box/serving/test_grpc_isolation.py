"""One HTTP/2 stream's fault affects no other, and no client blocks a swap or fills the memory."""

import contextlib
import gzip
import socket
import time
from collections import defaultdict

import hpack
import psutil
import pytest
from h2 import events
from h2.connection import H2Connection
from h2.settings import SettingCodes
from hyperframe.frame import HeadersFrame, RstStreamFrame
from tritonclient.grpc import service_pb2

from mirabel.box.serving.grpc import streams
from mirabel.box.serving.grpc.translation import parse_message, translate_request
from mirabel.box.serving.http import HttpError
from tests.support.serving import create_images, run_server_process
from tests.support.waiting import wait_until

SERVICE = "/inference.GRPCInferenceService"


def encode_message(request_id="", row_count=1, is_compressed=False, model_name="doors"):
    images = create_images(row_count)
    tensor = {"name": "image", "datatype": "UINT8", "shape": images.shape}
    content = service_pb2.ModelInferRequest(
        model_name=model_name, id=request_id, inputs=[tensor], raw_input_contents=[images.tobytes()]
    ).SerializeToString()
    content = gzip.compress(content, 1) if is_compressed else content
    return bytes([is_compressed]) + len(content).to_bytes(4) + content


class StreamClient:
    def __init__(self, server, window_bytes=65_535):
        server.clients.append(self)
        self.socket = socket.create_connection(("127.0.0.1", server.port), timeout=10)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.session = H2Connection()
        self.session.initiate_connection()
        self.session.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: window_bytes})
        self.headers, self.content = defaultdict(dict), defaultdict(bytes)
        self._pong_count = 0
        self.synchronize()

    def open_stream(self, data=b"", path=f"{SERVICE}/ModelStreamInfer", headers=None):
        stream_id = self.session.get_next_available_stream_id()
        defaults = {":method": "POST", ":scheme": "http", ":authority": "box", ":path": path}
        defaults["content-type"] = "application/grpc"
        self.session.send_headers(stream_id, list((defaults | (headers or {})).items()))
        self.send_data(stream_id, data)
        return stream_id

    def send_data(self, stream_id, data):
        for start in range(0, len(data), 1 << 14):
            self.session.send_data(stream_id, data[start : start + (1 << 14)])
        self.socket.sendall(self.session.data_to_send())

    def read_until(self, condition):
        while not condition():
            self.socket.sendall(self.session.data_to_send())
            data = self.socket.recv(1 << 16)
            assert data
            for event in self.session.receive_data(data):
                assert not isinstance(event, events.ConnectionTerminated)
                self._pong_count += isinstance(event, events.PingAckReceived)
                if isinstance(event, events.ResponseReceived | events.TrailersReceived):
                    self.headers[event.stream_id].update(event.headers)
                elif isinstance(event, events.DataReceived):
                    self.content[event.stream_id] += event.data

    def synchronize(self):
        self.session.ping(bytes(8))
        previous_count = self._pong_count
        self.read_until(lambda: self._pong_count > previous_count)

    def read_headers(self, stream_id):
        self.read_until(lambda: self.headers[stream_id])
        return self.headers[stream_id]

    def read_response(self, stream_id):
        def get_end():
            return 5 + int.from_bytes(self.content[stream_id][1:5])

        self.read_until(lambda: len(self.content[stream_id]) >= get_end())
        content, end = self.content[stream_id], get_end()
        self.content[stream_id] = content[end:]
        return service_pb2.ModelStreamInferResponse.FromString(content[5:end])

    def is_answered(self, stream_id):
        self.send_data(stream_id, encode_message())
        return bool(self.read_response(stream_id).infer_response.outputs)

    def close(self):
        self.socket.close()


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    settings = {"header_bytes_max": 1 << 16, "body_bytes_max": 100_000, "transfer_timeout_s": 0.4}
    with run_server_process(tmp_path_factory.mktemp("box"), grpc=True, **settings) as server:
        yield server
        assert "Traceback" not in server.read_log()


@pytest.mark.parametrize(
    ("path", "headers", "expected_status"),
    [
        ("/v1/labels", {"content-type": "application/json"}, b"415"),
        ("/v2/health/ready", {":method": "GET", "content-type": ""}, b"415"),
        (f"{SERVICE}/ServerLive", {"content-type": "application/grpc-web"}, b"415"),
        (f"{SERVICE}/ServerLive", {":method": "GET"}, b"405"),
    ],
)
def test_request_that_is_not_grpc_gets_an_http_error(server, path, headers, expected_status):
    client = StreamClient(server)
    assert (
        client.read_headers(client.open_stream(b"{}", path, headers))[b":status"] == expected_status
    )
    assert client.is_answered(client.open_stream())


def test_unknown_encoding_is_unimplemented(server):
    client = StreamClient(server)
    stream_id = client.open_stream(
        b"\1\0\0\0\1a", f"{SERVICE}/ModelInfer", {"grpc-encoding": "zstd"}
    )
    headers = client.read_headers(stream_id)
    assert headers[b"grpc-status"] == b"12"
    assert headers[b"grpc-accept-encoding"] == b"identity,deflate,gzip"


def test_metadata_may_fill_header_bytes_max(server):
    client = StreamClient(server)
    assert client.is_answered(client.open_stream(headers={"x-token": "Z" * 20_000}))


@pytest.mark.parametrize("is_compressed", [False, True])
def test_oversized_message_gets_its_own_error_and_the_stream_continues(server, is_compressed):
    client = StreamClient(server)
    messages = encode_message("large", 200, is_compressed) + encode_message("next")
    stream_id = client.open_stream(messages)
    error, answer = client.read_response(stream_id), client.read_response(stream_id)
    assert error.infer_response.id == "large" and "body_bytes_max" in error.error_message
    assert answer.infer_response.id == "next" and not answer.error_message


def test_refusal_before_parsing_has_the_id_and_counts_for_the_task(tmp_path):
    with run_server_process(tmp_path, grpc=True, deadline_ms=200) as server:
        client = StreamClient(server)
        with server.pause(0.4):
            stream_id = client.open_stream(encode_message("frame", 60, is_compressed=True))
        response = client.read_response(stream_id)
        assert response.infer_response.id == "frame" and "refused" in response.error_message
        assert server.read_metrics()["offered_rows_total", "doors"] == 1


def test_stalled_call_times_out_alone(server):
    client = StreamClient(server)
    healthy, stalled = client.open_stream(), client.open_stream(encode_message()[:-1])
    assert client.read_headers(stalled)[b"grpc-status"] == b"4"
    assert client.is_answered(healthy)


def test_memory_limit_ends_only_the_incomplete_call(tmp_path):
    with run_server_process(tmp_path, grpc=True, buffered_bytes_max=50_000) as server:
        client = StreamClient(server)
        healthy, large = client.open_stream(), client.open_stream(encode_message("", 100)[:-1])
        assert b"refused: memory" in client.read_headers(large)[b"grpc-message"]
        assert client.is_answered(healthy)


def test_header_block_without_its_continuation_times_out(server):
    client = StreamClient(server)
    client.socket.sendall(bytes.fromhex("000001 01 00 00000001 82"))
    assert client.socket.recv(1 << 16)[3] == 7  # GOAWAY


def test_idle_streams_of_all_connections_give_way_to_new_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(streams, "STREAM_COUNT_MAX", 4, raising=False)
    with run_server_process(tmp_path, grpc=True) as server:
        camera, leaking = StreamClient(server), StreamClient(server)
        active, leaked = camera.open_stream(), []
        for _ in range(6):
            leaked.append(leaking.open_stream())
            leaking.synchronize()
            assert camera.is_answered(active)
        statuses = [leaking.headers[stream_id].get(b"grpc-status") for stream_id in leaked]
        assert statuses == [b"14"] * 3 + [None] * 3
        assert leaking.is_answered(leaked[-1])


def test_connection_keeps_no_memory_of_its_former_streams(server):
    def reset_streams():
        client, encoder = StreamClient(server), hpack.Encoder()
        frames = [
            HeadersFrame(i, encoder.encode(headers), flags=["END_HEADERS"]) for i in stream_ids
        ]
        frames += map(RstStreamFrame, stream_ids)
        client.socket.sendall(b"".join(frame.serialize() for frame in frames))
        client.synchronize()
        return psutil.Process(server.pid).memory_info().rss

    headers = {":method": "POST", ":path": f"{SERVICE}/ModelStreamInfer"}
    stream_ids = range(1, 6000, 2)
    sizes = [reset_streams() for _ in range(12)]
    assert sizes[-1] - sizes[1] < 1 << 20


def test_unread_errors_do_not_delay_a_swap(tmp_path):
    with run_server_process(tmp_path, grpc=True, transfer_timeout_s=600) as server:
        client = StreamClient(server, window_bytes=0)
        client.read_headers(client.open_stream(encode_message(model_name="unknown")))
        server.announce_model(2)
        wait_until(lambda: server.shared_state.get_serving_version() == 2)


@pytest.mark.cluster
def test_succession_of_unread_streams_delays_a_swap_only_once(tmp_path):
    """Each stream's window has room for its answer, until an error that is sent first fills it."""
    with run_server_process(tmp_path, grpc=True, transfer_timeout_s=1) as server:
        messages = encode_message() + encode_message("x" * 9000, model_name="unknown")

        def has_swapped():
            StreamClient(server, window_bytes=8000).open_stream(messages)
            time.sleep(0.2)
            return server.shared_state.get_serving_version() == 2

        has_swapped()
        server.announce_model(2)
        assert any(has_swapped() for _ in range(50))


def test_metadata_over_header_bytes_max_ends_only_its_call(tmp_path):
    with run_server_process(tmp_path, grpc=True, header_bytes_max=8192) as server:
        client = StreamClient(server)
        stream_id = client.open_stream()
        client.open_stream(headers={"x-token": "a" * 9000})
        assert client.is_answered(stream_id)


def test_answer_that_flow_control_holds_gets_a_status_when_the_box_drains(tmp_path):
    with run_server_process(tmp_path, grpc=True) as server:
        client = StreamClient(server, window_bytes=0)
        stream_id = client.open_stream(encode_message())
        client.read_headers(stream_id)
        server.stop()
        received = []
        with contextlib.suppress(ConnectionResetError):
            while data := client.socket.recv(1 << 16):
                received += client.session.receive_data(data)
        assert any(isinstance(x, events.TrailersReceived | events.StreamReset) for x in received)


def test_long_grpc_string_is_refused_before_it_is_translated():
    def translate_message(content):
        request = yield from parse_message("ModelInfer", content)
        return (yield from translate_request("ModelInfer", request))

    parameters = {"note": {"string_param": "\1" * 1_000_000}}
    message = service_pb2.ModelInferRequest(inputs=[{"name": "image"}], parameters=parameters)
    is_refused = False
    try:
        list(translate_message(message.SerializeToString()))
    except HttpError:
        is_refused = True
    assert is_refused


def test_memory_limit_spares_a_connection_whose_time_slice_has_ended(tmp_path, monkeypatch):
    monkeypatch.setattr("mirabel.box.serving.grpc.connection._TIME_SLICE_S", 0.0)
    with run_server_process(tmp_path, grpc=True, buffered_bytes_max=50_000) as server:
        client = StreamClient(server)
        healthy = client.open_stream()
        with server.pause(0):
            large = client.open_stream(encode_message("", 100)[:-1])
        assert b"refused: memory" in client.read_headers(large)[b"grpc-message"]
        assert client.is_answered(healthy)
