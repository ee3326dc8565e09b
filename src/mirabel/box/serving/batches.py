"""Compute a batch: one backbone pass over its rows, and one head for each (row, task) pair."""

import logging
import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from mirabel.box.encoded_images import EncodedImages
from mirabel.box.serving.adaptation import AdaptedModelReader
from mirabel.box.serving.decoders import Decoders, decode_requests
from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.learning.model.detections import attach_image_size
from mirabel.learning.model.model import Model, PreparedModel

logger = logging.getLogger(__name__)

NOT_FINITE = -1
_LOOP_LOGIT_COUNT_MAX = 4096  # `_find_classes` takes about 50 ns each, which calibration omits
_NO_PROBABILITIES = np.empty((0, 0), np.float32)


class LoadedModel(NamedTuple):
    version: int
    variant: int
    model: Model
    prepared: PreparedModel
    adaptation: AdaptedModelReader
    stable: "LoadedModel | None" = None  # these two are as in `Announcement`
    stable_cameras: tuple[int, ...] = ()
    worker_count: int = 1  # with several, `prepared` runs a batch on one thread


class _DecodedImages(msgspec.Struct, gc=False, kw_only=True):
    image_sizes: Sequence[tuple[int, int]] = ()  # only for a model with a detection task


class Inference(_DecodedImages, gc=False):
    task_indices: tuple[int, ...]
    row_count: int
    arrival_s: float
    deadline_s: float
    inputs: bytes | bytearray
    is_pinned: bool
    images: EncodedImages | None  # `decode_images` replaces them with `inputs`, or with `error`
    error: str | None
    needs_probabilities: bool  # False if it asks only for the labels of classifiers
    camera: int  # its index in `CameraTable`


class BatchResult(msgspec.Struct, frozen=True, gc=False):
    """Pairs are ordered by request, then by task, then by row. This holds no weights."""

    provenance: tuple[int, int, str, bool]  # version, variant, precision and whether it is adapted
    probabilities: FloatArray  # by pair; may be empty if no request needs them
    labels: list[int]  # by pair; `NOT_FINITE` for an output that is not finite

    def skip_requests(self, requests: Sequence[Inference]) -> "BatchResult":
        """Return the result of the requests that follow `requests`, which are the first."""
        count = sum([request.row_count * len(request.task_indices) for request in requests])
        return BatchResult(self.provenance, self.probabilities[count:], self.labels[count:])


def has_same_runtime(first: LoadedModel, second: LoadedModel) -> bool:
    """Return whether one latency model describes both."""
    old, new = first.prepared, second.prepared
    is_same = (old.runtime, old.precision) == (new.runtime, new.precision)
    return is_same and first.worker_count == second.worker_count


def decode_images(
    model: Model, requests: Sequence[Inference], decoders: Decoders | None = None
) -> None:
    """A request with an invalid file keeps its rows in the batch, as zeros."""
    pending = [(request, request.images) for request in requests if request.images is not None]
    decode = decoders.decode_requests if decoders else decode_requests
    results = decode([images for _, images in pending])
    for (request, images), result in zip(pending, results, strict=True):
        request.images = None
        if isinstance(result, str):
            request.inputs, request.error = (
                bytes(request.row_count * model.spec.input_bytes),
                result,
            )
            continue
        request.inputs = result
        if model.detectors:
            request.image_sizes = images.list_sizes()


def compute_batch(loaded: LoadedModel, requests: Sequence[Inference]) -> BatchResult | None:
    """Return None if the model raises an exception."""
    adapted = loaded.adaptation.read_model()
    model, prepared = loaded.model, adapted or loaded.prepared
    parts, needs_probabilities = [], False
    for request in requests:
        parts.append(request.inputs)
        needs_probabilities |= request.needs_probabilities
    inputs = np.frombuffer(b"".join(parts), model.row_dtype)
    try:
        if needs_probabilities or len(inputs) * model.head_slices[-1].stop > _LOOP_LOGIT_COUNT_MAX:
            probabilities, labels = _predict_pairs(prepared, inputs, requests)
        else:
            probabilities, labels = _NO_PROBABILITIES, _find_classes(prepared, inputs, requests)
    except Exception:
        logger.exception("inference_failed", extra={"version": loaded.version})
        return None
    provenance = (loaded.version, loaded.variant, prepared.precision, adapted is not None)
    return BatchResult(provenance, probabilities, labels)


def create_probe(model: Model, row_count: int) -> Inference:
    """Return a request of zeros, with which to measure the device."""
    inputs = np.zeros((row_count, *model.spec.input_shape), model.input_dtype)
    return Inference((0,), row_count, 0.0, math.inf, inputs.tobytes(), False, None, None, True, 0)


def _predict_pairs(
    prepared: PreparedModel, inputs: Array, requests: Sequence[Inference]
) -> tuple[FloatArray, list[int]]:
    tasks: list[int] = []  # these two are by pair
    rows: list[int] = []
    end = 0
    for request in requests:
        start, end = end, end + request.row_count
        for task_index in request.task_indices:
            tasks += [task_index] * request.row_count
            rows += range(start, end)
    task_indices, row_indices = np.array(tasks), None if len(rows) == end else np.array(rows)
    probabilities = prepared.predict(inputs, task_indices, row_indices)
    answers = prepared.model.decide_labels(probabilities, task_indices)
    if not math.isfinite(np.add.reduce(probabilities, axis=None)):
        answers[~np.isfinite(probabilities).all(axis=1)] = NOT_FINITE
    labels: list[int] = answers.tolist()
    if prepared.model.detectors:
        _attach_image_sizes(prepared.model, requests, labels)
    return probabilities, labels


def _attach_image_sizes(model: Model, requests: Sequence[Inference], labels: list[int]) -> None:
    start, input_size = 0, (model.spec.input_shape[1], model.spec.input_shape[0])
    for request in requests:
        for task_index in request.task_indices:
            if task_index in model.detectors:
                sizes = request.image_sizes or [input_size] * request.row_count
                for pair, (width, height) in enumerate(sizes, start):
                    if labels[pair] != NOT_FINITE:
                        labels[pair] = attach_image_size(labels[pair], width, height)
            start += request.row_count


def _find_classes(
    prepared: PreparedModel, inputs: Array, requests: Sequence[Inference]
) -> list[int]:
    """With cold caches, this loop is cheaper than the dozen NumPy functions of a softmax."""
    all_logits = prepared.model.compute_logits(prepared.weights, prepared.compute_features(inputs))
    logits_by_row, columns, labels, end = all_logits.tolist(), prepared.model.head_slices, [], 0
    for request in requests:
        rows = logits_by_row[end : (end := end + request.row_count)]
        for task_index in request.task_indices:
            for row in rows:
                logits = row[columns[task_index]]
                is_finite = math.isfinite(sum(logits))
                labels.append(logits.index(max(logits)) if is_finite else NOT_FINITE)
    return labels
