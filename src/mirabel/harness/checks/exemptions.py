"""The only faults that exempt a missed deadline: a box's kill or pause, and a slowdown's start."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from mirabel.harness.history.events import Injection
from mirabel.harness.history.requests import Requests
from mirabel.harness.history.run import RunInfo

SLOWDOWN_GRACE_S = 1.0
SLOWDOWNS = ("throttle", "cpu_shortage")
CAUSES = ("crash", "pause", *SLOWDOWNS)  # where several apply, the first is the cause
NO_CAUSE = len(CAUSES)
FIRST_SLOWDOWN_CAUSE = CAUSES.index(SLOWDOWNS[0])


class Exemptions:
    def __init__(self, run: RunInfo, injections: Sequence[Injection]) -> None:
        self._deadline_us = round(run.deadline_ms * 1000)
        self._windows: list[tuple[int, float, float, NDArray[np.bool_]]] = []
        for injection in injections:
            if injection.kind not in CAUSES or injection.target != "box":
                continue
            end_s = injection.end_s
            if injection.kind in SLOWDOWNS:
                end_s = injection.time_s + SLOWDOWN_GRACE_S
            boxes = np.zeros(run.box_count, np.bool_)
            boxes[list(injection.box_indices)] = True
            cause = CAUSES.index(injection.kind)
            self._windows.append((cause, injection.time_s * 1e6, end_s * 1e6, boxes))

    def find_causes(self, requests: Requests) -> NDArray[np.intp]:
        """Return each request's index in `CAUSES`, or `NO_CAUSE`.

        A request lasts until its reply or its deadline, whichever is first, so a fault never
        exempts a request that had already missed its deadline.
        """
        causes = np.full(len(requests), NO_CAUSE, np.intp)
        if not len(requests) or not self._windows:
            return causes
        starts_us = requests["scheduled_us"].copy()
        ends_us = starts_us + np.minimum(requests["latency_us"], self._deadline_us)
        first_us, last_us = starts_us.min(), ends_us.max()
        for cause, start_us, end_us, boxes in self._windows:
            if start_us <= last_us and first_us <= end_us:
                overlaps = (starts_us <= end_us) & (ends_us >= start_us)
                causes[overlaps & boxes[requests["box_index"]] & (causes > cause)] = cause
        return causes
