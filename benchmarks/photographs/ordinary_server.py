"""ordinary_server.py BOX_INDEX PORT: one box of the ordinary stack, behind mosec.

It has Mirabel's ONNX Runtime sessions and JPEG decoder, and speaks enough of the box's protocol for
`mirabel load`. A thread loads each new version beside the worker.
"""

import gc
import itertools
import os
import socket
import sys
import threading
import time

import mosec
import msgspec
import numpy as np

import mirabel
from benchmarks.photographs.ordinary_settings import RING_FRAME_COUNT, read_settings
from benchmarks.serving.mosec_sockets import receive_exactly
from mirabel.learning.datasets.images import decode_image

TIMEOUT_MS = 150
HEADER_END = b'.label"}]}'
ID_DIGITS = slice(7, 23)  # of a header that starts with {"id":"


class Classifier(mosec.Worker):
    def __init__(self):
        super().__init__()
        socket.socket.recv = receive_exactly
        self.settings = read_settings()
        self.model = mirabel.load_model(self.settings.spec)
        self.ring_ids, self.ring_frames = self.settings.open_frame_ring(os.environ["BOX_INDEX"])
        self.frame_indices = itertools.cycle(range(RING_FRAME_COUNT))
        self.load_version(1)
        threading.Thread(target=self.follow_versions, daemon=True).start()
        gc.freeze()
        self.settings.get_example_file(os.environ["BOX_INDEX"]).touch()  # the box is ready

    def load_version(self, version):
        weights = self.model.deserialize(self.settings.get_model_file(version).read_bytes())
        prepared = self.model.prepare(weights, 1)
        if prepared.precision != self.settings.tuning.precision:
            raise RuntimeError(f"version {version} is served in {prepared.precision}")
        prepared.predict_all(self.ring_frames[: self.settings.tuning.batch_size])
        self.served = (str(version), prepared)

    def follow_versions(self):
        for version in itertools.count(2):
            while not self.settings.get_model_file(version).exists():
                time.sleep(0.2)
            self.load_version(version)

    def deserialize(self, data):
        tensor = memoryview(data)[data.index(HEADER_END) + len(HEADER_END) :]
        shape, index = self.model.spec.input_shape, next(self.frame_indices)
        if len(tensor) == self.model.spec.input_bytes:
            self.ring_frames[index] = np.frombuffer(tensor, np.uint8).reshape(shape)
        else:
            self.ring_frames[index] = decode_image(tensor[4:], shape)
        self.ring_ids[index] = int(data[ID_DIGITS])
        return index

    def forward(self, indices):
        (version, prepared), task_count = self.served, self.model.task_count
        rows, tasks = np.indices((len(indices), task_count)).reshape(2, -1)
        probabilities = prepared.predict(self.ring_frames[indices], tasks, rows)
        answers = self.model.decide_labels(probabilities, tasks).reshape(-1, task_count).tolist()
        return [
            {
                "id": str(request_id),
                "model_version": version,
                "outputs": [{"data": [x]} for x in row],
            }
            for request_id, row in zip(self.ring_ids[indices].tolist(), answers, strict=True)
        ]

    def serialize(self, data):
        return msgspec.json.encode(data)


class LabelReceiver(mosec.Worker):
    """Appends each labelled frame to the trainer's file. A frame's labels arrive together."""

    def __init__(self):
        super().__init__()
        socket.socket.recv = receive_exactly
        self.settings = read_settings()
        self.ring_ids, self.ring_frames = self.settings.open_frame_ring(os.environ["BOX_INDEX"])

    def forward(self, body):
        tasks = {task.name: task for task in self.settings.spec.tasks}
        with self.settings.get_example_file(os.environ["BOX_INDEX"]).open("ab") as file:
            for request_id, entries in itertools.groupby(body["labels"], lambda item: item["id"]):
                labels = [tasks[entry["task"]].encode_label(entry["label"]) for entry in entries]
                for index in np.flatnonzero(self.ring_ids == int(request_id)):
                    example = (self.ring_frames[index], labels)
                    file.write(np.array(example, self.settings.get_example_dtype()).tobytes())
        return {}


def main():
    tuning = read_settings().tuning
    os.environ["BOX_INDEX"], port = sys.argv[1:]
    sys.argv[1:] = ["--address", "127.0.0.1", "--port", port, "--log-level", "error"]
    sys.argv += ["--timeout", str(TIMEOUT_MS), "--capacity", str(tuning.queue_capacity)]
    classifier = mosec.Runtime(Classifier, 1, tuning.batch_size, tuning.batch_wait_ms, timeout=10)
    labels = mosec.Runtime(LabelReceiver, timeout=10)
    server = mosec.Server()
    server.register_runtime({"/v2/models/_all/infer": [classifier], "/v1/labels": [labels]})
    server.run()


if __name__ == "__main__":
    main()
