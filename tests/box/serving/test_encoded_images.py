"""JPEG and PNG inputs of a real server."""

import base64
import contextlib
import io
import struct
import zlib
from unittest.mock import Mock

import numpy as np
import pytest
import simplejpeg
import tritonclient.http as triton
from PIL import Image, PngImagePlugin

from mirabel.box import encoded_images
from mirabel.box.encoded_images import EncodedImages
from mirabel.common.errors import InputError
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


def encode_segment(marker, data):
    return struct.pack(">BBH", 0xFF, marker, len(data) + 2) + data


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
        result = client.infer("doors", [tensor], request_id=f"frames-{shape}")

    rows = np.stack([decode_image(file, SHAPE) for file in files])
    expected = server.predict_probabilities(1, rows, task_index=1)
    np.testing.assert_allclose(result.as_numpy("probabilities"), expected, atol=1e-5)
    labels = {"labels": [{"id": f"frames-{shape}", "label": [0, 1, 2]}]}
    assert server.send_request(encode_request("/v1/labels", labels)).document["accepted"] == 1
    np.testing.assert_array_equal(server.shared_state.read_examples().inputs, rows)


def test_server_keeps_the_colours_where_a_data_channel_is_zero(tmp_path):
    spec = ModelSpec(SPEC.tasks, SPEC.factory, input_shape=(8, 8, 4), fourth_channel="data")
    Image.new("RGBA", (16, 16), (200, 100, 50, 0)).save(file := io.BytesIO(), "PNG")
    with run_server_process(tmp_path, spec=spec) as server:
        reply = server.send_request(encode_base64_request([file.getvalue()]))
        expected = server.predict_probabilities(
            1, np.full((1, 8, 8, 4), (200, 100, 50, 0), np.uint8)
        )
        assert server.send_request(encode_base64_request([JPEG])).status == 400
    outputs = {item["name"]: item["data"] for item in reply.document["outputs"]}
    np.testing.assert_allclose(outputs["probabilities"], expected.ravel(), atol=1e-5)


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
        pytest.param(JPEG[:2] + encode_segment(0xDB, bytes(9100)) + JPEG[2:], "too many", id="DQT"),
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


ADOBE_JPEG = encode_image("JPEG", keep_rgb=True)
TEXT_CHUNK = encode_chunk(b"zTXt", b"key\0\0" + zlib.compress(bytes(1_000_000)))


def test_small_file_that_would_make_its_batch_late_is_refused_undecoded(server):
    file = encode_image("PNG", (1, 1_000_000))
    request = encode_base64_request([file], parameters={"timeout": 60_000})
    assert "refused: deadline" in server.send_request(request).document.get("error", "")


def decode_file(file, shape=SHAPE):
    images = EncodedImages(shape)
    images.add_file(file)
    return images.decode_rows()


@pytest.mark.parametrize(
    ("file", "expected"),
    [
        pytest.param(PNG[:-12] + TEXT_CHUNK * 90 + PNG[-12:] + bytes(99_999), PNG, id="text"),
        pytest.param(JPEG[:20] + encode_segment(0xED, bytes(9000)) + JPEG[20:], JPEG, id="APP13"),
        pytest.param(JPEG[:20] + encode_segment(0xE0, bytes(9000)) + JPEG[20:], JPEG, id="APP0"),
        pytest.param(JPEG[:20] + b"\0\xff\xff" + JPEG[20:], JPEG, id="padding"),
        pytest.param(ADOBE_JPEG, ADOBE_JPEG, id="colour transform"),
    ],
)
def test_decoder_gets_no_metadata(monkeypatch, file, expected):
    monkeypatch.setattr(encoded_images, "open_image", Mock(wraps=encoded_images.open_image))
    images = encoded_images.EncodedImages(SHAPE[:2])  # colour JPEG for colour skips Pillow's parser
    images.add_file(file)
    images.decode_rows()
    assert encoded_images.open_image.call_args.args[0] == expected
    monkeypatch.setattr(simplejpeg, "decode_jpeg", Mock(wraps=simplejpeg.decode_jpeg))
    decode_file(file)
    calls = simplejpeg.decode_jpeg.call_args_list or encoded_images.open_image.call_args_list
    assert calls[-1].args[0] == expected


