"""A detection task's labels and answers: lists of bounding boxes, each list in one integer.

A box takes six 16-bit fields: its corners as fractions of the image, its score, and its class plus
one. So 0 is an image with no object, and any other list is wider than 64 bits. An array that may
hold such a label has the dtype `object`. In a label, a score of 0 marks a crowd.
"""

import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from mirabel.learning.model.backbone import Array

LABEL_BOX_COUNT_MAX = 256
# An answer's boxes with a lower score count neither as found nor as spurious.
CONFIDENT_SCORE = 0.5
MATCH_OVERLAP_MIN = 0.5
INT64_MAX = (1 << 63) - 1

_FIELD_COUNT, _BOX_BYTES, _LEVEL_MAX = 6, 12, 65_535
_SIDE_BITS = 32


class Boxes(NamedTuple):
    corners: Array  # `[boxes, 4]`: left, top, right and bottom, from 0 to 1
    scores: Array
    classes: Array

    def select_boxes(self, indices: Array) -> "Boxes":
        return Boxes(*(column[indices] for column in self))


def encode_fields(corners: Array, scores: Array, classes: Array) -> bytes:
    fields = np.empty((len(corners), _FIELD_COUNT), "<u2")
    fields[:, :4] = corners.clip(0, 1) * _LEVEL_MAX + 0.5
    fields[:, 4], fields[:, 5] = scores * _LEVEL_MAX + 0.5, classes + 1
    return fields.tobytes()


def encode_boxes(corners: Array, scores: Array, classes: Array) -> int:
    return int.from_bytes(encode_fields(corners, scores, classes), "little")


def count_boxes(label: int) -> int:
    return -(-int(label).bit_length() // (8 * _BOX_BYTES))


def decode_boxes(label: int) -> Boxes:
    content = int(label).to_bytes(_BOX_BYTES * count_boxes(label), "little")
    fields = np.frombuffer(content, "<u2").reshape(-1, _FIELD_COUNT)
    values = fields / _LEVEL_MAX
    return Boxes(values[:, :4], values[:, 4], fields[:, 5].astype(np.int64) - 1)


def attach_image_size(answer: int, width: int, height: int) -> int:
    """A box keeps an answer with its image's size, in which the reply and the label have pixels."""
    return (answer << _SIDE_BITS | width) << _SIDE_BITS | height


def split_image_size(sized_answer: int) -> tuple[int, int, int]:
    """Return the arguments of `attach_image_size`."""
    rest, height = divmod(sized_answer, 1 << _SIDE_BITS)
    return *divmod(rest, 1 << _SIDE_BITS), height


def find_box_defect(corners: Sequence[float], width: float, height: float) -> str | None:
    """`corners` are in pixels. A box may cross the image's edge, and is then clipped."""
    left, top, right, bottom = corners
    if not (left < right and top < bottom):
        return "has no area"
    if not (0 <= left + right <= 2 * width and 0 <= top + bottom <= 2 * height):
        return f"has its centre outside the image of {width:g}x{height:g} pixels"
    if max(corners) <= 1:
        return "is within the first pixel, expected pixels and not fractions of the image"
    return None


def compute_intersections(first: Array, second: Array) -> Array:
    """The last axis of both has the corners, and the others broadcast."""
    sides = np.minimum(first[..., 2:], second[..., 2:])
    sides -= np.maximum(first[..., :2], second[..., :2])
    np.maximum(sides, 0, out=sides)
    areas: Array = sides[..., 0] * sides[..., 1]
    return areas


def compute_areas(corners: Array) -> Array:
    areas: Array = (corners[..., 2] - corners[..., 0]) * (corners[..., 3] - corners[..., 1])
    return areas


def is_wrong_detection(answer: int, label: int) -> bool:
    """Wrong if it misses or invents an object, unless it finds more objects than it makes errors.

    As in COCO's evaluation, boxes are matched in order of score, and a crowd excuses those in it.
    """
    found, truth = decode_boxes(answer), decode_boxes(label)
    found = found.select_boxes(found.scores >= CONFIDENT_SCORE)
    is_crowd, areas = truth.scores == 0, compute_areas(found.corners)[:, None]
    shared = compute_intersections(found.corners[:, None], truth.corners)
    unions = np.where(is_crowd, areas, areas + compute_areas(truth.corners) - shared)
    overlaps = shared / np.maximum(unions, 1e-12) * (found.classes[:, None] == truth.classes)
    is_excused = (overlaps[:, is_crowd] >= MATCH_OVERLAP_MIN).any(axis=1)
    overlaps, match_count, spurious_count = overlaps[:, ~is_crowd], 0, 0
    for row in np.argsort(-found.scores, kind="stable").tolist():
        if overlaps[row].max(initial=0) >= MATCH_OVERLAP_MIN:
            overlaps[:, overlaps[row].argmax()] = 0
            match_count += 1
        elif not is_excused[row]:
            spurious_count += 1
    error_count: int = spurious_count + overlaps.shape[1] - match_count
    return error_count >= max(match_count, 1)


def find_wrong_detections(answers: Array, labels: Array) -> Array:
    return np.fromiter(map(is_wrong_detection, answers, labels), np.bool, len(labels))


def select_confident_boxes(answer: int) -> int:
    boxes = decode_boxes(answer)
    return encode_boxes(*boxes.select_boxes(boxes.scores >= CONFIDENT_SCORE))


def map_classes(labels: Array, indices: Array) -> Array:
    """Give each box of class `i` the class `indices[i]`. Drop it if that is negative or absent."""
    mapped, indices = labels.astype(object), np.append(indices, -1)
    for row in np.flatnonzero(labels > 0):
        boxes = decode_boxes(labels[row])
        boxes = boxes._replace(classes=indices.take(boxes.classes, mode="clip"))
        mapped[row] = encode_boxes(*boxes.select_boxes(boxes.classes >= 0))
    return mapped


def list_classes(labels: Array, includes_crowds: bool = False) -> Array:
    """Return the class of every box of `labels`."""
    all_boxes = map(decode_boxes, labels[labels > 0])
    parts = (boxes.classes[(boxes.scores > 0) | includes_crowds] for boxes in all_boxes)
    return np.concatenate([np.zeros(0, np.int64), *parts])


def narrow_labels(labels: Array) -> Array:
    """Return INT64 labels, with the number of boxes in place of each list of boxes."""
    if labels.dtype != object:
        return labels
    values = [count_boxes(label) if label > INT64_MAX else label for label in labels.flat]
    return np.array(values, np.int64).reshape(labels.shape)


def split_wide_labels(labels: Sequence[int]) -> tuple[Sequence[int], bytes]:
    """Return INT64 values to store, and the bytes of the wider labels.

    The value of such a label is its negated byte count. `labels` must not be negative.
    """
    if max(labels, default=0) <= INT64_MAX:
        return labels, b""
    parts = [
        label.to_bytes(-(-label.bit_length() // 8), "little") if label > INT64_MAX else b""
        for label in labels
    ]
    values = [-len(part) if part else label for label, part in zip(labels, parts, strict=True)]
    return values, b"".join(parts)


def pack_labels(labels: Sequence[int]) -> bytes:
    values, content = split_wide_labels(labels)
    return struct.pack(f"<{len(values)}q", *values) + content


def join_wide_labels(values: Sequence[int], content: Any) -> list[int]:
    """Reverse `split_wide_labels`."""
    labels, end = [], 0
    for value in values:
        if value < 0:
            value = int.from_bytes(content[end : (end := end - value)], "little")
        labels.append(value)
    return labels
