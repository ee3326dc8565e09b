"""A PyTorch module's training pass, with the layer inputs that the optimiser whitens by."""

import functools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.flop_counter import flop_registry

from mirabel.learning.model.backbone import (
    FactoredGradient,
    FloatArray,
    ForwardPass,
    Gradients,
    KernelGradient,
)
from mirabel.learning.runtime.torch_modules import weight_features
from mirabel.learning.runtime.torch_rows import get_batch

# What PyTorch's dispatch and autograd add to a step, in the time of calls into NumPy.
CALL_COUNT_PER_MODULE = 60

_AFFINE_TYPES = (nn.Linear, nn.Conv1d, nn.Conv2d, nn.Conv3d)


class _LayerCall(NamedTuple):
    module: Any
    inputs: Any
    bias_name: str | None
    # Names the output in the autograd graph, even after an in-place activation. It is `None` in a
    # pass that takes each row alone.
    output_edge: Any


class _FlopCounter(TorchDispatchMode):  # type: ignore[misc]
    """PyTorch's own counter imports the compiler, which takes 70 MB and 2 s."""

    flop_count, supports_higher_order_operators = 0, True

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        result = function(*arguments, **(keywords or {}))
        if count_flops := flop_registry.get(getattr(function, "overloadpacket", None)):
            self.flop_count += count_flops(*arguments, **(keywords or {}), out_val=result)
        return result


def count_multiply_adds(run_module: Callable[[], Any]) -> int:
    """Return the multiply-adds of the matrix products and convolutions in `run_module()`."""
    with _FlopCounter() as counter:
        run_module()
    return int(counter.flop_count) // 2


def run_traced_forward(
    module: Any,
    parameters: Mapping[str, Any],
    run_module: Callable[[], Any],
    is_batched: bool = True,
) -> ForwardPass:
    """`run_module` must call `module` with `parameters`, leaves that require gradients."""
    names = {id(tensor): name for name, tensor in parameters.items()}
    calls: list[tuple[str, _LayerCall]] = []

    def record_call(layer: Any, arguments: Sequence[Any], output: Any) -> None:
        if arguments and get_batch(output).requires_grad and (name := names.get(id(layer.weight))):
            edge = torch.autograd.graph.get_gradient_edge(output) if is_batched else None
            inputs = get_batch(arguments[0]).detach().float()  # under autocast it may be bfloat16
            calls.append((name, _LayerCall(layer, inputs, names.get(id(layer.bias)), edge)))

    handles = [
        layer.register_forward_hook(record_call, prepend=True)
        for layer in module.modules()
        if isinstance(layer, _AFFINE_TYPES)
    ]
    try:
        features = run_module()
    finally:
        for handle in handles:
            handle.remove()
    calls = calls if is_batched else _join_rows(calls)
    run_backward = functools.partial(_run_backward, features, parameters, calls)
    return ForwardPass(features.detach().numpy(), run_backward)


def _join_rows(calls: list[tuple[str, _LayerCall]]) -> list[tuple[str, _LayerCall]]:
    """A loop over the rows calls each layer once for each of them."""
    inputs = defaultdict(list)
    for name, call in calls:
        inputs[name, call.inputs.shape].append(torch.atleast_2d(call.inputs))
    return [
        (name, call._replace(inputs=torch.cat(inputs[name, call.inputs.shape])))
        for name, call in dict(calls).items()
    ]


def _run_backward(
    features: Any,
    parameters: Mapping[str, Any],
    all_calls: list[tuple[str, _LayerCall]],
    gradient: FloatArray,
) -> Gradients:
    nodes, use_counts = _traverse_graph(features)
    # The output of a call that is not in the graph was discarded, or is a view that was modified.
    used_calls = {
        name: call
        for name, call in all_calls
        if call.output_edge and call.output_edge.node in nodes
    }
    calls = dict(all_calls) | used_calls
    # A tied or repeated weight's gradient is not the product of one call's factors.
    factored = {
        name
        for name, call in used_calls.items()
        if type(call.module) is nn.Linear
        and call.inputs.ndim == 2
        and use_counts[id(parameters[name])] == 1
    }
    names = [name for name, tensor in parameters.items() if use_counts[id(tensor)]]
    gradients: Gradients = {
        name: np.zeros(parameters[name].shape, np.float32) for name in parameters.keys() - names
    }
    if not names:
        return gradients
    targets = [calls[name].output_edge if name in factored else parameters[name] for name in names]
    results = torch.autograd.grad(weight_features(features, gradient), targets)
    for name, result in zip(names, results, strict=True):
        values, call = result.float().contiguous().numpy(), calls.get(name)
        if call is None:
            gradients[name] = values
        elif name in factored:
            gradients[name] = FactoredGradient(call.inputs.numpy(), values, call.bias_name, True)
        else:
            gradients[name] = _describe_kernel(values, call)
    return gradients


def _traverse_graph(output: Any) -> tuple[set[Any], Counter[int]]:
    """Return the operations that `output` depends on, and how many read each leaf, by its `id`."""
    counts: Counter[int] = Counter()
    pending = [] if output.grad_fn is None else [output.grad_fn]
    visited = set(pending)
    while pending:
        for node, _ in pending.pop().next_functions:
            if hasattr(node, "variable"):
                counts[id(node.variable)] += 1
            elif node is not None and node not in visited:
                visited.add(node)
                pending.append(node)
    return visited, counts


def _describe_kernel(values: FloatArray, call: _LayerCall) -> KernelGradient:
    layer, inputs = call.module, call.inputs
    if isinstance(layer, nn.Linear):
        position_count = math.prod(inputs.shape[:-1])
    else:
        position_count = inputs.numel() // layer.in_channels // math.prod(layer.stride)
    # Each group of a grouped convolution has its own input mean, which one vector cannot describe.
    bias_name = call.bias_name if getattr(layer, "groups", 1) == 1 else None
    sample_inputs = functools.partial(_sample_inputs, layer, inputs.numpy())
    return KernelGradient(values, sample_inputs, position_count, bias_name)


def _sample_inputs(
    layer: Any, inputs: FloatArray, count: int, generator: np.random.Generator
) -> FloatArray:
    """Return `count` of the rows, or of a convolution's patches, that the weights multiplied."""
    if isinstance(layer, nn.Linear):
        rows = inputs.reshape(-1, inputs.shape[-1])
        return rows[generator.integers(len(rows), size=count)]
    axis_count = len(layer.kernel_size)
    spans = np.multiply(layer.dilation, np.subtract(layer.kernel_size, 1)) + 1
    padding = layer.padding
    if isinstance(padding, str):
        padding = spans // 2 * (padding == "same")
    groups = inputs.reshape(-1, layer.in_channels // layer.groups, *inputs.shape[-axis_count:])
    padded = np.pad(groups, [(0, 0), (0, 0), *((size, size) for size in padding)])
    windows = np.lib.stride_tricks.sliding_window_view(padded, spans, tuple(range(2, padded.ndim)))
    starts = [
        stride * generator.integers((size - 1) // stride + 1, size=count)
        for size, stride in zip(windows.shape[2:], layer.stride, strict=False)
    ]
    taps = [slice(None, None, dilation) for dilation in layer.dilation]
    indices: tuple[Any, ...] = (generator.integers(len(groups), size=count), slice(None), *starts)
    patches: FloatArray = windows[(*indices, *taps)]
    return patches.reshape(count, -1)
