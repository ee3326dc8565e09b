"""Late replies and needless refusals of the scheduler, in virtual time."""

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.scheduling.test_core import SURGE, draw_onset, simulate_crowding
from tests.support.known_issues import mark_known_issue
from tests.support.scheduling import (
    BUDGET_UNITS_PER_S,
    DEADLINE_S,
    draw_arrivals,
    list_requests,
    simulate_box,
    stop_periodically,
)


@mark_known_issue("the margin grows only after a first stall")
def test_surging_box_is_on_time_through_one_stall_of_60_ms():
    late_counts = [
        len(
            simulate_box(
                *draw_arrivals(SURGE, 6, seed=seed),
                get_resume_time=stop_periodically(0.06, 100, start_s=5),
            ).list_late_arrivals()
        )
        for seed in range(10)
    ]
    assert sum(late_counts) == 0


@mark_known_issue("requests were admitted at the earlier speed")
def test_no_request_is_late_in_the_first_second_of_a_slowdown():
    def set_speed(server, now_s):
        server.meter.set_budget(BUDGET_UNITS_PER_S * (0.25 if now_s >= 5 else 1), now_s)

    outcomes = simulate_box(*draw_arrivals(SURGE, 7), on_tick=set_speed)
    assert len(outcomes.list_late_arrivals()) == 0


@mark_known_issue("admission precedes the first observed delay")
def test_onset_of_an_overload_is_on_time_if_batches_begin_to_end_8_ms_late():
    for seed in range(20):
        outcomes = simulate_box(
            *draw_onset((90, 90, 80), 2, (300, 300, 300), seed, clump_size=6),
            get_resume_time=lambda time_s: time_s + 0.008 * (time_s >= 2),
            is_replaying=False,
        )
        assert len(outcomes.list_late_arrivals()) == 0


@mark_known_issue("load shedding takes any wait for a CPU for an overload of other boxes")
def test_box_with_a_latency_target_answers_although_it_waits_10_ms_for_a_cpu():
    outcomes, _ = simulate_crowding(SURGE, 0.01, end_s=10)
    assert outcomes.get_refused_fraction(outcomes.arrivals_s > 5) < 0.3


@mark_known_issue("an image is decoded with its batch, on a predicted cost")
def test_image_that_decodes_slower_than_predicted_makes_no_other_request_late():
    core = ServingCore(ServingSettings(), DEADLINE_S, LatencyModel(0.002, 0.0001))
    predicted_s, actual_s = 0.08, 0.16
    core.submit("image", (0,), 1, 0.0, DEADLINE_S, 0.0, decode_s=predicted_s)
    core.submit("tensor", (1,), 1, 0.0, DEADLINE_S, 0.0)
    now_s = reply_s = 0.0
    while batch := core.start_batch(now_s):
        decode_s = actual_s * ("image" in list_requests(batch))
        now_s += 0.002 + decode_s
        core.finish_batch(0.002 + decode_s, now_s, decode_s)
        reply_s = now_s if "tensor" in list_requests(batch) else reply_s
    assert "tensor" not in core.expired and reply_s <= DEADLINE_S
