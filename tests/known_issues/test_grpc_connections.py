"""Faults of a gRPC connection that reach calls which did not cause them."""

import contextlib

from h2 import events

from tests.box.serving.test_grpc_isolation import StreamClient, encode_message
from tests.support.known_issues import mark_known_issue
from tests.support.serving import run_server_process


@mark_known_issue("a header list over header_bytes_max is an error of the connection's decoder")
def test_metadata_over_header_bytes_max_ends_only_its_call(tmp_path):
    with run_server_process(tmp_path, grpc=True, header_bytes_max=8192) as server:
        client = StreamClient(server)
        stream_id = client.open_stream()
        client.open_stream(headers={"x-token": "a" * 9000})
        assert client.is_answered(stream_id)


@mark_known_issue("a closing connection discards the streams that wait for their window")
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
