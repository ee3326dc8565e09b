"""Arithmetic, comparisons and activations."""

import functools
import math
from dataclasses import replace
from typing import Any

import numpy as np

from mirabel.learning.runtime.allowlist.registry import Call, allow, require
from mirabel.learning.runtime.onnx_builder import (
    BOOLEAN,
    FLOAT,
    INTEGER,
    Operand,
    Value,
)


def apply_operator(operator: str, call: Call, *operands: Operand, **attributes: Any) -> Value:
    return call.graph.apply_elementwise(operator, *operands, dtype=call.dtype, **attributes)


for _overloads, _operator in {
    **{name: name.title() for name in ("abs", "neg", "relu", "sqrt", "reciprocal", "exp", "log")},
    **{name: name.title() for name in ("sin", "cos", "atan", "tanh", "erf", "floor", "ceil")},
    "round": "Round",
    "sign": "Sign",
    "hardswish": "HardSwish",
    "minimum": "Min",
    "maximum": "Max",
    "mul.Tensor mul.Scalar": "Mul",
    "div.Tensor div.Scalar": "Div",
    "pow.Tensor_Scalar": "Pow",
}.items():
    allow(_overloads)(functools.partial(apply_operator, _operator))
allow("hardsigmoid")(functools.partial(apply_operator, "HardSigmoid", alpha=1 / 6))


def _apply_logic(operator: str, call: Call, *operands: Operand) -> Value:
    require(call.dtype == BOOLEAN, "its operands are integers")
    return apply_operator(operator, call, *operands)


for _name in ("and", "or", "xor"):
    allow(f"logical_{_name} bitwise_{_name}.Tensor", is_exact=True)(
        functools.partial(_apply_logic, _name.title())
    )
allow("logical_not bitwise_not", is_exact=True)(functools.partial(_apply_logic, "Not"))


def _compare(operator: str, call: Call, left: Operand, right: Operand) -> Value:
    dtypes = [
        item.dtype if isinstance(item, Value) else np.asarray(item).dtype for item in (left, right)
    ]
    is_float = any(dtype.kind == "f" for dtype in dtypes)
    # PyTorch compares in the type of any constant that is not a Python number.
    require(
        all(
            isinstance(item, int | float) or dtype in (FLOAT, INTEGER, BOOLEAN)
            for item, dtype in zip((left, right), dtypes, strict=True)
        ),
        f"it compares {dtypes[0]} with {dtypes[1]}",
    )
    value = call.graph.apply_elementwise(
        operator, left, right, dtype=FLOAT if is_float else INTEGER
    )
    return replace(value, dtype=BOOLEAN)


for _name, _operator in {
    "eq": "Equal",
    "lt": "Less",
    "gt": "Greater",
    "le": "LessOrEqual",
    "ge": "GreaterOrEqual",
}.items():
    allow(f"{_name}.Tensor {_name}.Scalar", is_exact=True)(functools.partial(_compare, _operator))


@allow("ne.Tensor ne.Scalar", is_exact=True)
def _compare_unequal(call: Call, left: Operand, right: Operand) -> Value:
    return apply_operator("Not", call, _compare("Equal", call, left, right))


def _add(operator: str, call: Call, left: Operand, right: Operand, alpha: float = 1) -> Value:
    right = right if alpha == 1 else apply_operator("Mul", call, right, alpha)
    return apply_operator(operator, call, left, right)


allow("add.Tensor add.Scalar")(functools.partial(_add, "Add"))
allow("sub.Tensor sub.Scalar")(functools.partial(_add, "Sub"))


@allow("where.self")
def select_where(call: Call, condition: Operand, first: Operand, second: Operand) -> Value:
    graph = call.graph
    values = [graph.cast(condition, BOOLEAN), graph.cast(first, FLOAT), graph.cast(second, FLOAT)]
    shape = np.broadcast_shapes(*(value.shape for value in values))
    return graph.apply_broadcast("Where", values, shape, FLOAT)


