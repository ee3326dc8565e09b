"""The interface that a user's model implements. The framework owns the task heads."""

from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple, Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
FloatArray = NDArray[np.float32]

# Named tensors. The arrays may be read-only views of a mapped file.
Weights = Mapping[str, Array]

# A model that has this tensor is served in 8-bit integers. It holds `Int8Candidate.ranges`,
# and passes unchanged from each version to the next, as a buffer does.
INT8_RANGES = "int8.ranges"
# Holds `Certification.content`, so that no node needs to repeat that work. It passes on likewise.
CERTIFICATE = "backbone.certificate"
# The bytes of `class_moments.fit_class_moments`. Without them, a model learns only from labels.
CLASS_MOMENTS = "anchors.class_moments"


class FactoredGradient(NamedTuple):
    """The gradient `inputs.T @ output_gradients` of a dense layer's `[inputs, outputs]` matrix."""

    inputs: FloatArray
    output_gradients: FloatArray
    bias_name: str | None = None  # the layer's bias, which lets the optimiser centre the inputs
    is_transposed: bool = False  # the matrix is stored as `[outputs, inputs]`


class KernelGradient(NamedTuple):
    """The gradient of `[outputs, ...]` weights that apply at many positions, as a convolution's."""

    values: FloatArray
    # Returns that many random rows `[count, values[0].size]` of what the weights multiplied.
    sample_inputs: Callable[[int, np.random.Generator], FloatArray]
    position_count: int  # in the whole batch
    bias_name: str | None = None


Gradient = FloatArray | FactoredGradient | KernelGradient
Gradients = dict[str, Gradient]


class ForwardPass(NamedTuple):
    features: FloatArray
    # Maps the gradient of the loss with respect to `features` to each parameter's gradient.
    backward: Callable[[FloatArray], Gradients]


class PreparedBackbone(NamedTuple):
    """`Backbone.compute_features` for fixed weights. Several threads may call it at once."""

    compute_features: Callable[[Array], FloatArray]
    runtime: str  # shown to operators
    precision: str = "fp32"


@runtime_checkable
class Backbone(Protocol):
    """A stateless function from a batch of inputs to float32 features `[rows, feature_count]`.

    Tensors named in `buffer_names`, such as batch-norm statistics, may have any datatype. They
    change only while version 1 is trained. Every other tensor is a float32 parameter.
    """

    feature_count: int
    buffer_names: frozenset[str]

    def initialize_weights(self, seed: int) -> Weights:
        """Return every parameter and buffer. Equal seeds must give equal values."""

    def compute_features(self, weights: Weights, inputs: Array) -> FloatArray:
        """Run inference. A row's features must not depend on the other rows."""

    def run_forward(self, weights: Weights, inputs: Array, update_buffers: bool) -> ForwardPass:
        """Run a training pass. Modify the buffers in place if `update_buffers`, else never."""


@runtime_checkable
class PreparableBackbone(Backbone, Protocol):
    """A backbone that serves faster after some work on each version's weights."""

    def prepare(self, weights: Weights, thread_count: int) -> PreparedBackbone:
        """Runs beside the serving thread, so it must not hold the GIL for long."""


class Certification(NamedTuple):
    content: Array  # the tensor `CERTIFICATE`
    note: str  # tells the operator how the model is served and trained, and why


@runtime_checkable
class CertifiableBackbone(PreparableBackbone, Protocol):
    """A backbone whose rows are independent by construction, so that it may get batches."""

    def certify(self, weights: Weights) -> Certification:
        """Examine the architecture. The first call takes seconds."""


@runtime_checkable
class SpatialBackbone(Backbone, Protocol):
    """A backbone that a detection task can use. Each `feature_map` is a `spec.FeatureMap`."""

    def find_feature_map(self, module_name: str | None = None) -> Any:
        """Return that submodule's `feature_map`, or one for a new task; `None` if none suits."""

    def append_feature_map(self, feature_map: Any) -> Backbone:
        """Return a backbone with the same tensors, whose features end with the map's cells."""


class Int8Candidate(NamedTuple):
    ranges: Array  # the tensor `INT8_RANGES`
    layer_count: int  # in integers
    total_layer_count: int
    feature_error: float  # relative to the norm of the float32 features, in the worst lighting


@runtime_checkable
class QuantizableBackbone(PreparableBackbone, Protocol):
    def generate_int8_candidates(self, weights: Weights, inputs: Array) -> Iterator[Int8Candidate]:
        """Yield ever more accurate candidates with fewer layers. The first has every layer."""
