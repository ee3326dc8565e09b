"""A detection task's replies and labels, whose boxes are in the pixels of the client's image."""

from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

from mirabel.box.serving.batches import BatchResult
from mirabel.box.serving.outputs import Layout, Output, encode_answer_head
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detection_head import ANSWER_BOX_COUNT_MAX, HIDDEN_WIDTH
from mirabel.learning.model.detections import (
    LABEL_BOX_COUNT_MAX,
    decode_boxes,
    encode_boxes,
    find_box_defect,
    split_image_size,
)
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import TaskSpec

# Upper fits, on the reference CPU: of a row with its reply, of a multiply-add, and of an output.
_ROW_S, _MULTIPLY_ADD_S, _OUTPUT_S = 1.5e-4, 3e-11, 6e-8
_BOX_JSON_BYTES_MAX = 128


class _LabelledBox(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    box: tuple[float, float, float, float]
    class_value: int | str = msgspec.field(name="class")
    crowd: bool = False


_LABEL_DECODER = msgspec.json.Decoder(list[_LabelledBox | list[_LabelledBox]])
_encode_json = msgspec.json.Encoder().encode


class DetectionLayout(Layout):
    """A reply with boxes, whose shapes differ in each answer."""

    def __init__(
        self, model: Model, model_name: str, row_count: int, outputs: dict[Output, bool]
    ) -> None:
        super().__init__(model, model_name, row_count, outputs)
        self._model_name, self._selected, self.class_format = model_name, outputs, b""
        self._heads = {i: model.detectors[i] for i in self.task_indices if i in model.detectors}
        for head in self._heads.values():
            multiply_add_count = head.cell_count * head.channel_count * HIDDEN_WIDTH
            row_s = _ROW_S + _MULTIPLY_ADD_S * multiply_add_count + _OUTPUT_S * head.output_count
            self.output_s += row_count * row_s
            self.reply_bytes_max += row_count * ANSWER_BOX_COUNT_MAX * _BOX_JSON_BYTES_MAX

    def encode_reply(
        self, request_id: str, provenance: bytes, result: BatchResult, first_pair: int
    ) -> bytes:
        row_count, tensors, binary = self.row_count, [], b""
        starts = {task: first_pair + i * row_count for i, task in enumerate(self.task_indices)}
        detections = {
            task: _convert_answers(result.labels[starts[task] : starts[task] + row_count])
            for task in self._heads
        }
        for output, is_binary in self._selected.items():
            tensor, rows = output.describe_tensor(row_count), slice(starts[output.task_index], None)
            if output.task_index in detections:
                values = detections[output.task_index][output.name.rpartition(".")[2]]
                tensor["shape"] = values.shape
            elif output.datatype == "FP32":
                values = result.probabilities[rows][:row_count, : (*output.row_shape, 1)[0]]
            else:
                values = np.array(result.labels[rows.start : rows.start + row_count])
                if output.datatype == "BOOL":
                    values = (values[:, None] >> np.arange(*output.row_shape) & 1).astype(bool)
            if is_binary:
                tensor["parameters"] = {"binary_data_size": values.nbytes}
                binary += values.tobytes()
            else:
                tensor["data"] = values.ravel().tolist()
            tensors.append(tensor)
        document = {"model_name": self._model_name, "model_version": msgspec.Raw(provenance)}
        text = _encode_json(document | {"id": request_id, "outputs": tensors})
        return encode_answer_head(len(text), len(binary)) + text + binary


def _convert_answers(sized_answers: Sequence[int]) -> dict[str, Array]:
    """A row with fewer boxes than another is padded with the score 0 and the class -1."""
    rows = [split_image_size(max(answer, 0)) for answer in sized_answers]
    all_boxes = [decode_boxes(answer) for answer, _, _ in rows]
    shape = (len(rows), max(len(boxes.scores) for boxes in all_boxes))
    corners, scores = np.zeros((*shape, 4), np.float32), np.zeros(shape, np.float32)
    classes = np.full(shape, -1, np.int64)
    for row, (boxes, (_, width, height)) in enumerate(zip(all_boxes, rows, strict=True)):
        own = (row, slice(len(boxes.scores)))
        corners[own] = boxes.corners * (width, height, width, height)
        scores[own], classes[own] = boxes.scores, boxes.classes
    return {"boxes": corners, "scores": scores, "classes": classes}


def encode_box_labels(text: Any, task: TaskSpec, sized_answers: Sequence[int]) -> list[int]:
    """Return one label for each answer, or raise `ValueError`. One row may omit the outer list."""
    try:
        items = _LABEL_DECODER.decode(text)
    except msgspec.DecodeError as error:
        raise ValueError(
            f'{error}; a label of {task.name} is a list of {{"box": [left, top, right, bottom], '
            '"class": ...}'
        ) from None
    rows = [item for item in items if isinstance(item, list)]
    if rows and len(rows) < len(items):
        raise ValueError("expected a list of boxes, or such a list for each row")
    rows = rows or [[item for item in items if not isinstance(item, list)]]
    if len(rows) != len(sized_answers):
        raise ValueError(f"{len(rows)} labels for {len(sized_answers)} rows")
    return [_encode_row(*pair, task) for pair in zip(rows, sized_answers, strict=True)]


def _encode_row(boxes: list[_LabelledBox], sized_answer: int, task: TaskSpec) -> int:
    if len(boxes) > LABEL_BOX_COUNT_MAX:
        raise ValueError(f"{len(boxes)} boxes exceed the limit of {LABEL_BOX_COUNT_MAX}")
    _, width, height = split_image_size(sized_answer)
    rows = []
    for item in boxes:
        if defect := find_box_defect(item.box, width, height):
            raise ValueError(f"the box {list(item.box)} (left, top, right, bottom) {defect}")
        rows.append((*item.box, not item.crowd, task.find_class_index(item.class_value)))
    table = np.array(rows).reshape(-1, 6)
    return encode_boxes(table[:, :4] / (width, height, width, height), table[:, 4], table[:, 5])
