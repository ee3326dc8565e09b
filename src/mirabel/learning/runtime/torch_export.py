"""Export a PyTorch module to ONNX."""

import io
import warnings
from typing import Any

import torch

from mirabel.learning.model.backbone import FloatArray
from mirabel.learning.runtime.onnx_runtime import INPUT_NAME, OnnxGraph
from mirabel.learning.runtime.torch_modules import SCRIPT_MODULE_TYPE, get_tensors

_ONNX_OPSET = 17


def export_module(module: Any, inputs: FloatArray) -> OnnxGraph:
    """Return a graph in which every parameter and buffer of `module` is an input."""
    if not isinstance(module, SCRIPT_MODULE_TYPE):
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
    return OnnxGraph(output.getvalue())


def _can_run_without_values(module: Any, input_shape: tuple[int, ...]) -> bool:
    tensors = {name: tensor.to("meta") for name, tensor in get_tensors(module).items()}
    try:
        with torch.device("meta"), torch.no_grad():
            torch.func.functional_call(module, tensors, (torch.empty(input_shape),))
    except (RuntimeError, TypeError):
        return False
    return True
