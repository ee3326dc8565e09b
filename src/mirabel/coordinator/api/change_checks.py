"""What a new model would break, for every command and rollout that gives it to boxes."""

import asyncio
from collections.abc import Mapping

from mirabel.coordinator.api.privacy_routes import list_active_box_ids
from mirabel.coordinator.fleet.releases import is_old_release
from mirabel.coordinator.monitoring.telemetry import count_values
from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.operations import CheckChange
from mirabel.coordinator.protocol.publishing import VariantUsage
from mirabel.coordinator.protocol.records import StoredModel
from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.learning.model.model_files import DETECTION_FORMAT, decode_description
from mirabel.learning.model.quality import Assessment


def create_change_check(
    node: Node, remedy: str | None, tag: str | None = None, allows_int8: bool = True
) -> CheckChange:
    """One refusal lists every cause, and then `remedy`. Without that, the change is forced."""

    def check_change(assessment: Assessment) -> None:
        causes = list(assessment.defects)
        if assessment.adopts_detection and (defect := describe_old_boxes(node, tag)):
            causes.append(f"{defect}, or publish to a --canary")
        if assessment.adopts_int8 and not allows_int8:
            causes.append(
                "the model is in INT8 and the stable model in float32 (choose either with "
                "`mirabel fit --precision`)"
            )
        if causes and remedy:
            raise CommandRefusedError("; ".join((*causes, remedy)))

    return check_change


def create_rollout_check(node: Node) -> CheckChange:
    """A stage of 100% passes the check of `promote`, whoever starts it."""
    return create_change_check(node, "run `mirabel promote --force` to go ahead")


def describe_old_boxes(node: Node, tag: str | None = None) -> str | None:
    """Describe those that would be offered a detection task, and cannot load it."""
    if not (box_ids := _list_old_boxes(node, tag)):
        return None
    return (
        f"boxes of an older release ({len(box_ids):,}, such as {min(box_ids)}) cannot load a "
        "detection task, so they would serve their present version until they restart, and "
        "then none; upgrade them first"
    )


async def check_canary_tags(node: Node, box_id: str, tags: Mapping[str, str | None]) -> None:
    """Refuse `tags` if they would give a box of an older release a detection canary."""
    last_report = node.monitor.get_last_report(box_id)
    if tags and last_report and last_report[0].model_format < DETECTION_FORMAT:
        head, _ = await node.replica.head_store.read_existing_head()
        texts = {f"{name}={value}" for name, value in tags.items()}
        for variant in head.current.variants:
            if variant.canary_tag in texts and await has_detection_task(node, variant):
                raise CommandRefusedError(
                    f"{box_id} runs an older release, and cannot load the detection task of the "
                    f"canary for {variant.canary_tag}; upgrade it first"
                )


async def has_detection_task(node: Node, model: StoredModel) -> bool:
    content = await node.replica.archive.read_blob(model.model)
    description = await asyncio.to_thread(decode_description, content)
    return description is not None and any(x.kind == "detection" for x in description.tasks)


def measure_usage(node: Node) -> VariantUsage:
    """A parked box counts with its last report, since it will return to that variant."""
    telemetry = node.monitor.telemetry
    variants = telemetry.statuses["variant"][~telemetry.records["is_revoked"]]
    return VariantUsage(
        count_values(variants), _has_old_gateway(node) or bool(_list_old_boxes(node))
    )


def _has_old_gateway(node: Node) -> bool:
    """A gateway of 0.5.0, which such a replica also runs, hides a high canary from its boxes."""
    versions = [state.software_version for state in node.peers.states.values()]
    if None in versions:  # that replica has not answered since this one started
        return True
    versions += (x.software_version for x in node.gateways.list_statuses() if x.state != "revoked")
    return any(map(is_old_release, versions))


def _list_old_boxes(node: Node, tag: str | None = None) -> list[str]:
    """Return the boxes of 0.4.0, with `tag` if it is given."""
    telemetry, entries = node.monitor.telemetry, node.registry.entries
    name, _, value = (tag or "").partition("=")
    return [
        box_id
        for box_id in list_active_box_ids(node)
        if not tag or (box_id in entries and entries[box_id].tags.get(name) == value)
        if (report := telemetry.get_report(telemetry.indices[box_id]))
        and report.model_format < DETECTION_FORMAT
    ]
