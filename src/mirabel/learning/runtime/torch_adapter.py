"""A PyTorch module as a backbone. It needs the `torch` extra."""

import copy
import functools
import io
import logging
import math
import threading
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import (
    INT8_RANGES,
    Array,
    FloatArray,
    ForwardPass,
    PreparedBackbone,
    Weights,
)
from mirabel.learning.model.factories import are_features_close, create_probe_inputs
from mirabel.learning.model.spec import ModelSpec

try:
    import torch

    from mirabel.learning.runtime.onnx_int8 import calibrate_graph, create_int8_session
    from mirabel.learning.runtime.onnx_runtime import INPUT_NAME, OnnxGraph, OnnxSession
    from mirabel.learning.runtime.torch_training import (
        CALL_COUNT_PER_MODULE,
        count_multiply_adds,
        run_traced_forward,
    )
except ImportError as error:
    raise InputError(f"TorchBackbone needs {error.name}: pip install 'mirabel[torch]'") from None

logger = logging.getLogger(__name__)

# Served weights are views of a read-only mapping. Modules run in evaluation mode there, which
# writes to no tensor.
warnings.filterwarnings("ignore", "The given NumPy array is not writable", module=__name__)

_SCRIPT_MODULE_TYPE = getattr(torch.jit, "ScriptModule", ())  # PyTorch is removing TorchScript
_ONNX_OPSET = 17
_PASS_VALUE_COUNT_MAX = 1 << 20  # input values; a larger pass is no faster per row
_CALIBRATION_BATCH_SIZE = 8


