"""Commands that add boxes to a fleet."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from mirabel.cli import options
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import write_atomically
from mirabel.wire.joins import USE_COUNT_MAX, TokenSummary

if TYPE_CHECKING:
    from mirabel.cluster.operator_client import OperatorClient

application = typer.Typer()

_PANEL = "Add boxes"
TagsOption = Annotated[
    list[str] | None,
    typer.Option("--tag", metavar="KEY=VALUE", help="Such as depot=north. Repeatable."),
]
AcceptSmallStepsOption = Annotated[
    bool,
    typer.Option(
        "--accept-small-steps",
        help="Do not ask, although a new box can then read steps of one or two other boxes.",
    ),
]


@application.command("enroll", rich_help_panel=_PANEL)
def enroll_boxes(
    box_ids: Annotated[
        list[str] | None, typer.Argument(metavar="BOX_ID...", help="For example, box-0042.")
    ] = None,
    ids_file: Annotated[Path | None, typer.Option(help="More ids, one on each line.")] = None,
    output_dir: Annotated[
        Path | None,
        typer.Option(
            help="The box's directory, or with several ids or --ids-file, their parent. "
            "Default: inside the fleet's directory."
        ),
    ] = None,
    tags: TagsOption = None,
    second_record_dir: options.SecondRecordOption = None,
    accept_small_steps: AcceptSmallStepsOption = False,
    data_dir: options.FleetDirectoryOption = None,
    config: options.OperatorConfigOption = None,
    json: options.JsonOption = False,
) -> None:
    """Issue a credential and a configuration file for each box. Earlier ones stop working."""
    from mirabel.cluster import enrollment

    box_ids = enrollment.collect_box_ids(box_ids or (), ids_file)
    is_single = len(box_ids) == 1 and ids_file is None
    client = options.create_operator_client(data_dir, config)
    if not accept_small_steps and (box_id := enrollment.find_small_step_reader(client, box_ids)):
        _confirm_small_steps(box_id, "not enrolled")

    def enroll_box(box_id: str) -> Path:
        directory = output_dir and (output_dir if is_single else output_dir / box_id)
        return enrollment.enroll_and_write_files(
            client, box_id, directory, second_record_dir, tags or ()
        )

    results = []
    try:
        for box_id, path in enrollment.enroll_concurrently(enroll_box, box_ids):
            results.append({"box_id": box_id, "config_file": str(path)})
            if not json:
                print(f"Enrolled {box_id}. Copy {path.parent} to the box.")
    finally:
        if json and results:
            options.print_json(results[0] if is_single else results)


def _confirm_small_steps(reader: str, outcome: str) -> None:
    risk = (
        "this fleet shares, or has shared, steps of one or two boxes, from which "
        f"{reader} could reconstruct their images"
    )
    if not (sys.stdin.isatty() and typer.confirm(f"Warning: {risk}. Enroll it?", err=True)):
        raise OperationError(f"{outcome}: {risk}; pass --accept-small-steps to confirm")


@application.command("join-token", rich_help_panel=_PANEL)
def manage_join_tokens(
    use_count: Annotated[
        int | None,
        typer.Option("--uses", min=1, max=USE_COUNT_MAX, help="Boxes that may join. Default: 1."),
    ] = None,
    lifetime: Annotated[
        str | None, typer.Option("--expires-in", help="Such as 90m, 12h or 30d. Default: 24h.")
    ] = None,
    tags: TagsOption = None,
    accept_small_steps: AcceptSmallStepsOption = False,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="Write the token to this private file.")
    ] = None,
    lists_tokens: Annotated[bool, typer.Option("--list", help="List the tokens instead.")] = False,
    revoked_id: Annotated[
        str | None,
        typer.Option("--revoke", metavar="ID", help="Revoke a token. Its boxes stay enrolled."),
    ] = None,
    renewed_id: Annotated[
        str | None,
        typer.Option("--renew", metavar="ID", help="Give a token new --uses and --expires-in."),
    ] = None,
    data_dir: options.FleetDirectoryOption = None,
    config: options.OperatorConfigOption = None,
    json: options.JsonOption = False,
) -> None:
    """Print a token with which boxes run `mirabel join`. The fleet stores only its hash."""
    from mirabel.cluster import join_tokens

    creates_token = bool(tags or output or (accept_small_steps and renewed_id is None))
    actions = (creates_token, lists_tokens, revoked_id is not None, renewed_id is not None)
    has_limits = use_count is not None or lifetime is not None
    if sum(actions) > 1 or (has_limits and (lists_tokens or revoked_id is not None)):
        raise InputError("--list and --revoke stand alone; --renew takes --uses and --expires-in")
    if renewed_id is not None and (use_count is None or lifetime is None):
        raise InputError("--renew needs --uses and --expires-in, since it replaces both")
    limits = (use_count or 1, join_tokens.parse_lifetime_s("24h" if lifetime is None else lifetime))
    client = options.create_operator_client(data_dir, config)
    if lists_tokens:
        _print_tokens(join_tokens.list_tokens(client), json)
    elif revoked_id is not None:
        _print_tokens(join_tokens.revoke_token(client, revoked_id), json)
    elif renewed_id is not None:
        _print_tokens(
            join_tokens.renew_token(client, renewed_id, *limits, accept_small_steps), json
        )
    else:
        _create_token(client, limits, tags or [], accept_small_steps, output, json)


def _create_token(
    client: "OperatorClient",
    limits: tuple[int, int],
    tags: list[str],
    accepts_small_steps: bool,
    output: Path | None,
    json: bool,
) -> None:
    from mirabel.cluster.enrollment import PRIVATE_MODE, has_small_steps
    from mirabel.cluster.join_tokens import create_token
    from mirabel.security.join_tokens import encode_join_token

    if output:
        options.check_output_file(output)
    if not accepts_small_steps and has_small_steps(client):
        _confirm_small_steps("a box that joins", "no token was created")
        accepts_small_steps = True
    token, summary = create_token(client, *limits, tags, accepts_small_steps)
    text = encode_join_token(token)
    if output:
        write_atomically(output, f"{text}\n".encode(), mode=PRIVATE_MODE)
    if json:
        options.print_json(msgspec.to_builtins(summary) | ({} if output else {"token": text}))
        return
    if not output:
        print(text)
    boxes = "1 box" if limits[0] == 1 else f"{limits[0]} boxes"
    print(f"Join token {token.id} admits {boxes} until {summary.expires_at}.", file=sys.stderr)


def _print_tokens(tokens: TokenSummary | list[TokenSummary], json: bool) -> None:
    if json:
        options.print_json(tokens)
        return
    print("id            state      joined  remaining  expires_at            tags")
    for item in tokens if isinstance(tokens, list) else [tokens]:
        tags = ", ".join(f"{key}={value}" for key, value in item.tags.items())
        counts = f"{len(item.box_ids):6}  {item.remaining_uses:9}"
        print(f"{item.id}  {item.state:9}  {counts}  {item.expires_at[:19]}Z  {tags}".rstrip())


@application.command("join", rich_help_panel=_PANEL)
def join_box(
    url: Annotated[str, typer.Argument(help="A load balancer, a gateway or a replica.")],
    token_file: Annotated[Path, typer.Option(help="What `mirabel join-token` printed.")],
    box_id: Annotated[str, typer.Option("--id", help="An id that no box has had.")],
    output_dir: Annotated[Path, typer.Option(help="For config.toml and the box's secrets.")],
    port: Annotated[
        int | None, typer.Option(min=1, max=65_535, help="The box's port in a new config.toml.")
    ] = None,
    timeout_s: Annotated[
        int | None,
        typer.Option(
            "--timeout",
            min=0,
            max=86_400,
            help="Seconds to retry. Default: 120, or 10 once it has joined.",
        ),
    ] = None,
    json: options.JsonOption = False,
) -> None:
    """Enroll this box. Run it at every boot: a repeat refreshes the credential and ca.pem."""
    from mirabel.cluster.joining import join_fleet

    result = join_fleet(url, token_file, box_id, output_dir, port, timeout_s)
    if json:
        options.print_json(
            {
                "box_id": box_id,
                "config_file": str(result.config_file),
                "changed_files": [path.name for path in result.changed_files],
                "refreshed": result.unavailable_reason is None,
            }
        )
    if result.unavailable_reason:  # the unit then repeats it soon
        raise OperationError(f"nothing was refreshed: {result.unavailable_reason}")
    if not json:
        print(f"{box_id} has joined. Run: mirabel box {result.config_file}")
