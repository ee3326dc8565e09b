"""P1, P3 and P5, from what the inference client sent and received."""

import bisect
import itertools
from collections import Counter, defaultdict

import msgspec
import numpy as np

from tools.promise_check.evidence import Export, Result
from tools.promise_check.faults import ISOLATION_BOX_ID
from tools.promise_check.history import DEADLINE_S, NO_REPLY, Fault, History, Inference, Stall

_LOG_PROBABILITY_TOLERANCE = 1e-3
# docs/scheduling.md: a box leaves at least this margin for stalls, or a third of the deadline.
_MARGIN_MIN_S = 0.020
# The client's lag may hide a late reply, so a stage is void if it does so for more of its requests.
_CLIENT_MISS_FRACTION_MAX = 1e-4
# Labels get 504 after 2 s without progress. The watchers sample, so they miss a part of that.
_LABEL_STALL_MIN_S = 1.5
# The client takes this long to put a request on the socket, during which a SIGTERM can overtake it.
_SEND_S = 0.005
# After a stall, a box holds its widest margin for at most 6 s.
_REFUSAL_DURATION_MAX_S = 8.0
_CALIBRATION_S = 1.0  # docs/box-api.md allows `no_model` while a new precision is measured
_LATENCY_SHIFT_MAX_MS = 3.0
_REFUSAL_SHIFT_MAX = 0.01
_STANDARD_ERROR_COUNT = 4
_SLOT_PAIR_COUNT_MIN = 10


def group_by_box(history: History) -> dict[str, list[Inference]]:
    groups = defaultdict(list)
    for request in history.traffic.inferences:
        groups[request.box_id].append(request)
    return groups


def list_outages(history: History, box_id: str) -> list[Fault]:
    kinds = ("kill", "terminate", "pause")
    return [item for item in history.faults if item.node_id == box_id and item.kind in kinds]


def describe_request(request: Inference) -> str:
    options = [
        f"{name}={value:.3g}"
        for name in ("timeout_s", "pinned_version", "pipeline")
        if (value := getattr(request, name)) is not None
    ]
    return (
        f"{request.box_id} at {request.sent_s:.3f} s: status {request.status} after "
        f"{1000 * request.latency_s:.1f} ms {' '.join(options)} {request.error[:60]}"
    )


def get_deadline_s(request: Inference) -> float:
    """An answer is due within `timeout`. Any other reply is due within the fleet's deadline."""
    shortened = request.timeout_s and request.status in (200, 504)
    return min(request.timeout_s, DEADLINE_S) if shortened else DEADLINE_S


def is_exempt(request: Inference, outages: list[Fault]) -> bool:
    end_s = min(request.received_s, request.sent_s + get_deadline_s(request))
    for fault in outages:
        if fault.kind == "terminate":
            # A drain answers all that it admitted. Later requests may find no server.
            if request.status in (NO_REPLY, 503) and (
                fault.start_s - _SEND_S <= request.sent_s <= fault.end_s
            ):
                return True
        elif request.sent_s <= fault.end_s and end_s >= fault.start_s:
            return True
    return False


def sum_stalls(stalls: list[Stall], sent_s: float, received_s: float) -> Counter[str]:
    """Return the time lost to each source. Overlapping stalls of one source count once."""
    totals: Counter[str] = Counter()
    counted_until_s: dict[str, float] = {}
    stalls = [s for s in stalls if s.end_s > sent_s and s.start_s < received_s]
    for stall in sorted(stalls, key=lambda item: item.start_s):
        start_s = max(stall.start_s, counted_until_s.get(stall.source, sent_s))
        overlap_s = min(stall.end_s, received_s, start_s + stall.duration_s) - start_s
        if overlap_s > 0:
            totals[stall.source] += overlap_s
            counted_until_s[stall.source] = start_s + overlap_s
    return totals


def measure_stalls(request: Inference, stalls: list[Stall]) -> Counter[str]:
    """Sum the stalls that can delay `request`. A slow client cannot make the box send a 504."""
    stalls = [item for item in stalls if item.is_external_to(request.box_id)]
    totals = sum_stalls(stalls, request.sent_s, request.received_s)
    if request.status == 504:
        del totals["client"]
    return totals


