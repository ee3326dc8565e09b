"""Unusual but valid ways of sending a request."""

import gzip
import json
import socket
from unittest.mock import Mock

import pytest

from mirabel.box.serving.http import HeadCache, RequestReader
from mirabel.box.serving.server import create_listener
from tests.support.serving import (
    INFER_PATH,
    create_config,
    create_images,
    create_json_body,
    encode_request,
    run_server_process,
)

CHUNKED_HEAD = encode_request("/", headers=["Transfer-Encoding: chunked"], method="POST")


def create_reader(data):
    reader = RequestReader(
        HeadCache(lambda head: setattr(head, "body_bytes_max", 1 << 23), 1 << 14)
    )
    reader.buffer += data
    return reader


@pytest.mark.parametrize("pattern", [b"\r\n", b"\r\n0\r\n\r\n"])
def test_blank_lines_in_a_chunk_do_not_take_a_step_each(pattern):
    body = pattern * 200_000
    chunks = b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)
    reader, step_count = create_reader(CHUNKED_HEAD + chunks + encode_request("/next")), 0
    while not (request := reader.read_request()):
        assert reader.has_unparsed_chunks
        step_count += 1
    assert step_count < 5000
    assert request[2] == body
    assert reader.read_request()[0].path == "/next"


def test_line_breaks_after_a_body_do_not_start_a_request():
    reader = create_reader(encode_request("/", b"body") + b"\r\n")
    assert reader.read_request()[2] == b"body"
    assert reader.read_request() is None
    assert not reader.is_incomplete


def test_gzip_body_may_have_several_members(tmp_path):
    text = json.dumps(create_json_body(create_images(100))).encode()
    body = b"".join(map(gzip.compress, [text[:10], b"", text[10:200_000], text[200_000:]]))
    with run_server_process(tmp_path) as server:
        reply = server.send_request(encode_request(INFER_PATH, body, ["Content-Encoding: gzip"]))
        assert reply.status == 200
        assert reply == server.send_request(encode_request(INFER_PATH, text))


@pytest.mark.parametrize(("host", "is_dual_stack"), [("::", True), ("::1", False)])
def test_unspecified_ipv6_address_accepts_ipv4_too(tmp_path, monkeypatch, host, is_dual_stack):
    monkeypatch.setattr(socket, "has_dualstack_ipv6", lambda: True)
    monkeypatch.setattr(socket, "socket", Mock())
    listener = create_listener(create_config(tmp_path, host=host, allow_plaintext=True))
    listener.setsockopt.assert_any_call(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, not is_dual_stack)
