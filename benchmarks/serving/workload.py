"""The model, weights and requests of the benchmarks with the reference perceptron."""

import struct

import msgspec
import numpy as np

from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec

SPEC = ModelSpec(
    tasks=(TaskSpec("crowding", 5), TaskSpec("doors", 4), TaskSpec("hazards", 3)),
)
TASK_NAME = SPEC.task_names[0]
INFER_PATH = f"/v2/models/{TASK_NAME}/infer"
VERSION = 1
SAMPLE_COUNT = 64

MODEL = load_model(SPEC)
WEIGHTS = MODEL.initialize_weights(VERSION)


def encode_sample(index, rows, is_binary):
    """Return an HTTP request for `rows`, and bytes that a correct answer contains."""
    tensor = {"name": "image", "datatype": "UINT8", "shape": rows.shape}
    document = {"id": f"{index:08}", "inputs": [tensor]}
    labels = MODEL.predict(WEIGHTS, rows, np.zeros(len(rows), np.intp)).probabilities.argmax(1)
    if is_binary:
        tensor["parameters"] = {"binary_data_size": rows.nbytes}
        text = msgspec.json.encode(document | {"parameters": {"binary_data_output": True}})
        body, expected = text + rows.tobytes(), b"}" + labels.tobytes()
        header = f"Inference-Header-Content-Length: {len(text)}"
    else:
        tensor["data"] = rows.ravel().tolist()
        body = msgspec.json.encode(document)
        expected = b'"data":' + msgspec.json.encode(labels.tolist())
        header = "Content-Type: application/json"
    head = f"POST {INFER_PATH} HTTP/1.1\r\nHost: box\r\n{header}\r\nContent-Length: {len(body)}"
    return f"{head}\r\n\r\n".encode() + body, expected


def write_requests(path, row_count, is_binary):
    """Write the load generator's request file."""
    images = np.random.default_rng(0).integers(0, 256, (SAMPLE_COUNT, row_count, 28, 28), np.uint8)
    with path.open("wb") as file:
        for index, rows in enumerate(images):
            for text in encode_sample(index, rows, is_binary):
                file.write(struct.pack("I", len(text)) + text)
