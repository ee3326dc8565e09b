"""Terminal output of the operator's commands."""

from collections.abc import Mapping, Sequence

import msgspec
from rich import box
from rich.console import Console
from rich.table import Table

from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import (
    TROUBLE_STATES,
    BoxExplanation,
    BoxSummary,
    FleetState,
    GatewayStatus,
    LiveError,
    ReplicaStatus,
)
from mirabel.wire.rollouts import CanaryStatus, Rollout

# Text from the fleet is printed as text, never interpreted as markup.
_console = Console(markup=False, highlight=False)


class ReplicaSummary(msgspec.Struct):
    url: str
    id: str | None
    state: str  # "leader", "follower", "waiting" or "unreachable"
    detail: str | None
    software_version: str | None = None


class StatusSummary(msgspec.Struct):
    replicas: list[ReplicaSummary]
    fleet: FleetState | None = None
    task_weights: dict[str, float] | None = None
    box_counts_by_version: dict[int, int] | None = None
    blocked_reason: str | None = None  # why no round can commit
    warnings: tuple[str, ...] = ()
    # The nodes with no second record, which could not restart alone. Only a few boxes are named.
    node_count_without_record: int = 0
    node_ids_without_record: tuple[str, ...] = ()
    live_errors: tuple[LiveError, ...] = ()
    gateways: tuple[GatewayStatus, ...] = ()
    rollout: Rollout | None = None
    canary: CanaryStatus | None = None
    box_counts_by_state: dict[str, int] | None = None


def summarize_statuses(statuses: Mapping[str, ReplicaStatus | Exception]) -> StatusSummary:
    """Combine the replicas' replies. Fleet values come from the most current replica."""
    replicas = [_summarize_replica(url, status) for url, status in statuses.items()]
    answers = [status for status in statuses.values() if isinstance(status, ReplicaStatus)]
    ready = [status for status in answers if status.ready]
    summary = StatusSummary(replicas, warnings=_merge_warnings(answers))
    if len(ready) <= len(statuses) // 2:
        summary.blocked_reason = f"no majority: {len(ready)} of {len(statuses)} replicas are ready"
    elif all(status.blocked_reason for status in ready):
        summary.blocked_reason = ready[0].blocked_reason
    node_ids = tuple(status.id for status in answers if not status.has_second_record)
    # A single replica restarts alone anyway, but without the record it cannot detect an old disk.
    summary.node_count_without_record, summary.node_ids_without_record = len(node_ids), node_ids
    if answers:
        fullest = max(answers, key=lambda status: status.box_count_without_record)
        summary.node_count_without_record += fullest.box_count_without_record
        summary.node_ids_without_record += fullest.box_ids_without_record
    candidates = [
        ((status.fleet.round, status.id == status.leader_id), status)
        for status in ready
        if status.fleet
    ]
    if candidates:
        _, newest = max(candidates, key=lambda candidate: candidate[0])
        summary.fleet, summary.task_weights = newest.fleet, newest.task_weights
        summary.box_counts_by_version = newest.box_counts_by_version
        summary.box_counts_by_state = newest.box_counts_by_state
        summary.live_errors, summary.canary = newest.live_errors, newest.canary
        summary.rollout = newest.fleet.rollout if newest.fleet else None
    return summary


def _merge_warnings(statuses: Sequence[ReplicaStatus]) -> tuple[str, ...]:
    """Return each warning once, with the replicas that give it."""
    replica_ids: dict[str, list[str]] = {}
    for status in statuses:
        for warning in status.warnings:
            replica_ids.setdefault(warning, []).append(status.id)
    return tuple(f"{text} (from {', '.join(ids)})" for text, ids in replica_ids.items())


def _summarize_replica(url: str, status: ReplicaStatus | Exception) -> ReplicaSummary:
    if isinstance(status, Exception):
        return ReplicaSummary(url, None, "unreachable", str(status).removeprefix(f"{url}: "))
    version = status.software_version
    if not status.ready:
        return ReplicaSummary(url, status.id, "waiting", status.waiting_reason, version)
    state = "leader" if status.id == status.leader_id else "follower"
    return ReplicaSummary(url, status.id, state, status.fault, version)


def format_fleet_state(state: FleetState) -> str:
    progress = "is frozen" if state.frozen else f"closes in {max(state.remaining_s, 0):.0f} s"
    numbers = [f"{item.variant}{' (canary)' * item.canary}" for item in state.model.variants]
    variants = f", with variant{'s' * (len(numbers) > 1)} {', '.join(numbers)}" if numbers else ""
    text = f"Version {state.model.version} is current{variants}. Round {state.round} {progress}."
    if (rollout := state.rollout) is None:
        return text
    outcome = f"is at {rollout.format_stage()}"
    if rollout.state == "completed":
        outcome = "is completed"
    elif not rollout.is_running:
        outcome = f"was {rollout.state} at {rollout.format_stage()}: {rollout.reason}"
    return f"{text}\nThe rollout of version {rollout.version} {outcome}."


def _format_canary(canary: CanaryStatus) -> str:
    text = f"Boxes on the canary: {canary.box_count}. "
    if canary.waiting_reason:
        return (
            f"{text}The rollout is waiting: {canary.waiting_reason}. "
            "To decide yourself, run `mirabel rollout advance`, `promote` or `rollout abort`."
        )
    return f"{text}Verdict: {canary.verdict}; {canary.reason}."


def format_small_steps(is_shared: bool) -> str:
    if is_shared:
        return "shares_small_steps is on: every box can read steps of one or two boxes."
    return "shares_small_steps is off: a shared step needs three boxes."


