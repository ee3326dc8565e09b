"""JPEG and PNG inputs of a real server."""

import base64
import io
import struct
import zlib

import numpy as np
import pytest
import tritonclient.http as triton
from PIL import Image

from mirabel.box.encoded_images import EncodedImages
from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.spec import ModelSpec
from tests.support.serving import INFER_PATH, SPEC, encode_request, run_server_process

SHAPE = (24, 32, 3)
COLOUR_SPEC = ModelSpec(SPEC.tasks, SPEC.factory, input_shape=SHAPE)


def encode_image(image_format, size=(320, 200), seed=0, **options):
    pixels = np.random.default_rng(seed).integers(0, 256, (5, 8, 3), np.uint8)
    file = io.BytesIO()
    Image.fromarray(pixels).resize(size).save(file, image_format, **options)
    return file.getvalue()


def encode_chunk(kind, data):
    return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))


def declare_png_size(width, height):
    return (
        PNG[:8] + encode_chunk(b"IHDR", struct.pack(">II", width, height) + PNG[24:29]) + PNG[33:]
    )


def encode_base64_request(files, shape=None, **fields):
    data = [base64.b64encode(file).decode() for file in files]
    if shape and len(shape) == 2:
        data = [[element] for element in data]
    tensor = {"name": "encoded_image", "datatype": "BYTES", "shape": shape or [len(files)]}
    return encode_request(INFER_PATH, {"inputs": [tensor | {"data": data}], **fields})


JPEG, PNG = encode_image("JPEG"), encode_image("PNG", seed=1)


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_server_process(tmp_path_factory.mktemp("box"), spec=COLOUR_SPEC) as server:
        yield server


@pytest.mark.parametrize("shape", [[3], [3, 1]])
def test_triton_client_gets_answers_and_labels_train_the_resized_frames(server, shape):
    files = [JPEG, PNG, encode_image("JPEG", (1280, 720), seed=2, progressive=True)]
    tensor = triton.InferInput("encoded_image", shape, "BYTES")
    tensor.set_data_from_numpy(np.array(files, object).reshape(shape))
    with triton.InferenceServerClient(f"127.0.0.1:{server.port}") as client:
        result = client.infer("doors", [tensor], request_id="frames")

    rows = np.stack([decode_image(file, SHAPE) for file in files])
    expected = server.predict_probabilities(1, rows, task_index=1)
    np.testing.assert_allclose(result.as_numpy("probabilities"), expected, atol=1e-5)
    labels = {"labels": [{"id": "frames", "label": [0, 1, 2]}]}
    assert server.send_request(encode_request("/v1/labels", labels)).document["accepted"] == 1
    np.testing.assert_array_equal(server.shared_state.read_examples().inputs, rows)


@pytest.mark.parametrize("shape", [[1], [1, 1]])
def test_json_carries_a_file_as_base64(server, shape):
    outputs = server.send_request(encode_base64_request([JPEG], shape)).document["outputs"]
    expected = server.predict_probabilities(1, decode_image(JPEG, SHAPE)[None])
    assert outputs[1]["data"] == pytest.approx(expected[0], abs=1e-5)


@pytest.mark.parametrize(
    ("file", "message"),
    [
        pytest.param(b"", "not a JPEG or PNG", id="empty"),
        pytest.param(encode_image("GIF"), "not a JPEG or PNG", id="gif"),
        pytest.param(JPEG[:-900], "truncated", id="truncated"),
        pytest.param(declare_png_size(8000, 5000), "the limit is 33554432", id="pixels"),
        pytest.param(JPEG[:2] + b"\xff\xfe\0\2" * 99_999 + JPEG[2:], "too many", id="markers"),
        pytest.param(PNG[:-12] + encode_chunk(b"abCd", b"") * 99_999, "too many", id="chunks"),
    ],
)
def test_invalid_file_names_the_cause(server, file, message):
    reply = server.send_request(encode_base64_request([JPEG, file]))
    assert reply.status == 400
    assert message in reply.document["error"]


@pytest.mark.parametrize("binary", [b"", b"\1\0", b"\xff\0\0\0x", b"\1\0\0\0xy", bytes(8)])
def test_length_prefixes_must_match_the_shape(server, binary):
    text = b'{"inputs":[{"name":"encoded_image","datatype":"BYTES","shape":[1],"parameters":%b}]}'
    text %= b'{"binary_data_size":%d}' % len(binary)
    header = f"Inference-Header-Content-Length: {len(text)}"
    reply = server.send_request(encode_request(INFER_PATH, text + binary, [header]))
    assert "does not hold the 1 BYTES elements" in reply.document["error"]


def test_file_whose_decoding_cannot_fit_in_the_deadline_is_refused_undecoded(server):
    request = encode_base64_request([declare_png_size(5000, 5000)], parameters={"timeout": 100_000})
    assert "refused: deadline" in server.send_request(request).document["error"]


TEXT_CHUNK = encode_chunk(b"zTXt", b"key\0\0" + zlib.compress(bytes(1_000_000)))


@pytest.mark.parametrize(
    "file",
    [
        pytest.param(PNG[:-12] + TEXT_CHUNK * 90 + PNG[-12:], id="text after the pixels"),
        pytest.param(encode_image("PNG", (1, 1_000_000)), id="one column"),
    ],
)
def test_small_file_that_would_make_its_batch_late_is_refused_undecoded(server, file):
    request = encode_base64_request([file], parameters={"timeout": 60_000})
    assert "refused: deadline" in server.send_request(request).document.get("error", "")


def test_time_to_parse_a_long_header_is_part_of_the_predicted_decoding():
    plain, commented = EncodedImages(SHAPE, 0.15), EncodedImages(SHAPE, 0.15)
    plain.add_file(JPEG + bytes(2800))
    commented.add_file(JPEG[:2] + (b"\xff\xfe\0\14" + bytes(10)) * 200 + JPEG[2:])
    assert commented.decode_s > 1.2 * plain.decode_s
