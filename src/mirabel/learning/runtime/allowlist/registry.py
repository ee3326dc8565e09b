"""The table of allowed operators, which the other files of this package fill.

A translation takes a `Call` and the operator's arguments. It names every argument that it accepts,
so an operator with any other is refused. PyTorch decomposes many further operators into these.
"""

from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import numpy as np

from mirabel.learning.runtime.onnx_builder import (
    GraphBuilder,
    Shape,
    UnsupportedModuleError,
    Value,
)


class Call(NamedTuple):
    graph: GraphBuilder
    shape: Shape  # of the first result, for one row
    dtype: np.dtype[Any]
    function_name: str  # of the PyTorch function that the module called


Translation = TypeVar("Translation", bound=Callable[..., Value | list[Value]])

TRANSLATIONS: dict[
    str, Callable[..., Value | list[Value]]
] = {}  # by overload, such as "add.Tensor"
EXACT_OVERLOADS: set[str] = set()  # their results may also be bool or int64


def allow(overloads: str, is_exact: bool = False) -> Callable[[Translation], Translation]:
    def register_translation(translation: Translation) -> Translation:
        TRANSLATIONS.update(dict.fromkeys(overloads.split(), translation))
        EXACT_OVERLOADS.update(overloads.split() if is_exact else ())
        return translation

    return register_translation


def require(condition: object, reason: str) -> None:
    if not condition:
        raise UnsupportedModuleError(reason)
