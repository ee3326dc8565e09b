"""Seeded random damage to the HTTP and TLS streams that a real server reads.

For a longer run, set MIRABEL_FUZZ_SEED_COUNT.
"""

import contextlib
import gc
import gzip
import io
import json
import os
import random
import re
import signal
import socket
import ssl
from base64 import b64encode

import pytest
from PIL import Image

from mirabel.box.serving.connection import Connection, ConnectionPool
from tests.support.box_tls import (
    ALERT,
    APPLICATION_DATA,
    CLOSE_NOTIFY,
    HANDSHAKE,
    KEY_UPDATE,
    RecordClient,
    create_tls_settings,
)
from tests.support.serving import (
    INFER_PATH,
    create_images,
    create_json_body,
    encode_inference,
    encode_request,
    run_server_process,
)
from tests.support.waiting import wait_until

SEED_COUNT = int(os.environ.get("MIRABEL_FUZZ_SEED_COUNT", "2"))
CONNECTION_COUNT = 400
INFERENCE = encode_inference(create_images(1))
TOKENS = [
    *(b"\r\n", b"\r\n\r\n", b"\n", b"\0", b"\xff", b" ", b"%", b"-1", b"9" * 30, b"0\r\n\r\n"),
    *(b"\r\nTransfer-Encoding: chunked", b"\r\nContent-Length: 5", b"\r\nConnection: close"),
    *(b"\r\nContent-Encoding: gzip", b"\r\nExpect: 100-continue", b"CONNECT ", b"[" * 2000),
]


def list_requests():
    text, file = json.dumps(create_json_body(create_images(12))).encode(), io.BytesIO()
    Image.fromarray(create_images(1)[0]).save(file, "JPEG")
    tensor = {"name": "encoded_image", "datatype": "BYTES", "shape": [1]}
    tensor["data"] = [b64encode(file.getvalue()).decode()]
    chunked = encode_request(INFER_PATH, headers=["Transfer-Encoding: chunked"], method="POST")
    return [
        INFERENCE,
        encode_request(INFER_PATH, text, ["Expect: 100-continue"]),
        encode_request(INFER_PATH, gzip.compress(text, mtime=0), ["Content-Encoding: gzip"]),
        encode_request(INFER_PATH, {"inputs": [tensor]}),
        chunked + b"%x\r\n%b\r\n0\r\n\r\n" % (len(text), text),
        encode_request("/v1/labels", {"labels": [{"id": "frame", "label": 1}]}),
        encode_request("/v2/model/crowding/infer", text),
        encode_request("/v2/models/doors/versions/1"),
        encode_request("/metrics"),
    ]


def damage_bytes(generator, data):
    for _ in range(generator.choice([0, 0, 0, 1, 1, 4])):
        start = generator.randint(0, generator.choice([min(len(data), 250), len(data)]))
        insertion = generator.choice([b"", generator.randbytes(1), generator.choice(TOKENS)])
        data = data[:start] + insertion + data[start + generator.choice([0, 1, len(insertion)]) :]
    return data


def split_bytes(generator, data):
    while data:
        byte_count = generator.choice([1, 3, 100, 1500, 16_000])
        yield data[:byte_count]
        data = data[byte_count:]


def generate_records(generator, client, plaintext):
    controls = [
        *((HANDSHAKE, message) for message in (KEY_UPDATE, KEY_UPDATE[:4], b"\1\0\xff\xff", b"")),
        *((ALERT, message) for message in (CLOSE_NOTIFY, b"\1\x5a", b"\2\x28", b"\1")),
        (APPLICATION_DATA, b""),
        (generator.randrange(256), generator.randbytes(8)),
    ]
    for part in split_bytes(generator, plaintext):
        yield client.encrypt_record(APPLICATION_DATA, part)
        if generator.random() < 0.02:
            yield client.encrypt_record(*generator.choice(controls))
    yield client.encrypt_record(*generator.choice(controls))


def create_client_hello(context):
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="127.0.0.1").do_handshake()
    return outgoing.read()


def open_fuzzed_connection(generator, port, context, requests):
    selected = generator.choices(requests, k=generator.randint(1, 5))
    data = b"".join(damage_bytes(generator, request) for request in selected)
    if context and generator.random() < 0.85:
        client = RecordClient(port, context)
        stream, data = client.socket, b"".join(generate_records(generator, client, data))
    else:
        stream = socket.create_connection(("127.0.0.1", port), timeout=30)
        data = create_client_hello(context) if context else data
    with contextlib.suppress(ConnectionError):
        for part in split_bytes(generator, damage_bytes(generator, data)):
            stream.sendall(part)
    return stream


def end_connection(generator, stream):
    """Reset `stream`, or end its output and wait for the server to close it."""
    with stream:
        if generator.random() < 0.3:
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1\0\0\0\0\0\0\0")
            return
        with contextlib.suppress(OSError):
            stream.shutdown(socket.SHUT_WR)
        with contextlib.suppress(ConnectionError):
            while stream.recv(1 << 16):
                pass


@pytest.fixture
def read_held_resources(tmp_path, monkeypatch):
    """Make the server report its connection objects and accounted bytes on SIGUSR1."""
    path, initialize_pool = tmp_path / "resources", ConnectionPool.__init__
    path.touch()

    def initialize_reporting_pool(pool, *arguments):
        def write_report(*_):
            object_count = sum(type(item) is Connection for item in gc.get_objects())
            byte_counts = (pool.buffered_bytes, pool.unsent_bytes, pool.jobs.byte_count)
            with path.open("a") as file:
                print(object_count, *byte_counts, file=file)

        initialize_pool(pool, *arguments)
        signal.signal(signal.SIGUSR1, write_report)

    def read_report(server):
        os.kill(server.pid, signal.SIGUSR1)
        return path.read_text().splitlines()[-1:]

    monkeypatch.setattr(ConnectionPool, "__init__", initialize_reporting_pool)
    # The server never collects old objects, so a connection in a reference cycle is a leak.
    monkeypatch.setattr("mirabel.box.serving.server._GC_THRESHOLDS", (0,))
    return read_report


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("has_tls", [False, True])
def test_damaged_streams_cause_no_exception_and_no_leak(
    tmp_path, read_held_resources, has_tls, seed
):
    settings, context = create_tls_settings(tmp_path) if has_tls else ({}, None)
    generator, requests, streams = random.Random(seed), list_requests(), []
    with run_server_process(tmp_path, buffered_bytes_max=100_000, **settings) as server:
        for _ in range(CONNECTION_COUNT):
            with contextlib.suppress(ConnectionError):  # the memory limit can end a handshake
                streams.append(open_fuzzed_connection(generator, server.port, context, requests))
            if len(streams) > 20:
                end_connection(generator, streams.pop(generator.choice([0, -1])))
        for stream in streams:
            end_connection(generator, stream)
        assert not re.search("Traceback.*", server.read_log())
        with contextlib.closing(server.connect(context)) as client:
            assert client.send_request(INFERENCE).status == 200
        wait_until(lambda: read_held_resources(server) == ["0 0 0 0"])
