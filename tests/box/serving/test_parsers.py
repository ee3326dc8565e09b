"""The HTTP framing and the inference decoder, without sockets."""

import contextlib
import gc
import gzip
import itertools
import json

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from mirabel.box.serving.http import HeadCache, HttpError, RequestReader, decompress_body
from mirabel.box.serving.protocol import RequestDecoder, RequestKind, parse_request
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec
from tests.support.serving import SPEC, create_images, create_json_body, encode_request

FUZZ = settings(max_examples=250, deadline=None)

bodies = st.lists(st.sampled_from([b"\r\n", b"\r", b"\n", b"0", b"x"]), max_size=12).map(b"".join)
json_values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(max_size=4),
    lambda values: st.lists(values, max_size=4) | st.dictionaries(st.text(max_size=4), values),
    max_leaves=8,
)


def create_decoder(datatype="UINT8"):
    spec = ModelSpec(SPEC.tasks, SPEC.factory, input_shape=(2, 2), input_datatype=datatype)
    return RequestDecoder(load_model(spec), "crowding", row_count_max=4)


def run_steps(steps):
    try:
        while True:
            next(steps)
    except StopIteration as stop:
        return stop.value


def decode_rows(decoder, text, binary=b""):
    request = run_steps(parse_request(memoryview(text)))
    return decoder.get_layout(request), run_steps(decoder.decode_inputs(request, binary))


def create_body(tensor=None, **fields):
    return create_json_body(np.arange(4).reshape(1, 2, 2), tensor, **fields)


def encode_chunked(body, trailer=b""):
    chunks = [body[start : start + 5] for start in range(0, len(body), 5)]
    head = encode_request("/", headers=["Transfer-Encoding: chunked"], method="POST")
    return head + b"".join(b"%x\r\n%b\r\n" % (len(c), c) for c in chunks) + b"0\r\n%b\r\n" % trailer


def route_head(head):
    head.body_bytes_max = 300
    return head


def read_bodies(stream, piece_bytes):
    reader = RequestReader(HeadCache(route_head, 200))
    requests = []
    for start in range(0, len(stream), piece_bytes):
        piece = stream[start : start + piece_bytes]
        reader.buffer += piece
        while (request := reader.read_request()) or reader.has_unparsed_chunks:
            requests += [request[1:]] if request else []
    return [run_steps(decompress_body(*request)) for request in requests], reader.is_incomplete


@FUZZ
@given(st.lists(st.tuples(bodies, st.integers(0, 4)), min_size=1, max_size=5), st.integers(1, 200))
def test_any_split_of_a_pipeline_gives_the_same_requests(requests, piece_bytes):
    encoders = [
        lambda body: encode_request("/", body),
        lambda body: b"\r\n" + encode_request("/", body),
        lambda body: encode_request("/", gzip.compress(body), ["Content-Encoding: gzip"]),
        encode_chunked,
        lambda body: encode_chunked(body, b"Trailer: 1\r\n"),
    ]
    stream = b"".join(encoders[kind](body) for body, kind in requests)
    assert read_bodies(stream, piece_bytes) == ([body for body, _ in requests], False)


def test_parsing_leaves_no_reference_cycle():
    """The server never runs a full collection, so a cycle that lives long enough would leak."""
    while gc.collect():  # the class of an earlier test's mock outlives one collection
        pass
    read_bodies(encode_chunked(b"complete") + encode_chunked(b"incomplete")[:-3], 1000)
    assert gc.collect() == 0


@FUZZ
@given(st.lists(st.tuples(st.integers(0, 150), st.binary(max_size=3))), st.integers(1, 200))
def test_corrupt_http_raises_only_http_errors(edits, piece_bytes):
    stream = bytearray(encode_request("/a%20b?c", b"body") + encode_chunked(b"chunked body"))
    for offset, replacement in edits:
        stream[offset : offset + 1] = replacement
    with contextlib.suppress(HttpError):
        results, _ = read_bodies(bytes(stream), piece_bytes)
        assert sum(map(len, results)) < len(stream)