def judge_late_reply(request: Inference, rule: str, history: History, result: Result) -> bool:
    """Record it as a violation or as explained. Return whether the client's lag explains it."""
    excess_s = request.latency_s - get_deadline_s(request)
    totals = measure_stalls(request, history.traffic.stalls)
    lag_s = totals.pop("client", 0.0)
    source, stall_s = max(totals.items(), key=lambda item: item[1], default=("none", 0.0))
    is_explained = stall_s >= max(excess_s, min(_MARGIN_MIN_S, get_deadline_s(request) / 3))
    if is_lag := not is_explained and lag_s >= excess_s > 0:
        source, stall_s = "client", lag_s
    text = f"{describe_request(request)}; stall of {source}: {1000 * stall_s:.0f} ms"
    if is_explained or is_lag:
        result.host_misses.append(text)
    else:
        result.add_violation(rule, text)
    return is_lag


def get_connection_attempt(request: Inference) -> Inference:
    """Return the wait for the request's connection, as an exchange with the fleet's deadline."""
    times_s = {"sent_s": request.sent_s - request.connect_s, "received_s": request.sent_s}
    return msgspec.structs.replace(request, status=200, timeout_s=None, **times_s)


def check_deadlines(history: History, exports: dict[int, Export], result: Result) -> None:
    counts: Counter[str] = Counter()
    lagged_count = 0
    for box_id, requests in group_by_box(history).items():
        outages = list_outages(history, box_id)
        for request in requests:
            if request.connect_s > DEADLINE_S:
                attempt = get_connection_attempt(request)
                if not is_exempt(attempt, outages):
                    lagged_count += judge_late_reply(attempt, "P1 slow_connection", history, result)
            excess_s = request.latency_s - get_deadline_s(request)
            if request.status not in (NO_REPLY, 504) and excess_s <= 0:
                counts[{200: "answered", 503: "refused"}.get(request.status, "400 or 404")] += 1
            elif is_exempt(request, outages):
                counts["exempt"] += 1
            elif request.status == NO_REPLY:
                result.add_violation("P1 lost", describe_request(request))
            else:
                lagged_count += judge_late_reply(request, "P1 late", history, result)
    if lagged_count > _CLIENT_MISS_FRACTION_MAX * len(history.traffic.inferences):
        text = f"the client's own lag hides whether {lagged_count:,} replies were late"
        result.add_violation("load client_lagged", text)
    result.figures["requests"] = ", ".join(f"{n:,} {name}" for name, n in counts.most_common())


def is_calibration(request: Inference, answers: list[Inference], outages: list[Fault]) -> bool:
    """Return whether the box answers in another precision within 1 s, or after its outage."""
    times_s = start_s, end_s = request.sent_s, request.sent_s + _CALIBRATION_S
    first, last = (bisect.bisect(answers, item, key=get_received_s) for item in times_s)
    last += any(item.start_s < end_s and item.end_s > start_s for item in outages)
    return len({item.precision for item in answers[max(first - 1, 0) : last]}) > 1


def find_boot_s(outage: Fault, requests: list[Inference]) -> float:
    """Return when the restarted box first replied, to the recorder or to the load.

    The recorder may lag. A `no_model` shows the boot only if it follows requests with no reply.
    """
    during = [item for item in requests if outage.start_s <= item.sent_s <= outage.end_s]
    down_s = max((item.sent_s for item in during if item.status == NO_REPLY), default=outage.end_s)
    refusals = (x for x in during if x.sent_s > down_s and x.error.startswith("refused: no_model"))
    return min([outage.end_s, *(item.received_s for item in refusals)])


def check_statuses(history: History, exports: dict[int, Export], result: Result) -> None:
    for box_id, requests in group_by_box(history).items():
        outages = list_outages(history, box_id)
        answers = sorted((item for item in requests if item.status == 200), key=get_received_s)
        boots = [find_boot_s(item, requests) for item in outages if item.kind != "pause"]
        for request in requests:
            expected = {NO_REPLY, 503, 400} if request.malformed else {NO_REPLY, 200, 503, 504}
            if request.malformed and not request.binary:
                # Its values may be checked after admission. `check_deadlines` judges a 504.
                expected |= {504}
            if request.status not in expected | ({404} if request.pinned_version else set()) or (
                request.status == 503 and not request.error.startswith("refused: ")
            ):
                result.add_violation("P1 unexpected_status", describe_request(request))
            if request.error.startswith("refused: no_model"):
                index = bisect.bisect(answers, request.sent_s, key=get_received_s)
                served_s = answers[index - 1].sent_s if index else 0
                if not is_calibration(request, answers, outages) and not any(
                    served_s < boot_s for boot_s in boots if boot_s < request.sent_s + 1
                ):
                    result.add_violation("P1 stopped_serving", describe_request(request))


