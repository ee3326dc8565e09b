"""Sums of a round's updates that are built as they arrive, so that the close reads few of them.

An update's coefficient is unknown until the round closes. But within a group, such as the updates
of one variant, it is normally proportional to a score that is known on arrival:

    c_i = k s_i + r_i        so        sum_i c_i u_i = k (sum_i s_i u_i) + sum_i r_i u_i

A replica keeps `sum_i s_i u_i` for each group. At the close `k` is the median of `c_i / s_i`, and
it reads from disk only the updates whose residual `r_i` is not zero. The identity holds for any
`k`, so a change of the weighting can make this slower but not wrong. See journal/running-sums.md.
"""

import threading
from collections.abc import Hashable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from mirabel.coordinator.storage.buffers import allocate_buffer
from mirabel.learning.model.backbone import FloatArray

# A residual below this fraction of the coefficient is less than float32's rounding error.
RESIDUAL_RATIO_MIN = 1e-8
# Subtracting an update loses precision in proportion to its size. Above this multiple of the
# result's size, a group's sum is not used.
CANCELLATION_RATIO_MAX = 100.0
SPARE_SUM_COUNT_MAX = 8  # of all groups; each further addition merges two

UpdateKey = tuple[str, str]  # the box and the digest


class Reduction(NamedTuple):
    partial_sum: FloatArray
    coefficients: dict[UpdateKey, float]  # of the updates that must still be read


@dataclass
class _Group:
    # They add up to the group's sum. A thread removes those that it is adding to.
    partial_sums: list[FloatArray] = field(default_factory=list)
    members: dict[UpdateKey, tuple[float, ...]] = field(default_factory=dict)  # score and norms


class RunningSums:
    """The sums of one round. Every method is thread-safe.

    Threads add to separate partial sums. Under one lock, each addition would also wait for the GIL.
    """

    def __init__(self) -> None:
        self.round = 0
        self._lock = threading.Lock()
        self._groups: dict[Hashable, _Group] = {}
        self._adding_count = 0
        self._is_idle = threading.Condition(self._lock)
        self._reduction_lock = threading.Lock()  # its holder lets no further addition start

    def add_update(
        self,
        round_number: int,
        group_key: Hashable,
        key: UpdateKey,
        delta: FloatArray,
        score: float,
        norms: tuple[float, float],  # of the parameters, and of the running statistics
    ) -> None:
        """An update of a later round empties the sums first. One of an earlier round is ignored."""
        term = np.frombuffer(allocate_buffer(delta.nbytes), np.float32)
        with np.errstate(over="ignore", invalid="ignore"):
            np.multiply(delta, np.float32(score), out=term)
        with self._reduction_lock, self._lock:
            if round_number > self.round:
                self.round, self._groups = round_number, {}
            if round_number < self.round:
                return
            group = self._groups.setdefault(group_key, _Group())
            if key in group.members:
                return
            group.members[key] = (score, *norms)
            spare_count = sum(len(item.partial_sums[1:]) for item in self._groups.values())
            taken_count = 1 if spare_count < SPARE_SUM_COUNT_MAX else 2
            addends = [*group.partial_sums[:taken_count], term]
            del group.partial_sums[:taken_count]
            self._adding_count += 1
        try:
            with np.errstate(over="ignore", invalid="ignore"):
                for addend in addends[1:]:
                    addends[0] += addend
        finally:
            with self._lock:
                group.partial_sums.append(addends[0])
                self._adding_count -= 1
                self._is_idle.notify()

    def release_sums(self, round_number: int) -> None:
        """Free the round's memory. Another attempt to close it reads the updates from disk."""
        with self._lock:
            if round_number == self.round:
                self._groups = {}

    def reduce_terms(
        self, round_number: int, coefficients: Mapping[UpdateKey, float]
    ) -> Reduction | None:
        """Return a shorter way to compute the weighted sum, or `None` if none is accurate."""
        remaining, partial_sums = dict(coefficients), []
        with self._reduction_lock, self._lock, np.errstate(over="ignore", invalid="ignore"):
            self._is_idle.wait_for(lambda: not self._adding_count)
            for group in self._groups.values() if round_number == self.round else ():
                while len(group.partial_sums) > 1:
                    group.partial_sums[0] += group.partial_sums.pop()
                if (fit := _fit_group(group, coefficients)) is not None:
                    partial_sums.append(group.partial_sums[0] * np.float32(fit[0]))
                    remaining = {
                        key: value for key, value in remaining.items() if key not in group.members
                    }
                    remaining |= fit[1]
        if not partial_sums:
            return None
        return Reduction(sum(partial_sums[1:], partial_sums[0]), remaining)


def _fit_group(
    group: _Group, coefficients: Mapping[UpdateKey, float]
) -> tuple[float, dict[UpdateKey, float]] | None:
    """Return the factor of the group's sum and the residuals, if that saves reads."""
    members = np.array(list(group.members.values()))
    scores, norms = members[:, 0], members[:, 1:]
    values = np.array([coefficients.get(key, 0.0) for key in group.members])
    if not (is_scored := scores > 0).any():
        return None
    factor = float(np.quantile(values[is_scored] / scores[is_scored], 0.5, method="higher"))
    residuals = values - factor * scores
    has_residual = np.abs(residuals) > RESIDUAL_RATIO_MIN * np.abs(values)
    if (
        has_residual.sum() >= sum(key in coefficients for key in group.members)
        or (factor * scores @ norms > CANCELLATION_RATIO_MAX * np.abs(values) @ norms).any()
        or not np.isfinite(group.partial_sums[0]).all()
    ):
        return None
    items = zip(group.members, residuals.tolist(), has_residual, strict=True)
    return factor, {key: residual for key, residual, is_needed in items if is_needed}
