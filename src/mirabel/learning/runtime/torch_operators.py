"""Correct the operators that PyTorch's exporter translates wrongly for some operands.

It truncates in `//`, rounds the quotient before it takes the floor in `%` and `div`, has no case
for zeros in `atan2`, and applies `eps` to the norms' product in `cosine_similarity`. Its nodes stay
in the graph, each followed by a call of a function below: node names are numbered by operator, and
stored INT8 ranges refer to those names. Other wrong translations raise `ValueError`, so that
PyTorch serves the module.
"""

import contextlib
import sys
import threading
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import onnx
import onnx.inliner
import torch
from torch.onnx import symbolic_opset9, symbolic_opset10, symbolic_opset11, symbolic_opset12

from mirabel.learning.runtime.onnx_rewrites import find_activations, index_producers

_DOMAIN = "mirabel"
_FLOAT_TYPES = ("Half", "Float", "Double")
_SOFTPLUS_THRESHOLD_MIN = 8  # the exporter ignores it, with a relative error of 4e-5 at this value
_SHIFT_COUNT_MAX = 30  # the exporter casts `2 ** count` to the operand's type
_NARROW_DTYPES = {"Byte": torch.uint8, "Char": torch.int8, "Short": torch.int16, "Int": torch.int32}
_REGISTRY_LOCK = threading.Lock()
# The defining modules, whose location depends on PyTorch's version, also have the private names.
_OPSET_9 = sys.modules[symbolic_opset9.atan2.__module__]
_OPSET_11 = sys.modules[symbolic_opset11.remainder.__module__]

# `exported` is the exporter's result, and has the datatype of the operator's.
_FUNCTION_TEMPLATE = """
    <domain: "{domain}", opset_import: ["": {opset}]>
    {name} (exported, first, second) => (result) {{
        left = CastLike(first, exported)
        right = CastLike(second, exported)
        integer_zero = Constant<value_int = 0>()
        zero = CastLike(integer_zero, exported)
        {body}
    }}"""
# Whether truncation rounded the quotient up, given its `remainder`.
_IS_ROUNDED_UP = """
    divisor_sign = Sign(right)
    signed_remainder = Mul(remainder, divisor_sign)
    is_rounded_up = Less(signed_remainder, zero)"""
_FUNCTION_BODIES = {
    "IntegerFloorDivide": f"""
        product = Mul(exported, right)
        remainder = Sub(left, product)
        {_IS_ROUNDED_UP}
        excess = CastLike(is_rounded_up, exported)
        result = Sub(exported, excess)""",
    "FloatFloorDivide": f"""
        remainder = Mod<fmod = 1>(left, right)
        {_IS_ROUNDED_UP}
        excess = CastLike(is_rounded_up, exported)
        product = Sub(left, remainder)
        quotient = Div(product, right)
        truncated = Round(quotient)
        floored = Sub(truncated, excess)
        is_divisor_zero = Equal(right, zero)
        unrounded = Div(left, right)
        result = Where(is_divisor_zero, unrounded, floored)""",
    "FloatRemainder": f"""
        remainder = Mod<fmod = 1>(left, right)
        {_IS_ROUNDED_UP}
        shifted = Add(remainder, right)
        result = Where(is_rounded_up, shifted, remainder)""",
    "Maximum": "result = Max(left, right)",
    "Product": "result = Mul(left, right)",
    # `value + 1 / value` is negative if the sign bit of `value` is set, also for -0.0.
    "Atan2": """
        slope = Div(left, right)
        magnitude = Abs(slope)
        is_left_zero = Equal(left, zero)
        tangent = Where(is_left_zero, zero, magnitude)
        acute_angle = Atan(tangent)
        float_pi = Constant<value_float = 3.14159265>()
        pi = CastLike(float_pi, exported)
        obtuse_angle = Sub(pi, acute_angle)
        right_reciprocal = Reciprocal(right)
        right_sum = Add(right, right_reciprocal)
        is_right_negative = Less(right_sum, zero)
        angle = Where(is_right_negative, obtuse_angle, acute_angle)
        left_reciprocal = Reciprocal(left)
        left_sum = Add(left, left_reciprocal)
        is_left_negative = Less(left_sum, zero)
        negated_angle = Neg(angle)
        result = Where(is_left_negative, negated_angle, angle)""",
}


