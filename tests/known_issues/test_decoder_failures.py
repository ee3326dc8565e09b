"""A decoder process that dies or stops."""

import contextlib
import time

import psutil

from tests.box.serving.test_encoded_images import encode_base64_request, encode_image
from tests.box.serving.test_workers import WORKER_COUNT, server  # noqa: F401
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until


@mark_known_issue("decoders are forked only before the server's first thread")
def test_decoders_that_die_are_replaced(server):  # noqa: F811
    def count_new_decoders():
        return len(set(process.children(recursive=True)) - set(killed))

    process = psutil.Process(server.pid)
    for decoder in (killed := process.children()):
        decoder.kill()
    for _ in range(WORKER_COUNT):
        server.send_request(encode_base64_request([encode_image("JPEG")]))
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: count_new_decoders() >= WORKER_COUNT, 1)
    assert count_new_decoders() >= WORKER_COUNT


@mark_known_issue("a worker waits 5 s for its decoder, whatever the batch's deadline")
def test_stopped_decoder_does_not_hold_a_batch(server):  # noqa: F811
    with contextlib.ExitStack() as stack:
        for decoder in psutil.Process(server.pid).children():
            decoder.suspend()
            stack.callback(decoder.resume)
        start_s = time.monotonic()
        server.send_request(encode_base64_request([encode_image("JPEG")]))
        assert time.monotonic() - start_s < 4
