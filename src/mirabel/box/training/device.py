"""When a training step is complete, on the metered and on the native device."""

from collections.abc import Callable

from mirabel.scheduling.meter import IdleAccount

# Sleeping for less only adds wake-ups. The device's lead makes up for a late wake-up.
SLEEP_MIN_S = 0.02
SLEEP_MAX_S = 0.5
LEAD_MIN_S = 0.05


class NativeDevice:
    """A step takes the CPU time of its arithmetic and nothing more."""

    def begin_step(self, units: float, now_s: float) -> None:
        pass

    def get_wait_s(self, now_s: float) -> float:
        """Return 0 if the step may run now, or else how long to sleep before asking again."""
        return 0.0

    def get_step_duration_s(self, cpu_s: float) -> float:
        """Return the device time of the step whose arithmetic took `cpu_s`."""
        return cpu_s

    def stop_training(self) -> None:
        """Abandon the current step. Idle time until the next `begin_step` is lost."""


class MeteredDevice(NativeDevice):
    """A step of `w` units is complete once `w` idle units have passed since it began.

    A step begins when its predecessor is complete on the device, not when this process wakes up to
    notice. The device can lead the process by at most one step, or `LEAD_MIN_S` for small steps,
    so a trainer that was starved or had no work cannot spend that time later.
    """

    def __init__(
        self, get_idle_account: Callable[[], IdleAccount], get_budget: Callable[[], float]
    ) -> None:
        self._get_idle_account = get_idle_account
        self._get_budget = get_budget
        self._units = 0.0
        self._end_units: float | None = None  # the idle units at which the step is complete
        self._sample = (0.0, 0.0)  # a time, and the idle units at that time
        self._idle_units_per_s = 0.0

    def begin_step(self, units: float, now_s: float) -> None:
        account = self._get_idle_account()
        start_units = account.get_units(now_s)
        if self._end_units is None:
            self._sample = (now_s, start_units)
            self._idle_units_per_s = account.units_per_s
        else:
            lead_units = max(units, LEAD_MIN_S * account.units_per_s)
            start_units = max(self._end_units, start_units - lead_units)
        self._units = units
        self._end_units = start_units + units

    def get_wait_s(self, now_s: float) -> float:
        if self._end_units is None:
            raise RuntimeError("get_wait_s was called before begin_step")
        idle_units = self._get_idle_account().get_units(now_s)
        sample_s, sample_units = self._sample
        if now_s - sample_s >= SLEEP_MAX_S:
            self._idle_units_per_s = (idle_units - sample_units) / (now_s - sample_s)
            self._sample = (now_s, idle_units)
        missing_units = self._end_units - idle_units
        if missing_units <= 0:
            return 0.0
        wait_s = missing_units / max(self._idle_units_per_s, 1e-9) + SLEEP_MIN_S
        return min(wait_s, SLEEP_MAX_S)

    def get_step_duration_s(self, cpu_s: float) -> float:
        return self._units / self._get_budget()

    def stop_training(self) -> None:
        self._end_units = None
