"""The arithmetic of the metered device: batch durations, and the units left for training."""

from typing import NamedTuple

from mirabel.scheduling.costs import ComputeCosts


class IdleAccount(NamedTuple):
    """Cumulative idle units as a function of time, valid until the next batch starts."""

    units: float
    idle_from_s: float
    units_per_s: float

    def get_units(self, now_s: float) -> float:
        return self.units + max(0.0, now_s - self.idle_from_s) * self.units_per_s


class Meter:
    """A device that completes `w` units of work in `w / budget_units_per_s` seconds.

    A training step of `w` units is complete once `get_idle_units` has grown by `w` since the step
    began. With `serving_share`, the device is partitioned: batches run at that share of the
    budget, and the remainder accrues to training whether or not a batch is running.
    """

    def __init__(
        self,
        budget_units_per_s: float,
        costs: ComputeCosts,
        serving_share: float | None = None,
        now_s: float = 0.0,
    ) -> None:
        self._overhead_units, self._row_units = costs.batch_overhead_units, costs.inference_units
        self._serving_share = serving_share
        self.busy_s = 0.0  # cumulative device time of all started batches
        self.idle_fields = (0.0, now_s, 0.0)  # a plain tuple is cheaper to replace for each batch
        self.set_budget(budget_units_per_s, now_s)

    @property
    def idle_account(self) -> IdleAccount:
        return IdleAccount(*self.idle_fields)

    def set_budget(self, budget_units_per_s: float, now_s: float) -> None:
        """Change the speed from `now_s` on. A running batch keeps its completion time."""
        share = self._serving_share
        self._serving_units_per_s = budget_units_per_s * (1.0 if share is None else share)
        self.idle_fields = (
            self.get_idle_units(now_s),
            max(now_s, self.idle_account.idle_from_s),
            budget_units_per_s * (1.0 if share is None else 1.0 - share),
        )

    def get_batch_duration(self, row_count: int) -> float:
        return (self._overhead_units + self._row_units * row_count) / self._serving_units_per_s

    def charge_past_batch(self, row_count: int) -> float:
        """Count a batch from before the idle account began, and return its duration."""
        duration_s = self.get_batch_duration(row_count)
        self.busy_s += duration_s * (self._serving_share or 1.0)
        return duration_s

    def start_batch(self, row_count: int, now_s: float) -> float:
        """Occupy the device, which must be free, and return the batch's completion time."""
        duration_s = self.get_batch_duration(row_count)
        if self._serving_share is None:
            self.busy_s += duration_s
            units, idle_from_s, units_per_s = self.idle_fields
            if now_s > idle_from_s:
                units += (now_s - idle_from_s) * units_per_s
            self.idle_fields = (units, now_s + duration_s, units_per_s)
        else:
            self.busy_s += duration_s * self._serving_share
        return now_s + duration_s

    def get_idle_units(self, now_s: float) -> float:
        """Return the cumulative units that serving has left unused until `now_s`."""
        return self.idle_account.get_units(now_s)
