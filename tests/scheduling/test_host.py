import pytest

from mirabel.scheduling.host import HostModel


def create_host(stalls_s, now_s, is_shared=False, queued_s=0.0):
    host = HostModel(0.02, 0.15, is_shared, lambda: queued_s)
    for start_s, duration_s in stalls_s:
        host.record_stall(start_s, start_s + duration_s)
    host.update_margin(0.001, now_s)
    return host


@pytest.mark.parametrize(
    ("stalls_s", "options", "margin_s", "is_stopping"),
    [
        ([(0, 0.03)], {}, 0.036, True),
        ([(-1, 0.03)], {}, 0.02, False),
        ([(0, 0.03)], {"queued_s": 0.03}, 0.045, False),
        ([(0, 0.06), (0.5, 0.06)], {"is_shared": True, "queued_s": 0.06}, 0.02, False),
        ([(0, 0.06)], {"is_shared": True}, 0.02, False),
        ([(0, 0.03), (0.5, 0.03)], {"is_shared": True}, 0.036, False),
        ([(0, 0.06), (0.5, 0.06)], {"is_shared": True}, 0.066, True),
    ],
)
def test_margin_follows_the_recent_stalls(stalls_s, options, margin_s, is_stopping):
    host = create_host(stalls_s, 0.6, **options)
    assert (host.margin_s, host.is_stopping) == (pytest.approx(margin_s), is_stopping)


def test_earlier_waits_for_a_cpu_are_not_attributed_to_a_stop():
    waits_s = [0.1]
    host = HostModel(0.02, 0.15, False, lambda: waits_s.pop() if waits_s else 0.0)
    host.update_margin(0.001, 1.0)
    host.record_stall(1.1, 1.15)
    host.update_margin(0.001, 1.15)
    assert host.is_stopping


def test_burst_of_stalls_is_not_taken_for_periodic_once_it_has_ended():
    stalls_s = [(0.024 * index, 0.02) for index in range(4)]
    assert create_host(stalls_s, 0.1).compute_margin(0.25, 0.1) > 0.14
    assert create_host(stalls_s, 0.3).compute_margin(0.45, 0.3) == pytest.approx(0.026)


def test_next_stall_is_expected_after_the_shortest_running_time():
    host = create_host([(0, 0.03), (0.1, 0.03), (0.14, 0.03), (0.24, 0.03), (0.34, 0.03)], 0.37)
    assert host.compute_margin(0.42, 0.37) == pytest.approx(0.036)


@pytest.mark.parametrize(("lateness_s", "crowding"), [(0.004, 0.3), (0.1, 0.75)])
def test_one_late_timer_after_an_idle_period_does_not_make_the_host_crowded(lateness_s, crowding):
    host = HostModel(0.02, 0.15, True, lambda: 0.1)
    host.crowded_wait_s = 0.002
    assert host.record_lateness(lateness_s, 10.0) == pytest.approx(crowding)
