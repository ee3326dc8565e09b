"""A detection task's labels as the array `boxes_<task>` of an archive: `[rows, boxes, 6]`.

A box is its corners as fractions of the image, its class, and 1 for a crowd or else 0. The class
-1 pads a row, and a row of NaN has no label.
"""

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import (
    LABEL_BOX_COUNT_MAX,
    count_boxes,
    decode_boxes,
    encode_boxes,
)
from mirabel.learning.model.spec import NO_LABEL


def encode_box_array(labels: Array) -> Array:
    array = np.full((len(labels), max(1, *map(count_boxes, labels)), 6), -1, np.float32)
    array[labels < 0] = np.nan
    for row in np.flatnonzero(labels > 0):
        corners, scores, classes = decode_boxes(labels[row])
        array[row, : len(classes)] = np.column_stack([corners, classes, scores == 0])
    return array


def decode_box_array(key: str, array: Array, row_count: int, class_count_max: int) -> Array:
    if (
        array.shape[::2] != (row_count, 6)
        or array.shape[1:] > (LABEL_BOX_COUNT_MAX, 6)
        or array.ndim != 3
    ):
        raise InputError(
            f"{key} has the shape {array.shape}, expected ({row_count}, up to "
            f"{LABEL_BOX_COUNT_MAX}, 6)"
        )
    is_missing = np.asarray(np.isnan(array).all(axis=(1, 2))) & (array.size > 0)
    corners, classes, crowds = array[..., :4], array[..., 4], array[..., 5]
    is_box = (classes != -1) & ~is_missing[:, None]
    is_valid = ((corners >= 0) & (corners <= 1)).all(axis=2) & np.isin(crowds, (0, 1))
    is_valid &= (corners[..., :2] < corners[..., 2:]).all(axis=2)
    is_valid &= np.isin(classes, np.arange(class_count_max))
    for row, index in np.argwhere(is_box & ~is_valid)[:1]:
        raise InputError(
            f"{key}[{row}, {index}] = {array[row, index].tolist()}, expected left, top, right and "
            f"bottom from 0 to 1, a class from 0 to {class_count_max - 1}, and 0 or 1"
        )
    labels = np.full(row_count, NO_LABEL, object)
    for row in np.flatnonzero(~is_missing):
        boxes = array[row, is_box[row]].astype(np.float64)
        labels[row] = encode_boxes(boxes[:, :4], 1 - boxes[:, 5], boxes[:, 4])
    return labels