def check_labels(history: History, exports: dict[int, Export], result: Result) -> None:
    """Outside an outage of its box, only a 504 in a stall of its disk or core is excused."""
    traffic = history.traffic
    for post in traffic.label_posts:
        if post.accepted_count == post.label_count or any(
            post.sent_s <= item.end_s and post.received_s >= item.start_s
            for item in list_outages(history, post.box_id)
        ):
            continue
        totals = sum_stalls(traffic.stalls + traffic.disk_stalls, post.sent_s, post.received_s)
        stall_s, source = max((totals[key], key) for key in ("disk", f"{post.box_id}:core"))
        text = f"{post!r}; stall of {source}: {1000 * stall_s:.0f} ms"
        if post.status == 504 and stall_s >= _LABEL_STALL_MIN_S:
            result.host_misses.append(text)
        else:
            result.add_violation("P1 labels_not_accepted", text)


def check_refusal_durations(history: History, exports: dict[int, Export], result: Result) -> None:
    """A running box that has a model answers again, even if a restart would later hide that."""
    longest_s = 0.0
    for box_id, requests in group_by_box(history).items():
        start_s, duration_s = None, 0.0
        for request in requests:
            if request.status in (200, NO_REPLY) or "no_model" in request.error:
                start_s = None
            elif request.status == 503:
                start_s = start_s or request.sent_s
                duration_s = max(duration_s, request.sent_s - start_s)
        if duration_s > _REFUSAL_DURATION_MAX_S:
            text = f"{box_id} refused every request for {duration_s:.1f} s"
            result.add_violation("P1 stopped_serving", text)
        longest_s = max(longest_s, duration_s)
    result.figures["refusals"] = f"for at most {longest_s:.1f} s without an answer"


def get_received_s(request: Inference) -> float:
    return request.received_s


def matches_export(request: Inference, export: Export) -> bool:
    expected = export.probabilities[request.task][request.rows]
    if len(request.probabilities) != expected.size or len(request.labels) != len(expected):
        return False
    actual = np.reshape(request.probabilities, expected.shape)
    error = np.abs(np.log(actual + 1e-30) - np.log(expected + 1e-30)).max()
    has_best_labels = (actual[range(len(actual)), request.labels] == actual.max(axis=1)).all()
    has_precision = request.precision == ("int8" if export.is_int8 else None)
    return bool(error < _LOG_PROBABILITY_TOLERANCE and has_best_labels and has_precision)


def find_export(exports: dict[int, Export], version: int, variant: int | None) -> Export | None:
    return exports[version].get_model(variant) if version in exports else None


def check_outputs(history: History, exports: dict[int, Export], result: Result) -> None:
    answers = [request for request in history.traffic.inferences if request.status == 200]
    for request in answers:
        if request.echoed_id != request.id:
            result.add_violation("P1 wrong_id", describe_request(request))
        if request.pinned_version not in (None, request.version):
            result.add_violation("P1 pinned_version_ignored", describe_request(request))
        if (export := find_export(exports, request.version, request.variant)) is None:
            result.add_violation("P1 uncommitted_version", describe_request(request))
        elif not matches_export(request, export):
            result.add_violation("P1 wrong_output", describe_request(request))
    sample = [
        matches_export(request, export)
        for request in answers[::50]
        if (export := find_export(exports, request.version - 1, request.variant))
    ]
    variant_count = sum(bool(request.variant) for request in answers)
    int8_count = sum(request.precision == "int8" for request in answers)
    result.figures["outputs"] = (
        f"{len(answers):,} compared with {len(exports)} exported versions, {variant_count:,} "
        f"from a variant, {int8_count:,} in INT8; {sample.count(False)} of {len(sample)} sampled "
        "would not match the preceding version"
    )


def count_json_styles(history: History, exports: dict[int, Export], result: Result) -> None:
    counts = Counter(
        f"{request.json_style}={request.status}"
        for request in history.traffic.inferences
        if not request.binary and request.status in (200, 400)
    )
    result.figures["JSON inputs"] = f"by style and status: {dict(sorted(counts.items()))}"


