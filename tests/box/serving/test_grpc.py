"""An unmodified tritonclient.grpc against a real server, beside tritonclient.http."""

import contextlib
import io
import queue
import socket
import subprocess
import sys
import time

import grpc
import numpy as np
import psutil
import pytest
import tritonclient.grpc as triton
import tritonclient.http as triton_http
from h2 import events
from h2.connection import H2Connection
from h2.settings import SettingCodes
from PIL import Image
from tritonclient.grpc import service_pb2, service_pb2_grpc
from tritonclient.utils import InferenceServerException

from tests.support.box_tls import create_tls_settings
from tests.support.serving import create_images, encode_request, run_server_process
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_server_process(tmp_path_factory.mktemp("box"), version=7, grpc=True) as server:
        yield server
        assert "Traceback" not in server.read_log()


@pytest.fixture
def client(server):
    with connect(server) as client:
        yield client


@pytest.fixture
def http_client(server):
    with connect(server, triton_http) as client:
        yield client


def connect(server, module=triton, **options):
    return module.InferenceServerClient(f"127.0.0.1:{server.port}", **options)


def create_inputs(rows, module=triton, name="image", datatype="UINT8"):
    return [module.InferInput(name, rows.shape, datatype).set_data_from_numpy(rows)]


def create_message(images, **fields):
    tensor = {"name": "image", "datatype": "UINT8", "shape": images.shape}
    defaults = {"inputs": [tensor], "raw_input_contents": [images.tobytes()]}
    return service_pb2.ModelInferRequest(model_name="doors", **defaults | fields)


def get_error(function, *arguments, **options):
    with pytest.raises(InferenceServerException) as error:
        function(*arguments, **options)
    return error.value.status().removeprefix("StatusCode."), error.value.message()


@pytest.mark.parametrize("compression", [None, "gzip", "deflate"])
@pytest.mark.parametrize(("model_name", "row_count"), [("doors", 1), ("_all", 256)])
def test_answer_equals_that_over_http(client, http_client, model_name, row_count, compression):
    images = create_images(row_count) // 64
    expected = http_client.infer(model_name, create_inputs(images, triton_http))
    for request_id in ('frame "é" 100%', "frame-1", "frame-2"):
        options = {"request_id": request_id, "compression_algorithm": compression}
        result = client.infer(model_name, create_inputs(images), **options)
        response = result.get_response()
        assert (response.model_name, response.model_version) == (model_name, "7")
        assert response.id == request_id
        assert response.parameters["model_variant"].WhichOneof("parameter_choice") == "int64_param"
        names = [output["name"] for output in expected.get_response()["outputs"]]
        assert [output.name for output in response.outputs] == names
        for name in names:
            np.testing.assert_array_equal(
                result.as_numpy(name), expected.as_numpy(name), strict=True
            )


def test_label_token_names_the_frame(server, client):
    inputs, outputs = create_inputs(create_images(1)), [triton.InferRequestedOutput("label")]
    assert "label_token" not in client.infer("doors", inputs).get_response().parameters
    response = client.infer("doors", inputs, outputs=outputs, request_id="a").get_response()
    assert [output.name for output in response.outputs] == ["label"]
    token = response.parameters["label_token"].string_param
    assert server.post_labels({"token": token, "label": 1})["accepted"] == 1


def test_typed_contents_and_encoded_images(server):
    images, file = create_images(20), io.BytesIO()
    Image.fromarray(images[0]).save(file, "PNG")
    expected = server.predict_probabilities(7, images, task_index=1)
    numbers = {"name": "image", "datatype": "UINT8", "shape": images.shape}
    numbers["contents"] = {"uint_contents": images.ravel().tolist()}
    files = {"name": "encoded_image", "datatype": "BYTES", "shape": [1]}
    files["contents"] = {"bytes_contents": [file.getvalue()]}
    with grpc.insecure_channel(f"127.0.0.1:{server.port}") as channel:
        infer = service_pb2_grpc.GRPCInferenceServiceStub(channel).ModelInfer
        for tensor in (numbers, files):
            response = infer(create_message(images, inputs=[tensor], raw_input_contents=[]))
            actual = triton.InferResult(response).as_numpy("probabilities")
            np.testing.assert_allclose(actual, expected[: tensor["shape"][0]], atol=1e-5)
        for message in (
            create_message(images, inputs=[numbers]),
            create_message(images, inputs=[]),
        ):
            assert infer.future(message).code() == grpc.StatusCode.INVALID_ARGUMENT
        unparsed = channel.unary_unary("/inference.GRPCInferenceService/ModelInfer")
        assert "not a valid ModelInferRequest" in unparsed.future(b"\xff\xff").details()