class TorchBackbone:
    """Wraps a module that maps float32 `[rows, *spec.input_shape]` to `[rows, features]`.

    UINT8 inputs are divided by 255. The module is in training mode only while version 1 is
    trained. Afterwards batch-norm statistics are constant and dropout is off, and parameters with
    `requires_grad=False` are treated as buffers throughout.

    It trains in PyTorch, and is served by ONNX Runtime if it can be exported.
    """

    def __init__(self, create_module: Callable[[], Any], spec: ModelSpec) -> None:
        self._create_module = create_module
        self._spec = spec
        self._input_scale = 1 / 255 if spec.input_datatype == "UINT8" else 1.0
        module = self._create_seeded_module(0)
        if not isinstance(module, torch.nn.Module):
            raise InputError(
                f"model {spec.factory!r}: create_module returned "
                f"{type(module).__name__}, expected a torch.nn.Module"
            )
        for name, tensor in _get_tensors(module).items():
            if (
                torch.nn.parameter.is_lazy(tensor)
                or tensor.dtype == torch.bfloat16
                or not tensor.is_cpu
            ):
                raise InputError(
                    f"model {spec.factory!r}: tensor {name!r} is uninitialised, bfloat16 or not on "
                    "the CPU; run a lazy module once, and return module.float().cpu()"
                )
        self._template = _copy_structure(module)
        self._is_script = isinstance(module, _SCRIPT_MODULE_TYPE)
        self._thread_state = threading.local()
        self._export_lock = threading.Lock()
        self._export: OnnxGraph | str | None = None  # a string says why there is no graph
        weights = _get_arrays(module)
        self._weights_by_seed = {0: weights}  # saves the first caller a second module
        self._parameter_names = [
            name for name, tensor in self._template.named_parameters() if tensor.requires_grad
        ]
        self.buffer_names = frozenset(weights.keys() - self._parameter_names)
        # A checkpoint may lack these: buffers that are not persistent, and unused counters.
        self.unsaved_names = (weights.keys() - self._template.state_dict().keys()) | {
            name for name in weights if name.endswith("num_batches_tracked")
        }
        try:
            features = self.compute_features(weights, create_probe_inputs(spec, 2))
        except (RuntimeError, ValueError, TypeError, AttributeError, IndexError) as error:
            raise InputError(
                f"model {spec.factory!r} must map float32 {[2, *spec.input_shape]} to one tensor "
                f"of features, but raised {type(error).__name__}: {error}"
            ) from None
        self.feature_count = features.shape[-1]

    def initialize_weights(self, seed: int) -> Weights:
        return self._weights_by_seed.pop(seed, None) or _get_arrays(
            self._create_seeded_module(seed)
        )

    def compute_features(self, weights: Weights, inputs: Array) -> FloatArray:
        module, tensors = self._bind_weights(weights, training=False)
        with torch.no_grad():
            features: FloatArray = self._call_module(module, tensors, inputs).numpy()
        return features

    def run_forward(self, weights: Weights, inputs: Array, update_buffers: bool) -> ForwardPass:
        module, tensors = self._bind_weights(weights, training=update_buffers)
        parameters = {name: tensors[name].requires_grad_() for name in self._parameter_names}
        run_module = functools.partial(self._call_module, module, tensors, inputs)
        return run_traced_forward(module, parameters, run_module)

    @functools.cached_property
    def multiply_add_count(self) -> int:
        weights, inputs = _get_arrays(self._template), create_probe_inputs(self._spec, 2)
        return count_multiply_adds(lambda: self.compute_features(weights, inputs)) // len(inputs)

    @functools.cached_property
    def call_count(self) -> int:
        return CALL_COUNT_PER_MODULE * len(list(self._template.modules()))

    def prepare(self, weights: Weights, thread_count: int) -> PreparedBackbone:
        """The first call also exports the module, which holds the GIL for tens of milliseconds."""
        graph = self._get_export(weights)
        if isinstance(graph, str):
            torch.set_num_threads(thread_count)
            run_module = functools.partial(self.compute_features, weights)
            return PreparedBackbone(functools.partial(_run_in_passes, run_module), "pytorch")
        session, precision = None, "fp32"
        if INT8_RANGES in weights:
            try:
                ranges = weights[INT8_RANGES].tobytes()
                session = create_int8_session(graph, weights, ranges, thread_count)
                precision = "int8"
            except ValueError as error:
                logger.warning("serving_in_fp32", extra={"reason": str(error)})
        session = session or graph.create_session(weights, thread_count)
        run_session = functools.partial(self._run_session, session)
        return PreparedBackbone(
            functools.partial(_run_in_passes, run_session), "onnxruntime", precision
        )

    def calibrate(self, weights: Weights, inputs: Array) -> Array:
        graph = self._get_export(weights)
        if isinstance(graph, str):
            raise InputError(f"INT8 needs a module that can be exported to ONNX: {graph}")
        batch_count = math.ceil(len(inputs) / _CALIBRATION_BATCH_SIZE)
        batches = np.array_split(self._scale_inputs(inputs), batch_count)
        try:
            return np.frombuffer(calibrate_graph(graph, weights, batches), np.uint8)
        except ValueError as error:
            raise InputError(f"model {self._spec.factory!r} cannot use INT8: {error}") from None

    def _get_export(self, weights: Weights) -> OnnxGraph | str:
        with self._export_lock:
            if self._export is None:
                self._export = self._export_module(weights)
            return self._export

    def _run_session(self, session: OnnxSession, inputs: Array) -> FloatArray:
        return session.compute_outputs(self._scale_inputs(inputs))[0]

    def _scale_inputs(self, inputs: Array) -> FloatArray:
        scaled: FloatArray = np.multiply(inputs, self._input_scale, dtype=np.float32)
        return scaled

    def _export_module(self, weights: Weights) -> OnnxGraph | str:
        """Return a graph that agrees with PyTorch at other batch sizes than the traced one."""
        inputs = create_probe_inputs(self._spec, 3)
        try:
            graph = OnnxGraph(_trace_module(self._template, self._scale_inputs(inputs[:2])))
            session = graph.create_session(weights, 1)
            expected = self.compute_features(weights, inputs)
            for count in (1, 3):
                actual = self._run_session(session, inputs[:count])
                if not are_features_close(actual, expected[:count]):
                    raise ValueError("the exported graph computes other features than the module")
        except Exception as error:  # the exporter and the runtime share no narrower base class
            reason = f"{type(error).__name__}: {str(error)[:300]}"
            logger.warning("serving_with_pytorch", extra={"onnx_export_error": reason})
            return reason
        return graph

    def _bind_weights(self, weights: Weights, training: bool) -> tuple[Any, dict[str, Any]]:
        """Return this thread's module, and the tensors to call it with."""
        # functional_call swaps the module's attributes while it runs, so threads cannot share one.
        if not hasattr(self._thread_state, "module"):
            self._thread_state.module = _copy_structure(self._template).eval()
        module = self._thread_state.module
        if module.training != training:
            module.train(training)
        names = (*self._parameter_names, *self.buffer_names)
        tensors = {name: torch.from_numpy(weights[name]) for name in names}
        if self._is_script:  # functional_call refuses TorchScript
            for name, own_tensor in _get_tensors(module).items():
                own_tensor.data, tensors[name] = tensors[name], own_tensor
        return module, tensors

    def _call_module(self, module: Any, tensors: dict[str, Any], inputs: Array) -> Any:
        batch = torch.from_numpy(self._scale_inputs(inputs))
        if self._is_script:
            return module(batch)
        return torch.func.functional_call(module, tensors, (batch,))

    def _create_seeded_module(self, seed: int) -> Any:
        with torch.random.fork_rng(devices=[]):
            torch.manual_seed(seed)
            return self._create_module()


