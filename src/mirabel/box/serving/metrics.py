"""The server's counters, and their Prometheus text. Every label has a fixed set of values."""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from mirabel.box.serving.refusals import LATE_CAUSES, REFUSAL_REASONS
from mirabel.box.shared_state import SharedState
from mirabel.common.metrics import create_family
from mirabel.learning.variants.selection import SWITCH_REASONS

LATENCY_BOUNDS_S = (0.001, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.125, 0.15, 0.25, 1.0)


@dataclass(slots=True)
class ServingCounters:
    refusals: dict[str, int] = field(default_factory=lambda: dict.fromkeys(REFUSAL_REASONS, 0))
    late: Counter[str] = field(default_factory=Counter)
    batch_count: int = 0
    latency_counts: list[int] = field(default_factory=lambda: [0] * (len(LATENCY_BOUNDS_S) + 1))
    latency_sum_s: float = 0.0


class _Snapshot(Collector):
    def __init__(self, metrics: Iterable[Metric]) -> None:
        self._metrics = metrics

    def collect(self) -> Iterable[Metric]:
        return self._metrics


def encode_metrics(
    task_names: tuple[str, ...],
    shared_state: SharedState,
    counters: ServingCounters,
    label_counts: Mapping[str, int],
    gauges: Iterable[tuple[str, str, float]],
) -> bytes:
    """`gauges` holds a name, a description and a value for each."""
    registry = CollectorRegistry(auto_describe=False)
    registry.register(_Snapshot(_describe_tasks(task_names, shared_state)))
    registry.register(_Snapshot(_describe_requests(shared_state, counters, label_counts)))
    registry.register(
        _Snapshot(
            GaugeMetricFamily(f"mirabel_box_{name}", text, value) for name, text, value in gauges
        )
    )
    return generate_latest(registry)


def _describe_tasks(task_names: tuple[str, ...], state: SharedState) -> Iterator[Metric]:
    for name, description, counts in (
        ("box_offered_rows_total", "Rows of well-formed inference requests.", state.offered),
        ("box_refused_rows_total", "Rows refused at admission.", state.refused),
        ("box_labelled_rows_total", "Answered rows whose label has arrived.", state.labelled),
        ("box_wrong_rows_total", "Labelled rows that were answered wrongly.", state.wrong),
        ("box_drift_alarm", "1 while the task's error is clearly too high.", state.drift_alarms),
    ):
        yield create_family(name, description, "task", zip(task_names, counts, strict=False))
    backlog = zip(task_names, state.backlog, strict=False)
    description = "Rows admitted and not yet answered."
    yield create_family("box_backlog_rows", description, "task", backlog)


def _describe_requests(
    state: SharedState, counters: ServingCounters, label_counts: Mapping[str, int]
) -> Iterator[Metric]:
    refusals = counters.refusals.items()
    yield create_family(
        "box_refused_requests_total", "Requests refused at admission.", "reason", refusals
    )
    late = ((cause, counters.late[cause]) for cause in LATE_CAUSES)
    yield create_family(
        "box_late_requests_total", "Admitted requests answered with 504.", "cause", late
    )
    yield create_family(
        "box_labels_total", "Entries posted to /v1/labels.", "result", label_counts.items()
    )
    switches = zip(SWITCH_REASONS, state.switch_counts, strict=True)
    description = "Changes of the variant, or of the cameras that it answers."
    yield create_family("box_variant_switches_total", description, "reason", switches)
    yield CounterMetricFamily("mirabel_box_drift_alarms", "Alarms begun.", state.alarm_count[0])
    yield CounterMetricFamily("mirabel_box_batches", "Batches run.", counters.batch_count)
    yield CounterMetricFamily(
        "mirabel_box_serving_seconds", "Device time spent on batches.", state.get_serving_s()
    )
    yield CounterMetricFamily(
        "mirabel_box_training_seconds", "Device time spent on training.", state.get_training_s()
    )
    bounds = (*map(str, LATENCY_BOUNDS_S), "+Inf")
    yield HistogramMetricFamily(
        "mirabel_box_latency_seconds",
        "Time from a request's arrival in the kernel to its answer.",
        list(zip(bounds, itertools.accumulate(counters.latency_counts), strict=True)),
        counters.latency_sum_s,
    )