@contextlib.contextmanager
def register_corrections(opset: int) -> Iterator[None]:
    """Export in this context, and pass the graph to `inline_corrections`."""
    translations = {
        "aten::floor_divide": _translate_floor_divide,
        "aten::div": _translate_divide,
        "aten::remainder": _translate_remainder,
        "aten::atan2": _translate_atan2,
        "aten::cosine_similarity": _translate_cosine_similarity,
        "aten::softplus": _translate_softplus,
        "aten::binary_cross_entropy_with_logits": _reject_cross_entropy,
        "aten::__lshift_": _translate_left_shift,
        "aten::bitwise_left_shift": _translate_left_shift,
        "aten::__rshift_": _translate_right_shift,
        "aten::bitwise_right_shift": _translate_right_shift,
        "aten::any": _translate_any,
        "aten::clamp": partial(_translate_clamp, symbolic_opset11.clamp),
        "aten::clamp_min": partial(_translate_clamp, symbolic_opset11.clamp_min),
        "aten::clamp_max": partial(_translate_clamp, symbolic_opset11.clamp_max),
        "aten::eq": partial(_translate_comparison, symbolic_opset9.eq),
        "aten::ne": partial(_translate_comparison, symbolic_opset9.ne),
        "aten::lt": partial(_translate_comparison, symbolic_opset9.lt),
        "aten::gt": partial(_translate_comparison, symbolic_opset9.gt),
        "aten::le": partial(_translate_comparison, symbolic_opset12.le),
        "aten::ge": partial(_translate_comparison, symbolic_opset12.ge),
    }
    with _REGISTRY_LOCK, contextlib.ExitStack() as stack:
        for name, translate_operator in translations.items():
            torch.onnx.register_custom_op_symbolic(name, translate_operator, opset)
            stack.callback(torch.onnx.unregister_custom_op_symbolic, name, opset)
        yield


def inline_corrections(content: bytes, opset: int) -> bytes:
    """Return the graph in `content` with only standard operators."""
    proto = onnx.load_from_string(content)
    if all(entry.domain != _DOMAIN for entry in proto.opset_import):
        return content
    for name, body in _FUNCTION_BODIES.items():
        text = _FUNCTION_TEMPLATE.format(domain=_DOMAIN, opset=opset, name=name, body=body)
        proto.functions.append(onnx.parser.parse_function(text))
    return bytes(onnx.inliner.inline_local_functions(proto).SerializeToString())


def has_atan2(proto: onnx.ModelProto) -> bool:
    """Return whether `proto` takes the arctangent of a quotient whose divisor is not constant."""
    producers = index_producers(proto.graph)
    names = (node.input[0] for node in producers.values() if node.op_type == "Atan")
    operands = (producers[name] for name in names if name in producers)
    divisor_names = {node.input[1] for node in operands if node.op_type == "Div"}
    return bool(divisor_names and divisor_names & find_activations(proto.graph))


def _translate_floor_divide(graph: Any, left: Any, right: Any) -> Any:
    exported = symbolic_opset9.floor_divide(graph, left, right)
    if _has_float_type(left, right):
        return _call_function(graph, "FloatFloorDivide", exported, left, right)
    if exported.type().dim() == 0:  # a size, whose value the exporter needs to infer shapes
        return exported
    return _call_function(graph, "IntegerFloorDivide", exported, left, right)


def _translate_divide(graph: Any, left: Any, right: Any, *rounding_mode: Any) -> Any:
    exported = symbolic_opset10.div(graph, left, right, *rounding_mode)
    modes = [item.node().s("value") for item in rounding_mode if not item.node().mustBeNone()]
    if modes == ["floor"] and _has_float_type(left, right):
        return _call_function(graph, "FloatFloorDivide", exported, left, right)
    return exported


def _translate_remainder(graph: Any, left: Any, right: Any) -> Any:
    exported = symbolic_opset11.remainder(graph, left, right)
    if _has_float_type(left, right):
        return _call_function(graph, "FloatRemainder", exported, left, right)
    return exported


def _translate_atan2(graph: Any, left: Any, right: Any) -> Any:
    return _call_function(graph, "Atan2", symbolic_opset9.atan2(graph, left, right), left, right)


