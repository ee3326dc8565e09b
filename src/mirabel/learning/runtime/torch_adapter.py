"""A PyTorch module as a backbone. It needs the `torch` extra."""

import contextlib
import functools
import logging
import math
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import (
    INT8_RANGES,
    Array,
    FloatArray,
    ForwardPass,
    Int8Candidate,
    PreparedBackbone,
    Weights,
)
from mirabel.learning.model.factories import (
    are_features_close,
    create_probe_inputs,
    create_varied_inputs,
)
from mirabel.learning.model.scales import Anchoring, ScaledLayer, ScaledNetwork
from mirabel.learning.model.spec import ModelSpec

try:
    import torch

    from mirabel.learning.runtime import torch_modules, torch_scales
    from mirabel.learning.runtime.int8_calibration import generate_candidates
    from mirabel.learning.runtime.onnx_int8 import create_int8_session
    from mirabel.learning.runtime.onnx_runtime import OnnxGraph, OnnxSession
    from mirabel.learning.runtime.torch_constants import compute_constant_digests
    from mirabel.learning.runtime.torch_export import export_module
    from mirabel.learning.runtime.torch_operators import has_atan2
    from mirabel.learning.runtime.torch_training import (
        CALL_COUNT_PER_MODULE,
        count_multiply_adds,
        run_traced_forward,
    )
except ImportError as error:
    raise InputError(f"TorchBackbone needs {error.name}: pip install 'mirabel[torch]'") from None

logger = logging.getLogger(__name__)

_ROUNDING_ERROR = 1e-5  # relative, after the sums of a few layers in float32
_BLOCK_SIDE = 8
_FLAT_LEVELS = (29, 55, 105, 130, 171, 205, 235)
_VARIED_VALUE_COUNT_MIN = 256  # input values in each batch of `create_varied_inputs`
_VARIED_TOLERANCE = 1e-3  # relative to the largest feature of such a batch
_PASS_VALUE_COUNT_MAX = 1 << 20  # input values; a larger pass is no faster per row


