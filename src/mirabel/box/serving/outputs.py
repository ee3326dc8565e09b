"""The outputs of a model name, and the encoding of answers in JSON and binary tensors."""

import functools
import re
import struct
from typing import Any, NamedTuple

import msgspec
import numpy as np

from mirabel.box.serving.batches import BatchResult
from mirabel.box.serving.http import HttpError, encode_head
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec

ALL_TASKS = "_all"  # a task's name cannot start with an underscore

_FIELD = msgspec.Raw(b"\0")
_ELEMENT_BYTES = {"BOOL": 1, "INT64": 8, "FP32": 4}
# Upper fits, on the reference CPU, of a (row, task) pair; of each of its logits, padded to
# the largest task; of each weight of the heads; and of each number in a JSON reply.
_PAIR_S, _LOGIT_S, _HEAD_WEIGHT_S, _JSON_ELEMENT_S = 1e-6, 4e-8, 6e-11, 1.6e-7
_OUTPUT_MIN_S = 1e-5  # less is part of every request's cost, and so of the measured speed
# A JSON number with its comma; a reply's head, provenance and escaped id.
_JSON_ELEMENT_BYTES_MAX, _ENVELOPE_BYTES_MAX = 26, 8192
_DETECTION_TENSORS: dict[str, tuple[str, tuple[int, ...]]] = {
    "boxes": ("FP32", (-1, 4)),
    "scores": ("FP32", (-1,)),
    "classes": ("INT64", (-1,)),
}
_encode_json = msgspec.json.Encoder().encode


class Output(NamedTuple):
    name: str
    task_index: int
    datatype: str
    row_shape: tuple[int, ...]
    is_classifier: bool

    def describe_tensor(self, row_count: int) -> dict[str, Any]:
        return {"name": self.name, "datatype": self.datatype, "shape": [row_count, *self.row_shape]}


def list_outputs(spec: ModelSpec, model_name: str) -> list[Output]:
    """Raise `HttpError` unless `model_name` is a task of `spec` or `ALL_TASKS`."""
    outputs = []
    for index, task in enumerate(spec.tasks):
        if model_name in (task.name, ALL_TASKS):
            prefix = f"{task.name}." if model_name == ALL_TASKS else ""
            classes = (task.class_count,)
            tensors: dict[str, tuple[str, tuple[int, ...]]] = {
                "label": ("BOOL", classes) if task.kind == "multi_label" else ("INT64", ()),
                **(
                    {"estimate": ("FP32", ())}
                    if task.kind == "count"
                    else {"probabilities": ("FP32", classes)}
                ),
            }
            if task.kind == "detection":
                tensors = _DETECTION_TENSORS
            for name, types in tensors.items():
                outputs.append(Output(prefix + name, index, *types, task.kind == "classification"))
    if not outputs:
        names = [*spec.task_names, ALL_TASKS]
        raise HttpError(404, f"unknown model {model_name[:64]!r}, expected one of {names}")
    return outputs


@functools.lru_cache(maxsize=4)
def encode_provenance(
    version: int, variant: int, precision: str, is_adapted: bool
) -> tuple[bytes, bytes]:
    """Return the fields of an answer that name the weights, without and with a label token.

    In the second, `%b` stands for the token.
    """
    parameters: dict[str, object] = {"model_variant": variant}
    if precision != "fp32":
        parameters["precision"] = precision
    if is_adapted:
        parameters["adapted"] = True
    fields = b'"%d","parameters":%b' % (version, _encode_json(parameters))
    return fields, fields[:-1] + b',"label_token":"%b"}'


