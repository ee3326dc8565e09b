"""Commands for backups, key rotation and a replica that waits for its peers."""

import sys
from pathlib import Path
from typing import Annotated, Literal

import typer

from mirabel.cli import options
from mirabel.cluster.layout import FleetLayout
from mirabel.common.errors import InputError, OperationError

application = typer.Typer()

_PANEL = "Maintain a fleet"
FleetDirectory = Annotated[
    Path, typer.Option("--data-dir", help="The directory given to `up` or `init`.")
]


@application.command("backup", rich_help_panel=_PANEL)
def back_up_fleet(
    output: Annotated[Path, typer.Argument(help="The ZIP file to write.")],
    data_dir: options.FleetDirectoryOption = None,
    config: options.OperatorConfigOption = None,
    json: options.JsonOption = False,
) -> None:
    """Save the stored models, the manifests and the revocations of a running fleet."""
    from functools import partial

    from mirabel.cluster.backups import is_majority_lost, write_backup, write_unconfirmed_backup
    from mirabel.common.progress import track_progress

    options.check_output_file(output)
    client = options.create_operator_client(data_dir, config)
    show_progress = partial(track_progress, "Saving")
    try:
        index, is_confirmed = write_backup(client, output, show_progress), True
        client.resolve_intents()
    except OperationError as error:
        if not is_majority_lost(client):
            raise
        try:
            layout = FleetLayout(client.config_file.absolute().parent.parent)
            index, is_confirmed = write_unconfirmed_backup(layout, output, show_progress), False
        except (InputError, OperationError) as cause:
            raise OperationError(f"{error}; cannot save a single replica's copy: {cause}") from None
        print(
            "Warning: no majority of the replicas confirmed this backup. It is the newest intact "
            "copy on those that answered, and may lack the last commits, tags or revocations.",
            file=sys.stderr,
        )
    if index.lost_files:
        print(
            "Warning: the backup lacks these files, of which no reachable replica has an intact "
            f"copy: {', '.join(index.lost_files)}",
            file=sys.stderr,
        )
    version = index.head.current.version
    if index.lost_version:
        print(
            f"Warning: version {index.lost_version} is lost; the backup ends at version {version}.",
            file=sys.stderr,
        )
    if json:
        options.print_json(
            {
                "version": version,
                "path": str(output),
                "confirmed": is_confirmed,
                "lost_files": index.lost_files,
            }
        )
    else:
        print(f"Wrote a backup of version {version} to {output}")


@application.command("restore", rich_help_panel=_PANEL)
def restore_fleet(
    backup_file: Annotated[Path, typer.Argument(help="A file that `mirabel backup` wrote.")],
    data_dir: FleetDirectory,
    first_version: Annotated[
        int | None,
        typer.Option(
            min=1, max=2**53, help="Above every version and round so far. Default: the Unix time."
        ),
    ] = None,
    other_directories: Annotated[
        list[Path] | None,
        typer.Option(
            "--records-from",
            metavar="DIRECTORY",
            help="Another copy of the fleet's directory that ran commands. Repeatable.",
        ),
    ] = None,
    has_no_other_records: Annotated[
        bool,
        typer.Option(
            "--no-other-records", help="No other copy has run a command since the backup."
        ),
    ] = False,
    accept_small_steps: Annotated[
        bool,
        typer.Option(
            "--accept-small-steps",
            help="Restore although a later box can then derive steps of one or two other boxes.",
        ),
    ] = False,
) -> None:
    """Make the coordinators start again from a backup, with no version number reused."""
    from mirabel.cluster.backups import import_records, prepare_restore

    question = f"Did every command since the backup run with {data_dir}?"
    is_stated = other_directories or has_no_other_records
    if not (is_stated or (sys.stdin.isatty() and typer.confirm(question, err=True))):
        raise InputError(
            "a restore would undo the revocations and `small-steps off` of any other copy of "
            f"{data_dir}; name each with --records-from, or pass --no-other-records. If a copy "
            "is lost, repeat its commands before `mirabel resume`"
        )
    for directory in other_directories or ():
        import_records(FleetLayout(data_dir), FleetLayout(directory), backup_file)
    version = prepare_restore(FleetLayout(data_dir), backup_file, first_version, accept_small_steps)
    print(f"The coordinators will start frozen, with the backup's weights as version {version}.")
    print("Local cluster: run `mirabel up`. Separate machines: copy each coordinator's directory")
    print("again, empty its data_dir and start it. Then run `mirabel bootstrap` and `resume`.")
    print("Join tokens are suspended until `join-token --renew ID --uses N --expires-in TIME`.")