def _translate_cosine_similarity(graph: Any, left: Any, right: Any, axis: Any, epsilon: Any) -> Any:
    exported = symbolic_opset9.cosine_similarity(graph, left, right, axis, epsilon)
    dividend, divisor = exported.node().inputs()
    axes = [int(axis.node().t("value"))]
    norms = (graph.op("ReduceL2", value, axes_i=axes, keepdims_i=0) for value in (left, right))
    bounded = [_call_function(graph, "Maximum", divisor, norm, epsilon) for norm in norms]
    # This `Div` gets the name of the exporter's, which nothing reads.
    return graph.op("Div", dividend, _call_function(graph, "Product", divisor, *bounded))


def _translate_softplus(graph: Any, value: Any, beta: Any, threshold: Any) -> Any:
    node = threshold.node()
    if node.kind() == "onnx::Constant" and node.t("value") < _SOFTPLUS_THRESHOLD_MIN:
        raise ValueError(f"the export ignores a softplus threshold below {_SOFTPLUS_THRESHOLD_MIN}")
    return symbolic_opset9.softplus(graph, value, beta, threshold)


def _reject_cross_entropy(*_: Any) -> Any:
    raise ValueError("the export of binary_cross_entropy_with_logits is wrong for large logits")


def _translate_left_shift(graph: Any, value: Any, count: Any) -> Any:
    _check_shift_count(value, count)
    return _OPSET_11.__lshift_(graph, value, count)


def _translate_right_shift(graph: Any, value: Any, count: Any) -> Any:
    _check_shift_count(value, count)
    if _get_scalar_type(value) != "Byte" and not _is_scalar(value):
        raise ValueError("the export of `>>` is wrong for negative values")
    return _OPSET_11.__rshift_(graph, value, count)


def _check_shift_count(value: Any, count: Any) -> None:
    if _get_scalar_type(value) == _get_scalar_type(count) == "Byte":
        return
    node = count.node()
    if _is_scalar(count) and (
        _is_scalar(value)  # a size
        or (node.kind() == "onnx::Constant" and 0 <= node.t("value") <= _SHIFT_COUNT_MAX)
    ):
        return
    raise ValueError(f"the export of a shift needs a constant count from 0 to {_SHIFT_COUNT_MAX}")


def _translate_any(graph: Any, value: Any, *options: Any) -> Any:
    if _get_scalar_type(value) not in ("Bool", "Byte", None):
        raise ValueError("the export of `any` is wrong for negative and fractional values")
    return _OPSET_9._any(graph, value, *options)


def _translate_clamp(translate: Callable[..., Any], graph: Any, value: Any, *bounds: Any) -> Any:
    value_type = _get_scalar_type(value)
    inexact = [item for item in bounds if not (value_type == "Long" and _is_whole_constant(item))]
    if value_type not in (*_FLOAT_TYPES, None) and _has_float_type(*inexact):
        raise ValueError("the export of `clamp` truncates the float bounds of an integer tensor")
    result = translate(graph, value, *bounds)
    if value_type == "Long" and _has_float_type(*bounds):  # PyTorch promotes the result
        return graph.op("Cast", result, to_i=onnx.TensorProto.FLOAT)
    return result


def _translate_comparison(translate: Callable[..., Any], graph: Any, left: Any, right: Any) -> Any:
    for value, other in ((left, right), (right, left)):
        dtype, node = _NARROW_DTYPES.get(_get_scalar_type(value) or ""), other.node()
        if dtype and node.kind() == "onnx::Constant" and _get_scalar_type(other) == "Long":
            limits, constant = torch.iinfo(dtype), node.t("value")
            if constant.ndim == 0 and not limits.min <= int(constant) <= limits.max:
                raise ValueError(f"the export of a comparison does not wrap {constant} to {dtype}")
    return translate(graph, left, right)


def _is_whole_constant(value: Any) -> bool:
    if value.node().kind() != "onnx::Constant" or not _has_float_type(value):
        return False
    tensor = value.node().t("value")
    return bool(((tensor == tensor.round()) & (tensor.abs() < 2**24)).all())


def _is_scalar(value: Any) -> bool:
    return not isinstance(value.type(), torch.TensorType) or value.type().dim() == 0


def _get_scalar_type(value: Any) -> str | None:
    return value.type().scalarType() if isinstance(value.type(), torch.TensorType) else None


def _has_float_type(*values: Any) -> bool:
    return any(_get_scalar_type(value) in _FLOAT_TYPES for value in values)


def _call_function(graph: Any, name: str, exported: Any, left: Any, right: Any) -> Any:
    return graph.op(f"{_DOMAIN}::{name}", exported, left, right).setType(exported.type())
