"""One task's error over successive versions, and the baseline that it is compared with.

A window is the fewest consecutive versions that have `WINDOW_LABEL_COUNT` labels. A version that
lasts for long counts as several. The baseline follows the windows, except while they are much worse
than it. The first two constants are those of the rule `MirabelModelWorse` in deploy/alerts.yml.
"""

from typing import NamedTuple

WINDOW_LABEL_COUNT = 500
REGRESSION_MARGIN = 0.1
# Lower than `REGRESSION_MARGIN`, so that sampling noise does not make bad weights the baseline.
RECOVERY_MARGIN = 0.05


class LabelCounts(NamedTuple):
    labelled: float = 0.0
    wrong: float = 0.0

    @property
    def error_rate(self) -> float:
        return self.wrong / self.labelled

    def add_labels(self, labelled: float, wrong: float) -> "LabelCounts":
        return LabelCounts(self.labelled + labelled, self.wrong + wrong)


class ErrorTrend(NamedTuple):
    # The last two windows that were no regression. The last alone may hold the start of one.
    accepted: tuple[LabelCounts, ...] = ()
    is_regressed: bool = False  # as of the window before `window`
    window: LabelCounts = LabelCounts()  # the newest complete one
    remainder: LabelCounts = LabelCounts()  # of the later versions

    def get_current(self) -> LabelCounts:
        return self.window.add_labels(*self.remainder)

    def get_baseline(self) -> LabelCounts:
        return min(self.accepted, key=lambda item: item.error_rate, default=LabelCounts())

    def add_version(self, labelled: float, wrong: float) -> "ErrorTrend":
        remainder = self.remainder.add_labels(labelled, wrong)
        if remainder.labelled < WINDOW_LABEL_COUNT:
            return self._replace(remainder=remainder)
        return self.restart_window()._replace(window=remainder)

    def restart_window(self) -> "ErrorTrend":
        """Return a trend whose current counts have none of the versions so far."""
        if not self.window.labelled:
            return ErrorTrend(self.accepted, self.is_regressed)
        margin = RECOVERY_MARGIN if self.is_regressed else REGRESSION_MARGIN
        if self.accepted and self.window.error_rate - self.get_baseline().error_rate > margin:
            return ErrorTrend(self.accepted, is_regressed=True)
        return ErrorTrend((*self.accepted[-1:], self.window))
