"""serve_mosec.py PORT: ResNet-18 and its three heads in one pass, behind mosec.

MODEL_FILE, SIZE, BATCH_SIZE and WORKER_COUNT configure it. Each worker process uses Mirabel's
decoder and session. A request's last bytes are its frame, so the worker parses no JSON.
"""

import gc
import json
import os
import socket
import sys
from pathlib import Path

import mosec
import numpy as np
import resnet_workload
from mosec_sockets import receive_exactly

from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.model import load_model

SIZE, BATCH_SIZE, WORKER_COUNT = (
    int(os.environ[name]) for name in ("SIZE", "BATCH_SIZE", "WORKER_COUNT")
)
SHAPE = (SIZE, SIZE, 3)


class Classifier(mosec.Worker):
    def __init__(self):
        super().__init__()
        socket.socket.recv = receive_exactly
        model = load_model(resnet_workload.create_spec(SIZE))
        weights = model.deserialize(Path(os.environ["MODEL_FILE"]).read_bytes())
        self.prepared = model.prepare(weights, 1)
        for row_count in range(1, BATCH_SIZE + 1):
            self.prepared.predict_all(np.zeros((row_count, *SHAPE), np.uint8))
        gc.freeze()
        Path(f"worker-{os.getpid()}.ready").touch()

    def deserialize(self, data):
        if b"encoded_image" in data[:80]:
            return decode_image(bytes(data[data.index(b"\xff\xd8\xff") :]), SHAPE)
        return np.frombuffer(data, np.uint8)[-SIZE * SIZE * 3 :].reshape(SHAPE)

    def forward(self, frames):
        return list(self.prepared.predict_all(np.stack(frames)))

    def serialize(self, data):
        outputs = []
        for task, row in zip(resnet_workload.TASKS, data, strict=True):
            outputs.append({"data": [int(row.argmax())]})
            outputs.append({"data": row[: task.class_count].tolist()})
        return json.dumps({"outputs": outputs}, separators=(",", ":")).encode()


if __name__ == "__main__":
    port = sys.argv[1]
    sys.argv[1:] = ["--address", "127.0.0.1", "--port", port, "--log-level", "error"]
    # It refuses when its queue is full, so a short queue keeps its answers in time.
    sys.argv += ["--timeout", "1000", "--capacity", str((BATCH_SIZE + 2) * WORKER_COUNT)]
    server = mosec.Server()
    server.append_worker(
        Classifier,
        num=WORKER_COUNT,
        max_batch_size=BATCH_SIZE,
        max_wait_time=2,
        timeout=10,
        route="/v2/models/_all/infer",
    )
    server.run()