@pytest.mark.parametrize(
    ("stream", "status"),
    [
        (encode_request("/", b"x", ["Content-Length: 2"]), 400),
        (encode_request("/", b"x", ["Transfer-Encoding: chunked"]), 400),
        (encode_request("/", headers=["Content-Length: -1"]), 400),
        (encode_request("/", headers=["Transfer-Encoding: gzip, chunked"]), 501),
        (encode_request("/", b"x", ["Content-Encoding: br"]), 415),
        (encode_request("/", b"x", ["Content-Encoding: gzip"]), 400),
        (encode_request("/", headers=["Content-Length: 301"]), 413),
        (encode_chunked(bytes(301)), 413),
        (encode_request("/", gzip.compress(bytes(301), mtime=0), ["Content-Encoding: gzip"]), 413),
        (encode_request("/", gzip.compress(b"x", mtime=0)[:-1], ["Content-Encoding: gzip"]), 400),
        (encode_request("/", headers=["Cookie: " + "x" * 200])[:-4], 431),
        (b"\x16\x03\x01\x02\x00\x01", 400),
        (b"GET / HTTP/1.1\nHost: box\n\n", 400),
    ],
)
def test_invalid_framing(stream, status):
    with pytest.raises(HttpError) as error:
        read_bodies(stream, 1000)
    assert error.value.status == status


def create_template(decoder, request_id, datatype="UINT8"):
    """Return the template of a request with the JSON `request_id`, its JSON and its rows."""
    rows = bytes(decoder.model.spec.input_bytes)
    tensor = {"data": None, "datatype": datatype, "parameters": {"binary_data_size": len(rows)}}
    text = json.dumps(create_body(tensor, id="ID", parameters={"timeout": 50_000})).encode()
    text = text.replace(b'"ID"', request_id)
    request = run_steps(parse_request(memoryview(text)))
    kind = RequestKind(decoder.get_layout(request), request.timeout_s, request.camera_name)
    return decoder.create_template(kind, request, text, len(text + rows)), text, rows


@pytest.mark.parametrize("request_id", [b'"abc"', b'""', b"null"])
def test_template_matches_only_what_the_parser_reads_alike(request_id):
    decoder = create_decoder()
    template, text, rows = create_template(decoder, request_id)
    assert template.match_body(text + rows)
    assert not template.match_body(text + rows + b"0")
    for offset, byte in itertools.product(range(len(text)), b'"\\,1x \n\xff'):
        edited = text[:offset] + bytes([byte]) + text[offset + 1 :]
        if match := template.match_body(edited + rows):
            request = run_steps(parse_request(memoryview(edited)))
            layout, inputs = decode_rows(decoder, edited, rows)
            assert match == (request.id or "", inputs)
            assert template.kind == RequestKind(layout, request.timeout_s, request.camera_name)


@pytest.mark.parametrize(
    "request_id", [b'"timeout"', rb'"\u0069mage"', b'"a"'.ljust(40_000)], ids=len
)
def test_ambiguous_id_or_long_json_gives_no_template(request_id):
    assert create_template(create_decoder(), request_id)[0] is None


def test_template_leaves_rows_that_are_not_finite_to_the_parser():
    decoder = create_decoder("FP32")
    template, text, _ = create_template(decoder, b'"a"', "FP32")
    rows = np.full(4, np.nan, np.float32).tobytes()
    assert template.match_body(text + rows) is None
    with pytest.raises(HttpError, match="not a finite FP32"):
        decode_rows(decoder, text, rows)


@pytest.mark.parametrize("datatype", ["UINT8", "FP32"])
@pytest.mark.parametrize(
    "data", [[0, 1, 2, 3], [[[0, 1], [2, 3]]], [[0, 1, 2, 3]], [0.0, 1.0, 2.0, 3.0]]
)
def test_flat_and_nested_data_are_equal(datatype, data):
    body = create_body({"data": data, "datatype": datatype}, id=None, parameters={"camera": "rear"})
    inputs = decode_rows(create_decoder(datatype), json.dumps(body).encode())[1]
    assert inputs == np.arange(4, dtype=np.uint8 if datatype == "UINT8" else np.float32).tobytes()


