"""How many more requests a box may refuse than a greedy one, to leave compute for training.

Each extra refusal adds to a debt, and each offered row repays a fixed fraction of one. The only
other inputs are whether the box has a drift to learn and whether it is overloaded, and never the
state of the trainer.
"""

import math

from mirabel.scheduling.settings import ServingSettings

_BASE_FRACTION = 0.0007  # applies while there is nothing to learn
_RESERVING_FRACTION = 0.1  # with `reserve_training`
_CREDIT_S = 40.0  # a box may wait until it owes the allowance of this long
# Spent evenly, an overloaded box's allowance buys about four steps in a drift's two early rounds.
# `advance_allowance` gives those rounds an advance, which the box then repays.
ADVANCE_S, _ADVANCE_FACTOR, _REPAYMENT_FACTOR = 35.0, 7.0, 1 / 3
REPAID_AT_S = ADVANCE_S * (_ADVANCE_FACTOR - _REPAYMENT_FACTOR) / (1 - _REPAYMENT_FACTOR)


class RefusalBudget:
    def __init__(self, settings: ServingSettings) -> None:
        self.debt_row_count = 0.0  # the core adds to this
        self.may_wait = True
        self.is_learning = False
        self._learning_fraction = settings.learning_refusal_fraction
        self._has_advance = settings.advance_allowance and not settings.reserve_training
        if settings.reserve_training and self._learning_fraction:
            self._learning_fraction = max(self._learning_fraction, _RESERVING_FRACTION)
        self._advance_age_s = math.inf  # infinite until a drift meets an overload

    @property
    def may_reserve(self) -> bool:
        return self.is_learning and not self.debt_row_count

    def repay_debt(
        self,
        offered_row_count: int,
        rows_per_s: float,
        elapsed_s: float,
        has_drift: bool,
        is_overloaded: bool,
    ) -> None:
        self.is_learning = has_drift and self._learning_fraction > 0
        fraction = self._learning_fraction if self.is_learning else _BASE_FRACTION
        factor = self._update_advance(elapsed_s, is_overloaded) if self._has_advance else 1.0
        self.debt_row_count = max(0.0, self.debt_row_count - factor * fraction * offered_row_count)
        self.may_wait = self.debt_row_count <= fraction * _CREDIT_S * rows_per_s

    def _update_advance(self, elapsed_s: float, is_overloaded: bool) -> float:
        """Return the allowance's factor. A drift has one advance, once the last one is repaid."""
        self._advance_age_s += elapsed_s
        if not self.is_learning and self._advance_age_s >= REPAID_AT_S:
            self._advance_age_s = math.inf
        if not (self.is_learning and is_overloaded):
            return 1.0
        if self._advance_age_s == math.inf:
            self._advance_age_s = 0.0
        if self._advance_age_s < ADVANCE_S:
            return _ADVANCE_FACTOR
        return _REPAYMENT_FACTOR if self._advance_age_s < REPAID_AT_S else 1.0
