"""Runs a slow gate before the round ends, so that neither the commit nor a variant waits for it.

Boxes without a drift upload `compute_stable_lead_s` early. The closer then gates their sum, and the
gate remembers its measurements. The close repeats the same sum, which the gate passes at once. A
few later updates of the stable model are rejected, and their labels count in their boxes' next.
Otherwise the gate runs in the close, which only an early round does not wait for.
See journal/close-and-receipt.md.
"""

import asyncio
import threading
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.messages import UploadEntry
from mirabel.learning.aggregation.closing import RoundPlan
from mirabel.learning.exchange.variants import STABLE

AFTER_GATE_REASON = "after_gate"
# A gate that is faster, even when it tries every length of step, runs in the close.
FAST_GATE_DURATION_MAX_S = 1.0
# The gate runs again if later updates have more of the weight.
LATE_WEIGHT_MAX = 0.1
_GATE_TIMEOUT_S = 0.5  # after an early round's close has begun
_LEAD_FACTOR = 1.25
_LEAD_PERIOD_FRACTION_MAX = 0.25


def compute_stable_lead_s(gate_duration_s: float, round_period_s: float) -> float:
    if gate_duration_s <= FAST_GATE_DURATION_MAX_S:
        return 0.0
    return round(min(_LEAD_FACTOR * gate_duration_s, _LEAD_PERIOD_FRACTION_MAX * round_period_s), 1)


@dataclass
class StableStep:
    """A sum of updates that the gate is measuring, or has measured."""

    entries: Mapping[str, UploadEntry] = field(default_factory=dict)
    coefficients: Mapping[str, float] = field(default_factory=dict)
    total: Bytes = b""
    is_gated: asyncio.Event = field(default_factory=asyncio.Event)
    is_abandoned: threading.Event = field(default_factory=threading.Event)

    async def list_late_boxes(
        self,
        plan: RoundPlan,
        entries: Mapping[str, UploadEntry],
        may_reject: Callable[[str], bool],
        is_early: bool,
    ) -> set[str]:
        """Return the boxes that a close with a slow gate omits from `plan`, which has `entries`."""
        coefficients = plan.targets[STABLE].coefficients if STABLE in plan.targets else {}
        late_ids = coefficients.keys() - self.entries.keys()
        is_usable = self._has_entries(entries) and self.entries.keys() <= coefficients.keys()
        has_variants = bool(plan.targets.keys() - {STABLE})
        if is_urgent := is_early and has_variants and all(map(may_reject, coefficients)):
            is_usable = is_usable and await self._wait_for_gate()
        else:
            late_weight = sum(coefficients[key] for key in late_ids)
            is_usable &= late_weight <= LATE_WEIGHT_MAX * sum(coefficients.values())
            is_usable &= all(map(may_reject, late_ids))
        if is_usable:
            return late_ids
        self.is_abandoned.set()
        return set(coefficients) if is_urgent else set()

    def replace_total(
        self, plan: RoundPlan, entries: Mapping[str, UploadEntry], totals: dict[int, Bytes]
    ) -> None:
        """Rounding differs between two sums of the same updates, and the gate would notice."""
        target = plan.targets.get(STABLE)
        if target and target.coefficients == self.coefficients and self._has_entries(entries):
            totals[STABLE] = self.total

    def _has_entries(self, entries: Mapping[str, UploadEntry]) -> bool:
        is_intact = all(entries.get(key) == entry for key, entry in self.entries.items())
        return bool(self.entries) and is_intact and not self.is_abandoned.is_set()

    async def _wait_for_gate(self) -> bool:
        try:
            async with asyncio.timeout(_GATE_TIMEOUT_S):
                return await self.is_gated.wait()
        except TimeoutError:
            return False
