"""Fresh PyTorch modules that hold given weights.

A module may cache what it derives from its weights, so one never holds two sets of weights. It may
also write to them in `forward`, so it holds copies: the originals can be a read-only mapping.
"""

import copy
import gc
import types
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any

import numpy as np
import torch

from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.weight_copies import copy_weights


def create_template(module: Any) -> Any:
    """Copy a module that has not run, with parameters that take no memory."""
    return _reset_mode(_copy_structure(module))


def copy_template(template: Any, weights: Weights) -> Any:
    """Return a module whose tensors are copies of `weights`."""
    module = _copy_structure(template)
    tensors = get_tensors(module)
    for name, array in copy_weights(weights, tensors).items():
        tensors[name].data = torch.from_numpy(array)
    return _reset_mode(module)


def has_hidden_reference(module: Any) -> bool:
    """Return whether an alias or a closure reaches a weight. In a copy, it would be stale."""
    tensors = get_tensors(module).values()
    weight_ids = set(map(id, tensors))
    addresses = {tensor.untyped_storage().data_ptr() for tensor in tensors if tensor.numel()}
    pending, visited = [(module, False)], set()
    while pending:
        item, is_in_closure = pending.pop()
        if (id(item), is_in_closure) in visited or isinstance(item, type | types.ModuleType):
            continue
        visited.add((id(item), is_in_closure))
        if isinstance(item, types.FunctionType):
            pending += [(part, True) for part in (item.__closure__, item.__defaults__)]
        elif isinstance(item, np.ndarray):
            pending.append((item.base, is_in_closure))
        elif not torch.is_tensor(item):
            pending += [(part, is_in_closure) for part in gc.get_referents(item)]
        elif (
            (is_in_closure or id(item) not in weight_ids)
            and item.layout == torch.strided
            and item.untyped_storage().data_ptr() in addresses
        ):
            return True
    return False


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


def weight_features(features: Any, gradient: Array) -> Any:
    """Return a scalar whose gradient with respect to `features` is `gradient`.

    Given `grad_outputs`, autograd would import SymPy to compare the shapes, which takes 35 MB.
    """
    with torch.enable_grad():
        return (features * torch.from_numpy(gradient)).sum()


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
