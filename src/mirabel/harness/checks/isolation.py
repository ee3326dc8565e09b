"""P5: requests never wait on training.

If they did, service would be worse while the trainer computes than while it is idle, or would
change when the trainer is stopped or dead. Load also changes service and correlates with training,
so only seconds of the same box at nearly the same offered rate are compared: the estimate is the
exposure's coefficient in a regression with one fixed effect per box and rate.
"""

from collections import defaultdict
from itertools import pairwise

import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.harness.checks.exemptions import CAUSES
from mirabel.harness.checks.findings import Finding, collect_violations, format_count
from mirabel.harness.checks.progress import BLOCKING_KINDS
from mirabel.harness.history.events import ComputeSample, EventLog, Injection
from mirabel.harness.history.requests import Outcome
from mirabel.harness.history.run import RunInfo
from mirabel.harness.history.timeline import (
    Timeline,
    select_seconds_touching,
    select_seconds_within,
)

Mask = NDArray[np.bool_]  # indexed by second and box
Shares = NDArray[np.float32]  # of device time, indexed like `Mask`

# A shift is a violation if it is both large and statistically significant.
LATENCY_SHIFT_DEADLINE_FRACTION = 0.05
UNSERVED_SHIFT_MAX = 0.01
STANDARD_ERROR_COUNT = 5.0
# A pass needs power: the shift plus this many standard errors must be within the limit.
EQUIVALENCE_ERROR_COUNT = 2.0
PAIRED_SECONDS_MIN = 3.0
BUSY_SHARE_MIN = 0.02  # of device time
# Above this share the scheduler batches greedily, which both starves the trainer and lowers
# latency. Such seconds would attribute the higher latency of lazy batching to training, so they are
# compared separately, and only with seconds that have nearly the same share.
SERVING_SHARE_MAX = 0.9
_SHARE_BUCKET_COUNT = 100
RECOVERY_S = 10.0  # a restarted box refuses until it has its model
_RATE_BUCKETS_PER_OCTAVE = 4
_RATE_BUCKET_COUNT = 128
_PLACEBO_COUNT = 64
_UNKNOWN_ERROR_MS = 1e6  # summary.json cannot hold infinity


class Comparison(msgspec.Struct, frozen=True):
    """How much worse service was in one trainer state than in the reference state."""

    paired_seconds: float  # the effective sample size
    latency_shift_ms: float
    latency_error_ms: float  # standard error
    unserved_shift: float  # in the share of requests refused, late or lost
    unserved_error: float


def compare_trainer_states(events: EventLog, timeline: Timeline) -> dict[str, Comparison]:
    """Return the comparisons for which the run has data, keyed by the trainer's state."""
    injections = events.get_events(Injection)
    busy, idle, serving_shares = _find_training_seconds(events.get_events(ComputeSample), timeline)
    faulted, disturbed = np.zeros_like(busy), np.zeros_like(busy)
    for injection in injections:
        boxes = list(injection.box_indices)
        if injection.target == "trainer" and injection.kind in CAUSES:
            faulted[select_seconds_touching(injection.time_s, injection.end_s), boxes] = True
        elif injection.target == "box" and injection.kind in CAUSES:
            seconds = select_seconds_touching(injection.time_s - 1, injection.end_s + RECOVERY_S)
            disturbed[seconds, boxes] = True
    disturbed |= _find_boots_in_outages(injections, timeline)
    healthy = ~faulted & ~disturbed
    busy, idle, is_full = busy & healthy, idle & ~disturbed, serving_shares > SERVING_SHARE_MAX
    comparisons = {
        "busy": _compare_seconds(timeline, busy & ~is_full, idle & ~is_full),
        "busy_near_capacity": _compare_seconds(
            timeline, busy & is_full, idle & is_full, serving_shares
        ),
        "faulted": _compare_seconds(timeline, faulted & ~disturbed, healthy),
    }
    return {state: value for state, value in comparisons.items() if value is not None}


def check_isolation(run: RunInfo, comparisons: dict[str, Comparison], miss_count: int) -> Finding:
    """`miss_count` requests were late or lost with no exemption, perhaps behind some trainer."""
    cases, evidence, conclusive_states = [], [], set(comparisons)
    latency_limit_ms = run.deadline_ms * LATENCY_SHIFT_DEADLINE_FRACTION
    for state, result in comparisons.items():
        description = (
            f"trainer {state}: latency {result.latency_shift_ms:+.1f} "
            f"+/- {result.latency_error_ms:.1f} ms, unserved {100 * result.unserved_shift:+.2f} "
            f"+/- {100 * result.unserved_error:.2f} points"
        )
        for metric, shift, limit, error in (
            ("latency", result.latency_shift_ms, latency_limit_ms, result.latency_error_ms),
            ("unserved", result.unserved_shift, UNSERVED_SHIFT_MAX, result.unserved_error),
        ):
            # Training cannot improve service: a saturated host slowed both down together.
            is_confounded = state != "faulted" and shift < 0
            if abs(shift) > max(limit, STANDARD_ERROR_COUNT * error) and not is_confounded:
                cases.append((f"{metric}_changed_with_trainer_{state}", description))
            elif abs(shift) + EQUIVALENCE_ERROR_COUNT * error > limit:
                conclusive_states.discard(state)
        evidence.append(description + ("" if state in conclusive_states else ", inconclusive"))
    summary = "; ".join(evidence) or "no box had comparable seconds in two trainer states"
    if miss_count:
        conclusive_states.clear()
        summary += f"; training may have caused {format_count(miss_count, 'missed deadline')}"
    return Finding("P5", summary, collect_violations("P5", cases), bool(conclusive_states))


