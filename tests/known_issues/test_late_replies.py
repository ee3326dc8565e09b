"""Late replies and needless refusals of the scheduler, in virtual time."""

from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings
from tests.scheduling.test_core import SURGE, draw_onset, simulate_crowding
from tests.support.known_issues import mark_known_issue
from tests.support.scheduling import (
    DEADLINE_S,
    list_requests,
    simulate_box,
)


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
