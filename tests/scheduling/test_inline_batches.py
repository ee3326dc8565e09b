from mirabel.scheduling.core import ServingCore
from mirabel.scheduling.latency import LatencyModel
from mirabel.scheduling.settings import ServingSettings


def test_batches_on_the_callers_thread_are_not_taken_for_stalls():
    core = ServingCore(ServingSettings(batching="greedy"), 0.15, LatencyModel(0.002, 0.0001))
    now_s, margin_s = 0.0, core.host.margin_s
    for _ in range(20):
        core.plan_wait(now_s, float("inf"))
        core.record_wake(now_s)
        assert {core.submit(None, (0,), 1, now_s, now_s + 0.15, now_s) for _ in range(200)} == {
            None
        }
        duration_s = core.latency.predict_duration(core.start_batch(now_s).row_count)
        now_s += duration_s
        core.finish_batch(duration_s, now_s)
    assert (core.host.margin_s, core.host.is_stopping) == (margin_s, False)