@pytest.mark.parametrize(
    ("model_name", "shape", "options", "expected_status"),
    [
        ("dóor", (1, 28, 28), {}, "NOT_FOUND"),
        ("doors", (1, 28, 28), {"model_version": "6"}, "NOT_FOUND"),
        ("doors", (1, 28, 27), {}, "INVALID_ARGUMENT"),
        ("doors", (1, 28, 28), {"parameters": {"camera": "a\nb"}}, "INVALID_ARGUMENT"),
        ("doors", (1, 28, 28), {"timeout": 1}, "UNAVAILABLE"),
        ("doors", (257, 28, 28), {}, "RESOURCE_EXHAUSTED"),
        ("doors", (11_000, 28, 28), {}, "RESOURCE_EXHAUSTED"),
    ],
)
def test_error_equals_that_over_http(
    client, http_client, model_name, shape, options, expected_status
):
    rows = np.zeros(shape, np.uint8)
    _, message = get_error(
        http_client.infer, model_name, create_inputs(rows, triton_http), **options
    )
    error = get_error(client.infer, model_name, create_inputs(rows), **options)
    assert error == (expected_status, message)
    assert client.is_server_live()


def test_camera_and_priority_parameters(server, client):
    inputs = create_inputs(create_images(1))
    client.infer("doors", inputs, priority=1, parameters={"camera": "rear"})
    assert "rear" in [camera.name for camera in server.shared_state.cameras.list_cameras()]
    with grpc.insecure_channel(f"127.0.0.1:{server.port}") as channel:
        message = create_message(create_images(1), parameters={"priority": {"int64_param": -1}})
        future = service_pb2_grpc.GRPCInferenceServiceStub(channel).ModelInfer.future(message)
        assert "parameters.priority" in future.details()


def test_health_and_metadata(client, http_client):
    assert client.is_server_live() and client.is_server_ready() and client.is_model_ready("doors")
    assert not client.is_model_ready("doors", "6") and not client.is_model_ready("doors/config")
    assert client.get_server_metadata(as_json=True) == http_client.get_server_metadata()
    metadata, config = client.get_model_metadata("doors"), client.get_model_config("doors").config
    assert (metadata.versions, metadata.inputs[0].shape) == (["7"], [-1, 28, 28])
    assert [(item.data_type, item.dims) for item in config.output] == [(9, []), (11, [4])]
    assert (config.max_batch_size, config.input[1].name) == (256, "encoded_image")
    names = ("crowding", "doors", "hazards", "_all")
    expected = [{"name": name, "version": "7", "state": "READY"} for name in names]
    assert client.get_model_repository_index(as_json=True)["models"] == expected
    assert http_client.get_model_repository_index() == expected
    assert get_error(client.get_trace_settings)[0] == "UNIMPLEMENTED"


def test_statistics_count_answered_and_failed_rows(tmp_path):
    with (
        run_server_process(tmp_path, version=None, grpc=True) as server,
        connect(server) as client,
        connect(server, triton_http) as http_client,
    ):
        assert client.is_server_live() and not client.is_server_ready()
        assert client.get_model_repository_index().models[0].reason == "no_model"
        assert get_error(client.infer, "doors", create_inputs(create_images(2)))[0] == "UNAVAILABLE"
        server.serve_model(1)
        client.infer("doors", create_inputs(create_images(5)))
        client.infer("_all", create_inputs(create_images(1)))
        file = io.BytesIO()
        Image.fromarray(create_images(1)[0]).save(file, "JPEG")
        truncated = np.array([file.getvalue()[:-200]], object)  # admitted, and then fails
        get_error(client.infer, "doors", create_inputs(truncated, triton, "encoded_image", "BYTES"))

        (doors,) = client.get_inference_statistics("doors", "1").model_stats
        assert (doors.inference_count, doors.inference_stats.fail.count) == (6, 3)
        assert doors.inference_stats.success.ns > 0
        expected = {"crowding": 1, "doors": 6, "hazards": 1, "_all": 8}
        statistics = client.get_inference_statistics().model_stats
        assert {item.name: item.inference_count for item in statistics} == expected
        statistics = http_client.get_inference_statistics()["model_stats"]
        assert {item["name"]: item["inference_count"] for item in statistics} == expected
        assert get_error(http_client.get_inference_statistics, "door")[0] == "404"


