"""A PyTorch module as a backbone. It needs the `torch` extra."""

import contextlib
import copy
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
    Array,
    Certification,
    FloatArray,
    ForwardPass,
    Int8Candidate,
    PreparedBackbone,
    Weights,
)
from mirabel.learning.model.factories import are_features_close, create_probe_inputs
from mirabel.learning.model.scales import Anchoring, ScaledLayer, ScaledNetwork
from mirabel.learning.model.spec import FeatureMap, ModelSpec
from mirabel.learning.model.weight_copies import PerturbedWeights

try:
    import torch

    from mirabel.learning.runtime import certificates, torch_modules, torch_rows, torch_scales
    from mirabel.learning.runtime.int8_calibration import generate_candidates
    from mirabel.learning.runtime.onnx_bounds import INPUT_MAGNITUDE_MAX
    from mirabel.learning.runtime.onnx_builder import UnsupportedModuleError
    from mirabel.learning.runtime.onnx_int8 import compute_relative_error
    from mirabel.learning.runtime.onnx_runtime import OnnxGraph, OnnxSession
    from mirabel.learning.runtime.torch_batching import find_batching_refusal
    from mirabel.learning.runtime.torch_export import export_graph
    from mirabel.learning.runtime.torch_feature_maps import append_feature_map, find_feature_map
    from mirabel.learning.runtime.torch_state import GuardedModule
    from mirabel.learning.runtime.torch_traces import Trace, trace_module
    from mirabel.learning.runtime.torch_training import (
        CALL_COUNT_PER_MODULE,
        count_multiply_adds,
        run_traced_forward,
    )
except ImportError as error:
    raise InputError(f"TorchBackbone needs {error.name}: pip install 'mirabel[torch]'") from None

logger = logging.getLogger(__name__)

_ROUNDING_ERROR = 1e-5  # relative, after the sums of a few layers in float32
_BATCH_ERROR_MAX = 0.05  # relative; on noise, a network can amplify rounding errors
_MEMORY_REFUSAL = (
    "it uses a tensor's memory outside PyTorch's operators, as NumPy or an extension does"
)
_BLOCK_SIDE = 8
_PASS_VALUE_COUNT_MAX = 1 << 20  # input values; a larger pass is no faster per row


