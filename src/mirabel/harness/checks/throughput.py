"""A box must not keep P1 by refusing what it has shown that it can answer."""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from mirabel.harness.checks.exemptions import CAUSES
from mirabel.harness.checks.findings import Case
from mirabel.harness.checks.progress import BLOCKING_KINDS, RESUME_TIMEOUT_S
from mirabel.harness.history.events import Injection
from mirabel.harness.history.requests import Outcome
from mirabel.harness.history.run import RunInfo
from mirabel.harness.history.timeline import Timeline, select_seconds_touching

RECOVERY_S = 2
_WINDOW_S = 2
_PEAK_FRACTION_MIN = 0.7
_FULL_SERVICE_FRACTION, _RECOVERED_FRACTION_MIN = 0.99, 0.9
_RATE_MIN_PER_S = 10
# Without a dedicated device, a box's peak may come from a moment at which it had a core to itself.
_SHARED_PEAK_FRACTION_MAX, _SHARED_WINDOW_S = 0.1, 4
_UNOBSTRUCTED_BOOT_S = 5.0  # from accepting connections to answering with the built-in model


def check_throughput(
    run: RunInfo, injections: Sequence[Injection], timeline: Timeline
) -> Iterator[Case]:
    """Judge each window in which a box has had no fault for `RECOVERY_S`."""
    is_dedicated = run.has_dedicated_devices or run.mode == "simulated"
    window_s, fraction = _WINDOW_S, _PEAK_FRACTION_MIN
    if not is_dedicated:
        window_s = _SHARED_WINDOW_S
        fraction = min(_PEAK_FRACTION_MIN / run.box_count, _SHARED_PEAK_FRACTION_MAX)
    if run.duration_s < window_s:
        return
    faults = [item for item in injections if item.kind in CAUSES and item.target == "box"]
    for box_index, box_id in enumerate(run.box_ids):
        counts = timeline.counts[:, box_index].astype(np.int64)
        offered, served = counts.sum(axis=2), counts[..., : Outcome.WRONG + 1].sum(axis=2)
        is_disturbed = np.zeros(len(counts), np.bool_)
        for fault in (fault for fault in faults if box_index in fault.box_indices):
            end_s = min(fault.end_s, run.duration_s)
            if fault.kind == "crash":  # the box may have to wait for the coordinators
                # The second in which it crashed may hold answers from before the crash.
                end_s = max(end_s, int(fault.time_s) + 1)
                end_s += np.append(served[int(end_s) :].any(axis=1), True).argmax()
                end_s = min(end_s, _compute_boot_deadline(run, injections, box_index, fault))
            is_disturbed[select_seconds_touching(fault.time_s, end_s + RECOVERY_S)] = True
        # A surge that begins or ends in a window exceeds the capacity for only a part of it.
        rates = sliding_window_view(np.pad(offered.sum(axis=1), 1, "edge"), window_s + 2)
        is_judged = rates.min(axis=1) >= np.maximum(rates.max(axis=1) / 2, _RATE_MIN_PER_S)
        is_judged &= _sum_windows(is_disturbed, window_s) == 0
        offered, served = _sum_windows(offered, window_s), _sum_windows(served, window_s)
        offered, served = offered * is_judged[:, None], served * is_judged[:, None]
        # A request for all tasks counts once for each, so the number of requests lies between the
        # largest task's count and the sum. A shortfall must show in both.
        totals = [(reduce(offered, axis=1), reduce(served, axis=1)) for reduce in (np.max, np.sum)]
        follows_fault = np.append(False, is_disturbed)[: len(offered)]
        for rule, is_short in (
            ("collapse", np.all([_find_collapses(*pair, fraction) for pair in totals], axis=0)),
            ("slow_recovery", _find_shortfalls(*totals[1]) & follows_fault & is_dedicated),
        ):
            for second in np.flatnonzero(is_short)[:1]:
                offered_rates, served_rates = np.divide(totals[0], window_s)
                yield (
                    rule,
                    f"{box_id} at {second} s: {served_rates[second]:.0f} answers/s on time of "
                    f"{offered_rates[second]:.0f} offered, with a peak of {served_rates.max():.0f}",
                )


def _compute_boot_deadline(
    run: RunInfo, injections: Sequence[Injection], box_index: int, crash: Injection
) -> float:
    """Return when a restarted box has been able to reach the coordinators for long enough."""
    deadline_s = crash.end_s + RESUME_TIMEOUT_S
    has_nearby_fault = any(
        (item.target == "coordinator" or box_index in item.box_indices)
        and item.time_s < deadline_s
        and crash.end_s < item.end_s + RESUME_TIMEOUT_S
        for item in injections
        if item is not crash and item.task is None  # a surge or a drift has a task
    )
    if run.has_dedicated_devices and not (has_nearby_fault or run.has_custom_model):
        return crash.end_s + _UNOBSTRUCTED_BOOT_S
    for item in sorted(injections, key=lambda item: item.time_s):
        blocks_fleet = item.target == "coordinator" and item.kind in BLOCKING_KINDS
        blocks_box = (
            item.kind in (*CAUSES, "offline", "slow_link") and box_index in item.box_indices
        )
        if (blocks_fleet or blocks_box) and item.time_s < deadline_s:
            deadline_s = max(deadline_s, item.end_s + RESUME_TIMEOUT_S)
    return deadline_s


def _sum_windows(values: NDArray[np.generic], window_s: int) -> NDArray[np.int64]:
    windows = sliding_window_view(values, window_s, axis=0)
    sums: NDArray[np.int64] = windows.astype(np.int64).sum(axis=-1)
    return sums


def _find_collapses(
    offered: NDArray[np.int64], served: NDArray[np.int64], fraction: float
) -> NDArray[np.bool_]:
    is_short: NDArray[np.bool_] = served < fraction * np.minimum(offered, served.max())
    return is_short


def _find_shortfalls(offered: NDArray[np.int64], served: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Find the windows with many misses at a rate that the box has served in full."""
    full_count = offered[served >= _FULL_SERVICE_FRACTION * offered].max(initial=0)
    is_short: NDArray[np.bool_] = served < _RECOVERED_FRACTION_MIN * offered
    is_short[offered > full_count] = False
    return is_short
