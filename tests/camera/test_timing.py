"""The capture times of frames, from simulated arrivals."""

import random

import pytest

from mirabel.camera.timing import STALE_AGE_S, AgeLimit, ArrivalClock, RateLimiter, TimestampClock


def simulate_link(speed, stalls=(), frame_count=3000, interval_s=0.1):
    """Yield capture and arrival times. `speed` is a multiple of the stream's bitrate."""
    arrived_at_s = 0.0
    for index in range(frame_count):
        arrived_at_s = max(arrived_at_s, index * interval_s) + interval_s / speed
        for start_s, end_s in stalls:
            arrived_at_s = end_s if start_s <= arrived_at_s < end_s else arrived_at_s
        yield index * interval_s, arrived_at_s


@pytest.mark.parametrize("clock_rate", [0.999, 1.0, 1.001, None])
@pytest.mark.parametrize("speed", [1.2, 2.0, 1000.0])
def test_backlog_keeps_its_capture_times(clock_rate, speed):
    timestamp_clock, arrival_clock = TimestampClock(), ArrivalClock()
    for captured_at_s, arrived_at_s in simulate_link(speed, [(100, 103), (104.5, 106), (200, 201)]):
        if clock_rate:
            estimate_s = timestamp_clock.add_frame(captured_at_s * clock_rate, arrived_at_s)
        else:
            estimate_s = arrival_clock.add_frame(arrived_at_s)
        assert estimate_s == pytest.approx(captured_at_s + 0.1 / speed, abs=0.1)


@pytest.mark.parametrize("speed", [0.5, 0.8, 0.98])
def test_growing_lag_of_a_slow_link_is_not_forgiven(speed):
    clock = TimestampClock()
    for captured_at_s, arrived_at_s in simulate_link(speed):
        if arrived_at_s - clock.add_frame(captured_at_s, arrived_at_s) <= STALE_AGE_S:
            assert arrived_at_s - captured_at_s < 0.8


def test_camera_without_timestamps_is_fresh_soon_after_a_pause_with_no_backlog():
    clock = ArrivalClock()
    times_s = [index / 10 for index in (*range(100), *range(130, 200))]
    stale_times_s = [time_s for time_s in times_s if time_s - clock.add_frame(time_s) > STALE_AGE_S]
    assert stale_times_s[0] == 13.0 and stale_times_s[-1] <= 14.0


@pytest.mark.parametrize("interval_s", [0.02, 0.1, 1.0])
def test_irregular_camera_without_timestamps_has_no_stale_frame(interval_s):
    clock, generator, time_s = ArrivalClock(), random.Random(0), 0.0
    for _ in range(1000):
        time_s += interval_s * generator.uniform(0.7, 1.5)
        assert clock.add_frame(time_s) == time_s


@pytest.mark.parametrize("delayed_count", [3, 5])
def test_backlog_of_a_link_that_nearly_stalls_keeps_its_capture_times(delayed_count):
    clock = ArrivalClock()
    stalls = [(10.01 + index, 11.0 + index) for index in range(delayed_count)]
    for captured_at_s, arrived_at_s in simulate_link(5.0, stalls, frame_count=300):
        assert clock.add_frame(arrived_at_s) == pytest.approx(captured_at_s, abs=0.1)


def list_stale_times(frames, has_fragments=False):
    """`frames` are pairs of a capture time and an arrival time."""
    clock, limit, stale_times_s = TimestampClock(), AgeLimit(has_fragments), []
    clock.add_frame(0.0, min(arrived_at_s - time_s for time_s, arrived_at_s in frames))
    for time_s, arrived_at_s in frames:
        limit.add_packet(arrived_at_s)
        limit.add_frame(time_s)
        if arrived_at_s - clock.add_frame(time_s, arrived_at_s) > limit.get_age_max_s():
            stale_times_s.append(time_s)
    return stale_times_s


def test_frames_that_await_their_successors_are_fresh_after_the_frame_rate_falls():
    times_s = [index / 10 for index in (*range(100), *range(100, 300, 10), *range(300, 400))]
    assert list_stale_times(list(zip(times_s, times_s[2:], strict=False))) == [9.9, 10.0, 11.0]


def test_only_a_stall_makes_frames_of_long_fragments_stale():
    frames = [(index / 10, index // 20 * 2 + 2.0) for index in range(400)]
    assert max(list_stale_times(frames, has_fragments=True)) < 4.0
    frames = [(time_s, 25.0 if 21 < end_s < 25 else end_s) for time_s, end_s in frames]
    stale_times_s = {time_s for time_s in list_stale_times(frames, True) if time_s > 4.0}
    assert {20.0, 22.0} <= stale_times_s and max(stale_times_s) < 22.5


@pytest.mark.parametrize("has_fragments", [False, True])
def test_repeated_stalls_are_not_taken_for_fragments(has_fragments):
    frames = list(simulate_link(1000.0, [(start_s, start_s + 2) for start_s in range(10, 99, 5)]))
    expected = {time_s for time_s, arrived_at_s in frames if arrived_at_s - time_s > 0.55}
    assert expected <= set(list_stale_times(frames, has_fragments))


@pytest.mark.parametrize(("limit", "expected_count"), [(1, 10), (7, 70), (30, 300), (100, 300)])
def test_rate_limit_keeps_its_rate(limit, expected_count):
    limiter = RateLimiter(limit)
    assert sum(limiter.accept_frame(round(index / 30, 3)) for index in range(300)) == expected_count