class Layout:
    """The validated shape of a request and of its reply, which many requests share."""

    def __init__(
        self, model: Model, model_name: str, row_count: int, outputs: dict[Output, bool]
    ) -> None:
        """`outputs` tells whether each is binary."""
        self.row_count = row_count
        self.task_indices = tuple(sorted({output.task_index for output in outputs}))
        self.pair_count = row_count * len(self.task_indices)
        self.needs_probabilities = not all(
            output.is_classifier and output.datatype == "INT64" for output in outputs
        )
        head_weight_count = model.feature_count * sum(model.class_counts)
        pair_s = _PAIR_S + _LOGIT_S * model.class_count_max + _HEAD_WEIGHT_S * head_weight_count
        # The predicted CPU time beyond the calibration's, which has one task and no reply.
        self.output_s = pair_s * row_count * (len(self.task_indices) - 1)
        self._pack_labels = struct.Struct(f"<{row_count}q").pack
        self._outputs, tensors = [], []
        for output, is_binary in outputs.items():
            column_count = max(output.row_shape[0], 0) if output.row_shape else 1
            offset = self.task_indices.index(output.task_index) * row_count
            self._outputs.append((output.datatype, offset, column_count, is_binary))
            self.output_s += 0.0 if is_binary else _JSON_ELEMENT_S * row_count * column_count
            byte_count = row_count * column_count * _ELEMENT_BYTES[output.datatype]
            binary = {"parameters": {"binary_data_size": byte_count}}
            data = binary if is_binary else {"data": _FIELD}
            tensors.append(output.describe_tensor(row_count) | data)
        if self.output_s < _OUTPUT_MIN_S:
            self.output_s = 0.0
        document = {"model_name": model_name, "model_version": _FIELD, "id": _FIELD}
        # Every second part is a field: the provenance, the id, and each output that is JSON.
        self._parts = re.split(b"(\0)", _encode_json(document | {"outputs": tensors}))
        # If the reply is JSON with one class for each task, in their order, this is its text. It
        # takes the provenance, the id and the classes.
        self.class_format = b""
        if self._outputs == [("INT64", index, 1, False) for index in range(len(outputs))]:
            parts = [part.replace(b"%", b"%%") for part in self._parts]
            parts[1::2] = [b"%b", b"%b", *[b"[%d]"] * len(outputs)]
            self.class_format = b"".join(parts) if row_count == 1 else b""
        element_count = row_count * sum(column_count for _, _, column_count, _ in self._outputs)
        self.reply_bytes_max = _ENVELOPE_BYTES_MAX + sum(map(len, self._parts))
        self.reply_bytes_max += _JSON_ELEMENT_BYTES_MAX * element_count

    def encode_reply(
        self, request_id: str, provenance: bytes, result: BatchResult, first_pair: int
    ) -> bytes:
        if self.class_format:
            labels = result.labels[first_pair : first_pair + self.pair_count]
            text = self.class_format % (provenance, _encode_json(request_id), *labels)
            return encode_answer_head(len(text), 0) + text
        parts, binary, index = self._parts.copy(), b"", 5
        parts[1], parts[3] = provenance, _encode_json(request_id)
        for datatype, offset, column_count, is_binary in self._outputs:
            start = first_pair + offset
            if datatype == "INT64":
                labels = result.labels[start : start + self.row_count]
                data = self._pack_labels(*labels) if is_binary else _encode_json(labels)
            else:
                if datatype == "FP32":
                    values = result.probabilities[start : start + self.row_count, :column_count]
                else:
                    masks = np.array(result.labels[start : start + self.row_count])
                    values = (masks[:, None] >> np.arange(column_count) & 1).astype(bool)
                data = values.tobytes() if is_binary else _encode_json(values.ravel().tolist())
            if is_binary:
                binary += data
            else:
                parts[index] = data
                index += 2
        text = b"".join(parts)
        return encode_answer_head(len(text), len(binary)) + text + binary


@functools.lru_cache(maxsize=1024)
def encode_answer_head(json_bytes: int, binary_bytes: int) -> bytes:
    if not binary_bytes:
        return encode_head(200, json_bytes)
    header = f"Inference-Header-Content-Length: {json_bytes}\r\n"
    return encode_head(200, json_bytes + binary_bytes, "application/octet-stream", header)
