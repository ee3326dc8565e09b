"""report.html: the verdict, the tables and the series on one time axis, in one file."""

from collections import defaultdict
from pathlib import Path
from typing import Any

import jinja2
import msgspec
import numpy as np
from numpy.typing import NDArray

from mirabel.coordinator.monitoring.assets import encode_series, read_asset
from mirabel.harness.checks.findings import CHECK_TITLES
from mirabel.harness.checks.run_check import CheckedRun
from mirabel.harness.history.events import ComputeSample, Injection
from mirabel.harness.history.requests import OUTCOME_NAMES, Outcome
from mirabel.harness.results.breakdowns import RESOURCE_NAMES, find_groups, group_resource_samples
from mirabel.harness.results.summary import Summary
from mirabel.harness.results.tables import resample_task_weights
from mirabel.harness.results.verdict import describe_run, format_percent, get_status

ACCURACY_ANSWER_COUNT_MIN = 200  # per point, so that sampling noise stays near 3 points
ACCURACY_WINDOW_RADIUS_MAX = 4  # intervals


def write_report(path: Path, checked: CheckedRun, summary: Summary) -> None:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters |= {"percent": format_percent, "integer": "{:,.0f}".format}
    environment.globals |= {"read_asset": read_asset, "get_status": get_status}
    environment.policies["json.dumps_function"] = lambda data: msgspec.json.encode(data).decode()
    environment.policies["json.dumps_kwargs"] = {}
    content = environment.get_template("report.html.jinja").render(
        summary=summary,
        description=describe_run(summary),
        titles=CHECK_TITLES,
        deadline_ms=checked.run.deadline_ms,
        data=_build_chart_data(checked, summary),
    )
    path.write_text(content, encoding="utf-8")


def _build_chart_data(checked: CheckedRun, summary: Summary) -> dict[str, Any]:
    run, timeline = checked.run, checked.timeline
    starts_s = np.arange(0, timeline.second_count, timeline.interval_s)
    edges_s = np.append(starts_s, run.duration_s)
    groups, totals = [], np.zeros((len(starts_s), len(Outcome)), np.int64)
    device_times = _resample_device_times(checked, edges_s)
    segments = _find_segments(checked, edges_s)
    for name, boxes in find_groups(checked).items():
        counts = np.add.reduceat(timeline.sum_outcomes(slice(None), boxes), starts_s)
        totals += counts.sum(axis=1)
        measured = ~np.isnan(device_times[boxes])
        serving, training = encode_series(
            np.nansum(device_times[boxes], axis=0), measured.sum(axis=0)
        )
        groups.append(
            {
                "name": name,
                "box_count": int(boxes.sum()),
                "accuracy": [
                    _compute_accuracy(task_counts, segments)
                    for task_counts in counts.swapaxes(0, 1)
                ],
                "serving": serving,
                "training": training,
            }
        )
    return {
        "duration_s": run.duration_s,
        "deadline_ms": run.deadline_ms,
        "task_names": run.task_names,
        "times_s": encode_series(edges_s[:-1] + edges_s[1:], 2),
        "outcomes": dict(
            zip(OUTCOME_NAMES, encode_series(totals, np.diff(edges_s)[:, None]), strict=True)
        ),
        "latencies_ms": {
            name: [
                histogram.compute_percentile_ms(percent) if histogram.max_ms else None
                for histogram in timeline.interval_latencies
            ]
            for name, percent in (("p50", 50), ("p99", 99), ("max", 100))
        },
        "task_weights": encode_series(resample_task_weights(checked)[starts_s]),
        "groups": groups,
        "rounds": summary.rounds,
        "injections": [
            {
                "kind": item.kind,
                "start": item.time_s,
                "end": item.end_s,
                "label": _describe_injection(item),
            }
            for item in checked.events.get_events(Injection)
            if item.kind != "disk_snapshot"  # the harness prepares an old disk; not a fault
        ],
        "resources": _resample_resources(checked, edges_s[1:]),
    }


def _find_segments(checked: CheckedRun, edges_s: NDArray[Any]) -> NDArray[np.intp]:
    """Give intervals one number if no event starts or ends between them, or within either."""
    times_s = sorted(
        time_s
        for item in checked.events.get_events(Injection)
        for time_s in (item.time_s, item.end_s)
        if time_s is not None
    )
    return np.searchsorted(times_s, edges_s[:-1], "right") + np.searchsorted(times_s, edges_s[1:])


def _compute_accuracy(counts: NDArray[np.int64], segments: NDArray[np.intp]) -> Any:
    """Return the accuracy per interval. One with few answers is pooled within its segment."""
    answers = counts[:, [Outcome.CORRECT, Outcome.WRONG]]
    padded = np.pad(answers, ((ACCURACY_WINDOW_RADIUS_MAX,), (0,)))
    padded_segments, pooled = np.pad(segments, ACCURACY_WINDOW_RADIUS_MAX), answers.copy()
    for radius in range(1, ACCURACY_WINDOW_RADIUS_MAX + 1):
        sparse = answers.any(axis=1) & (pooled.sum(axis=1) < ACCURACY_ANSWER_COUNT_MIN)
        indices = np.flatnonzero(sparse) + ACCURACY_WINDOW_RADIUS_MAX
        for neighbours in (indices - radius, indices + radius):
            is_same_segment = padded_segments[neighbours] == segments[sparse]
            pooled[sparse] += padded[neighbours] * is_same_segment[:, None]
    return encode_series(pooled[:, 0], pooled.sum(axis=1))


def _resample_device_times(checked: CheckedRun, edges_s: NDArray[Any]) -> NDArray[np.float64]:
    """Return shares of time by box, interval and (serving, training); NaN where unmeasured."""
    by_box: dict[int, list[ComputeSample]] = defaultdict(list)
    for sample in checked.events.get_events(ComputeSample):
        by_box[sample.box_index].append(sample)
    shares = np.full((checked.run.box_count, len(edges_s) - 1, 2), np.nan)
    for box_index, samples in by_box.items():
        times_s = [sample.time_s for sample in samples]
        counters = np.array([(sample.serving_s, sample.training_s) for sample in samples])
        # The counters return to zero when a box restarts.
        cumulative = np.diff(counters, axis=0, prepend=counters[:1]).clip(min=0).cumsum(axis=0)
        for column, values in enumerate(cumulative.T):
            at_edges = np.interp(edges_s, times_s, values, left=np.nan, right=np.nan)
            shares[box_index, :, column] = np.diff(at_edges) / np.diff(edges_s)
    return shares


def _resample_resources(checked: CheckedRun, times_s: NDArray[Any]) -> dict[str, Any]:
    """The generator is left out, because its use would hide a trend in a node's."""
    resources: dict[str, Any] = defaultdict(dict)
    for group, samples in group_resource_samples(checked).items():
        for name in RESOURCE_NAMES if len(samples) > 1 and group != "generator" else ():
            values = [getattr(sample, name) for sample in samples]
            resampled = np.interp(times_s, [sample.time_s for sample in samples], values)
            resources[name][group] = encode_series(resampled)
    return resources


def _describe_injection(injection: Injection) -> str:
    count = len(injection.box_indices)
    nouns = ("trainer", "trainers") if injection.target == "trainer" else ("box", "boxes")
    details = [", ".join(injection.replica_ids) or f"{count:,} {nouns[count != 1]}"]
    if injection.task:
        details.append(injection.task)
    if injection.rate_per_s is not None:
        details.append(f"{injection.rate_per_s:g}/s")
    if injection.disk != "kept":
        details.append(f"{injection.disk} disk")
    return f"{injection.kind}: {', '.join(details)}"
