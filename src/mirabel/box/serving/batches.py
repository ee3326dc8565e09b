"""Compute a batch: one backbone pass over its rows, and one head for each (row, task) pair."""

import logging
import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from mirabel.box.encoded_images import EncodedImages
from mirabel.box.serving.adaptation import AdaptedModelReader
from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.learning.model.model import Model, PreparedModel

logger = logging.getLogger(__name__)


class LoadedModel(NamedTuple):
    version: int
    variant: int
    model: Model
    prepared: PreparedModel
    adaptation: AdaptedModelReader
    stable: "LoadedModel | None" = None  # these two are as in `Announcement`
    stable_task_indices: tuple[int, ...] = ()


class Inference(msgspec.Struct, gc=False):
    task_indices: tuple[int, ...]
    row_count: int
    arrival_s: float
    deadline_s: float
    inputs: bytes | bytearray
    is_pinned: bool
    images: EncodedImages | None  # `decode_images` replaces them with `inputs`, or with `error`
    error: str | None


class BatchResult(msgspec.Struct, frozen=True, gc=False):
    """Pairs are ordered by request, then by task, then by row. This holds no weights."""

    version: int
    variant: int
    precision: str
    inputs: Array  # by row
    probabilities: FloatArray  # by pair
    labels: list[int]  # by pair
    is_finite: bool
    is_adapted: bool


def decode_images(model: Model, requests: Sequence[Inference]) -> None:
    """A request with an invalid file keeps its rows in the batch, as zeros."""
    for request in requests:
        if (images := request.images) is not None:
            request.images = None
            try:
                request.inputs = images.decode_rows()
            except InputError as error:
                request.inputs = bytes(request.row_count * model.spec.input_bytes)
                request.error = str(error)


def compute_batch(loaded: LoadedModel, requests: Sequence[Inference]) -> BatchResult | None:
    """Return None if the model raises an exception."""
    adapted = loaded.adaptation.read_model()
    model, prepared = loaded.model, adapted or loaded.prepared
    content = b"".join([request.inputs for request in requests])
    inputs = np.frombuffer(content, model.input_dtype).reshape(-1, *model.spec.input_shape)
    pair_tasks, pair_rows = [task for request in requests for task in request.task_indices], None
    if not len(pair_tasks) == len(requests) == len(inputs):
        pair_tasks, pair_rows = _list_pairs(requests)
    task_indices = np.array(pair_tasks)
    try:
        probabilities = prepared.predict(inputs, task_indices, pair_rows)
        labels = model.decide_labels(probabilities, task_indices).tolist()
        is_finite = math.isfinite(np.add.reduce(probabilities, axis=None))
    except Exception:
        logger.exception("inference_failed", extra={"version": loaded.version})
        return None
    return BatchResult(
        loaded.version,
        loaded.variant,
        prepared.precision,
        inputs,
        probabilities,
        labels,
        is_finite,
        adapted is not None,
    )


def create_probe(model: Model, row_count: int) -> Inference:
    """Return a request of zeros, with which to measure the device."""
    inputs = np.zeros((row_count, *model.spec.input_shape), model.input_dtype)
    return Inference((0,), row_count, 0.0, math.inf, inputs.tobytes(), False, None, None)


def _list_pairs(requests: Sequence[Inference]) -> tuple[list[int], Array]:
    tasks: list[int] = []
    rows: list[int] = []
    first_row = 0
    for request in requests:
        for task_index in request.task_indices:
            tasks += [task_index] * request.row_count
            rows += range(first_row, first_row + request.row_count)
        first_row += request.row_count
    return tasks, np.array(rows)
