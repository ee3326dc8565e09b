"""A backbone with one linear classification head per task, and the model file format."""

import functools
import itertools
import math
import pkgutil
from collections.abc import Iterator
from mmap import mmap
from typing import Any, NamedTuple

import msgspec
import numpy as np
import safetensors.numpy

from mirabel.common.errors import InputError
from mirabel.common.files import Bytes
from mirabel.learning.backbone import Array, Backbone, FloatArray
from mirabel.learning.backbone import Weights as Weights
from mirabel.learning.spec import ModelSpec

MODEL_FORMAT_VERSION = 1

# The heads are stored side by side, `[features, classes of all tasks]`, so that a batch of mixed
# tasks needs one matrix product.
HEAD_WEIGHT = "heads.weight"
HEAD_BIAS = "heads.bias"

_LENGTH_BYTES = 8
_INPUT_DTYPES: dict[str, type[np.generic]] = {"UINT8": np.uint8, "FP32": np.float32}


class InvalidModelError(InputError):
    """A model file does not match the model's format, tasks or tensors."""


class Prediction(NamedTuple):
    features: FloatArray  # [rows, feature_count]
    probabilities: FloatArray  # [rows, class_count_max]; zero past the class count of a row's task


class _TensorLayout(NamedTuple):
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    offset: int


class Model:
    """The architecture. It is immutable and holds no weights."""

    def __init__(self, spec: ModelSpec, backbone: Backbone) -> None:
        self.spec = spec
        self.backbone = backbone
        self.feature_count = backbone.feature_count
        self.input_dtype = np.dtype(_INPUT_DTYPES[spec.input_datatype])
        self.task_count = len(spec.tasks)
        self.class_counts = tuple(task.class_count for task in spec.tasks)
        self.class_count_max = max(self.class_counts)
        # The columns of the head tensors that belong to each task.
        self.head_slices = _create_slices(self.class_counts)

        starts = np.array([columns.start for columns in self.head_slices])[:, None]
        is_class = np.arange(self.class_count_max) < np.array(self.class_counts)[:, None]
        self._logit_columns = starts + np.arange(self.class_count_max) * is_class
        self._logit_padding = np.where(is_class, 0, -np.inf).astype(np.float32)

        template = self.initialize_weights(0)
        self.parameter_shapes = {
            name: template[name].shape for name in sorted(template.keys() - backbone.buffer_names)
        }
        sizes = tuple(math.prod(shape) for shape in self.parameter_shapes.values())
        self.parameter_slices = dict(zip(self.parameter_shapes, _create_slices(sizes), strict=True))
        self.parameter_count = sum(sizes)
        self._record_file_layout(template)

    def initialize_weights(self, seed: int) -> Weights:
        column_count = sum(self.class_counts)
        generator = np.random.default_rng([seed, column_count])
        head = generator.standard_normal((self.feature_count, column_count), np.float32)
        return {
            **self.backbone.initialize_weights(seed),
            HEAD_WEIGHT: head / math.sqrt(self.feature_count),
            HEAD_BIAS: np.zeros(column_count, np.float32),
        }

    def predict(self, weights: Weights, inputs: Array, task_indices: Array) -> Prediction:
        """Classify row `i` of `inputs` for task `task_indices[i]`."""
        features = self.backbone.compute_features(weights, inputs)
        return Prediction(features, self.classify_features(weights, features, task_indices))

    def classify_features(
        self, weights: Weights, features: FloatArray, task_indices: Array
    ) -> FloatArray:
        """Return probabilities as in `Prediction`."""
        all_logits = features.dot(weights[HEAD_WEIGHT])
        all_logits += weights[HEAD_BIAS]
        logits: FloatArray = all_logits.take(self._get_logit_indices(task_indices))
        logits += self._logit_padding.take(task_indices, axis=0)
        logits -= np.maximum.reduce(logits, axis=1, keepdims=True)
        np.exp(logits, out=logits)
        logits /= np.add.reduce(logits, axis=1, keepdims=True)
        return logits

    def scatter_logits(self, values: FloatArray, task_indices: Array) -> FloatArray:
        """Move `values`, laid out as probabilities, to their columns in the head tensors."""
        shape = (len(values), self.head_slices[-1].stop)
        indices = self._get_logit_indices(task_indices)
        sums = np.bincount(indices.ravel(), values.ravel(), math.prod(shape))
        return sums.astype(np.float32).reshape(shape)

    def _get_logit_indices(self, task_indices: Array) -> Array:
        """Return, for each probability, its flat index in `[rows, classes of all tasks]`."""
        indices: Array = self._logit_columns.take(task_indices, axis=0)
        if len(indices) > 1:
            column_count = self.head_slices[-1].stop
            indices += np.arange(0, len(indices) * column_count, column_count)[:, None]
        return indices

    def flatten_parameters(self, weights: Weights) -> FloatArray:
        """Copy the parameters into one vector, in the order of `parameter_slices`."""
        return np.concatenate([weights[name].ravel() for name in self.parameter_shapes])

    def view_parameters(self, vector: FloatArray) -> dict[str, FloatArray]:
        """Return the named tensors of `vector` as views."""
        return {
            name: vector[self.parameter_slices[name]].reshape(shape)
            for name, shape in self.parameter_shapes.items()
        }

    def replace_parameters(self, weights: Weights, vector: FloatArray) -> Weights:
        """Return the buffers of `weights` with views of `vector` as the parameters."""
        return {**weights, **self.view_parameters(vector)}

    def serialize(self, weights: Weights) -> bytes:
        """Encode `weights` as safetensors. Equal weights give equal bytes."""
        # safetensors writes metadata keys in hash order, so there must be only one.
        description = {
            "format": MODEL_FORMAT_VERSION,
            "tasks": dict(zip(self.spec.task_names, self.class_counts, strict=True)),
        }
        return safetensors.numpy.save(
            {name: np.asarray(tensor, order="C") for name, tensor in weights.items()},
            metadata={"mirabel": msgspec.json.encode(description).decode()},
        )

    def deserialize(self, buffer: Bytes | mmap) -> Weights:
        """Return views of `buffer`, which must come from `serialize`. Nothing is copied."""
        if len(buffer) != self.file_bytes or buffer[: len(self._header)] != self._header:
            raise InvalidModelError(
                f"the model file ({len(buffer)} bytes) does not match {self.spec.factory} with "
                f"tasks {', '.join(self.spec.task_names)} in format {MODEL_FORMAT_VERSION} "
                f"({self.file_bytes} bytes)"
            )
        return {
            name: np.frombuffer(buffer, dtype, math.prod(shape), offset).reshape(shape)
            for name, (dtype, shape, offset) in self._layouts.items()
        }

    def _record_file_layout(self, template: Weights) -> None:
        """Record the header, which every version shares, so that loading parses nothing."""
        content = self.serialize(template)
        header_end = _LENGTH_BYTES + int.from_bytes(content[:_LENGTH_BYTES], "little")
        entries = msgspec.json.decode(content[_LENGTH_BYTES:header_end])
        self.file_bytes = len(content)
        self._header = content[:header_end]
        self._layouts = {
            name: _TensorLayout(
                tensor.dtype, tensor.shape, header_end + entries[name]["data_offsets"][0]
            )
            for name, tensor in template.items()
        }


