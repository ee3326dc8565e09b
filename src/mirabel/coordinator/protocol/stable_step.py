"""Runs a slow gate before the round ends, so that the commit need not wait for it.

Boxes without a drift upload `compute_stable_lead_s` early. Each replica then gates their sum, and
the gate remembers its measurements. The close repeats the same sum, which the gate passes at once.
An update that arrives later changes the sum, so the gate runs again, in the close if need be.
See journal/close-and-receipt.md.
"""

import asyncio
import threading
from collections.abc import Mapping
from dataclasses import dataclass, field

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.messages import UploadEntry
from mirabel.learning.aggregation.closing import RoundPlan
from mirabel.learning.exchange.variants import STABLE

# A gate that is faster, even when it tries every length of step, runs in the close.
FAST_GATE_DURATION_MAX_S = 1.0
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

    def find_total(self, plan: RoundPlan, entries: Mapping[str, UploadEntry]) -> Bytes | None:
        """Return `total` if `plan` has the same sum. Another order of additions rounds otherwise,
        and the gate would measure that model again."""
        target = plan.targets.get(STABLE)
        has_entries = all(entries.get(key) == entry for key, entry in self.entries.items())
        is_same = target and target.coefficients == self.coefficients and has_entries
        return self.total if is_same and self.entries else None
