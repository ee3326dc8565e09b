"""Stop the decoding of a request's PNG files once it has taken far longer than predicted.

Inflating costs 3 to 130 ns a byte, by the size of its blocks, which no header states.
"""

import io
import time

from mirabel.box.serving.inputs import get_cpu_slowdown, measure_present_slowdown
from mirabel.common.errors import InputError

STEP_BYTES = 16 << 10  # of input, between two checks
_PREDICTION_FACTOR, _EXTRA_S = 2.0, 0.005
# For each byte of a step: an encoder may use small blocks, and some files are inflated twice.
_EXTRA_BYTE_S = 10e-9
_STEP_MAX_S = 130e-9 * STEP_BYTES  # a longer step has many pixels, which are predicted, or a stall


class DecodingBudget:
    def __init__(self, predicted_s: float) -> None:
        """`predicted_s` is for the reference CPU."""
        self._limit_s = _PREDICTION_FACTOR * predicted_s
        self._slowdown = max(1.0, get_cpu_slowdown())
        self._step_max_s = _STEP_MAX_S * self._slowdown
        self._spent_s = 0.0

    def charge_step(self, cpu_s: float, byte_count: int) -> None:
        """`cpu_s` also counts interrupts, a lower clock rate, and the stalls of a virtual CPU."""
        self._limit_s += _EXTRA_BYTE_S * min(byte_count, STEP_BYTES)
        self._spent_s += min(cpu_s, self._step_max_s)
        if self._is_exceeded():
            self._slowdown = max(self._slowdown, measure_present_slowdown())
        if self._is_exceeded():
            raise InputError(
                "the PNG takes over twice as long to decode as its size allows; encode it again"
            )

    def _is_exceeded(self) -> bool:
        return self._spent_s > (self._limit_s + _EXTRA_S) * self._slowdown


class BudgetedFile(io.BytesIO):
    """Charges the CPU time between two reads."""

    def __init__(self, budget: DecodingBudget, content: bytes | memoryview) -> None:
        super().__init__(content)
        self._budget, self._read_at_s = budget, time.thread_time()

    def read(self, byte_count: int | None = -1, /) -> bytes:
        previous_s, self._read_at_s = self._read_at_s, time.thread_time()
        content = super().read(byte_count)
        self._budget.charge_step(self._read_at_s - previous_s, len(content))
        return content
