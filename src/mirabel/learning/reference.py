"""The reference backbone: a three-layer perceptron, 2 MB of float32 for a 28x28 input."""

import itertools
import math
import os

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import (
    Array,
    FactoredGradient,
    FloatArray,
    ForwardPass,
    Gradients,
    Weights,
)
from mirabel.learning.model.spec import ModelSpec

LAYER_WIDTHS = (384, 384, 128)
INPUT_COUNT_MAX = 32_768  # each input adds 1.5 kB of weights, so this is a model of 51 MB

# OpenBLAS packs the whole matrix before a product, which takes longer than a batch's arithmetic.
# With AVX-512 it skips that in a product of up to this many multiplications.
_UNPACKED_PRODUCT_MAX = 1_000_000
_PANEL_WIDTHS = (64, 32)
# From the last-level cache, a contiguous panel is read 1.4 times as fast as one with the stride of
# its matrix. See journal/serving-common-path.md.
_STORED_PANEL_WIDTH = 32
_STORED_PANEL_BATCH_ROWS_MIN = 16  # with larger inputs, few batches would use the panels
_CPU_FEATURES = np.show_config("dicts")["SIMD Extensions"].get("found", [])
_USES_AVX512 = "OPENBLAS_CORETYPE" not in os.environ and bool(
    {"X86_V4", "AVX512_SKX"}.intersection(_CPU_FEATURES)
)
# With other kernels, packing costs as much as this many vector-matrix products.
_VECTOR_PRODUCT_ROWS_MAX = 7

_PIXEL_CENTER = np.float32(128)
_PIXEL_SCALE = np.float32(1 / 128)


class Perceptron:
    """Dense layers with ReLU over the flattened input. UINT8 inputs are scaled to [-1, 1)."""

    buffer_names: frozenset[str] = frozenset()

    def __init__(self, spec: ModelSpec, layer_widths: tuple[int, ...]) -> None:
        self.feature_count = layer_widths[-1]
        self._input_count = math.prod(spec.input_shape)
        self._has_pixel_inputs = spec.input_datatype == "UINT8"
        self._shapes = list(itertools.pairwise((self._input_count, *layer_widths)))
        self._names = [
            (f"layers.{index}.weight", f"layers.{index}.bias") for index in range(len(layer_widths))
        ]
        self._panel_names = [f"{name}.panels" for name, _ in self._names]
        row_products = _STORED_PANEL_WIDTH * max(self._input_count, *layer_widths)
        self._panel_batch_rows_max = _UNPACKED_PRODUCT_MAX // row_products
        # NumPy's maximum is three times as fast against a vector as against a scalar.
        self._zeros = [np.zeros(width, np.float32) for width in layer_widths]

    def initialize_weights(self, seed: int) -> Weights:
        generator = np.random.default_rng(seed)
        weights: dict[str, Array] = {}
        for (weight_name, bias_name), shape in zip(self._names, self._shapes, strict=True):
            deviation = math.sqrt(2 / shape[0])
            weights[weight_name] = deviation * generator.standard_normal(shape, np.float32)
            weights[bias_name] = np.zeros(shape[1], np.float32)
        return weights

    def compute_features(self, weights: Weights, inputs: Array) -> FloatArray:
        return self._compute_activations(weights, inputs)[-1]

    def view_panels(self, weights: Weights) -> Weights:
        """Return the matrices as `[panel, row, column]`, where contiguous copies are faster.

        `compute_features` uses such copies if its `weights` include them.
        """
        if not _USES_AVX512 or self._panel_batch_rows_max < _STORED_PANEL_BATCH_ROWS_MIN:
            return {}
        matrices, width = [weights[name] for name, _ in self._names], _STORED_PANEL_WIDTH
        return {
            name: matrix.reshape(len(matrix), -1, width).swapaxes(0, 1)
            for name, matrix in zip(self._panel_names, matrices, strict=True)
            if matrix.shape[1] > width and not matrix.shape[1] % width
        }

    def run_forward(self, weights: Weights, inputs: Array, update_buffers: bool) -> ForwardPass:
        activations = self._compute_activations(weights, inputs)

        def run_backward(gradient: FloatArray) -> Gradients:
            gradients: Gradients = {}
            for index, (weight_name, bias_name) in reversed(list(enumerate(self._names))):
                gradient = gradient * (activations[index + 1] > 0)
                gradients[weight_name] = FactoredGradient(activations[index], gradient, bias_name)
                gradients[bias_name] = gradient.sum(axis=0)
                if index > 0:
                    gradient = gradient @ weights[weight_name].T
            return gradients

        return ForwardPass(activations[-1], run_backward)

    def _compute_activations(self, weights: Weights, inputs: Array) -> list[FloatArray]:
        """Return the input of each layer, followed by the features."""
        values = inputs.reshape(-1, self._input_count).astype(np.float32)
        if self._has_pixel_inputs:
            values -= _PIXEL_CENTER
            values *= _PIXEL_SCALE
        activations, is_small = [values], len(values) <= self._panel_batch_rows_max
        for index, (weight_name, bias_name) in enumerate(self._names):
            if is_small and (panels := weights.get(self._panel_names[index])) is not None:
                values = _multiply_panels(values, panels)
            else:
                values = _multiply_matrices(values, weights[weight_name])
            values += weights[bias_name]
            np.maximum(values, self._zeros[index], out=values)
            activations.append(values)
        return activations


def _multiply_matrices(values: FloatArray, matrix: FloatArray) -> FloatArray:
    """Split a small batch's product by rows or into panels of columns, so that none is packed."""
    column_count = matrix.shape[1]
    if not _USES_AVX512 and 1 < len(values) <= _VECTOR_PRODUCT_ROWS_MAX:
        return (values[:, None] @ matrix)[:, 0]
    if _USES_AVX512 and values.size * column_count > _UNPACKED_PRODUCT_MAX:
        for width in _PANEL_WIDTHS:
            if values.size * width <= _UNPACKED_PRODUCT_MAX and not column_count % width:
                panels = matrix.reshape(len(matrix), -1, width).swapaxes(0, 1)
                return _multiply_panels(values, panels)
    product: FloatArray = values.dot(matrix)  # `@` would also create an iterator
    return product


def _multiply_panels(values: FloatArray, panels: FloatArray) -> FloatArray:
    panel_count, _, width = panels.shape
    products = np.empty((len(values), panel_count, width), np.float32)
    np.matmul(values, panels, products.swapaxes(0, 1))
    return products.reshape(-1, panel_count * width)


def create_backbone(spec: ModelSpec) -> Perceptron:
    if (input_count := math.prod(spec.input_shape)) > INPUT_COUNT_MAX:
        raise InputError(
            f"inputs of shape {list(spec.input_shape)} have {input_count} values, and the "
            f"reference model takes at most {INPUT_COUNT_MAX}; downscale them or pass --model"
        )
    return Perceptron(spec, LAYER_WIDTHS)


def create_small_backbone(spec: ModelSpec) -> Perceptron:
    """Return a 100 kB backbone, for trials in which model size does not matter."""
    return Perceptron(spec, (32, 32))
