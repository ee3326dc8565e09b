"""Triton's statistics and repository index, from counters that the server keeps anyway."""

from collections.abc import Sequence

import msgspec

from mirabel.box.serving.engine import InferenceEngine
from mirabel.box.serving.http import Body
from mirabel.box.serving.inputs import decode_json
from mirabel.box.serving.outputs import ALL_TASKS
from mirabel.box.shared_state import SharedState


class _IndexRequest(msgspec.Struct):
    ready: bool = False


_INDEX_REQUEST_DECODER = msgspec.json.Decoder(_IndexRequest)


def list_models(task_names: Sequence[str], engine: InferenceEngine, body: Body) -> list[object]:
    request = decode_json(_INDEX_REQUEST_DECODER, memoryview(body or b"{}"), "index request")
    state = {"state": "READY"}
    if engine.closed_reason is not None:
        if request.ready:
            return []
        state = {"state": "UNAVAILABLE", "reason": engine.closed_reason}
    version = {"version": str(engine.loaded.version)} if engine.loaded else {}
    return [{"name": name} | version | state for name in (*task_names, ALL_TASKS)]


def describe_statistics(
    name: str, task_names: Sequence[str], engine: InferenceEngine, state: SharedState
) -> dict[str, object]:
    """The counts are of rows since the server's start. A batch mixes tasks, so all share its count,
    and the mean latency."""
    counters, answered_count, failed_count = engine.counters, 0, 0
    for index, task_name in enumerate(task_names):
        if name in (task_name, ALL_TASKS):
            unanswered_count = state.refused[index] + counters.failed_rows[index]
            answered_count += state.offered[index] - state.backlog[index] - unanswered_count
            failed_count += unanswered_count
    latency_ns = 1e9 * counters.latency_sum_s / max(1, sum(counters.latency_counts))
    return {
        "name": name,
        "version": str(engine.loaded.version) if engine.loaded else "",
        "inference_count": answered_count,
        "execution_count": counters.batch_count,
        "inference_stats": {
            "success": {"count": answered_count, "ns": round(answered_count * latency_ns)},
            "fail": {"count": failed_count, "ns": 0},
        },
    }