def count_spanned_swaps(answers: list[Inference]) -> int:
    """Count the changes of version between requests that overlapped on one connection."""
    swap_count, previous_answers = 0, {}
    for request in answers:
        previous = previous_answers.get(request.pipeline)
        if previous and request.pipeline is not None and request.sent_s < previous.received_s:
            swap_count += request.version != previous.version
        previous_answers[request.pipeline] = request
    return swap_count


def check_version_order(history: History, exports: dict[int, Export], result: Result) -> None:
    swap_count = spanned_count = 0
    for box_id, requests in group_by_box(history).items():
        answers = [request for request in requests if request.status == 200]
        by_receipt = sorted(answers, key=get_received_s)
        highest = [0, *itertools.accumulate((item.version for item in by_receipt), max)]
        swap_count += len(set(highest)) - 2
        spanned_count += count_spanned_swaps(answers)
        pipeline_versions: dict[int | None, int] = {}
        for request in answers:
            floor = highest[bisect.bisect(by_receipt, request.sent_s, key=get_received_s)]
            if request.pipeline is not None:
                floor = max(floor, pipeline_versions.get(request.pipeline, 0))
                pipeline_versions[request.pipeline] = request.version
            if request.version < floor:
                text = f"{describe_request(request)}: version {request.version} after {floor}"
                result.add_violation("P3 version_decreased", text)
        if highest[-1] != history.replica_views[-1].version:
            result.add_violation("P3 not_recovered", f"{box_id} ends on version {highest[-1]}")
    boots = Counter(
        item.disk
        for item in history.faults
        if item.node_id.startswith("box") and item.kind in ("kill", "terminate")
    )
    result.figures["versions"] = (
        f"{swap_count} swaps, {spanned_count} within a pipeline; "
        f"box restarts by disk: {dict(boots)}"
    )


def measure_service(requests: list[Inference]) -> np.ndarray:
    """Return the mean latency in milliseconds, and the share of requests that were not served."""
    values = [(1000 * item.latency_s, item.status not in (200, 404)) for item in requests]
    return np.mean(values, axis=0)


def check_isolation(history: History, exports: dict[int, Export], result: Result) -> None:
    """Compare each slot with a stopped trainer to its neighbour. A coin flip set their order."""
    requests = [item for item in group_by_box(history)[ISOLATION_BOX_ID] if not item.malformed]
    requests.sort(key=lambda item: item.sent_s)
    slots, times_s = defaultdict(list), [item.sent_s for item in requests]
    for fault in history.faults:
        if fault.node_id == ISOLATION_BOX_ID and fault.kind in ("pause_trainer", "control"):
            start, stop = (bisect.bisect_left(times_s, s) for s in (fault.start_s, fault.end_s))
            slots[fault.kind].append(requests[start:stop])
    differences = [
        measure_service(paused) - measure_service(control)
        for paused, control in zip(slots["pause_trainer"], slots["control"], strict=False)
        if paused and control and not any("no_model" in item.error for item in paused + control)
    ]
    if len(differences) < _SLOT_PAIR_COUNT_MIN:
        result.figures["isolation"] = f"untested: only {len(differences)} pairs of slots"
        return
    shifts = np.mean(differences, axis=0)
    errors = np.std(differences, axis=0, ddof=1) / np.sqrt(len(differences))
    trained_count = sum(
        update["box_id"] == ISOLATION_BOX_ID
        for manifest in history.get_manifests().values()
        for update in manifest["updates"]
    )
    result.figures["isolation"] = text = (
        f"{len(differences)} s each with the trainer stopped and running ({trained_count} "
        f"updates counted): latency {shifts[0]:+.1f} ± {errors[0]:.1f} ms, "
        f"unserved {100 * shifts[1]:+.2f} ± {100 * errors[1]:.2f} points"
    )
    limits = np.maximum((_LATENCY_SHIFT_MAX_MS, _REFUSAL_SHIFT_MAX), _STANDARD_ERROR_COUNT * errors)
    if (np.abs(shifts) > limits).any():
        result.add_violation("P5 service_depends_on_trainer", text)


CHECKS = (
    *(
        check_deadlines,
        check_statuses,
        check_labels,
        check_refusal_durations,
        check_outputs,
        count_json_styles,
    ),
    *(check_version_order, check_isolation),
)
