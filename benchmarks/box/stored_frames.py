"""What stored frames cost: python -m benchmarks.box.stored_frames DIRECTORY

It times the store alone when it is nearly empty and when it is full, and then a real server's
requests and labels with and without it.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from mirabel.box.storage.frames import FrameSettings, FrameStore
from mirabel.box.storage.label_tokens import hash_token
from mirabel.box.storage.recent_answers import AnsweredRequest
from mirabel.learning.model.spec import ModelSpec
from tests.support.serving import SPEC, encode_inference, encode_request, run_server_process

SHAPE = (96, 96, 3)
REQUEST_COUNT = 1000
RATE_PER_S = 250


def time_call(function, *arguments):
    started_at_s = time.perf_counter()
    result = function(*arguments)
    return result, 1000 * (time.perf_counter() - started_at_s)


def measure_store(directory, frame_count):
    settings = FrameSettings(write_bytes_per_s_max=1 << 30)
    requests = (
        AnsweredRequest(b"%d" % index, "frame", False, (0, 1, 2), b"\0", [0] * 3, 1, 0)
        for index in range(frame_count)
    )
    _, add_ms = time_call(FrameStore(directory, settings, 1).add_requests, requests)
    store, open_ms = time_call(FrameStore, directory, settings, 1)
    hashes = [hash_token(b"%d" % index) for index in range(256)]
    _, one_ms = time_call(store.find_answers, hashes[:1])
    _, many_ms = time_call(store.find_answers, hashes)
    print(
        f"{frame_count:9,} frames of 3 tasks: {1000 * add_ms / frame_count:.0f} us per frame, open "
        f"{open_ms:.0f} ms, find 1 token {one_ms:.1f} ms, find 256 tokens {many_ms:.0f} ms"
    )


def measure_server(directory, options):
    spec, frame = (
        ModelSpec(SPEC.tasks, SPEC.factory, input_shape=SHAPE),
        np.zeros((1, *SHAPE), "u1"),
    )
    with run_server_process(directory, spec=spec, **options) as server:
        client, latencies_ms, tokens = server.connect(), [], []
        for index in range(REQUEST_COUNT):
            request = encode_inference(frame, id=str(index))
            reply, latency_ms = time_call(client.send_request, request)
            latencies_ms.append(latency_ms)
            tokens.append(reply.document["parameters"]["label_token"])
            time.sleep(1 / RATE_PER_S)
        body = {"labels": [{"token": token, "label": 0} for token in tokens]}
        reply, labels_ms = time_call(client.send_request, encode_request("/v1/labels", body))
    median_ms, tail_ms = np.percentile(latencies_ms, [50, 99])
    print(
        f"stored frames {'on ' if options else 'off'}: request median {median_ms:.2f} ms, "
        f"p99 {tail_ms:.2f} ms; {reply.document} in {labels_ms:.0f} ms"
    )


def main():
    # The memory keeps nothing, so that every label is read from the disk.
    stored = {"stored_frames": {"write_bytes_per_s_max": 1 << 30}, "label_store_bytes_max": 1}
    cases = [(measure_store, 1000), (measure_store, 1_300_000)]
    for function, argument in cases + [(measure_server, {}), (measure_server, stored)] * 3:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
            function(Path(directory), argument)


if __name__ == "__main__":
    main()
