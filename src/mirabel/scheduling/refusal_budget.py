"""How many more requests a box may refuse than a greedy one, to leave compute for training.

Each extra refusal adds to a debt, and each offered row repays a fixed fraction of one. The only
other input is whether the box has a drift to learn, and never the state of the trainer.
"""

from mirabel.scheduling.settings import ServingSettings

_BASE_FRACTION = 0.0007  # applies while there is nothing to learn
_RESERVING_FRACTION = 0.1  # with `reserve_training`
_CREDIT_S = 40.0  # a box may wait until it owes the allowance of this long


class RefusalBudget:
    def __init__(self, settings: ServingSettings) -> None:
        self.debt_row_count = 0.0  # the core adds to this
        self.may_wait = True
        self.is_learning = False
        self._learning_fraction = settings.learning_refusal_fraction
        if settings.reserve_training and self._learning_fraction:
            self._learning_fraction = max(self._learning_fraction, _RESERVING_FRACTION)

    @property
    def may_reserve(self) -> bool:
        return self.is_learning and not self.debt_row_count

    def repay_debt(self, offered_row_count: int, rows_per_s: float, has_drift: bool) -> None:
        self.is_learning = has_drift and self._learning_fraction > 0
        fraction = self._learning_fraction if self.is_learning else _BASE_FRACTION
        self.debt_row_count = max(0.0, self.debt_row_count - fraction * offered_row_count)
        self.may_wait = self.debt_row_count <= fraction * _CREDIT_S * rows_per_s
