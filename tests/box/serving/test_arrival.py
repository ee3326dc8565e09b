import pytest

from mirabel.box.serving.arrival import TIMESPEC, ArrivalClock


class Clocks:
    monotonic_s = 100.0
    offset_s = 1.8e9

    def read_wall_clock(self):
        return self.monotonic_s + self.offset_s

    def stamp_packet(self):
        seconds, fraction = divmod(self.read_wall_clock(), 1)
        return TIMESPEC.pack(int(seconds), int(fraction * 1e9))


@pytest.mark.parametrize("step_s", [-3600, -2, -0.3, 0, 0.3, 2, 3600])
def test_packets_on_both_sides_of_a_clock_step_keep_their_age(step_s):
    clocks = Clocks()
    clock = ArrivalClock(lambda: 0.0, clocks.read_wall_clock, lambda: clocks.monotonic_s)
    clocks.monotonic_s = 100.01
    before_step = clocks.stamp_packet()
    clocks.offset_s += step_s
    clocks.monotonic_s = 100.02
    after_step = clocks.stamp_packet()
    clocks.monotonic_s = 100.05

    clock.synchronize()

    assert clock.convert_timestamp(before_step, 100.0, 100.05) == pytest.approx(100.01, abs=1e-5)
    assert clock.convert_timestamp(after_step, 100.0, 100.05) == pytest.approx(100.02, abs=1e-5)
