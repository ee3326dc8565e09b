"""serve_mosec.py --address 127.0.0.1 --port PORT, tuned by BATCH_SIZE and WAIT_MS.

The worker uses Mirabel's own decoder and encoder, so that only the servers differ.
"""

import math
import os
import socket

import mosec
import numpy as np
import workload
from mirabel.box.serving.pixel_text import PixelText

from mirabel.box.serving.inputs import GROUP_VALUE_COUNT, convert_group
from mirabel.box.serving.protocol import RequestDecoder


def receive_exactly(connection, byte_count, receive=socket.socket.recv):
    """Complete a short read of a frame's header, after which a mosec 0.9.8 worker would hang.

    That happens within seconds if batches exceed the Unix socket's buffer.
    """
    data = receive(connection, byte_count)
    while len(data) < byte_count and (part := receive(connection, byte_count - len(data))):
        data += part
    return data


class Classifier(mosec.Worker):
    def __init__(self):
        super().__init__()
        socket.socket.recv = receive_exactly
        self.decoder = RequestDecoder(workload.MODEL, 0, 256)
        self.is_binary = os.environ["ENCODING"] == "binary"
        workload.tune_garbage_collector()

    def deserialize(self, data):
        # A mosec worker cannot see the header that holds the length of the JSON.
        json_bytes = data.index(b"true}}") + 6 if self.is_binary else None
        return self.decoder.decode_request(bytes(data), json_bytes)

    def forward(self, requests):
        parts = [request[2] for request in requests]
        if isinstance(parts[0], PixelText):  # the requests of one case are all alike
            count = math.ceil(GROUP_VALUE_COUNT / parts[0].value_count)
            groups = [parts[start : start + count] for start in range(0, len(parts), count)]
            parts = [rows for group in groups for rows in convert_group(group)]
        inputs = b"".join(parts)
        result = workload.predict_rows(np.frombuffer(inputs, np.uint8).reshape(-1, 28, 28))
        replies, first_row = [], 0
        for request_id, layout, _, _ in requests:
            replies.append(layout.encode_reply(request_id, result, first_row))
            first_row += layout.row_count
        return replies

    def serialize(self, data):
        return data.partition(b"\r\n\r\n")[2]


if __name__ == "__main__":
    server = mosec.Server()
    server.append_worker(
        Classifier,
        max_batch_size=int(os.environ["BATCH_SIZE"]),
        max_wait_time=int(os.environ["WAIT_MS"]),
        route=workload.INFER_PATH,
    )
    server.run()
