"""Stop the decoding of a request's PNG files once it has taken far longer than predicted.

Inflating costs 3 to 130 ns a byte, by the size of its blocks, which no header states.
"""

import io
import time

from mirabel.box.serving.inputs import get_cpu_slowdown
from mirabel.common.errors import InputError

STEP_BYTES = 16 << 10  # of input, between two checks
_PREDICTION_FACTOR, _EXTRA_S = 2.0, 0.005


class DecodingBudget:
    def __init__(self, predicted_s: float) -> None:
        """`predicted_s` is for the reference CPU."""
        self._predicted_s = predicted_s
        self._spent_s = self._step_max_s = 0.0

    def charge_step(self, cpu_s: float) -> None:
        """The longest step is free, since a virtual CPU's clock also counts the host's stalls."""
        self._spent_s, self._step_max_s = self._spent_s + cpu_s, max(self._step_max_s, cpu_s)
        excess_s = self._spent_s - self._step_max_s - _EXTRA_S
        limit_s = _PREDICTION_FACTOR * self._predicted_s
        if excess_s > limit_s and excess_s > limit_s * get_cpu_slowdown():
            raise InputError(
                "the PNG takes over twice as long to decode as its size allows; encode it again"
            )


class BudgetedFile(io.BytesIO):
    """Charges the CPU time between two reads."""

    def __init__(self, budget: DecodingBudget, content: bytes | memoryview) -> None:
        super().__init__(content)
        self._budget, self._read_at_s = budget, time.thread_time()

    def read(self, byte_count: int | None = -1, /) -> bytes:
        previous_s, self._read_at_s = self._read_at_s, time.thread_time()
        self._budget.charge_step(self._read_at_s - previous_s)
        return super().read(byte_count)