def print_status(summary: StatusSummary) -> None:
    if summary.fleet:
        _console.print(format_fleet_state(summary.fleet), soft_wrap=True)
        if summary.canary:
            _console.print(_format_canary(summary.canary), soft_wrap=True)
        _console.print(format_small_steps(summary.fleet.shares_small_steps))
    if summary.task_weights:
        _console.print(f"Task weights: {_format_weights(summary.task_weights)}")
    if summary.box_counts_by_version:
        counts = sorted(summary.box_counts_by_version.items(), reverse=True)
        groups = (
            f"{count} on version {version}" if version else f"{count} last reported no model"
            for version, count in counts
        )
        _console.print("Boxes: " + ", ".join(groups))
    state_counts = summary.box_counts_by_state or {}
    if troubles := [f"{state_counts[x]} {x}" for x in TROUBLE_STATES if state_counts.get(x)]:
        _console.print(f"Boxes in trouble: {', '.join(troubles)}. `mirabel boxes` names them.")
    variants = summary.fleet.model.variants if summary.fleet else ()
    names = {0: "the stable model"} | {
        item.variant: "the canary" for item in variants if item.canary
    }
    for error in summary.live_errors:
        if rates := [
            f"{task} {error.wrong[task] / count:.1%} of {count:,}"
            for task, count in error.labelled.items()
            if count
        ]:
            name = names.get(error.variant, f"variant {error.variant}")
            _console.print(
                f"Live error of {name} since version {error.version}: {', '.join(rates)}"
            )
    table = Table("replica", "url", "state", "software", "detail", box=box.SIMPLE_HEAD)
    for replica in summary.replicas:
        table.add_row(
            replica.id, replica.url, replica.state, replica.software_version, replica.detail
        )
    _console.print(table)
    if summary.gateways:
        table = Table("gateway", "url", "state", "software", "boxes", box=box.SIMPLE_HEAD)
        for item in summary.gateways:
            box_count = str(item.box_count) if item.state == "ready" else None
            table.add_row(item.id, item.url, item.state, item.software_version, box_count)
        _console.print(table)
    if node_ids := summary.node_ids_without_record:
        omitted_count = summary.node_count_without_record - len(node_ids)
        _console.print(
            f"No second record, so no safe restart alone: {', '.join(node_ids)}"
            + (f" and {omitted_count} more boxes" if omitted_count else "")
        )
    for warning in summary.warnings:
        _console.print(f"Warning: {warning}")


def print_boxes(boxes: list[BoxSummary]) -> None:
    """Print aligned plain lines, which stay quick and searchable over thousands of boxes."""
    rows: list[tuple[str, ...]] = [
        (
            "id",
            "state",
            "version",
            "variant",
            "late",
            "last_contact",
            "alarm",
            "switch",
            "cameras",
            "tags",
        )
    ]
    for item in boxes:
        tags = ", ".join(f"{key}={value}" for key, value in item.tags.items())
        cells = (item.version, item.variant, item.late_count, item.last_contact)
        cameras = ",".join(f"{x.id}:{x.state}" for x in item.cameras if x.state != "ok")
        cameras = cameras or ("ok" if item.cameras else "-")
        drift_cells = (",".join(item.alarm_tasks) or None, item.switch_reason, cameras)
        texts = ("-" if cell is None else str(cell) for cell in (*cells, *drift_cells))
        rows.append((item.id, item.state, *texts, tags))
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print("  ".join(map(str.ljust, row, widths)).rstrip())


def print_manifests(manifests: list[Manifest]) -> None:
    """Print aligned plain lines, which stay quick and searchable over thousands of rounds."""
    # A restore continues the rounds and versions at the Unix time, which has ten digits.
    round_width = max(len(str(cell)) for cell in ["round", *(item.round for item in manifests)])
    version_width = max(
        len(str(cell)) for cell in ["version", *(item.version for item in manifests)]
    )
    print(
        f"{'round':>{round_width}}  status     {'version':>{version_width}}"
        "  counted  rejected  delay_s  digest    variants  decided_at            detail"
    )
    for manifest in manifests:
        decided_at = f"{manifest.decided_at[:19]}Z" if manifest.decided_at else "-"
        print(
            f"{manifest.round:{round_width}}  {manifest.status:9}"
            f"  {manifest.version:{version_width}}"
            f"  {len(manifest.updates):7}  {len(manifest.rejected):8}"
            f"  {manifest.commit_delay_s:7.2f}  {manifest.model_digest[:8]}"
            f"  {len(manifest.variants):8}  {decided_at:20}"
            f"  {_describe_round(manifest)}"
        )


def _describe_round(manifest: Manifest) -> str:
    parts = [manifest.reason or f"task weights: {_format_weights(manifest.task_weights)}"]
    gates = {"gate": manifest.gate_accuracies} | {
        f"gate of canary {item.variant}": item.gate_accuracies for item in manifest.variants
    }
    parts += [
        f"{name}: " + ", ".join(f"{task} {value:.1%}" for task, value in accuracies.items())
        for name, accuracies in gates.items()
        if accuracies
    ]
    return "; ".join(parts)


def print_explanation(explanation: BoxExplanation) -> None:
    print(f"{explanation.box_id}, round {explanation.round}: {explanation.explanation}")
    if explanation.later_report:
        print(explanation.later_report)
    if explanation.last_report_age_s is not None:
        print(
            f"Its last report, {explanation.last_report_age_s:.0f} s ago, "
            f"named version {explanation.serving_version}."
        )


def _format_weights(task_weights: Mapping[str, float]) -> str:
    return ", ".join(f"{task} {weight:.2f}" for task, weight in task_weights.items())
