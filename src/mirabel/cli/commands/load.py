"""The commands that play a scenario against a fleet on several machines: `load` and `merge`."""

from pathlib import Path
from typing import Annotated

import typer

from mirabel.cli.commands.run import BoxCountOption, OutputOption, ScenarioArgument, SeedOption
from mirabel.cli.options import DatasetOption
from mirabel.common.errors import InputError

application = typer.Typer()


@application.command("load")
def play_load(
    scenario_name: ScenarioArgument,
    output_directory: OutputOption,
    start_time: Annotated[
        float,
        typer.Option(min=0, max=1e11, help="The Unix time at which every machine starts traffic."),
    ],
    url_file: Annotated[
        Path | None, typer.Option("--box-urls", help="A file with one box URL per line.")
    ] = None,
    first_box: Annotated[int, typer.Option(min=0, help="The index of the first URL's box.")] = 0,
    config_file: Annotated[
        Path | None,
        typer.Option(
            "--config",
            help="The operator's configuration, on exactly one machine: start a round with the "
            "traffic, observe the coordinators and freeze the fleet at the end.",
        ),
    ] = None,
    policy: Annotated[str, typer.Option(help="The fleet's policy, for the results.")] = "dpp",
    seed: SeedOption = None,
    box_count: BoxCountOption = None,
    dataset_file: DatasetOption = None,
) -> None:
    """Play a scenario's traffic against boxes that are already running."""
    from rich.console import Console

    from mirabel.harness.runner.remote_run import PartOptions, play_part, read_box_urls
    from mirabel.harness.scenario import load_scenario

    if url_file is None and config_file is None:
        raise InputError("pass --box-urls FILE, --config FILE or both")
    scenario = load_scenario(scenario_name, seed, box_count, dataset_file)
    options = PartOptions(
        start_time=start_time,
        box_urls=read_box_urls(url_file, first_box, scenario.box_count) if url_file else {},
        operator_config_file=config_file,
        policy=policy,
    )
    console = Console(markup=False, highlight=False)
    play_part(scenario, output_directory, options, console)
    console.print(f"Done. Give {output_directory} and the other parts to `mirabel merge`.")


@application.command("merge")
def merge_results(
    part_directories: Annotated[
        list[Path], typer.Argument(metavar="PART...", help="The output directories of `load`.")
    ],
    output_directory: OutputOption,
    fault_file: Annotated[
        Path | None, typer.Option("--faults", help="The faults that you injected, as TOML.")
    ] = None,
    log_directory: Annotated[
        Path | None,
        typer.Option("--box-logs", help="Read receipts from the box*.log files under this."),
    ] = None,
) -> None:
    """Combine the parts that `load` recorded, check the promises and write the results."""
    from mirabel.harness.results.verdict import print_verdict
    from mirabel.harness.results.writer import write_results
    from mirabel.harness.runner.merge import merge_parts

    log_files = sorted(log_directory.rglob("box*.log")) if log_directory else []
    if log_directory and not log_files:
        raise InputError(f"--box-logs {log_directory}: no file is named box*.log")
    merge_parts(part_directories, output_directory, fault_file, log_files)
    summary = write_results(output_directory)
    print_verdict(summary, output_directory.absolute())
    raise typer.Exit(0 if summary.passed else 1)