class TorchBackbone:
    """Wraps a module that maps float32 `[rows, *spec.input_shape]` to `[rows, features]`.

    UINT8 inputs are divided by 255. The module is in training mode only while version 1 is
    trained. Afterwards batch-norm statistics are constant and dropout is off, and parameters with
    `requires_grad=False` are treated as buffers throughout.

    It trains in PyTorch. A version is served by ONNX Runtime if that computes the same features
    as a fresh module with its weights.
    """

    def __init__(self, create_module: Callable[[], Any], spec: ModelSpec) -> None:
        self._module_factory = create_module
        self._spec = spec
        self._input_scale = 1 / 255 if spec.input_datatype == "UINT8" else 1.0
        self._export_lock = threading.Lock()
        self._export: OnnxGraph | str | None = None  # a string says why there is no graph
        self._constant_digests: list[bytes] = []  # of the module that was exported
        module = self._create_seeded_module(0)
        _check_module(module, spec)
        weights = _copy_weights(module)
        self._weights_by_seed = {0: weights}  # saves the first caller a second module
        self._parameter_names = [
            name for name, tensor in module.named_parameters() if tensor.requires_grad
        ]
        self.buffer_names = frozenset(weights.keys() - self._parameter_names)
        self.module_buffer_names = frozenset(dict(module.named_buffers()))  # no frozen parameter
        self._zero_weights = {
            name: np.broadcast_to(np.zeros((), array.dtype), array.shape)
            for name, array in weights.items()
        }
        self.call_count = CALL_COUNT_PER_MODULE * len(list(module.modules()))
        saved_tensors = module.state_dict(keep_vars=True)
        # A checkpoint may lack these: buffers that are not persistent, and unused counters.
        self.unsaved_names = (weights.keys() - saved_tensors.keys()) | {
            name for name in weights if name.endswith("num_batches_tracked")
        }
        # A checkpoint may hold a tied tensor under any one of its names.
        names = {id(tensor): name for name, tensor in torch_modules.get_tensors(module).items()}
        self.tied_names = {
            alias: name
            for alias, tensor in saved_tensors.items()
            if (name := names.get(id(tensor), alias)) != alias
        }
        self._template, self.feature_count = self._probe_module(module, weights)
        # What the factory's modules have in common. Copies of a template share nothing.
        self._shared_modules: list[Any] = []
        self._shared_tensor_names: list[str] = []
        if self._template is None:
            self._record_shared_state(module, self._create_seeded_module(0))

    def initialize_weights(self, seed: int) -> Weights:
        return self._weights_by_seed.pop(seed, None) or _copy_weights(
            self._create_seeded_module(seed)
        )

    def create_module(self, weights: Weights) -> Any:
        """Return a fresh module in evaluation mode, with copies of `weights`."""
        if self._template is None:
            module = self._create_seeded_module(0)
            torch_modules.unshare_tensors(module, self._shared_tensor_names)
            return torch_modules.rebuild_module(lambda: module, weights)
        return torch_modules.copy_template(self._template, weights)

    def call_module(self, module: Any, inputs: Array) -> Any:
        features = module(torch.from_numpy(self._scale_inputs(inputs)))
        # A module that ends in `squeeze()` drops the axis of a single row.
        return features[None] if len(inputs) == features.ndim == 1 else features

    def compute_features(self, weights: Weights, inputs: Array) -> FloatArray:
        module = self.create_module(weights)
        features = self._run_module(module, inputs)
        torch_modules.release_module(module, self._shared_modules)
        return features

    def run_forward(self, weights: Weights, inputs: Array, update_buffers: bool) -> ForwardPass:
        module = self.create_module(weights)
        tensors = torch_modules.get_tensors(module)
        if update_buffers:
            module.train()
            for name in self.buffer_names:
                tensors[name].data = torch.from_numpy(weights[name])
        parameters = {name: tensors[name] for name in self._parameter_names}
        return run_traced_forward(module, parameters, lambda: self.call_module(module, inputs))

    def find_scaled_layers(
        self, weights: Weights, batch_norm_only: bool
    ) -> tuple[ScaledLayer, ...]:
        inputs = create_probe_inputs(self._spec, 2)
        return torch_scales.find_scaled_layers(self, weights, inputs, batch_norm_only)

    def measure_anchors(
        self, weights: Weights, layers: Sequence[ScaledLayer], inputs: Array
    ) -> Weights:
        return torch_scales.measure_anchors(self, weights, layers, inputs)

    def create_scaled_network(self, weights: Weights, anchoring: Anchoring) -> ScaledNetwork:
        return torch_scales.TorchScaledNetwork(self, weights, anchoring)

    @functools.cached_property
    def multiply_add_count(self) -> int:
        weights, inputs = self._zero_weights, create_probe_inputs(self._spec, 2)
        return count_multiply_adds(lambda: self.compute_features(weights, inputs)) // len(inputs)

    def prepare(self, weights: Weights, thread_count: int) -> PreparedBackbone:
        """The first call also exports the module, which holds the GIL for tens of milliseconds."""
        graph = self._get_export(weights)
        if isinstance(graph, str):
            return self._prepare_module(weights, thread_count, graph)
        try:
            return self._prepare_session(graph, weights, thread_count)
        except Exception as error:  # the runtime's exceptions share no narrower base class
            return self._prepare_module(weights, thread_count, _describe_error(error))

    def generate_int8_candidates(self, weights: Weights, inputs: Array) -> Iterator[Int8Candidate]:
        graph = self._get_export(weights)
        if not isinstance(graph, str):
            yield from generate_candidates(graph, weights, self._scale_inputs(inputs))

    def _probe_module(self, module: Any, initial_weights: Weights) -> tuple[Any, int]:
        """Return a template, or `None` if its copies differ from `module`, and the feature count.

        A copy misses what reaches a tensor through a closure or an alias. Only other weights than
        the initial ones show that, so `module` holds others until this returns.
        """
        weights = _perturb_weights(initial_weights)
        inputs = create_probe_inputs(self._spec, 2)
        try:
            template = torch_modules.create_template(module)
            copy = torch_modules.copy_template(template, weights)
            actual, digests = self._run_module(copy, inputs), self._compute_constant_digests(copy)
        except Exception:  # a fault of the module itself is raised again below
            template, actual, digests = None, np.empty(0, np.float32), []
        try:
            expected = self._run_module(
                torch_modules.rebuild_module(lambda: module, weights), inputs
            )
            # The features miss a tensor that only other inputs than the probe's bring into play.
            if digests != self._compute_constant_digests(module):
                template = None
        except (RuntimeError, ValueError, TypeError, AttributeError, IndexError) as error:
            raise InputError(
                f"model {self._spec.factory!r} must map float32 {list(inputs.shape)} to one tensor "
                f"of features, but raised {type(error).__name__}: {error}"
            ) from None
        finally:  # the user's program may share these tensors
            with contextlib.suppress(RuntimeError):  # the same tensor stopped the load above
                torch_modules.rebuild_module(lambda: module, initial_weights)
        return template if are_features_close(actual, expected) else None, expected.shape[-1]

    def _record_shared_state(self, module: Any, other: Any) -> None:
        for name, child in torch_modules.find_shared_modules(module, other).items():
            if torch_modules.get_tensors(child):
                raise InputError(
                    f"model {self._spec.factory!r}: its modules share the submodule {name!r}, "
                    "which has tensors; create a new one in each call of create_module"
                )
            self._shared_modules.append(child)
        self._shared_tensor_names = torch_modules.find_shared_tensors(module, other)

    def _compute_constant_digests(self, module: Any) -> list[bytes]:
        inputs = create_probe_inputs(self._spec, 2)
        return compute_constant_digests(module, lambda: self._run_module(module, inputs))

    def _identify_constants(self, weights: Weights) -> list[bytes]:
        module = self.create_module(weights)
        digests = self._compute_constant_digests(module)
        torch_modules.release_module(module, self._shared_modules)
        return digests

    def _prepare_module(self, weights: Weights, thread_count: int, reason: str) -> PreparedBackbone:
        logger.warning("serving_with_pytorch", extra={"onnx_export_error": reason})
        torch.set_num_threads(thread_count)
        module = self.create_module(weights)
        run_module = functools.partial(self._run_module, module)
        weakref.finalize(run_module, torch_modules.release_module, module, self._shared_modules)
        run_module(create_probe_inputs(self._spec, 1))  # fills its caches before threads share it
        return PreparedBackbone(functools.partial(_run_in_passes, run_module), "pytorch")

    def _prepare_session(
        self, graph: OnnxGraph, weights: Weights, thread_count: int
    ) -> PreparedBackbone:
        """Raise an exception if `graph` does not compute the module's features with `weights`.

        A trace keeps as a constant what the module reads through `.data`, so a graph that suits one
        version need not suit the next.
        """
        if self._constant_digests and self._constant_digests != self._identify_constants(weights):
            raise ValueError("the exported graph has constants of another version")
        inputs = _create_block_inputs(self._spec)
        session, precision = None, "fp32"
        if INT8_RANGES in weights:
            calibration = weights[INT8_RANGES].tobytes()
            try:
                session = create_int8_session(
                    graph, weights, calibration, thread_count, self._scale_inputs(inputs)
                )
                precision = "int8"
            except Exception as error:
                logger.warning("serving_in_fp32", extra={"reason": _describe_error(error)})
        float_session = graph.create_session(weights, thread_count, is_optimized=session is None)
        # `atan2` amplifies rounding errors in every flat region, and real frames have those too.
        is_strict = has_atan2(graph.proto)
        self._check_session(float_session, weights, inputs, is_strict)
        for batch in _create_flat_inputs(self._spec) if is_strict else ():
            # A sum of equal values has a biased rounding error, which needs the wider tolerance.
            expected = self.compute_features(weights, batch)
            tolerance = _VARIED_TOLERANCE * np.abs(np.nan_to_num(expected)).max()
            if not np.allclose(
                self._run_session(float_session, batch), expected, 0, tolerance, True
            ):
                raise ValueError("the exported graph differs from the module on flat inputs")
        run_session = functools.partial(self._run_session, session or float_session)
        return PreparedBackbone(
            functools.partial(_run_in_passes, run_session), "onnxruntime", precision
        )

    def _get_export(self, weights: Weights) -> OnnxGraph | str:
        with self._export_lock:
            if self._export is None:
                self._export = self._export_module(weights)
            return self._export

    def _export_module(self, weights: Weights) -> OnnxGraph | str:
        """Return a graph that agrees with PyTorch at another batch size than the traced one."""
        inputs = create_probe_inputs(self._spec, 3)
        try:
            graph = export_module(
                self.create_module(weights),
                self._scale_inputs(inputs[:2]),
                max(_PASS_VALUE_COUNT_MAX // inputs[0].size, 2),
            )
            session = graph.create_session(weights, 1, is_optimized=False)
            self._check_session(session, weights, inputs)
            row_count = math.ceil(_VARIED_VALUE_COUNT_MIN / inputs[0].size)
            for batch in create_varied_inputs(self._spec, row_count):
                self._check_session_in_domain(session, weights, batch)
            self._constant_digests = self._identify_constants(weights)
        except Exception as error:  # the exporter and the runtime share no narrower base class
            return _describe_error(error)
        return graph

    def _check_session(
        self, session: OnnxSession, weights: Weights, inputs: Array, is_strict: bool = False
    ) -> None:
        """Raise `ValueError` if a row differs from a fresh module's by more than rounding does."""
        actual, expected = (
            self._run_session(session, inputs),
            self.compute_features(weights, inputs),
        )
        is_close = np.array(list(map(are_features_close, actual, expected)))
        if not is_strict and not is_close.all() and actual.shape == expected.shape:
            # On inputs unlike its data, a network can amplify a rounding error many thousand times.
            nudged = self.compute_features(weights, inputs * np.float32(1 + _ROUNDING_ERROR))
            is_close |= np.abs(actual - expected).max(1) <= np.abs(nudged - expected).max(1)
        if not is_close.all():
            raise ValueError("the exported graph computes other features than the module")

    def _check_session_in_domain(
        self, session: OnnxSession, weights: Weights, inputs: Array
    ) -> None:
        """As `_check_session`, for the rows of `inputs` on which the module is finite."""
        try:
            expected = self.compute_features(weights, inputs)
        except Exception:  # the user's code may reject `inputs` in any way
            return
        is_finite = np.isfinite(expected).all(1)
        if is_finite.any():
            inputs, expected = inputs[is_finite], expected[is_finite]
            errors = np.abs(self._run_session(session, inputs) - expected).max(1)
            is_close = errors <= _VARIED_TOLERANCE * np.abs(expected).max()
            if not is_close.all():
                self._check_session(session, weights, inputs[~is_close])

    def _run_module(self, module: Any, inputs: Array) -> FloatArray:
        with torch.no_grad():
            features: FloatArray = self.call_module(module, inputs).numpy()
        return features

    def _run_session(self, session: OnnxSession, inputs: Array) -> FloatArray:
        return session.compute_outputs(self._scale_inputs(inputs))[0].reshape(len(inputs), -1)

    def _scale_inputs(self, inputs: Array) -> FloatArray:
        scaled: FloatArray = np.multiply(inputs, self._input_scale, dtype=np.float32)
        return scaled

    def _create_seeded_module(self, seed: int) -> Any:
        with torch.random.fork_rng(devices=[]):
            torch.manual_seed(seed)
            return self._module_factory()


def _check_module(module: Any, spec: ModelSpec) -> None:
    if not isinstance(module, torch.nn.Module):
        raise InputError(
            f"model {spec.factory!r}: create_module returned "
            f"{type(module).__name__}, expected a torch.nn.Module"
        )
    for name, tensor in torch_modules.get_tensors(module).items():
        if (
            torch.nn.parameter.is_lazy(tensor)
            or tensor.dtype == torch.bfloat16
            or not tensor.is_cpu
        ):
            raise InputError(
                f"model {spec.factory!r}: tensor {name!r} is uninitialised, bfloat16 or not on "
                "the CPU; run a lazy module once, and return module.float().cpu()"
            )


def _copy_weights(module: Any) -> dict[str, Array]:
    return {name: array.copy() for name, array in torch_modules.get_arrays(module).items()}


def _create_block_inputs(spec: ModelSpec) -> Array:
    """Return one row of constant blocks. Filters average plain noise out, which hides overflow."""
    inputs = create_probe_inputs(spec, 1)
    for axis, size in enumerate(inputs.shape):
        if size > _BLOCK_SIDE:
            inputs = inputs.take(np.arange(size) // _BLOCK_SIDE, axis)
    return inputs


def _create_flat_inputs(spec: ModelSpec) -> Iterator[Array]:
    """Yield batches of a row of two constant regions, and a noisy copy. Filters cancel in those.

    With one region, a division by the row's standard deviation would amplify rounding errors too.
    """
    generator = np.random.default_rng(0)
    longest_axis = 1 + int(np.argmax(spec.input_shape))
    for level in _FLAT_LEVELS:
        batch = np.full((2, *spec.input_shape), level, np.uint8)
        batch.swapaxes(0, longest_axis)[: batch.shape[longest_axis] // 4] ^= 128
        batch[1] += generator.random(spec.input_shape) < 1 / _BLOCK_SIDE
        yield batch if spec.input_datatype == "UINT8" else batch / np.float32(255)


def _perturb_weights(weights: Weights) -> Weights:
    """Change every floating-point tensor, zeros included, and keep variances positive."""
    generator = np.random.default_rng(0)

    def perturb_tensor(tensor: Array) -> Array:
        offsets = generator.standard_normal(tensor.shape[-1:]) / 100
        offsets = np.abs(offsets) if tensor.ndim < 2 else offsets
        return np.asarray(tensor + offsets.astype(tensor.dtype))

    return {
        name: perturb_tensor(tensor) if tensor.dtype.kind == "f" else tensor
        for name, tensor in weights.items()
    }


def _describe_error(error: Exception) -> str:
    return f"{type(error).__name__}: {str(error)[:300]}"


def _run_in_passes(compute_features: Callable[[Array], FloatArray], inputs: Array) -> FloatArray:
    """Bound the activations' memory, which is 8 MB for each 224 px row of ResNet-18."""
    row_count = max(_PASS_VALUE_COUNT_MAX // inputs[0].size, 1)
    if len(inputs) <= row_count:
        return compute_features(inputs)
    starts = range(0, len(inputs), row_count)
    return np.concatenate([compute_features(inputs[start : start + row_count]) for start in starts])
