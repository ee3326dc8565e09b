"""Commands that give a running fleet a model or new data for its gate."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from mirabel.cli.options import (
    FleetDirectoryOption,
    JsonOption,
    OperatorConfigOption,
    create_operator_client,
    print_json,
)
from mirabel.wire.publishing import Publication

application = typer.Typer()

_PANEL = "Operate a fleet"
ForceOption = Annotated[
    bool,
    typer.Option(
        "--force",
        help="Accept a model that is near chance or too new for a box, or that loses accuracy, "
        "a task, a class or the precision of the stable one.",
    ),
]


@application.command("publish", rich_help_panel=_PANEL)
def publish_model(
    file: Annotated[Path, typer.Argument(help="A model file, as `fit` or `export` writes it.")],
    canary: Annotated[
        str | None,
        typer.Option(
            metavar="KEY=VALUE", help="Only for the boxes with this tag, until `promote`."
        ),
    ] = None,
    stages: Annotated[
        str | None,
        typer.Option(
            metavar="1%,10%,100%",
            help="For a growing share of the boxes. A clearly worse model is withdrawn.",
        ),
    ] = None,
    force: ForceOption = False,
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Commit the weights in FILE as the next version. They may add tasks or classes."""
    from mirabel.cluster import publishing

    client = create_operator_client(data_dir, config)
    (print_json if json else _print_publication)(
        publishing.publish_model(client, file, canary, force, stages)
    )


@application.command("promote", rich_help_panel=_PANEL)
def promote_canary(
    force: ForceOption = False,
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Commit the canary as the next version, for every box."""
    from mirabel.cluster import publishing

    client = create_operator_client(data_dir, config)
    (print_json if json else _print_publication)(publishing.promote_canary(client, force))


@application.command("rollout", rich_help_panel=_PANEL)
def change_rollout(
    action: Literal["advance", "abort"],
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Start a rollout's next stage without evidence, or withdraw the rollout or canary."""
    from mirabel.cli.fleet_views import format_fleet_state
    from mirabel.cluster import publishing

    state = publishing.change_rollout(create_operator_client(data_dir, config), action)
    if json:
        print_json(state)
    else:
        print(format_fleet_state(state))


@application.command("gate-data", rich_help_panel=_PANEL)
def replace_gate_data(
    dataset: Annotated[
        Path, typer.Argument(help="An .npz file, a CSV file or an image directory.")
    ],
    tasks: Annotated[
        list[str] | None,
        typer.Option(
            "--task",
            metavar="COLUMN[=KIND]",
            help="Also read this column, for a task that a later model adds.",
        ),
    ] = None,
    data_dir: FleetDirectoryOption = None,
    config: OperatorConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Replace the held-out data on which the gate measures each candidate."""
    from mirabel.cli.model_setup import parse_dataset_options
    from mirabel.cluster import publishing

    task_kinds = parse_dataset_options(tasks, None).task_kinds
    result = publishing.replace_gate_data(
        create_operator_client(data_dir, config), dataset, task_kinds
    )
    if json:
        print_json(result)
    else:
        counts = ", ".join(f"{name} {count:,}" for name, count in result.label_counts.items())
        print(f"The gate uses this data from the open round on. Labels: {counts}")


def _print_publication(publication: Publication) -> None:
    if (rollout := publication.fleet.rollout) and rollout.version == publication.version:
        print(
            f"Version {publication.version} has the model as variant {publication.variant}, at "
            f"{rollout.format_stage()}. Boxes in it: {rollout.box_count}."
        )
    elif publication.tagged_box_count is None:
        print(f"Version {publication.version} has the model, for every box.")
    else:
        print(
            f"Version {publication.version} has the model as variant {publication.variant}. "
            f"Boxes with the tag: {publication.tagged_box_count}."
        )
    if publication.note:
        print(f"{publication.note}.")
    for task, accuracy in publication.gate_accuracies.items():
        previous = publication.previous_gate_accuracies.get(task)
        comparison = "" if previous is None else f" (the stable model had {previous:.1%})"
        print(f"  {task}: {accuracy:.1%} right on the gate's data{comparison}")