def _run_in_passes(compute_features: Callable[[Array], FloatArray], inputs: Array) -> FloatArray:
    """Bound the activations' memory, which is 8 MB for each 224 px row of ResNet-18."""
    row_count = max(_PASS_VALUE_COUNT_MAX // inputs[0].size, 1)
    if len(inputs) <= row_count:
        return compute_features(inputs)
    starts = range(0, len(inputs), row_count)
    return np.concatenate([compute_features(inputs[start : start + row_count]) for start in starts])


def _trace_module(template: Any, inputs: FloatArray) -> bytes:
    """Return an ONNX graph in which every parameter and buffer is an input."""
    module = _copy_structure(template).eval()
    if not isinstance(module, _SCRIPT_MODULE_TYPE):
        # A buffer that is not persistent would become a constant of the graph.
        for child in module.modules():
            for name, buffer in list(child.named_buffers(recurse=False)):
                child.register_buffer(name, buffer, persistent=True)
    output = io.BytesIO()
    with warnings.catch_warnings(record=True) as conversions:
        warnings.simplefilter("ignore")
        warnings.filterwarnings("always", "Converting a tensor to")
        torch.onnx.export(
            module,
            (torch.from_numpy(inputs),),
            output,
            input_names=[INPUT_NAME],
            dynamic_axes={INPUT_NAME: {0: "rows"}},
            opset_version=_ONNX_OPSET,
            export_params=False,
            keep_initializers_as_inputs=True,
            do_constant_folding=False,
            dynamo=False,
        )
    # A trace keeps one branch of each condition. That is right for a check of a shape.
    if conversions and not _can_run_without_values(module, inputs.shape):
        raise ValueError("the module's control flow depends on the values of a tensor")
    return output.getvalue()


def _can_run_without_values(module: Any, input_shape: tuple[int, ...]) -> bool:
    tensors = {name: tensor.to("meta") for name, tensor in _get_tensors(module).items()}
    try:
        with torch.device("meta"), torch.no_grad():
            torch.func.functional_call(module, tensors, (torch.empty(input_shape),))
    except (RuntimeError, TypeError):
        return False
    return True


def _copy_structure(module: Any) -> Any:
    """Copy `module` with parameters that take no memory, since every call brings its own."""
    placeholders = {
        id(tensor): torch.nn.Parameter(
            tensor.new_zeros(()).expand(tensor.shape), tensor.requires_grad
        )
        for tensor in module.parameters()
    }
    return copy.deepcopy(module, placeholders)


def _get_tensors(module: Any) -> dict[str, Any]:
    return dict((*module.named_parameters(), *module.named_buffers()))


def _get_arrays(module: Any) -> dict[str, Array]:
    return {
        name: tensor.detach().contiguous().numpy() for name, tensor in _get_tensors(module).items()
    }
