"""Fresh PyTorch modules that hold given weights.

A module may cache what it derives from its weights, so one never holds two sets of weights.
"""

import copy
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

import torch

from mirabel.learning.model.backbone import Array, Weights

SCRIPT_MODULE_TYPE = getattr(torch.jit, "ScriptModule", ())  # PyTorch is removing TorchScript


def create_template(module: Any) -> Any:
    """Copy a module that has not run, with parameters that take no memory."""
    return _reset_mode(_copy_structure(module))


def copy_template(template: Any, weights: Weights) -> Any:
    """Return a module whose tensors are views of `weights`."""
    module = _copy_structure(template)
    for name, tensor in get_tensors(module).items():
        tensor.data = torch.from_numpy(weights[name])
    return module


def rebuild_module(create_module: Callable[[], Any], weights: Weights) -> Any:
    """Load `weights` in place, as `load_state_dict` does, so that closures and aliases follow."""
    module = create_module()
    for name, tensor in get_tensors(module).items():
        tensor.detach().copy_(torch.from_numpy(weights[name]))
    return _reset_mode(module)


def release_module(module: Any) -> None:
    """Break the module's reference cycles, since the server never runs a full collection."""
    for child in list(module.modules()):
        vars(child).clear()


def get_tensors(module: Any) -> dict[str, Any]:
    return dict((*module.named_parameters(), *module.named_buffers()))


def get_arrays(module: Any) -> dict[str, Array]:
    return {
        name: tensor.detach().contiguous().numpy() for name, tensor in get_tensors(module).items()
    }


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
