"""serve_mosec.py PORT: ResNet-18 and its three heads in one pass, behind mosec.

SIZE, BATCH_SIZE and WAIT_MS configure it. RUNTIME is `eager` or `frozen` for PyTorch, or `mirabel`
for `Model.prepare`. A request's last bytes are its frame, so the worker parses nothing.
"""

import gc
import json
import os
import socket
import sys

import mosec
import numpy as np
import resnet18
import resnet_workload
import torch
from mosec_sockets import receive_exactly

SIZE = int(os.environ["SIZE"])
TIMEOUT_MS = 150


def create_feature_function(runtime, model, weights):
    if runtime == "mirabel":
        return model.prepare(weights, 1).compute_features
    torch.set_num_threads(1)
    module = resnet18.create_pretrained_module().eval().to(memory_format=torch.channels_last)
    if runtime == "frozen":
        traced = torch.jit.trace(module, torch.zeros(1, SIZE, SIZE, 3))
        module = torch.jit.optimize_for_inference(torch.jit.freeze(traced))

    @torch.inference_mode()
    def compute_features(frames):
        return module(torch.from_numpy(frames).float() / 255).numpy()

    return compute_features


class Classifier(mosec.Worker):
    def __init__(self):
        super().__init__()
        socket.socket.recv = receive_exactly
        self.model, self.weights = resnet_workload.load_resnet(SIZE)
        self.compute_features = create_feature_function(
            os.environ["RUNTIME"], self.model, self.weights
        )
        for row_count in [*range(1, int(os.environ["BATCH_SIZE"]) + 1)] * 2:
            self.compute_features(np.zeros((row_count, SIZE, SIZE, 3), np.uint8))
        gc.freeze()

    def deserialize(self, data):
        return np.frombuffer(data, np.uint8)[-SIZE * SIZE * 3 :].reshape(SIZE, SIZE, 3)

    def forward(self, frames):
        is_batch = isinstance(frames, list)
        features = self.compute_features(np.stack(frames if is_batch else [frames]))
        tasks = np.tile(np.arange(3), len(features))
        outputs = self.model.classify_features(self.weights, features.repeat(3, axis=0), tasks)
        answers = list(outputs.reshape(len(features), 3, -1))
        return answers if is_batch else answers[0]

    def serialize(self, data):
        outputs = []
        for task, row in zip(resnet_workload.TASKS, data, strict=True):
            outputs.append({"data": [int(row.argmax())]})
            outputs.append({"data": row[: task.class_count].tolist()})
        return json.dumps({"outputs": outputs}).encode()


if __name__ == "__main__":
    port = sys.argv[1]
    sys.argv[1:] = ["--address", "127.0.0.1", "--port", port, "--log-level", "error"]
    sys.argv += ["--timeout", str(TIMEOUT_MS)]
    server = mosec.Server()
    server.append_worker(
        Classifier,
        max_batch_size=int(os.environ["BATCH_SIZE"]),
        max_wait_time=int(os.environ["WAIT_MS"]),
        timeout=10,
        route="/v2/models/_all/infer",
    )
    server.run()