@allow("clamp", is_exact=True)
def _clamp(call: Call, value: Value, min: float | None = None, max: float | None = None) -> Value:
    value = call.graph.cast(value, call.dtype)
    limits = (-math.inf, math.inf) if call.dtype == FLOAT else (-(2**63), 2**63 - 1)
    bounds = np.array(
        [limits[0] if min is None else min, limits[1] if max is None else max], object
    )
    return replace(
        value, name=call.graph.add_node("Clip", [value.name, *bounds.astype(call.dtype)])
    )


@allow("clamp.Tensor")
def _clamp_to_tensors(call: Call, value: Value, min: Operand = None, max: Operand = None) -> Value:
    value = value if min is None else apply_operator("Max", call, value, min)
    return value if max is None else apply_operator("Min", call, value, max)


@allow("hardtanh")
def _apply_hardtanh(call: Call, value: Value, min_val: float = -1, max_val: float = 1) -> Value:
    return _clamp(call, value, min_val, max_val)


@allow("leaky_relu")
def _apply_leaky_relu(call: Call, value: Value, negative_slope: float = 0.01) -> Value:
    return apply_operator("LeakyRelu", call, value, alpha=float(negative_slope))


@allow("rsqrt")
def _apply_rsqrt(call: Call, value: Value) -> Value:
    return apply_operator("Div", call, 1, apply_operator("Sqrt", call, value))


@allow("sigmoid")
def _apply_sigmoid(call: Call, value: Value) -> Value:
    """The runtime's `Sigmoid` has an absolute error of 1e-7, which is all of its value at -16."""
    apply = call.graph.apply_elementwise
    exponential = apply("Exp", apply("Neg", value, label="Negated"), label="Exponential")
    return apply("Reciprocal", apply("Add", exponential, 1, label="Divisor"), label="Sigmoid")


@allow("silu")
def _apply_silu(call: Call, value: Value) -> Value:
    return apply_operator("Mul", call, value, apply_operator("Sigmoid", call, value))


@allow("gelu")
def _apply_gelu(call: Call, value: Value, approximate: str = "none") -> Value:
    """The runtime fuses these nodes into one."""
    apply = call.graph.apply_elementwise
    if approximate == "none":
        gate = apply("Add", apply("Erf", apply("Div", value, math.sqrt(2))), 1)
        return apply("Mul", apply("Mul", value, gate), 0.5)
    cube = apply("Mul", value, apply("Mul", value, value))
    inner = apply("Mul", math.sqrt(2 / math.pi), apply("Add", value, apply("Mul", 0.044715, cube)))
    return apply("Mul", 0.5, apply("Mul", value, apply("Add", 1, apply("Tanh", inner))))


@allow("expm1")
def _apply_expm1(call: Call, value: Value) -> Value:
    """`exp(x) - 1` would cancel near zero."""
    apply = call.graph.apply_elementwise
    return apply(
        "Mul", apply("Tanh", apply("Mul", value, 0.5)), apply("Add", apply("Exp", value), 1)
    )


@allow("elu")
def _apply_elu(
    call: Call, value: Value, alpha: float = 1, scale: float = 1, input_scale: float = 1
) -> Value:
    apply = call.graph.apply_elementwise
    negative = apply("Mul", _apply_expm1(call, apply("Mul", value, input_scale)), alpha)
    return apply(
        "Mul", select_where(call, _compare("Greater", call, value, 0), value, negative), scale
    )


@allow("log1p")
def _apply_log1p(call: Call, value: Value) -> Value:
    """Kahan's correction of `log(1 + x)`, for the digits of `x` that the sum loses."""
    apply = call.graph.apply_elementwise
    total = apply("Add", value, 1)
    logarithm, kept = apply("Log", total), apply("Sub", total, 1)
    corrected = apply("Mul", logarithm, apply("Div", value, kept))
    small = select_where(call, _compare("Equal", call, kept, 0), value, corrected)
    return select_where(call, _compare("Greater", call, value, 1), logarithm, small)