@application.command("rotate", rich_help_panel=_PANEL)
def rotate_keys(
    target: Annotated[
        Literal["operator", "certificates", "secret", "authority"],
        typer.Argument(help="What to replace. `enroll` replaces a box's credential."),
    ],
    data_dir: FleetDirectory,
    step: Annotated[
        Literal["add", "promote", "retire"] | None,
        typer.Option(help="For secret and authority. Deploy each step before the next."),
    ] = None,
) -> None:
    """Replace a credential or key in the fleet's directory, and list the files to deploy."""
    from mirabel.cluster import rotation, rotation_checks

    layout = FleetLayout(data_dir)
    match target, step:
        case "operator", None:
            paths = rotation.rotate_operator_credential(layout)
        case "certificates", None:
            paths = rotation.renew_certificates(layout)
        case "secret", str():
            rotation_checks.check_secret_step(layout, step)
            paths = rotation.rotate_secret(layout, step)
        case "authority", str():
            rotation_checks.check_authority_step(layout, step)
            paths = rotation.rotate_authority(layout, step)
        case _:
            raise InputError(f"rotate {target} {'takes no' if step else 'needs'} --step")
    print(*paths, sep="\n")


@application.command("trust-disk", rich_help_panel=_PANEL)
def trust_replica_disks(
    config_file: Annotated[
        Path | None, typer.Argument(help="One waiting replica's config.toml.")
    ] = None,
    data_dir: Annotated[
        Path | None, typer.Option(help="The fleet's directory, for every replica that is up.")
    ] = None,
) -> None:
    """Let restarted replicas proceed without their peers. An old disk would lose commits."""
    import asyncio

    from mirabel.cluster.coordinator_configs import read_coordinator_configs
    from mirabel.common.toml_files import read_toml
    from mirabel.coordinator.config import CoordinatorConfig
    from mirabel.coordinator.consensus.membership import trust_disk

    if config_file and not data_dir:
        configs = [read_toml(config_file, CoordinatorConfig)]
    elif data_dir and not config_file:
        configs = list(read_coordinator_configs(FleetLayout(data_dir)).values())
    else:
        raise InputError("pass either a replica's config.toml or --data-dir DIR")
    errors = []
    for config in configs:
        try:
            asyncio.run(trust_disk(config))
            print(f"{config.id} treats its disk as current until it restarts.")
        except OperationError as error:
            errors.append(str(error))
    if len(errors) > len(configs) // 2:
        raise OperationError("; ".join(errors))
    for message in errors:
        print(f"Skipped {message}")


@application.command("bootstrap", rich_help_panel=_PANEL)
def bootstrap_replicas(
    config_file: Annotated[
        Path | None, typer.Argument(help="A replica's config.toml, on its machine.")
    ] = None,
    data_dir: Annotated[
        Path | None, typer.Option(help="The fleet's directory, once every replica runs.")
    ] = None,
) -> None:
    """Let replicas with empty disks start a new fleet, or a restored one. Run it once."""
    from mirabel.cluster.first_start import bootstrap_running_fleet
    from mirabel.common.toml_files import read_toml
    from mirabel.coordinator.config import CoordinatorConfig
    from mirabel.coordinator.consensus.membership import bootstrap_replica

    if data_dir and not config_file:
        bootstrap_running_fleet(FleetLayout(data_dir))
        print("The fleet has started.")
    elif config_file and not data_dir:
        bootstrap_replica(config := read_toml(config_file, CoordinatorConfig))
        print(f"{config.data_dir} is ready for the first start of {config.id}.")
    else:
        raise InputError("pass either a replica's config.toml or --data-dir DIR")