def _find_boots_in_outages(injections: list[Injection], timeline: Timeline) -> Mask:
    """Mark the seconds in which a restarted box may still lack a coordinator to give it a model.

    They are near a coordinator's outage, and end with the second of the box's first answer.
    """
    is_outage = np.zeros(timeline.second_count, np.bool_)
    is_booting = np.zeros((timeline.second_count, timeline.box_count), np.bool_)
    for injection in injections:
        if injection.target == "coordinator" and injection.kind in BLOCKING_KINDS:
            is_outage[select_seconds_touching(injection.time_s, injection.end_s + RECOVERY_S)] = (
                True
            )
        elif injection.target == "box" and injection.kind == "crash":
            start = select_seconds_touching(injection.end_s, injection.end_s).stop
            for box in injection.box_indices:
                has_answer = timeline.counts[start:, box, :, : Outcome.REFUSED].any(axis=(1, 2))
                is_booting[start:, box] |= has_answer.cumsum() == has_answer
    return is_booting & is_outage[:, None]


def _find_training_seconds(
    samples: list[ComputeSample], timeline: Timeline
) -> tuple[Mask, Mask, Shares]:
    """Return the trainer's busy seconds, its idle ones, and serving's share of each second."""
    busy, idle = np.zeros((2, timeline.second_count, timeline.box_count), np.bool_)
    serving_shares = np.zeros(busy.shape, np.float32)
    by_box: dict[int, list[ComputeSample]] = defaultdict(list)
    for sample in samples:
        by_box[sample.box_index].append(sample)
    for box_index, box_samples in by_box.items():
        for first, second in pairwise(box_samples):
            training_s = second.training_s - first.training_s
            seconds = select_seconds_within(first.time_s, second.time_s)
            duration_s = second.time_s - first.time_s
            if duration_s <= 0:
                continue
            serving_shares[seconds, box_index] = (second.serving_s - first.serving_s) / duration_s
            if training_s == 0:
                idle[seconds, box_index] = True
            elif training_s >= BUSY_SHARE_MIN * duration_s:
                busy[seconds, box_index] = True
    return busy, idle, serving_shares.clip(0, 1)


def _compare_seconds(
    timeline: Timeline, exposed: Mask, reference: Mask, serving_shares: Shares | None = None
) -> Comparison | None:
    compared_boxes = exposed.any(axis=0) & reference.any(axis=0)
    # The cells are ordered by box and then by time, which `_estimate_shift` relies on.
    cells = np.nonzero(((exposed | reference) & compared_boxes).T)[::-1]
    counts = timeline.counts[cells].sum(axis=1, dtype=np.uint32)
    offered = counts.sum(axis=1, dtype=np.float64)
    answered = counts[:, : Outcome.REFUSED].sum(axis=1, dtype=np.float64)
    buckets = (np.log2(np.maximum(offered, 1)) * _RATE_BUCKETS_PER_OCTAVE).astype(np.intp)
    strata = cells[1] * _RATE_BUCKET_COUNT + buckets
    if serving_shares is not None:
        share_buckets = np.rint(serving_shares[cells] * _SHARE_BUCKET_COUNT).astype(np.intp)
        _, strata = np.unique(
            strata * (_SHARE_BUCKET_COUNT + 1) + share_buckets, return_inverse=True
        )
    exposure = exposed[cells].astype(np.float64)

    lags = np.unique(np.linspace(1, timeline.second_count - 1, _PLACEBO_COUNT, dtype=np.intp))

    keep = offered > 0
    paired_seconds, unserved_shift, unserved_error = _estimate_shift(
        strata[keep], exposure[keep], 1 - answered[keep] / offered[keep], lags
    )
    if paired_seconds < PAIRED_SECONDS_MIN:
        return None
    keep = answered > 0
    answered_seconds, latency_shift_ms, latency_error_ms = _estimate_shift(
        strata[keep],
        exposure[keep],
        timeline.latency_sums_us[cells][keep] / answered[keep] / 1000,
        lags,
    )
    if answered_seconds == 0:
        # Latency is unknown, but a box that answered nothing in one state must still be reported.
        latency_error_ms = _UNKNOWN_ERROR_MS
    return Comparison(
        paired_seconds, latency_shift_ms, latency_error_ms, unserved_shift, unserved_error
    )


def _estimate_shift(
    strata: NDArray[np.intp],
    exposure: NDArray[np.float64],
    values: NDArray[np.float64],
    lags: NDArray[np.intp],
) -> tuple[float, float, float]:
    """Return the effective sample size, the shift and its standard error.

    Seconds are not independent: a scheduler stays in one batching mode for many of them. So the
    error is at least the shift that the exposure, displaced in time by `lags`, finds in residuals.
    """
    sizes = np.bincount(strata)[strata]
    exposure = exposure - np.bincount(strata, exposure)[strata] / sizes
    values = values - np.bincount(strata, values)[strata] / sizes
    sample_size = float(exposure @ exposure)
    # Only strata with both states inform the estimate, and each uses one degree of freedom.
    informative_sizes = sizes[exposure != 0]
    freedom = len(informative_sizes) - float((1 / informative_sizes).sum()) - 1
    if freedom < 1:
        return 0.0, 0.0, 0.0
    shift = float(exposure @ values) / sample_size
    residuals = values - shift * exposure
    scores = exposure * residuals
    placebo_shifts = np.array([np.roll(exposure, lag) @ residuals for lag in lags]) / sample_size
    variance = float(scores @ scores) * len(informative_sizes) / freedom / sample_size**2
    return sample_size, shift, max(variance, float(np.mean(placebo_shifts**2))) ** 0.5
