import time

import psutil
import pytest

from tests.support.serving import INFER_PATH, encode_request, run_server_process


@pytest.mark.xfail(
    reason="reading a socket and removing chunk framing are not charged to the 30% for decoding",
    strict=False,  # a busy host can withhold the CPU time
    raises=AssertionError,
)
def test_large_chunked_bodies_take_a_limited_part_of_the_time(tmp_path):
    headers = ["Transfer-Encoding: chunked", "Inference-Header-Content-Length: 0"]
    body = bytes(4 << 20)
    request = encode_request(INFER_PATH, headers=headers, method="POST")
    request += b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)
    with run_server_process(tmp_path) as server:
        client, process = server.connect(), psutil.Process(server.pid)
        process.cpu_percent()
        end_s = time.monotonic() + 2
        while time.monotonic() < end_s:
            client.send_request(request)
        assert process.cpu_percent() < 40
