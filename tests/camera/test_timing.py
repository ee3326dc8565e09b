"""The capture times of frames, from simulated arrivals."""

import random

import pytest

from mirabel.camera.timing import (
    STALE_AGE_S,
    AgeLimit,
    ArrivalClock,
    DriftEstimator,
    RateLimiter,
    TimestampClock,
)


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


def get_header_bytes(index, frame_count):
    """Return the length of an MP4 packet's header, with fragments of `frame_count` frames."""
    return 0 if index % frame_count else 200


def list_stale_times(frames, has_fragments=False, frame_count=20):
    """`frames` are pairs of a capture time and an arrival time."""
    clock, limit, stale_times_s = TimestampClock(), AgeLimit(has_fragments), []
    clock.add_frame(0.0, min(arrived_at_s - time_s for time_s, arrived_at_s in frames))
    for index, (time_s, arrived_at_s) in enumerate(frames):
        limit.add_packet(arrived_at_s, time_s, get_header_bytes(index, frame_count))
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


def test_camera_with_b_frames_may_lower_its_frame_rate():
    clock, limit = TimestampClock(), AgeLimit(has_fragments=False)
    times_s = [index / 10 for index in (*range(100), *range(100, 300, 10))]
    for time_s, decoded_at_s in zip(times_s, times_s[6:], strict=False):
        limit.add_frame(time_s, delay_count=4)  # the demuxer and the parser hold the other two
        age_s = decoded_at_s - clock.add_frame(time_s, decoded_at_s)
    assert age_s <= limit.get_age_max_s()


def test_flapping_link_does_not_raise_the_age_limit_of_short_fragments():
    limit = AgeLimit(has_fragments=True)
    for index in range(200):  # the link works for the first second of every four
        time_s = index / 10
        limit.add_packet(time_s if time_s % 4 < 1 else time_s // 4 * 4 + 4, time_s, 200)
    assert round(limit.get_age_max_s(), 6) <= STALE_AGE_S + 0.1


@pytest.mark.parametrize("frame_count", [1, 5, 10, 20])
def test_link_that_begins_to_flap_does_not_raise_the_age_limit(frame_count):
    limit = AgeLimit(has_fragments=True)
    for index in range(900):
        end_s = (index // frame_count + 1) * frame_count / 10
        arrived_at_s = end_s if end_s < 14 or end_s % 7 < 1 else end_s // 7 * 7 + 7
        limit.add_packet(arrived_at_s, index / 10, get_header_bytes(index, frame_count))
        limit.add_frame(index / 10)
        assert limit.get_age_max_s() <= STALE_AGE_S + frame_count / 10 + 0.01


def test_flapping_link_does_not_raise_the_age_limit_of_a_cluster_that_is_sent_by_frame():
    limit = AgeLimit(has_fragments=True)
    for index in range(200):  # clusters of 5 s; the link works for the first second of every four
        time_s, header_bytes = index / 10, 7 if index % 50 else 23
        limit.add_packet(time_s if time_s % 4 < 1 else time_s // 4 * 4 + 4, time_s, header_bytes)
    assert limit.get_age_max_s() <= STALE_AGE_S + 0.1


def test_link_that_flaps_from_the_start_does_not_raise_the_age_limit_of_long_fragments():
    limit = AgeLimit(has_fragments=True)
    for index in range(200):  # fragments of 1 s, on a link that delivers them every 4 s
        limit.add_packet(index // 40 * 4 + 4, index / 10, get_header_bytes(index, 10))
    assert limit.get_age_max_s() <= STALE_AGE_S + 1.1


@pytest.mark.parametrize("first_frame_count", [1, 10])
def test_fragments_may_grow_with_the_keyframe_interval(first_frame_count):
    limit = AgeLimit(has_fragments=True)
    for index in range(300):
        frame_count = first_frame_count if index < 150 else 30
        end_s = (index // frame_count + 1) * frame_count / 10
        limit.add_packet(end_s, index / 10, get_header_bytes(index, frame_count))
        limit.add_frame(index / 10)
        assert index < 180 or end_s - index / 10 <= limit.get_age_max_s()


def test_fragments_may_grow_with_the_frame_interval():
    times_s = [index / 10 for index in (*range(200), *range(200, 1000, 2))]
    frames = [
        (time_s, times_s[index // 20 * 20 + 20]) for index, time_s in enumerate(times_s[:-20])
    ]
    assert max(list_stale_times(frames, has_fragments=True)) < 28.0


def list_frame_errors(seed, clock_rate, speed, slow_from_s=0.0):
    """Return each frame's estimated age and the error of its time, at 25 frames/s.

    From `slow_from_s`, the link carries `speed` times the bitrate.
    """
    generator, clock, estimator = random.Random(seed), TimestampClock(), DriftEstimator()
    keyframe_interval, keyframe_size = generator.choice([2, 10, 50]), generator.uniform(3, 20)
    sizes = [
        (1 if index % keyframe_interval else keyframe_size) * generator.randint(800, 1200)
        for index in range(1500)
    ]
    sent_at_s, offset, results = 0.0, 0, []
    for index, size in enumerate(sizes):
        captured_at_s, offset = index / 25, offset + size
        bytes_per_s = sum(sizes) / 60 * (speed if captured_at_s >= slow_from_s else 100)
        sent_at_s = max(sent_at_s, captured_at_s) + size / bytes_per_s
        arrived_at_s = sent_at_s + generator.uniform(0, 0.005)
        estimator.add_packet(arrived_at_s, captured_at_s * clock_rate, offset)
        time_s = clock.add_frame(captured_at_s * clock_rate, arrived_at_s, estimator.drift)
        results.append((arrived_at_s - time_s, time_s - captured_at_s))
    return results


@pytest.mark.parametrize("seed", range(8))
def test_camera_with_slow_timestamps_has_no_stale_frame(seed):
    results = list_frame_errors(seed, 24 / 25, 100)
    assert all(age_s <= STALE_AGE_S and abs(error_s) < 0.2 for age_s, error_s in results)
    assert all(age_s < 0.1 for age_s, _ in list_frame_errors(seed, 0.4, 100)[100:])


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("speed", [0.5, 0.8, 0.96])
@pytest.mark.parametrize(("clock_rate", "slow_from_s"), [(1.0, 0.0), (1.0, 20.0), (0.96, 20.0)])
def test_slow_link_is_not_taken_for_slow_timestamps(seed, speed, clock_rate, slow_from_s):
    results = list_frame_errors(seed, clock_rate, speed, slow_from_s)
    delay_s = results[0][1]  # the least delay counts as none
    assert results[-1][0] > STALE_AGE_S
    assert all(error_s - delay_s < 0.3 for _, error_s in results)
