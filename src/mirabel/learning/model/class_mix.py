"""The share of each class among a task's labels, and its encoding for the boxes.

A task's *categories* are its classes, or for a count, ranges of values. Those of a classification
or a count exclude each other. Those of the other kinds are present or absent independently.
"""

from collections.abc import Sequence

import numpy as np

from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import decode_boxes
from mirabel.learning.model.spec import COUNT_MAX, TaskSpec

# By task: its encoded shares, or no byte if they are unknown.
ClassMix = tuple[bytes, ...]

# Bounds a task's bytes. Categories whose indices are equal modulo this get their mean share.
_BYTE_COUNT_MAX = 64
_LEVEL_MAX = 255


def has_exclusive_categories(task: TaskSpec) -> bool:
    return task.kind in ("classification", "count")


def categorize_counts(counts: Array) -> Array:
    """Each range is 1.4 times as wide as the previous one."""
    categories: Array = np.rint(2 * np.log2(1 + counts.astype(float))).astype(np.intp)
    return categories


def count_categories(task: TaskSpec) -> int:
    if task.kind == "count":
        return int(categorize_counts(np.array(COUNT_MAX))) + 1
    return task.class_count


def measure_shares(task: TaskSpec, labels: Array) -> Array:
    """Return the share of `labels` that has each category. `labels` must not be empty."""
    if task.kind == "detection":
        categories = np.concatenate([np.unique(decode_boxes(label).classes) for label in labels])
    elif task.kind == "multi_label":
        categories = np.nonzero(
            labels.astype(np.int64)[:, None] >> np.arange(task.class_count) & 1
        )[1]
    else:
        categories = categorize_counts(labels) if task.kind == "count" else labels.astype(np.intp)
    return np.bincount(categories, minlength=count_categories(task)) / len(labels)


def encode_class_mix(tasks: Sequence[TaskSpec], all_labels: Sequence[Array]) -> ClassMix:
    """`all_labels` has each task's labels. A byte is the square root of a share."""
    contents = []
    for task, labels in zip(tasks, all_labels, strict=True):
        shares = measure_shares(task, labels) if len(labels) else np.zeros(0)
        indices = np.arange(len(shares)) % _BYTE_COUNT_MAX
        means = np.bincount(indices, shares) / np.bincount(indices)
        content = np.rint(np.sqrt(means) * _LEVEL_MAX).astype(np.uint8).tobytes()
        contents.append(content.rstrip(b"\0") or content[:1])
    return tuple(contents)


def decode_shares(task: TaskSpec, content: bytes) -> Array:
    """Return `measure_shares` of the labels that `content` encodes."""
    levels = np.frombuffer(content.ljust(_BYTE_COUNT_MAX, b"\0"), np.uint8)
    shares: Array = np.square(np.resize(levels, count_categories(task)) / _LEVEL_MAX)
    return shares / (shares.sum() or 1) if has_exclusive_categories(task) else shares