@functools.cache
def load_model(spec: ModelSpec) -> Model:
    """Import `spec.factory`, call it, and check the backbone that it returns."""
    try:
        factory = pkgutil.resolve_name(spec.factory)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"model {spec.factory!r} cannot be imported: {error}") from None
    if not callable(factory):
        raise InputError(f"model {spec.factory!r} is not callable; expected MODULE:FACTORY")
    backbone = factory(spec)
    if not isinstance(backbone, Backbone):
        raise InputError(
            f"model {spec.factory!r} returned {type(backbone).__name__}, expected a Backbone"
        )
    for defect in _find_defects(spec, backbone):
        raise InputError(f"model {spec.factory!r}: {defect}")
    return Model(spec, backbone)


def _find_defects(spec: ModelSpec, backbone: Backbone) -> Iterator[str]:
    weights = backbone.initialize_weights(0)
    for name, tensor in weights.items():
        if name in (HEAD_WEIGHT, HEAD_BIAS):
            yield f"the tensor name {name!r} is reserved for the heads"
        if name not in backbone.buffer_names and tensor.dtype != np.float32:
            yield f"parameter {name!r} is {tensor.dtype}, expected float32"
    dtype = _INPUT_DTYPES[spec.input_datatype]
    features = backbone.compute_features(weights, np.zeros((2, *spec.input_shape), dtype))
    if features.shape != (2, backbone.feature_count) or features.dtype != np.float32:
        yield (
            f"the features of 2 rows are {features.dtype} {features.shape}, "
            f"expected float32 {(2, backbone.feature_count)}"
        )


def _create_slices(sizes: tuple[int, ...]) -> tuple[slice, ...]:
    offsets = itertools.accumulate(sizes, initial=0)
    return tuple(itertools.starmap(slice, itertools.pairwise(offsets)))