def test_stream_continues_after_an_error(server, client):
    results, images = queue.Queue(), create_images(30)
    client.start_stream(lambda result, error: results.put(error or result))
    client.async_stream_infer("door", create_inputs(images))
    for index in range(30):
        inputs = create_inputs(images[index : index + 1])
        client.async_stream_infer("doors", inputs, request_id=str(index))
    assert "unknown model 'door'" in results.get(timeout=30).message()
    expected = server.predict_probabilities(7, images, task_index=1)
    for result in [results.get(timeout=30) for _ in range(30)]:
        index = int(result.get_response().id)
        np.testing.assert_allclose(result.as_numpy("probabilities")[0], expected[index], atol=1e-5)
    client.stop_stream()
    assert results.empty()


def test_tls_port_answers_both_protocols(tmp_path):
    settings, context = create_tls_settings(tmp_path)
    context.set_alpn_protocols(["h2", "http/1.1"])
    with run_server_process(tmp_path, grpc=True, **settings) as server:
        with connect(server, ssl=True, root_certificates=str(tmp_path / "ca.pem")) as client:
            assert (
                len(client.infer("doors", create_inputs(create_images(99))).as_numpy("label")) == 99
            )
        with connect(server) as client:
            assert get_error(client.is_server_live)[0] == "UNAVAILABLE"
        http = server.connect(context)
        assert http.socket.selected_alpn_protocol() == "http/1.1"
        assert http.send_request(encode_request("/v2")).status == 200


@pytest.mark.cluster
def test_deadline_runs_from_arrival_in_the_kernel(tmp_path):
    with run_server_process(tmp_path, device="metered", grpc=True) as server:
        results, inputs = queue.Queue(), create_inputs(create_images(1))
        with connect(server) as client:
            client.infer("doors", inputs)
            with server.pause(0.4):
                for _ in range(10):
                    client.async_infer("doors", inputs, lambda result, error: results.put(error))
            for _ in range(10):
                assert "refused: " in str(results.get(timeout=10))
        assert server.read_metrics()["late_requests_total", "refusal"] == 10


class FrameClient:
    """A client that controls its HTTP/2 frames and its flow-control window."""

    def __init__(self, port, window_bytes=65_535):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=30)
        self.session = H2Connection()
        self.session.initiate_connection()
        self.session.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: window_bytes})

    def send_call(self, omitted_bytes=0, method="ModelInfer"):
        stream_id = self.session.get_next_available_stream_id()
        path = f"/inference.GRPCInferenceService/{method}"
        headers = {":method": "POST", ":scheme": "http", ":authority": "box", ":path": path}
        self.session.send_headers(stream_id, list(headers.items()))
        message = create_message(create_images(1)).SerializeToString()
        data = b"\0" + len(message).to_bytes(4) + message[: len(message) - omitted_bytes]
        is_complete = method == "ModelInfer" and not omitted_bytes
        self.session.send_data(stream_id, data, end_stream=is_complete)
        return stream_id

    def read_event(self, event_type):
        while True:
            self.socket.sendall(self.session.data_to_send())
            data = self.socket.recv(1 << 16)
            assert data
            for event in self.session.receive_data(data):
                if isinstance(event, event_type):
                    return event

    def close(self):
        self.socket.close()


