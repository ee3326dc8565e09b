"""Import a user's backbone factory, call it, and check the backbone that it returns."""

import contextlib
import pkgutil
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from mirabel.common.allocator import release_free_memory, use_single_arena
from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import (
    Array,
    Backbone,
    FloatArray,
    Weights,
)
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.model.model_files import TensorType, get_tensor_types
from mirabel.learning.model.spec import ModelSpec

INPUT_DTYPES: dict[str, type[np.generic]] = {"UINT8": np.uint8, "FP32": np.float32}

# Relative to the largest feature. Kernels for different batch sizes differ by about 1e-6.
_FEATURE_TOLERANCE = 1e-4


class CheckedBackbone(NamedTuple):
    backbone: Backbone
    tensor_types: dict[str, TensorType]


def import_factory(name: str) -> Callable[[ModelSpec], object]:
    try:
        factory = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"model {name!r} cannot be imported: {error}") from None
    if not callable(factory):
        raise InputError(f"model {name!r} is not callable; expected MODULE:FACTORY")
    function: Callable[[ModelSpec], object] = factory
    return function


def import_factory_before_fork(name: str) -> None:
    """Import in a thread that then ends, which also ends an OpenMP pool that the module started.

    A child that inherits such a pool, but not its threads, waits for them for ever.
    """
    use_single_arena()  # or each child inherits the thread's heap, and fills two
    with ThreadPoolExecutor(1) as executor:
        executor.submit(import_factory, name).result()
        if "torch" in sys.modules:  # the children would each import ONNX Runtime
            with contextlib.suppress(InputError):
                executor.submit(import_factory, "mirabel:TorchBackbone").result()


def create_checked_backbone(spec: ModelSpec) -> CheckedBackbone:
    backbone = import_factory(spec.factory)(spec)
    if not isinstance(backbone, Backbone):
        raise InputError(
            f"model {spec.factory!r} returned {type(backbone).__name__}, expected a Backbone"
        )
    weights = backbone.initialize_weights(0)
    for defect in _find_defects(spec, backbone, weights):
        raise InputError(f"model {spec.factory!r}: {defect}")
    tensor_types = get_tensor_types(weights)
    del weights
    release_free_memory()  # the checks held several copies of the weights
    return CheckedBackbone(backbone, tensor_types)


def create_probe_inputs(spec: ModelSpec, row_count: int) -> Array:
    """Return noise. Each row has its own brightness, so that batch statistics depend on it."""
    shape = (row_count, *spec.input_shape)
    values = np.random.default_rng(0).random(shape, np.float32)
    values *= np.linspace(1, 0.3, row_count, dtype=np.float32).reshape(-1, *[1] * (len(shape) - 1))
    return (values * 255).astype(np.uint8) if spec.input_datatype == "UINT8" else values


def are_features_close(actual: Array, expected: Array) -> bool:
    tolerance = _FEATURE_TOLERANCE * np.abs(np.nan_to_num(expected)).max()
    return actual.shape == expected.shape and np.allclose(actual, expected, 0, tolerance, True)


def find_row_dependence(spec: ModelSpec, backbone: Backbone, weights: Weights) -> str | None:
    """A batch mixes clients, so one row must not change the features of another."""
    inputs = create_probe_inputs(spec, 2)
    together = backbone.compute_features(weights, inputs)
    # Batches of one would make some batch statistics raise, so each row is paired with itself.
    apart = [backbone.compute_features(weights, inputs[[row, row]])[row] for row in range(2)]
    if are_features_close(np.stack(apart), together):
        return None
    return (
        "a row's features depend on the other rows of its batch, or are random; batch "
        "normalisation needs running statistics, and dropout must be off in evaluation mode"
    )


def compute_rows_separately(
    compute_features: Callable[[Array], FloatArray], inputs: Array
) -> FloatArray:
    if len(inputs) <= 1:
        return compute_features(inputs)
    # The backbone may return the same buffer each time.
    return np.concatenate([compute_features(row[None]).copy() for row in inputs])


def _find_defects(spec: ModelSpec, backbone: Backbone, weights: Weights) -> Iterator[str]:
    for name, tensor in weights.items():
        if name in (HEAD_WEIGHT, HEAD_BIAS):
            yield f"the tensor name {name!r} is reserved for the heads"
        if name not in backbone.buffer_names and tensor.dtype != np.float32:
            yield f"parameter {name!r} is {tensor.dtype}, expected float32"
    for row_count in (2, 1):
        expected_shape = (row_count, backbone.feature_count)
        try:
            features = backbone.compute_features(weights, create_probe_inputs(spec, row_count))
        except (RuntimeError, ValueError, IndexError) as error:
            yield find_row_dependence(spec, backbone, weights) or (
                f"a batch of {row_count} raised {type(error).__name__}: {error}"
            )
            return
        if features.shape != expected_shape or features.dtype != np.float32:
            yield (
                f"the features of a batch of {row_count} are {features.dtype} {features.shape}, "
                f"expected float32 {expected_shape}"
            )
    if defect := find_row_dependence(spec, backbone, weights):
        yield defect