class TorchBackbone:
    """Wraps a module that maps float32 `[rows, *spec.input_shape]` to `[rows, features]`.

    UINT8 inputs are divided by 255. The module is in training mode only while version 1 is
    trained. Afterwards batch-norm statistics are constant and dropout is off, and parameters with
    `requires_grad=False` are treated as buffers throughout.

    Each row gets the features that the module computes for that row alone. ONNX Runtime serves a
    module whose operators are on the allowlist, and PyTorch any other, under `vmap`. It trains in
    PyTorch, also under `vmap` unless its batched pass is certified to keep the rows apart.

    `feature_map` names the submodule whose output a new detection task reads.
    """

    def __init__(
        self, create_module: Callable[[], Any], spec: ModelSpec, feature_map: str | None = None
    ) -> None:
        self._map_module_name = feature_map
        self._appended_map: FeatureMap | None = None
        self._backbones_by_map: dict[FeatureMap, TorchBackbone] = {}
        self._module_factory = create_module
        self._spec = spec
        self._input_scale = 1 / 255 if spec.input_datatype == "UINT8" else 1.0
        # These two describe the architecture. They come from a model's certificate if it has one.
        self._graph: bytes | str | None = None  # a string says why there is no graph
        self._batching_refusal: str | None = None
        self._graph_lock = threading.Lock()
        self._has_state: bool | None = None  # known once PyTorch has served a version
        self.precise_passes: set[tuple[int, bool]] = set()
        module = self._create_seeded_module(0)
        _check_module(module, spec)
        weights = torch_modules.get_arrays(module)
        self._weights_by_seed: dict[int, Weights] = {}  # saves the first caller a second module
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
        self._template, self.feature_count = self._probe_module(module)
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
            torch_modules.rebuild_module(lambda: module, weights)
        else:
            module = torch_modules.copy_template(self._template, weights)
        if self._appended_map:
            append_feature_map(module, self._appended_map)
        return module

    def find_feature_map(self, module_name: str | None = None) -> FeatureMap | None:
        inputs = torch.ones(1, *self._spec.input_shape)
        if inputs.ndim < 3:
            return None
        module = self.create_module(self.initialize_weights(0))
        return find_feature_map(module, inputs, module_name or self._map_module_name)

    def append_feature_map(self, feature_map: FeatureMap) -> "TorchBackbone":
        """The copy runs no module here, since a serving box makes it for a published model."""
        backbone = copy.copy(self)
        backbone._appended_map, backbone._graph_lock = feature_map, threading.Lock()
        backbone._graph = backbone._batching_refusal = backbone._has_state = None
        vars(backbone).pop("_trace", None)
        backbone.feature_count += math.prod(feature_map.shape)
        return self._backbones_by_map.setdefault(feature_map, backbone)

    def is_batched(self, weights: Weights, row_count: int) -> bool:
        """Return whether a training pass may give the module that many rows at once."""
        return row_count <= torch_rows.BATCHED_ROW_COUNT_MAX and not self._get_batching_refusal(
            weights
        )

    def call_module(self, module: Any, inputs: Array, is_batched: bool = False) -> Any:
        tensor = torch.from_numpy(self._scale_inputs(inputs))
        if is_batched and len(inputs) > 1:
            return module(tensor)
        if len(inputs) > 1 and self._trace.uses_memory:  # it may catch the error of `vmap`
            return torch_rows.call_in_loop(module, tensor)
        return torch_rows.call_on_rows(module, tensor)

    def compute_features(self, weights: Weights, inputs: Array) -> FloatArray:
        module = self.create_module(weights)
        features = self._run_module(module, inputs)
        torch_modules.release_module(module, self._shared_modules)
        return features

    def run_forward(self, weights: Weights, inputs: Array, update_buffers: bool) -> ForwardPass:
        # Version 1 needs whole batches for its batch-norm statistics.
        is_batched = update_buffers or self.is_batched(weights, len(inputs))
        module = self.create_module(weights)
        tensors = torch_modules.get_tensors(module)
        if update_buffers:
            module.train()
            for name in self.buffer_names:
                tensors[name].data = torch.from_numpy(weights[name])
        parameters = {name: tensors[name] for name in self._parameter_names}
        run_module = functools.partial(self.call_module, module, inputs, is_batched)
        return run_traced_forward(module, parameters, run_module, is_batched)

    def find_scaled_layers(
        self, weights: Weights, batch_norm_only: bool
    ) -> tuple[ScaledLayer, ...]:
        inputs = create_probe_inputs(self._spec, 1)
        return torch_scales.find_scaled_layers(self, weights, inputs, batch_norm_only)

    def measure_anchors(
        self, weights: Weights, layers: Sequence[ScaledLayer], inputs: Array
    ) -> Weights:
        return torch_scales.measure_anchors(self, weights, layers, inputs)

    def create_scaled_network(self, weights: Weights, anchoring: Anchoring) -> ScaledNetwork:
        return torch_scales.TorchScaledNetwork(self, weights, anchoring)

    @functools.cached_property
    def multiply_add_count(self) -> int:
        weights, inputs = self._zero_weights, create_probe_inputs(self._spec, 1)
        return count_multiply_adds(lambda: self.compute_features(weights, inputs))

    def certify(self, weights: Weights) -> Certification:
        graph, refusal = self._get_graph(weights), self._get_batching_refusal(weights)
        if isinstance(graph, str) and self._detect_state(weights, reuses_module=True):
            raise self._create_state_error("a buffer or an attribute")
        parts = (b"", graph) if isinstance(graph, str) else (graph, "")
        certificate = certificates.Certificate(
            self._spec.input_shape, self._trace.digest, *parts, refusal
        )
        return Certification(certificates.encode_certificate(certificate), certificate.describe())

    def prepare(self, weights: Weights, thread_count: int) -> PreparedBackbone:
        """Without a certificate that suits the module, the first call also exports it."""
        with self._graph_lock:
            if self._graph is None and (prepared := self._adopt_graph(weights, thread_count)):
                return prepared
        graph = self._get_graph(weights)
        if isinstance(graph, str):
            return self._prepare_module(weights, thread_count, graph)
        try:
            return self._prepare_session(graph, weights, thread_count)
        except Exception as error:  # the runtime's exceptions share no narrower base class
            return self._prepare_module(weights, thread_count, certificates.describe_error(error))

    def generate_int8_candidates(self, weights: Weights, inputs: Array) -> Iterator[Int8Candidate]:
        graph = self._get_graph(weights)
        if not isinstance(graph, str):
            yield from generate_candidates(OnnxGraph(graph), weights, self._scale_inputs(inputs))

    def _probe_module(self, module: Any) -> tuple[Any, int]:
        """Return a template, or `None` if its copies differ from `module`, and the feature count.

        A copy misses a tensor that the module reaches through a global. Only other weights than
        the initial ones show that, so `module` holds others until this returns.
        """
        weights = PerturbedWeights(torch_modules.get_arrays(module))
        inputs = create_probe_inputs(self._spec, 1)
        template, actual = None, np.empty(0, np.float32)
        if not torch_modules.has_hidden_reference(module):
            with contextlib.suppress(Exception):  # a fault of the module is raised again below
                template = torch_modules.create_template(module)
                actual = self._run_module(torch_modules.copy_template(template, weights), inputs)
        self._weights_by_seed[0] = initial_weights = _copy_weights(module)  # that copy is freed
        weights = PerturbedWeights(initial_weights)
        try:
            expected = self._run_module(
                torch_modules.rebuild_module(lambda: module, weights), inputs
            )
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

    def _detect_state(self, weights: Weights, reuses_module: bool) -> bool:
        """Compare the arguments of one pass's calls after two histories, with no tolerance."""
        probe, *others = create_probe_inputs(self._spec, 4)[:, None]
        digests = set()
        for history in (others[:1], others[1:]):
            module = self.create_module(weights)
            for inputs in history:
                self._run_module(module, inputs)
            if not reuses_module:
                torch_modules.release_module(module, self._shared_modules)
                module = self.create_module(weights)
            tensor = torch.from_numpy(self._scale_inputs(probe))
            digests.add(trace_module(module, tensor, reads_buffers=True).digest)
            torch_modules.release_module(module, self._shared_modules)
        return len(digests) > 1

    def _create_state_error(self, location: str) -> InputError:
        return InputError(
            f"model {self._spec.factory!r}: its forward pass reads {location} "
            "that an earlier pass wrote, so one request would affect another's answer; "
            "keep no state in evaluation mode"
        )

    def _prepare_module(self, weights: Weights, thread_count: int, reason: str) -> PreparedBackbone:
        logger.warning("serving_with_pytorch", extra={"onnx_export_error": reason})
        torch.set_num_threads(thread_count)
        if self._has_state is None:  # a model of an earlier release was not checked
            has_state = self._detect_state(weights, reuses_module=True)
            if has_state and self._detect_state(weights, reuses_module=False):
                raise self._create_state_error("a global variable")
            self._has_state = has_state
        module = self.create_module(weights)
        guarded = GuardedModule(
            module,
            self._run_module,
            functools.partial(self.compute_features, weights),
            self._has_state,
        )
        weakref.finalize(guarded, torch_modules.release_module, module, self._shared_modules)
        return PreparedBackbone(
            functools.partial(_run_in_passes, guarded.compute_features), "pytorch"
        )

    def _prepare_session(
        self, graph: bytes, weights: Weights, thread_count: int
    ) -> PreparedBackbone:
        """Raise an exception if `graph` does not compute the module's features on a probe."""
        inputs = _create_block_inputs(self._spec)
        sessions = certificates.create_sessions(
            graph, weights, thread_count, self._scale_inputs(inputs)
        )
        self._check_session(sessions.float32, weights, inputs)
        run_session = functools.partial(self._run_session, sessions.int8 or sessions.float32)
        return PreparedBackbone(
            functools.partial(_run_in_passes, run_session),
            "onnxruntime",
            "int8" if sessions.int8 else "fp32",
        )

    @functools.cached_property
    def _trace(self) -> Trace:
        module = self.create_module(self._zero_weights)
        trace = trace_module(module, torch.ones(1, *self._spec.input_shape))
        torch_modules.release_module(module, self._shared_modules)
        return trace

    def _read_certificate(self, weights: Weights) -> certificates.Certificate | None:
        """Return `None` also if the module's code has changed since it was certified."""
        stored = certificates.read_certificate(weights, self._spec.input_shape)
        if stored and stored.trace_digest != self._trace.digest:
            reason = "the module makes other PyTorch calls than the one that was certified"
            logger.warning("stored_graph_ignored", extra={"reason": reason})
            return None
        return stored

    def _adopt_graph(self, weights: Weights, thread_count: int) -> PreparedBackbone | None:
        if (stored := self._read_certificate(weights)) is None:
            return None
        prepared = None
        if stored.graph:
            try:
                prepared = self._prepare_session(stored.graph, weights, thread_count)
            except Exception as error:
                logger.warning(
                    "stored_graph_ignored", extra={"reason": certificates.describe_error(error)}
                )
                return None
        self._graph = stored.graph or stored.graph_refusal
        return prepared

    def _get_graph(self, weights: Weights) -> bytes | str:
        with self._graph_lock:
            if self._graph is None:
                self._graph = self._export_graph(weights)
            return self._graph

    def _export_graph(self, weights: Weights) -> bytes | str:
        if self._trace.uses_memory:
            return _MEMORY_REFUSAL
        module_weights = {name: weights[name] for name in self._zero_weights}
        module, other = map(self.create_module, (module_weights, PerturbedWeights(module_weights)))
        try:
            graph: bytes = export_graph(module, other, self._spec.input_shape).SerializeToString()
        except UnsupportedModuleError as error:
            return str(error)
        return graph

    def _get_batching_refusal(self, weights: Weights) -> str:
        if self._batching_refusal is None:
            stored = self._read_certificate(weights)
            self._batching_refusal = (
                stored.batching_refusal if stored else self._find_batching_refusal(weights)
            )
        return self._batching_refusal

    def _find_batching_refusal(self, weights: Weights) -> str:
        """The capture of a batch does not cover one row, whose axis `squeeze()` would remove."""
        if self._trace.uses_memory:
            return _MEMORY_REFUSAL
        if refusal := find_batching_refusal(self.create_module(weights), self._spec.input_shape):
            return refusal
        inputs = create_probe_inputs(self._spec, 2)
        with torch.no_grad():
            batch = self.call_module(self.create_module(weights), inputs, is_batched=True).numpy()
        rows = self.compute_features(weights, inputs)
        if batch.shape != rows.shape or compute_relative_error(batch, rows) > _BATCH_ERROR_MAX:
            return "it computes other features for a batch than for one row"
        return ""

    def _check_session(self, session: OnnxSession, weights: Weights, inputs: Array) -> None:
        """Raise `ValueError` if it differs from a fresh module by more than rounding does."""
        actual, expected = (
            self._run_session(session, inputs),
            self.compute_features(weights, inputs),
        )
        if are_features_close(actual, expected):
            return
        # On inputs unlike its data, a network can amplify a rounding error many thousand times.
        nudged = self.compute_features(weights, inputs * np.float32(1 + _ROUNDING_ERROR))
        error_max = np.abs(nudged - expected).max()
        if actual.shape != expected.shape or not np.abs(actual - expected).max() <= error_max:
            raise ValueError("the graph computes other features than the module")

    def _run_module(self, module: Any, inputs: Array) -> FloatArray:
        with torch.no_grad():
            features: FloatArray = self.call_module(module, inputs).numpy()
        return features

    def _run_session(self, session: OnnxSession, inputs: Array) -> FloatArray:
        features = session.compute_outputs(self._scale_inputs(inputs))[0]
        if inputs.dtype != np.uint8:
            is_bounded = np.abs(inputs).reshape(len(inputs), -1).max(axis=1) <= INPUT_MAGNITUDE_MAX
            features[~is_bounded] = np.nan
        return features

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


def _run_in_passes(compute_features: Callable[[Array], FloatArray], inputs: Array) -> FloatArray:
    """Bound the activations' memory, which is 8 MB for each 224 px row of ResNet-18."""
    row_count = max(_PASS_VALUE_COUNT_MAX // inputs[0].size, 1)
    if len(inputs) <= row_count:
        return compute_features(inputs)
    starts = range(0, len(inputs), row_count)
    return np.concatenate([compute_features(inputs[start : start + row_count]) for start in starts])
