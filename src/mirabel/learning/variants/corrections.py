"""Finds the tasks whose labels only correct mistakes, and so are no sample of the answers.

Every model errs on all such labels, and any other model wins a trial on them. On the stable model
alone, they can be told from a severe drift only by their number.
"""

from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.examples import Examples

# Of consecutive wrong answers, from the stable model and also from a variant.
_WRONG_COUNT_MIN = 12
# Labels may begin hours after the boot, so they are also compared with the usual errors in windows.
# One batch of earlier mistakes exceeds those of one window, so consecutive windows must.
_WINDOW_LABEL_COUNT_MIN, _WINDOW_ERROR_COUNT_MIN = 32, 16
_EXCESS_RATIO_MIN, _EXCESS_WINDOW_COUNT_MIN = 1.2, 2


class _Window(NamedTuple):
    """The totals of a task at the window's start."""

    label_count: int
    error_count: float  # predicted
    excess_window_count: int = 0  # consecutive, directly before this one


class CorrectionDetector:
    def __init__(self) -> None:
        self.task_indices = set[int]()
        self._confirmed_tasks = set[int]()  # by a right answer, or by the rate of their labels
        self._unconfirmed_counts = Counter[int]()  # of the other tasks' labels
        self._windows: dict[int, _Window] = {}
        # By task, and whether the stable model answered: the errors since its last right answer.
        self._wrong_counts = Counter[tuple[int, bool]]()

    def list_doubtful_tasks(
        self, examples: Examples, predict_error_count: Callable[[int], float]
    ) -> list[int]:
        """Return the tasks of `examples` whose labels so far may all be ordinary mistakes.

        `predict_error_count` gives the number of a task's answers that are wrong without a drift.
        """
        if not (tasks := {*examples.task_indices.tolist()} - self._confirmed_tasks):
            return []
        self._confirmed_tasks.update(examples.task_indices[examples.is_wrong == 0].tolist())
        self._unconfirmed_counts.update(examples.task_indices.tolist())
        for task in tasks - self._confirmed_tasks:
            self._advance_window(task, predict_error_count(task))
        counts = self._unconfirmed_counts
        return [x for x in tasks - self._confirmed_tasks if counts[x] <= predict_error_count(x)]

    def _advance_window(self, task: int, error_count: float) -> None:
        end = _Window(self._unconfirmed_counts[task], error_count)
        start = self._windows.setdefault(task, end)
        label_count = end.label_count - start.label_count
        usual_count = end.error_count - start.error_count
        if usual_count < 0:  # a new version has lowered the predicted error rate
            self._windows[task] = end
        if label_count < _WINDOW_LABEL_COUNT_MIN or usual_count < _WINDOW_ERROR_COUNT_MIN:
            return
        has_excess = label_count > _EXCESS_RATIO_MIN * usual_count
        excess_window_count = start.excess_window_count + 1 if has_excess else 0
        self._windows[task] = end._replace(excess_window_count=excess_window_count)
        if excess_window_count >= _EXCESS_WINDOW_COUNT_MIN:
            self._confirmed_tasks.add(task)

    def observe_labels(self, examples: Examples, has_untested_variant: bool) -> set[int]:
        """Return the tasks that join `task_indices`. A label of a right answer removes its task.

        A variant that nothing has shown to fit may really be wrong on every frame.
        """
        counts, previous = self._wrong_counts, self.task_indices.copy()
        columns = (examples.task_indices, examples.is_wrong, examples.variants)
        for task, is_wrong, variant in zip(*(column.tolist() for column in columns), strict=True):
            if not is_wrong:
                counts[task, False] = counts[task, True] = 0
                self.task_indices.discard(task)
            elif variant == STABLE or not has_untested_variant:
                counts[task, variant == STABLE] += 1
                if min(counts[task, False], counts[task, True]) >= _WRONG_COUNT_MIN:
                    self.task_indices.add(task)
        return self.task_indices - previous
