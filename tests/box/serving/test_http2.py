"""The box's HTTP/2 framing against the h2 library, which checks every frame that it gets."""

import random
from unittest.mock import Mock

import hpack
import pytest
from h2 import events
from h2.connection import H2Connection
from h2.settings import SettingCodes

from mirabel.box.serving.grpc import http2


class Link:
    def __init__(self):
        self.client, self.session, self.listener = H2Connection(), http2.Session(1 << 16), Mock()
        self.client.initiate_connection()
        self.exchange_frames(chunk_bytes=1)

    def send_headers(self, path, extra_headers=(), **options):
        stream_id = self.client.get_next_available_stream_id()
        headers = {":method": "POST", ":scheme": "http", ":authority": "box", ":path": path}
        self.client.send_headers(stream_id, [*headers.items(), *extra_headers], **options)
        return stream_id

    def exchange_frames(self, chunk_bytes=1 << 30):
        data, buffer = self.client.data_to_send(), bytearray()
        for start in range(0, len(data), chunk_bytes):
            buffer += data[start : start + chunk_bytes]
            while self.session.read_frame(buffer, self.listener):
                pass
        assert not buffer
        output, self.session.output = bytes(self.session.output), bytearray()
        return self.client.receive_data(output)


@pytest.mark.parametrize("chunk_bytes", [1, 7, 1 << 30])
def test_padding_priority_continuation_and_ping(chunk_bytes):
    link = Link()
    link.client.max_outbound_frame_size = 64
    stream_id = link.send_headers("/a", [("x-long", "z" * 500)])
    link.client.send_data(stream_id, b"body", end_stream=True, pad_length=9)
    link.send_headers("/b", priority_weight=3)
    link.client.ping(b"12345678")
    (event,) = link.exchange_frames(chunk_bytes)
    assert isinstance(event, events.PingAckReceived) and event.ping_data == b"12345678"
    assert [call.args for call in link.listener.mock_calls] == [
        (1, (b"/a", b"POST", b"", b"")),
        (1, b"body", True),
        (3, (b"/b", b"POST", b"", b"")),
    ]


def test_equal_header_blocks_follow_the_dynamic_table():
    link, paths = Link(), [f"/{index // 3 % 5}" for index in range(60)]
    for path in paths:
        link.send_headers(path)
    link.exchange_frames()
    assert [call.args[1].path.decode() for call in link.listener.open_stream.mock_calls] == paths


def test_output_keeps_within_both_windows():
    link, data = Link(), bytearray(100_000)
    stream_id = link.send_headers("/a")
    link.client.update_settings({SettingCodes.HEADER_TABLE_SIZE: 0})
    link.client.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: 10})
    link.exchange_frames()
    link.session.send_headers(stream_id, http2.encode_headers({":status": "200"}))
    assert link.session.send_data(stream_id, data) == 10
    link.client.increment_flow_control_window(1 << 20, stream_id)
    link.exchange_frames()
    assert link.session.send_data(stream_id, data) == 65_525
    link.client.increment_flow_control_window(5)
    link.exchange_frames()
    assert link.session.send_data(stream_id, data) == 5
    assert link.listener.resume_stream.call_count == 2


def test_long_stream_gets_its_windows_back(monkeypatch):
    monkeypatch.setattr(http2, "_WINDOW_BYTES", 100_000)
    link = Link()
    stream_id = link.send_headers("/a")
    for _ in range(50):
        link.client.send_data(stream_id, bytes(40_000))  # raises if a window is too small
        link.exchange_frames()
    assert link.listener.receive_data.call_count == 50


@pytest.mark.parametrize(
    "frame",
    [
        "ffffff 00 00 00000001",  # too large
        "000001 00 08 00000001 01",  # more padding than payload
        "000001 01 04 00000001 80",  # HPACK index 0
        "000001 01 04 00000002 82",  # a server's stream id
        "000000 09 04 00000001",  # CONTINUATION without HEADERS
        "000001 04 00 00000000 00",
        "000001 08 00 00000000 00",
    ],
)
def test_malformed_frame_is_a_protocol_error(frame):
    with pytest.raises(http2.ProtocolError):
        Link().session.read_frame(bytearray.fromhex(frame), Mock())


@pytest.mark.parametrize("seed", range(5))
def test_oversized_header_blocks_keep_the_table_of_the_other_streams(seed):
    generator, encoder, listener = random.Random(seed), hpack.Encoder(), Mock()
    session = http2.Session(2048)
    assert session.read_frame(bytearray(http2.PREFACE), listener)
    for stream_id in range(1, 60, 2):
        path, fields = f"/{generator.randrange(4)}", []
        for _ in range(generator.randrange(3)):
            value = generator.choice("az~") * generator.choice([5, 500, 3000, 5000, 30_000])
            fields.append((f"x-{generator.randrange(3)}", value, generator.random() < 0.5))
        fields.insert(generator.randint(0, len(fields)), (":path", path, False))
        block = encoder.encode(fields, huffman=generator.random() < 0.3)
        frame = (len(block) << 8 | 1).to_bytes(4) + b"\4" + stream_id.to_bytes(4) + block
        assert session.read_frame(bytearray(frame), listener)
        _, headers = listener.open_stream.call_args.args
        assert (headers is None) == any(len(value) > 2048 for _, value, _ in fields)
        assert headers is None or headers.path == path.encode()
