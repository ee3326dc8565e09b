"""No collapse: a box must not keep P1 by refusing what it has shown that it can answer."""

import math

import numpy as np

from tools.promise_check.evidence import Export, Result
from tools.promise_check.history import DEADLINE_S, DRAIN_STEP, History, Inference
from tools.promise_check.serving_checks import group_by_box, list_outages

_WINDOW_S = 2.0
_RECOVERY_S = 2.0
_PEAK_FRACTION_MIN = 0.7
_OFFERED_ROW_COUNT_MIN = 30


def list_disturbances(
    history: History, box_id: str, requests: list[Inference]
) -> list[tuple[float, float]]:
    """Return the box's outages, its waits for a model, and its and the client's long stalls."""
    stalls = [
        item
        for item in history.traffic.stalls
        if item.duration_s > DEADLINE_S / 3 and item.is_external_to(box_id)
    ]
    return [
        *((item.start_s, item.end_s) for item in list_outages(history, box_id)),
        *((item.sent_s, item.sent_s) for item in requests if "no_model" in item.error),
        *((item.start_s, item.end_s) for item in stalls),
    ]


def check_throughput(history: History, exports: dict[int, Export], result: Result) -> None:
    """From 2 s after any disturbance, a box answers 70% of its peak, or of the offered rows."""
    lowest_fraction, window_count = math.inf, 0
    for box_id, all_requests in group_by_box(history).items():
        requests = [
            item
            for item in all_requests
            if not (item.malformed or item.timeout_s or item.pinned_version)
        ]
        first_s = min(item.sent_s for item in all_requests)
        windows = [int((item.sent_s - first_s) / _WINDOW_S) for item in requests]
        row_counts = np.array([len(item.rows) for item in requests])
        is_served = [item.status == 200 and item.latency_s <= DEADLINE_S for item in requests]
        offered = np.bincount(windows, row_counts)
        served = np.bincount(windows, row_counts * is_served)
        starts_s = first_s + _WINDOW_S * np.arange(len(offered))
        is_judged = offered >= _OFFERED_ROW_COUNT_MIN
        is_judged[-1] = False  # the load ends within it
        for time_s in (time_s for time_s, name in history.steps if name == DRAIN_STEP):
            is_judged &= (starts_s + _WINDOW_S < time_s) | (starts_s > time_s)  # so does the surge
        for start_s, end_s in list_disturbances(history, box_id, all_requests):
            is_judged &= (starts_s + _WINDOW_S < start_s) | (starts_s > end_s + _RECOVERY_S)
        peak = max(served[is_judged], default=0) or math.inf
        for index in np.flatnonzero(is_judged):
            fraction = served[index] / min(offered[index], peak)
            lowest_fraction, window_count = min(lowest_fraction, fraction), window_count + 1
            if fraction < _PEAK_FRACTION_MIN:
                result.add_violation(
                    "P1 collapse",
                    f"{box_id} at {starts_s[index]:.1f} s: {served[index]:.0f} of "
                    f"{offered[index]:.0f} rows on time, with a peak of {peak:.0f}",
                )
    result.figures["throughput"] = (
        f"at least {lowest_fraction:.0%} of the peak or the offer, in {window_count} windows"
    )


def refuse_most_requests(history: History) -> None:
    """A mutation: every box answers one request in three during its last 8 s."""
    for requests in group_by_box(history).values():
        start_s = max(item.sent_s for item in requests) - 4 * _WINDOW_S
        for index, request in enumerate(requests):
            if request.sent_s > start_s and request.status == 200 and index % 3:
                request.status, request.error = 503, "refused: overload"
    history.traffic.stalls.clear()
