"""Fresh PyTorch modules that hold given weights.

A module may cache what it derives from its weights, so one never holds two sets of weights. It may
also write to them in `forward`, so it holds copies: the originals can be a read-only mapping.
"""

import copy
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any

import numpy as np
import torch

from mirabel.learning.model.backbone import Array, Weights

SCRIPT_MODULE_TYPE = getattr(torch.jit, "ScriptModule", ())  # PyTorch is removing TorchScript


def create_template(module: Any) -> Any:
    """Copy a module that has not run, with parameters that take no memory."""
    return _reset_mode(_copy_structure(module))


def copy_template(template: Any, weights: Weights) -> Any:
    """Return a module whose tensors are copies of `weights`."""
    module = _copy_structure(template)
    for name, tensor in get_tensors(module).items():
        tensor.data = torch.from_numpy(np.array(weights[name]))
    return module


def rebuild_module(create_module: Callable[[], Any], weights: Weights) -> Any:
    """Load `weights` in place, as `load_state_dict` does, so that closures and aliases follow."""
    module = create_module()
    for name, tensor in get_tensors(module).items():
        tensor.detach().copy_(torch.from_numpy(np.require(weights[name], requirements="W")))
    return _reset_mode(module)


def find_shared_modules(module: Any, other: Any) -> dict[str, Any]:
    """Return the submodules that two results of a factory have in common, by name."""
    others = set(other.modules())
    return {name: child for name, child in module.named_modules() if child in others}


def find_shared_tensors(module: Any, other: Any) -> list[str]:
    """Return the names of the tensors whose memory two results of a factory have in common."""
    addresses = {tensor.data_ptr() for tensor in get_tensors(other).values() if tensor.numel()}
    return [name for name, tensor in get_tensors(module).items() if tensor.data_ptr() in addresses]


def unshare_tensors(module: Any, names: Collection[str]) -> None:
    """Give `module` its own copies of these tensors. Tied ones stay tied."""
    tensors = get_tensors(module)
    copies = {id(tensors[name]): copy.deepcopy(tensors[name]) for name in names}
    for child in module.modules() if copies else ():
        for list_tensors in (child.named_parameters, child.named_buffers):
            for name, tensor in list(list_tensors(recurse=False, remove_duplicate=False)):
                if id(tensor) in copies:
                    setattr(child, name, copies[id(tensor)])


def release_module(module: Any, shared_modules: Collection[Any]) -> None:
    """Break the module's reference cycles, since the server never runs a full collection."""
    for child in set(module.modules()).difference(shared_modules):
        vars(child).clear()


def get_tensors(module: Any) -> dict[str, Any]:
    return dict((*module.named_parameters(), *module.named_buffers()))


def get_arrays(module: Any) -> dict[str, Array]:
    return {
        name: tensor.detach().contiguous().numpy() for name, tensor in get_tensors(module).items()
    }


def flatten_values(values: Sequence[Any]) -> Iterator[Any]:
    for value in values:
        yield from flatten_values(value) if isinstance(value, list | tuple) else (value,)


def list_read_tensors(function: Any, arguments: Sequence[Any], keywords: Any) -> list[Any]:
    """Return a call's tensor operands, except those that give only their type or shape."""
    operands = [*arguments, *(keywords or {}).values()]
    name = getattr(function, "__name__", "")
    if name.startswith("new") or name.endswith("_like"):
        operands = operands[1:]
    elif name.endswith("_as"):
        operands = operands[:1]
    return list(filter(torch.is_tensor, flatten_values(operands)))


def _copy_structure(module: Any) -> Any:
    placeholders = {
        id(tensor): torch.nn.Parameter(
            tensor.new_zeros(()).expand(tensor.shape), tensor.requires_grad
        )
        for tensor in module.parameters()
    }
    # Each module has a dozen empty tables of hooks, on which `deepcopy` would spend most time.
    tables = {
        id(value): value.copy()
        for child in module.modules()
        for value in vars(child).values()
        if type(value) is OrderedDict and not value
    }
    return copy.deepcopy(module, placeholders | tables)


def _reset_mode(module: Any) -> Any:
    """Enter evaluation mode through training mode, in which modules drop their caches."""
    module.train()
    module.eval()
    return module