def test_response_held_by_flow_control_delays_a_swap(tmp_path):
    with (
        run_server_process(tmp_path, grpc=True) as server,
        contextlib.closing(FrameClient(server.port, window_bytes=0)) as client,
    ):
        stream_id = client.send_call()
        client.read_event(events.ResponseReceived)
        server.announce_model(2)
        time.sleep(1.0)
        assert server.shared_state.get_serving_version() == 1
        client.session.increment_flow_control_window(4096, stream_id)
        data = client.read_event(events.DataReceived).data
        assert service_pb2.ModelInferResponse.FromString(data[5:]).model_version == "1"
        wait_until(lambda: server.shared_state.get_serving_version() == 2)


def test_unread_response_and_incomplete_request_time_out(tmp_path):
    with (
        run_server_process(tmp_path, grpc=True, transfer_timeout_s=0.3) as server,
        contextlib.closing(FrameClient(server.port, window_bytes=0)) as client,
    ):
        client.send_call()
        client.read_event(events.StreamReset)
        server.serve_model(2)
        client.send_call(omitted_bytes=1)
        assert (b"grpc-status", b"4") in client.read_event(events.ResponseReceived).headers


def test_unread_responses_of_one_stream_are_limited(tmp_path):
    settings = {"buffered_bytes_max": 1 << 16, "transfer_timeout_s": 600}
    with (
        run_server_process(tmp_path, grpc=True, **settings) as server,
        contextlib.closing(FrameClient(server.port, window_bytes=0)) as client,
    ):
        stream_id = client.send_call(method="ModelStreamInfer")
        client.read_event(events.ResponseReceived)
        message = create_message(create_images(1), id="x" * 8000).SerializeToString()
        for _ in range(30):  # each error quotes the id
            client.session.send_data(stream_id, b"\0" + len(message).to_bytes(4) + message)
            client.session.ping(bytes(8))
            client.read_event(events.PingAckReceived)
            if not client.session.open_outbound_streams:
                break
        assert not client.session.open_outbound_streams


@pytest.mark.parametrize("prefix", [b"", b"\x32\x80\x80\x80\x02"], ids=["flat", "nested"])
def test_message_with_millions_of_entries_is_refused_before_it_is_parsed(server, prefix):
    """The entries are outputs, or the parameters of one output."""
    message = prefix + (b"\x12\0" if prefix else b"\x32\0") * (1 << 21) + b"\xff"
    with grpc.insecure_channel(f"127.0.0.1:{server.port}") as channel:
        future = channel.unary_unary("/inference.GRPCInferenceService/ModelInfer").future(message)
        assert future.code() == grpc.StatusCode.RESOURCE_EXHAUSTED


def test_versions_never_decrease_on_a_stream_that_a_drain_ends(tmp_path):
    with run_server_process(tmp_path, grpc=True) as server, connect(server) as client:
        results, inputs = queue.Queue(), create_inputs(create_images(1))
        client.start_stream(lambda result, error: results.put(error or result.get_response()))
        versions = []

        def send_requests():
            for _ in range(32):
                client.async_stream_infer("doors", inputs)
            versions.extend(int(results.get(timeout=30).model_version) for _ in range(32))
            return versions[-1] == version

        for version in range(2, 6):
            server.announce_model(version)
            wait_until(send_requests)
        assert versions == sorted(versions) and versions[-1] == 5
        server.stop()
        assert "refused: draining" in results.get(timeout=30).message()
        assert "Traceback" not in server.read_log()


def test_closed_connections_and_cancelled_calls_leave_no_memory(server):
    def cancel_calls(connection_count):
        for _ in range(connection_count):
            with contextlib.closing(FrameClient(server.port)) as client:
                client.session.reset_stream(client.send_call())
                client.send_call(omitted_bytes=1)
                client.send_call()
                client.read_event(events.StreamEnded)
        return psutil.Process(server.pid).memory_info().rss

    initial_bytes = cancel_calls(50)
    assert cancel_calls(500) - initial_bytes < 1 << 20


def test_server_without_the_setting_imports_nothing_for_grpc():
    code = "import sys, mirabel.box.supervisor; print(*sys.modules)"
    names = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "mirabel.box.serving.server" in names
    assert not {"hpack", "google.protobuf", "mirabel.box.serving.grpc"} & set(names)