def test_another_array_named_data_is_not_taken_for_the_input():
    body = {"parameters": {"data": [9, 9, 9, 9]}} | create_body()
    assert decode_rows(create_decoder(), json.dumps(body).encode())[1] == bytes(range(4))


@pytest.mark.parametrize("indent", [None, 4])
@pytest.mark.parametrize("shape", [(-1,), (40, -1), (40, 28, 28)])
def test_data_that_takes_several_steps_is_converted_whole(shape, indent):
    decoder, images = RequestDecoder(load_model(SPEC), "doors", 64), create_images(40)
    body = create_json_body(images, {"data": images.reshape(shape).tolist()})
    assert decode_rows(decoder, json.dumps(body, indent=indent).encode())[1] == images.tobytes()


@pytest.mark.parametrize(
    ("body", "message"),
    [
        (create_body({"name": "other"}), "input name is 'other', expected 'image'"),
        (create_body({"datatype": "FP64"}), "expected 'UINT8'"),
        (create_body({"shape": [2, 2]}), r"expected \[-1, 2, 2\]"),
        (create_body({"shape": [0, 2, 2], "data": []}), "at least one row"),
        (create_body({"shape": [-1, 2, 2]}), "shape"),
        (create_body({"data": [1, 2, 3]}), "holds 3 elements"),
        (create_body({"data": [1, 2, 3, 256]}), "0 to 255"),
        (create_body({"data": [1, 2, 3, 0.5]}), "0 to 255"),
        (create_body({"data": [1, 2, 3, "4"]}), "only numbers"),
        (create_body({"data": [[1, 2, 3], [4]]}), "nested unevenly"),
        (create_body({"data": [[1], [2], [3], [4]]}), "not as shape"),
        (create_body({"data": [1, [2, 3], 4]}), "evenly nested"),
        (create_body({"data": "1234"}), "must be an array"),
        (create_body({"data": [1] * 5}), "more than 4 elements"),
        (create_body({"data": None}), "either data or"),
        (create_body({"data": None, "parameters": {"binary_data_size": 4}}), "0 bytes follow"),
        (create_body(outputs=[{"name": "logits"}]), "unknown output 'logits'"),
        (create_body(outputs=[{"name": "label"}] * 2), "requested twice"),
        (create_body(parameters={"timeout": -1}), "timeout"),
        (create_body(id="x" * 1025), "id"),
        ({"inputs": []}, "inputs"),
    ],
)
def test_invalid_request_names_the_cause(body, message):
    with pytest.raises(HttpError, match=message) as error:
        decode_rows(create_decoder(), json.dumps(body).encode())
    assert error.value.status == 400


def test_non_finite_input_and_deep_nesting_are_refused():
    body = create_body({"datatype": "FP32", "data": [0, 0, 0, 1e39]})
    with pytest.raises(HttpError, match="finite"):
        decode_rows(create_decoder("FP32"), json.dumps(body).encode())
    with pytest.raises(HttpError):
        decode_rows(create_decoder(), b'{"inputs":[{"data":' + b"[" * 100_000)


@FUZZ
@given(
    st.sampled_from(["UINT8", "FP32"]),
    st.dictionaries(
        st.sampled_from(["name", "shape", "parameters", "data"]), json_values, max_size=1
    ),
    st.dictionaries(st.sampled_from(["id", "parameters", "outputs"]), json_values, max_size=1),
    st.binary(max_size=4),
)
def test_decoder_returns_whole_rows_or_an_http_error(datatype, tensor, fields, tail):
    text = json.dumps(create_body({"datatype": datatype} | tensor, **fields)).encode()
    with contextlib.suppress(HttpError):
        layout, inputs = decode_rows(create_decoder(datatype), text, tail)
        assert len(inputs) == layout.row_count * (4 if datatype == "UINT8" else 16)
