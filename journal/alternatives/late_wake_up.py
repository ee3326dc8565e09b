"""Wake a busy box later than its batch ends, up to the batch's due time, so that passes are shared.

Call `install_delay` before the servers are forked. It gained 2 to 5%, and spends the time between
the latency target and the margin on every batch: ../answer-cost.md.
"""

import math

from mirabel.box.serving.engine import InferenceEngine


def install_delay(delay_s=0.0, grid_s=1e-6):
    plan_wait = InferenceEngine.plan_wait

    def plan_later_wait(engine, *arguments):
        until_s, defers_input = plan_wait(engine, *arguments)
        core = engine.core
        batches = defers_input and core.is_replaying and (core._running or core._plan.batches)
        if batches and core.utilization > 0.4:
            later_s = math.ceil((until_s + delay_s) / grid_s) * grid_s
            until_s = max(until_s, min(later_s, batches[0].due_s, arguments[-1] + 0.09))
            core._wake_at_s = core._read_at_s = until_s
        return until_s, defers_input

    InferenceEngine.plan_wait = plan_later_wait
