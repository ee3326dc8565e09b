"""Find the globals, closures and class attributes that a module's forward pass can reach."""

import contextlib
import dis
import functools
import sys
import types
from collections.abc import Callable
from typing import Any, NamedTuple

import torch

UNBOUND = object()
# Their state, such as caches and locks, is not the model's, and other threads use it.
_LIBRARY_NAMES = sys.stdlib_module_names - {"__main__"} | {"torch", "numpy", "mirabel"}
_CONTAINER_TYPES = (list, tuple, set, frozenset)


class Variable(NamedTuple):
    """A name in a namespace that outlives the module."""

    read: Callable[[], Any]  # returns `UNBOUND` if the name has no value
    write: Callable[[Any], None]
    delete: Callable[[], None]


def is_model_code(item: Any) -> bool:
    """`item` is a function, a class or a Python module."""
    name = item.__name__ if isinstance(item, types.ModuleType) else item.__module__
    if isinstance(item, types.FunctionType):  # `functools.wraps` replaces `__module__`
        name = item.__globals__.get("__name__")
    return str(name).partition(".")[0] not in _LIBRARY_NAMES


def find_variables(module: Any) -> list[Variable]:
    """Follow the names in the code, from `forward`. A name that `getattr` computes is missed."""
    names = {"forward", "__call__"}
    owners: dict[int, Any] = {}  # classes and Python modules
    variables: dict[tuple[int, str], Variable] = {}
    pending, visited = [module], {}

    def add_variable(owner: Any, name: str, variable: Variable) -> None:
        if (id(owner), name) not in variables:
            variables[id(owner), name] = variable
            pending.append(variable.read())

    while pending:
        item = pending.pop()
        if id(item) not in visited:
            visited[id(item)] = item
            if isinstance(item, types.FunctionType) and is_model_code(item):
                global_names, other_names = _list_names(item.__code__)
                names |= other_names
                for name in global_names:
                    add_variable(item.__globals__, name, _create_global(item.__globals__, name))
                for cell in item.__closure__ or ():
                    add_variable(cell, "", _create_cell_variable(cell))
                for name in ("__defaults__", "__kwdefaults__", "__dict__"):
                    add_variable(item, name, _create_function_variable(item, name))
            elif isinstance(item, type | types.ModuleType):
                bases = item.__mro__ if isinstance(item, type) else (item,)
                owners |= {id(base): base for base in bases if is_model_code(base)}
            else:
                pending += _list_references(item)
        if not pending:
            for owner in owners.values():
                for name in names:
                    if name in vars(owner):
                        add_variable(owner, name, _create_attribute(owner, name))
    return list(variables.values())


@functools.cache
def _list_names(code: types.CodeType) -> tuple[set[str], set[str]]:
    """Return the globals that `code` uses, and all of its names."""
    global_names = {x.argval for x in dis.get_instructions(code) if x.opname.endswith("_GLOBAL")}
    names = {name for name in code.co_names if not name.startswith("__")}
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            nested_global_names, nested_names = _list_names(constant)
            global_names |= nested_global_names
            names |= nested_names
    return global_names, names


def _list_references(item: Any) -> list[Any]:
    if isinstance(item, dict):
        return list(item.values())
    if isinstance(item, _CONTAINER_TYPES):
        return list(item)
    if isinstance(item, types.MethodType):
        return [item.__func__, item.__self__]
    if isinstance(item, staticmethod | classmethod):
        return [item.__func__]
    if isinstance(item, property):
        return [item.fget, item.fset]
    if isinstance(item, functools.partial):
        return [item.func, item.args, item.keywords]
    if isinstance(item, types.FunctionType):  # a library's decorator, such as `torch.no_grad`
        return [getattr(item, "__wrapped__", None)]
    if isinstance(item, torch.nn.Module | types.SimpleNamespace) or is_model_code(type(item)):
        return [type(item), getattr(item, "__dict__", None)]
    return []


def _create_global(namespace: dict[str, Any], name: str) -> Variable:
    return Variable(
        functools.partial(namespace.get, name, UNBOUND),
        functools.partial(namespace.__setitem__, name),
        functools.partial(namespace.__delitem__, name),
    )


def _create_attribute(owner: Any, name: str) -> Variable:
    return _create_variable(owner, name, functools.partial(vars(owner).get, name, UNBOUND))


def _create_function_variable(function: types.FunctionType, name: str) -> Variable:
    return _create_variable(function, name, functools.partial(getattr, function, name))


def _create_cell_variable(cell: types.CellType) -> Variable:
    def read_cell() -> Any:
        with contextlib.suppress(ValueError):
            return cell.cell_contents
        return UNBOUND

    return _create_variable(cell, "cell_contents", read_cell)


def _create_variable(owner: Any, name: str, read: Callable[[], Any]) -> Variable:
    return Variable(
        read, functools.partial(setattr, owner, name), functools.partial(delattr, owner, name)
    )
