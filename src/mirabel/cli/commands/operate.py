"""Commands that inspect or change a running fleet."""

from datetime import datetime
from pathlib import Path
from typing import Annotated, Literal, get_args

import typer

from mirabel.cli.options import (
    FleetDirectoryOption,
    JsonOption,
    OperatorConfigOption,
    create_operator_client,
    print_json,
)
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import compute_digest, write_atomically
from mirabel.wire.operator import BoxState, FleetState

application = typer.Typer()

_PANEL = "Operate a fleet"
VersionArgument = Annotated[int, typer.Argument(min=1, help="A committed model version.")]
BoxIdArgument = Annotated[str, typer.Argument(help="For example, box-0042.")]


@application.command("status", rich_help_panel=_PANEL)
def show_status(
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Show the open round, the model version, the task weights and each replica's health."""
    from mirabel.cli.fleet_views import print_status, summarize_statuses
    from mirabel.cluster.gateways import list_gateway_statuses
    from mirabel.cluster.intents import IntentLog

    client = create_operator_client(data_dir, config)
    intents = IntentLog(client.config_file).read_abandoned_intents().values()
    intent_warnings = tuple(
        f"`{command}` did not finish, so a restore would invalidate that credential; repeat it"
        for command in sorted({intent.command for intent in intents})
    )
    try:
        summary = summarize_statuses(statuses := client.get_statuses())
    except OperationError as error:  # an interrupted `rotate operator` may be its cause
        raise OperationError("; ".join((str(error), *intent_warnings))) from None
    client.record_statuses(statuses.values())
    summary.gateways = list_gateway_statuses(client, statuses.values()) if summary.fleet else ()
    summary.warnings += tuple(
        f"{item.id} is {item.state}; start it, or withdraw it with `mirabel revoke`"
        for item in summary.gateways
        if item.state == "silent"
    )
    summary.warnings += intent_warnings
    (print_json if json else print_status)(summary)
    if summary.blocked_reason:
        raise OperationError(f"no round can commit: {summary.blocked_reason}")


@application.command("boxes", rich_help_panel=_PANEL)
def list_boxes(
    tags: Annotated[
        list[str] | None,
        typer.Option("--tag", metavar="KEY=VALUE", help="Only boxes with this tag. Repeatable."),
    ] = None,
    states: Annotated[
        list[str] | None,
        typer.Option("--state", help=f"Repeatable. One of {', '.join(get_args(BoxState))}."),
    ] = None,
    variants: Annotated[
        list[int] | None,
        typer.Option("--variant", min=0, help="Only boxes on this variant. Repeatable."),
    ] = None,
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """List the boxes with their state, version, tags and last contact, those in trouble first."""
    from mirabel.cli.fleet_views import print_boxes

    if unknown := set(states or ()) - set(get_args(BoxState)):
        raise InputError(f"--state {min(unknown)!r}: expected {', '.join(get_args(BoxState))}")
    client = create_operator_client(data_dir, config)
    boxes = client.list_boxes(tags or (), states or (), variants or ())
    (print_json if json else print_boxes)(boxes)


@application.command("viewer-credential", rich_help_panel=_PANEL)
def issue_viewer_credential(
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Print a credential that reads only the metrics and the dashboard. It replaces the last."""
    credential = create_operator_client(data_dir, config).issue_viewer_credential()
    if json:
        print_json({"credential": credential})
    else:
        print(credential)


@application.command("versions", rich_help_panel=_PANEL)
def list_versions(
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    after_round: Annotated[
        int | None, typer.Option(min=0, max=2**62, help="Start after this round.")
    ] = None,
    since: Annotated[
        str | None,
        typer.Option(metavar="TIME", help="Start at an ISO 8601 date or time, by default local."),
    ] = None,
    limit: Annotated[
        int, typer.Option(min=1, max=2**62, help="Without a start, the newest ones.")
    ] = 720,
    json: JsonOption = False,
) -> None:
    """List each round with the version that it committed."""
    from mirabel.cli.fleet_views import print_manifests

    try:
        since_s = None if since is None else datetime.fromisoformat(since).timestamp()
    except (ValueError, OverflowError):
        raise InputError(f"--since {since!r}: expected a time such as 2027-01-31T17:30") from None
    manifests = create_operator_client(data_dir, config).list_manifests(after_round, limit, since_s)
    (print_json if json else print_manifests)(manifests)


@application.command("rollback", rich_help_panel=_PANEL)
def roll_back(
    version: VersionArgument,
    force: Annotated[
        bool, typer.Option("--force", help="Roll back although older boxes cannot load VERSION.")
    ] = False,
    accept_small_steps: Annotated[
        bool,
        typer.Option(
            "--accept-small-steps",
            help="Roll back although a later box can then derive steps of one or two other boxes.",
        ),
    ] = False,
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Commit the weights of VERSION again, under a new and higher version."""
    client = create_operator_client(data_dir, config)
    _print_fleet_state(client.roll_back(version, accept_small_steps, force), json)


@application.command("freeze", rich_help_panel=_PANEL)
def freeze_fleet(
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Stop committing rounds. Boxes keep serving the current version."""
    _print_fleet_state(create_operator_client(data_dir, config).freeze_fleet(), json)


@application.command("resume", rich_help_panel=_PANEL)
def resume_fleet(
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Commit rounds again after `freeze`."""
    _print_fleet_state(create_operator_client(data_dir, config).resume_fleet(), json)


@application.command("small-steps", rich_help_panel=_PANEL)
def set_small_steps(
    value: Annotated[
        Literal["on", "off"] | None, typer.Argument(help="Omit it to show the setting.")
    ] = None,
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Allow or refuse steps of one or two boxes, which reveal their images to every box."""
    from mirabel.cli.fleet_views import format_small_steps
    from mirabel.cluster.join_tokens import warn_of_suspended_tokens

    client = create_operator_client(data_dir, config)
    state = client.read_small_steps() if value is None else client.set_small_steps(value == "on")
    if value == "on":
        warn_of_suspended_tokens(client)
    if json:
        print_json(state)
        return
    print(format_small_steps(state.shares_small_steps))
    if state.has_small_steps and not state.shares_small_steps:
        print("The current model contains those committed earlier, so `enroll` asks to confirm.")


@application.command("export", rich_help_panel=_PANEL)
def export_model(
    version: VersionArgument,
    variant: Annotated[int, typer.Option(min=0, help="0 is the stable model.")] = 0,
    output: Annotated[
        Path | None,
        typer.Option("--output", "-o", help="Default: version-VERSION[-variant-N].safetensors."),
    ] = None,
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Write the weights of VERSION to a safetensors file."""
    content = create_operator_client(data_dir, config).download_model(version, variant)
    name = f"version {version}" + (f" variant {variant}" if variant else "")
    output = output or Path(f"{name.replace(' ', '-')}.safetensors")
    write_atomically(output, content)
    if json:
        digest = compute_digest(content)
        print_json({"version": version, "variant": variant, "digest": digest, "path": str(output)})
    else:
        print(f"Wrote {name} to {output}")


@application.command("tag", rich_help_panel=_PANEL)
def tag_box(
    box_id: BoxIdArgument,
    tags: Annotated[list[str], typer.Argument(metavar="KEY=VALUE...", help="KEY= removes one.")],
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Set tags of a box, which keeps its credential and its other tags."""
    from mirabel.cluster.enrollment import tag_known_box

    result = tag_known_box(create_operator_client(data_dir, config), box_id, tags)
    if json:
        print_json({"box_id": box_id, "tags": result})
    else:
        print(
            f"{box_id}:", ", ".join(f"{key}={value}" for key, value in result.items()) or "no tags"
        )


@application.command("revoke", rich_help_panel=_PANEL)
def revoke_box(
    box_id: BoxIdArgument,
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Revoke a box's credential. The box keeps serving the version that it holds."""
    from mirabel.cluster.enrollment import revoke_and_check_id

    revoke_and_check_id(create_operator_client(data_dir, config), box_id)
    if json:
        print_json({"box_id": box_id, "revoked": True})
    else:
        print(f"Revoked {box_id}")


@application.command("explain", rich_help_panel=_PANEL)
def explain_box(
    box_id: BoxIdArgument,
    round_number: Annotated[
        int | None, typer.Option("--round", min=1, help="Default: the last closed round.")
    ] = None,
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Say whether a box was counted in a round and, if it was not, why."""
    from mirabel.cli.fleet_views import print_explanation

    explanation = create_operator_client(data_dir, config).explain_box(box_id, round_number)
    (print_json if json else print_explanation)(explanation)


def _print_fleet_state(state: FleetState, json: bool) -> None:
    from mirabel.cli.fleet_views import format_fleet_state

    if json:
        print_json(state)
    else:
        print(format_fleet_state(state))
