"""An unmodified tritonclient.http against a real server."""

import numpy as np
import pytest
import tritonclient.http as triton
from tritonclient.utils import InferenceServerException

from tests.support.serving import create_images, run_server_process


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_server_process(tmp_path_factory.mktemp("box"), version=7) as server:
        yield server


@pytest.fixture
def client(server):
    with triton.InferenceServerClient(f"127.0.0.1:{server.port}") as client:
        yield client


def create_inputs(images, is_binary=True):
    tensor = triton.InferInput("image", images.shape, "UINT8")
    return [tensor.set_data_from_numpy(images, binary_data=is_binary)]


@pytest.mark.parametrize("row_count", [1, 5, 256])
@pytest.mark.parametrize("is_input_binary", [False, True])
@pytest.mark.parametrize("binary_outputs", [None, (False, False), (True, False), (False, True)])
def test_inference_matches_the_model(server, client, row_count, is_input_binary, binary_outputs):
    images = create_images(row_count)
    outputs = binary_outputs and [
        triton.InferRequestedOutput(name, is_binary)
        for name, is_binary in zip(("probabilities", "label"), binary_outputs, strict=True)
    ]
    request_id = 'frame "é" 100%'

    result = client.infer(
        "doors", create_inputs(images, is_input_binary), outputs=outputs, request_id=request_id
    )

    expected = server.predict_probabilities(7, images, task_index=1)
    np.testing.assert_allclose(result.as_numpy("probabilities"), expected, atol=1e-5)
    np.testing.assert_array_equal(result.as_numpy("label"), expected.argmax(1), strict=True)
    response = result.get_response()
    assert (response["model_name"], response["model_version"]) == ("doors", "7")
    assert response["id"] == request_id


@pytest.mark.parametrize("algorithm", ["gzip", "deflate"])
def test_compressed_request(server, client, algorithm):
    images = create_images(3)
    result = client.infer(
        "crowding", create_inputs(images), request_compression_algorithm=algorithm
    )
    expected = server.predict_probabilities(7, images)
    np.testing.assert_allclose(result.as_numpy("probabilities"), expected, atol=1e-5)


def test_health_and_metadata(client):
    assert client.is_server_live()
    assert client.is_server_ready()
    assert client.is_model_ready("hazards")
    assert client.is_model_ready("hazards", "7")
    assert not client.is_model_ready("hazards", "6")
    assert not client.is_model_ready("unknown")
    assert "binary_tensor_data" in client.get_server_metadata()["extensions"]
    metadata = client.get_model_metadata("hazards")
    assert metadata["versions"] == ["7"]
    assert metadata["inputs"] == [{"name": "image", "datatype": "UINT8", "shape": [-1, 28, 28]}]
    assert metadata["outputs"] == [
        {"name": "label", "datatype": "INT64", "shape": [-1]},
        {"name": "probabilities", "datatype": "FP32", "shape": [-1, 3]},
    ]


def test_pinned_current_version_and_priority_are_accepted(client):
    result = client.infer("doors", create_inputs(create_images(1)), model_version="7", priority=1)
    assert result.get_response()["model_version"] == "7"


@pytest.mark.parametrize(
    ("model_name", "row_count", "options", "status", "message"),
    [
        ("doors", 1, {"model_version": "6"}, "404", "the newest is 7"),
        ("unknown", 1, {}, "404", "unknown model"),
        ("doors", 1, {"timeout": 1}, "503", "refused: deadline"),
        ("doors", 257, {}, "413", "batch_rows_max=256"),
        ("doors", 11_000, {}, "413", "body_bytes_max"),
    ],
)
def test_errors_reach_the_client(client, model_name, row_count, options, status, message):
    with pytest.raises(InferenceServerException, match=message) as error:
        client.infer(model_name, create_inputs(create_images(row_count)), **options)
    assert error.value.status() == status