@pytest.mark.filterwarnings("ignore:Corrupt EXIF")
@pytest.mark.parametrize("image_format", ["JPEG", "PNG"])
def test_orientation_is_that_of_the_same_file_in_a_dataset(image_format):
    for orientation, byte_order in zip(range(10), "<>" * 5, strict=True):
        exif, text = Image.Exif(), PngImagePlugin.PngInfo()
        exif.endian, exif[0x010F], exif[0x0112] = byte_order, "maker", orientation
        xmp = b'<x tiff:Orientation="%d"/>' % orientation
        text.add_itxt("XML:com.adobe.xmp", xmp)
        content = exif.tobytes()
        for options in ({"exif": content}, {"exif": content[:20]}, {"xmp": xmp, "pnginfo": text}):
            file = encode_image(image_format, (40, 30), **options)
            assert decode_file(file) == decode_image(file, SHAPE).tobytes()


@pytest.mark.parametrize("is_compressed", [False, True])
@pytest.mark.parametrize("method_name", ["add_text", "add_itxt"])
def test_orientation_in_the_text_of_a_png_is_applied(method_name, is_compressed):
    exif = Image.Exif()
    exif[0x0112] = 6
    content = exif.tobytes() + bytes(40_000)  # a thumbnail
    for keyword, value in (
        ("Raw profile type exif", f"\nexif\n{len(content):8}\n" + content.hex("\n", -36)),
        ("XML:com.adobe.xmp", '<x tiff:Orientation="6"/>'),
    ):
        getattr(text := PngImagePlugin.PngInfo(), method_name)(keyword, value, zip=is_compressed)
        file = encode_image("PNG", pnginfo=text)
        assert decode_file(file) == decode_image(file, SHAPE).tobytes() != decode_file(PNG)


def test_orientation_may_be_a_long_integer_in_the_first_of_two_exif_segments():
    exif = b"Exif\0\0MM\0*" + struct.pack(">IHHHIII", 8, 1, 0x0112, 4, 1, 6, 0)
    file = JPEG[:2] + encode_segment(0xE1, exif) + encode_segment(0xE1, b"Exif\0\0more") + JPEG[2:]
    assert decode_file(file) == decode_image(file, SHAPE).tobytes() != decode_file(JPEG)


@pytest.mark.parametrize(
    ("cheap_file", "costly_file"),
    [
        pytest.param(JPEG, JPEG.replace(b"\xff\xc0", b"\xff\xc2"), id="progressive"),
        pytest.param(JPEG + bytes(2), JPEG + b"\xff\xda", id="scans"),
        pytest.param(PNG + bytes(12), PNG[:-12] + encode_chunk(b"IDAT", b"") * 2, id="chunks"),
    ],
)
def test_predicted_decoding_depends_on_the_structure_of_a_file(cheap_file, costly_file):
    cheap, costly = EncodedImages(SHAPE), EncodedImages(SHAPE)
    cheap.add_file(cheap_file)
    costly.add_file(costly_file)
    assert len(costly_file) == len(cheap_file)
    assert costly.decode_s > cheap.decode_s


def test_pixel_count_is_checked_before_admission():
    with pytest.raises(InputError, match="8000x5000 pixels"):
        EncodedImages(SHAPE).add_file(declare_png_size(8000, 5000))


def test_orientation_in_xmp_is_found_after_a_segment_of_the_camera_vendor():
    file = encode_image("JPEG", xmp=b'<x tiff:Orientation="6"/>')
    file = file[:2] + encode_segment(0xE1, b"FLIR\0") + file[2:]
    assert decode_file(file) == decode_image(file, SHAPE).tobytes() != decode_file(JPEG)


@pytest.mark.parametrize(
    ("image_format", "mode", "options"),
    [
        ("JPEG", "CMYK", {}),
        ("JPEG", "L", {"progressive": True, "icc_profile": bytes(99_999)}),
        ("JPEG", "RGB", {"keep_rgb": True, "restart_marker_rows": 1}),
        ("MPO", "RGB", {"save_all": True, "append_images": [Image.new("RGB", (8, 8))]}),
        ("PNG", "P", {"transparency": 0}),
        ("PNG", "RGBA", {"save_all": True, "append_images": [Image.new("RGBA", (320, 200))]}),
    ],
)
def test_pixels_are_those_of_the_same_file_in_a_dataset(image_format, mode, options):
    file = io.BytesIO()
    Image.open(io.BytesIO(PNG)).convert(mode).save(file, image_format, **options)
    content, shape = file.getvalue(), (24, 32, 4)
    assert decode_file(content, shape) == decode_image(content, shape).tobytes()


@pytest.mark.parametrize("image_format", ["JPEG", "PNG"])
def test_damaged_header_raises_only_input_errors(image_format):
    file = encode_image(image_format, (8, 8))
    for offset in range(200):
        for damaged in (file[:offset], file[:offset] + b"\0" + file[offset + 1 :]):
            with contextlib.suppress(InputError):
                assert len(decode_file(damaged)) == np.prod(SHAPE)
