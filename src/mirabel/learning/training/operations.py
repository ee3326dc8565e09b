"""The operations that a training step reports, and their price on the metered device."""

from dataclasses import dataclass

from mirabel.learning.model.model import Model
from mirabel.scheduling.costs import ComputeCosts

# The time of each kind of operation in multiply-adds of a matrix product, fitted to the times that
# benchmarks/training/step_cost.py measures.
_ELEMENT_MULTIPLY_ADDS = 8
_CALL_MULTIPLY_ADDS = 130_000

# A gradient takes three forward passes. Applying it takes two element-wise passes.
_GRADIENT_PASS_COUNT = 3
_SGD_PASS_COUNT = 2
_CALL_COUNT_PER_TENSOR = 10


@dataclass(slots=True)
class OperationCounter:
    """Work beyond that of plain SGD, in multiply-adds or their equivalent in time."""

    total: float = 0.0

    def add_operations(
        self, multiply_add_count: int = 0, element_count: int = 0, call_count: int = 0
    ) -> None:
        """`element_count` is the output size of element-wise work; a call is one into NumPy."""
        self.total += (
            multiply_add_count
            + _ELEMENT_MULTIPLY_ADDS * element_count
            + _CALL_MULTIPLY_ADDS * call_count
        )


def compute_step_units(
    model: Model, costs: ComputeCosts, row_count: int, extra: OperationCounter
) -> float:
    """Return the list price of an SGD step, scaled by the time that `extra` adds to such a step."""
    backbone = model.backbone
    row_multiply_add_count = getattr(backbone, "multiply_add_count", model.parameter_count)
    plain = OperationCounter()
    plain.add_operations(
        _GRADIENT_PASS_COUNT * row_count * row_multiply_add_count,
        _SGD_PASS_COUNT * model.parameter_count,
        _CALL_COUNT_PER_TENSOR * len(model.parameter_shapes) + getattr(backbone, "call_count", 0),
    )
    list_units = costs.batch_overhead_units + costs.training_units * row_count
    return list_units * (1 + extra.total / plain.total)
