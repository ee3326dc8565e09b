"""The server's counters, and their Prometheus text.

prometheus_client would block the loop for 2 ms. Label values are identifiers, and need no escaping.
"""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from mirabel.box.serving.refusals import (
    DELAYED_REPLY_CAUSES,
    LATE_CAUSES,
    LIMIT_REASONS,
    REFUSAL_REASONS,
)
from mirabel.box.shared_state import SharedState
from mirabel.learning.variants.selection import SWITCH_REASONS

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
LATENCY_BOUNDS_S = (0.001, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.125, 0.15, 0.25, 1.0)


@dataclass(slots=True)
class ServingCounters:
    refusals: dict[str, int] = field(
        default_factory=lambda: dict.fromkeys((*REFUSAL_REASONS, *LIMIT_REASONS), 0)
    )
    late: dict[str, int] = field(
        default_factory=lambda: dict.fromkeys((*LATE_CAUSES, *DELAYED_REPLY_CAUSES), 0)
    )
    # By task index: rows that got neither an answer nor a refusal within the deadline.
    failed_rows: Counter[int] = field(default_factory=Counter)
    batch_count: int = 0
    latency_counts: list[int] = field(default_factory=lambda: [0] * (len(LATENCY_BOUNDS_S) + 1))
    latency_sum_s: float = 0.0

    def count_failure(self, task_indices: Iterable[int], row_count: int) -> None:
        self.failed_rows.update(dict.fromkeys(task_indices, row_count))


def generate_metrics(
    task_names: list[str],
    state: SharedState,
    counters: ServingCounters,
    label_counts: Mapping[str, int],
    gauges: Iterable[tuple[str, str, float]],
) -> Iterator[str]:
    """`gauges` holds a name, a description and a value for each."""
    for name, description, counts in (
        ("offered_rows_total", "Rows of well-formed inference requests.", state.offered),
        ("refused_rows_total", "Rows refused within the deadline.", state.refused),
        ("labelled_rows_total", "Answered rows whose label has arrived.", state.labelled),
        ("wrong_rows_total", "Labelled rows that were answered wrongly.", state.wrong),
        ("drift_alarm", "1 while the task's error is clearly too high.", state.drift_alarms),
        ("backlog_rows", "Rows admitted and not yet answered.", state.backlog),
    ):
        yield _format_header(name, description)
        yield _format_samples(name, "task", zip(task_names, counts, strict=False))
    switches = dict(zip(SWITCH_REASONS, state.switch_counts, strict=True))
    dropped = state.count_dropped_labels()
    for name, description, label, values in (
        ("dropped_labels_total", "Accepted labels dropped before training.", "limit", dropped),
        ("refused_requests_total", "Requests refused at admission.", "reason", counters.refusals),
        ("late_requests_total", "Replies with 504 or after the deadline.", "cause", counters.late),
        ("labels_total", "Entries posted to /v1/labels.", "result", label_counts),
        ("variant_switches_total", "Changes of the variant or its cameras.", "reason", switches),
    ):
        yield _format_header(name, description) + _format_samples(name, label, values.items())
    for name, description, value in (
        ("drift_alarms_total", "Alarms begun.", state.alarm_count[0]),
        ("batches_total", "Batches run.", counters.batch_count),
        ("serving_seconds_total", "Device time spent on batches.", state.get_serving_s()),
        ("training_seconds_total", "Device time spent on training.", state.get_training_s()),
        *gauges,
    ):
        yield f"{_format_header(name, description)}mirabel_box_{name} {float(value)}\n"
    description = "Time from a request's arrival in the kernel to its answer."
    yield _format_header("latency_seconds", description, "histogram")
    bounds, totals = (*LATENCY_BOUNDS_S, "+Inf"), itertools.accumulate(counters.latency_counts)
    yield _format_samples("latency_seconds_bucket", "le", zip(bounds, totals, strict=True))
    yield f"mirabel_box_latency_seconds_count {float(sum(counters.latency_counts))}\n"
    yield f"mirabel_box_latency_seconds_sum {counters.latency_sum_s}\n"


def _format_header(name: str, description: str, kind: str = "gauge") -> str:
    kind = "counter" if name.endswith("_total") else kind
    return f"# HELP mirabel_box_{name} {description}\n# TYPE mirabel_box_{name} {kind}\n"


def _format_samples(name: str, label: str, samples: Iterable[tuple[object, int]]) -> str:
    return "".join([f'mirabel_box_{name}{{{label}="{key}"}} {n}.0\n' for key, n in samples])
