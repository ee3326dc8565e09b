"""The commands that play a scenario against real boxes: `run` and `demo`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from mirabel.cli.options import (
    CoresPerBoxOption,
    DatasetOption,
    DeviceOption,
    FleetPolicyOption,
    ModelOption,
    ValidationOption,
    WeightsOption,
)

if TYPE_CHECKING:
    from mirabel.harness.runner.local_run import RunOptions
    from mirabel.harness.scenario import Scenario

application = typer.Typer()

ScenarioArgument = Annotated[
    str, typer.Argument(metavar="SCENARIO", help="A scenario file, or a bundled scenario's name.")
]
OutputOption = Annotated[Path, typer.Option("--output-dir", help="Where the results go.")]
SeedOption = Annotated[int | None, typer.Option("--seed", help="Replaces the scenario's seed.")]
BoxCountOption = Annotated[
    int | None, typer.Option("--boxes", help="Replaces the scenario's box_count.")
]


@application.command("run")
def run_scenario(
    scenario_name: ScenarioArgument,
    output_directory: OutputOption,
    policy: FleetPolicyOption = "dpp",
    seed: SeedOption = None,
    box_count: BoxCountOption = None,
    dataset_file: DatasetOption = None,
    validation_file: ValidationOption = None,
    model_factory: ModelOption = None,
    weights_file: WeightsOption = None,
    device: DeviceOption = "metered",
    cores_per_box: CoresPerBoxOption = None,
    tls: Annotated[bool, typer.Option("--tls", help="Use TLS to and among coordinators.")] = False,
    chaos_seed: Annotated[
        int | None,
        typer.Option("--chaos", metavar="SEED", min=0, help="Add random faults of every kind."),
    ] = None,
    has_second_record: Annotated[
        bool, typer.Option("--second-record", help="Let every node restart without the others.")
    ] = False,
    pauses_trainers: Annotated[
        bool, typer.Option("--pause-trainers", help="Pause trainers at random times, to test P5.")
    ] = False,
    keeps_data: Annotated[
        bool, typer.Option("--keep-data", help="Keep the nodes' disks in DIR/cluster.")
    ] = False,
) -> None:
    """Play a scenario on a real cluster on this machine and check the promises."""
    from mirabel.harness.data.sources import open_source
    from mirabel.harness.faults.chaos import add_chaos, add_trainer_pauses
    from mirabel.harness.runner.local_run import RunOptions
    from mirabel.harness.scenario import load_scenario

    scenario = load_scenario(
        scenario_name, seed, box_count, dataset_file, model_factory, weights_file
    )
    if chaos_seed is not None:
        task_names = open_source(scenario.data, scenario.seed).spec.task_names
        scenario = add_chaos(scenario, chaos_seed, task_names)
    if pauses_trainers:
        scenario = add_trainer_pauses(scenario)
    options = RunOptions(
        policy=policy,
        tls=tls,
        device=device,
        cores_per_box=cores_per_box,
        has_second_record=has_second_record,
        validation_file=validation_file,
        keeps_data=keeps_data,
    )
    _run_and_exit(scenario, output_directory, options)


@application.command("demo")
def run_demo(
    output_directory: OutputOption = Path("mirabel-demo"),
    policy: FleetPolicyOption = "dpp",
    seed: SeedOption = None,
    box_count: BoxCountOption = None,
) -> None:
    """Show a surge, a drift and a coordinator crash on a real cluster, in about a minute."""
    from mirabel.cluster.provisioning import is_etcd_installed
    from mirabel.harness.runner.demo import create_demo_scenario
    from mirabel.harness.runner.local_run import RunOptions

    has_etcd = is_etcd_installed()
    if not has_etcd:
        typer.echo("etcd is not on PATH: using one coordinator on SQLite instead of three.")
    scenario = create_demo_scenario(has_etcd, box_count, seed)
    _run_and_exit(scenario, output_directory, RunOptions(policy=policy))


def _run_and_exit(scenario: "Scenario", directory: Path, options: "RunOptions") -> None:
    from rich.console import Console

    from mirabel.harness.results.verdict import print_verdict
    from mirabel.harness.runner import local_run

    console = Console(markup=False, highlight=False)
    summary = local_run.run_scenario(scenario, directory, options, console)
    print_verdict(summary, directory.absolute(), console)
    raise typer.Exit(0 if summary.passed else 1)
