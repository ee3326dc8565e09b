"""The commands that work in virtual time, and the converter for their second data set."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from mirabel.cli.commands.run import BoxCountOption, OutputOption, ScenarioArgument, SeedOption
from mirabel.cli.options import DatasetOption, ModelOption, WeightsOption
from mirabel.common.errors import InputError
from mirabel.common.progress import report_progress

application = typer.Typer()

_POLICY_HELP = "A name with optional overrides, such as dpp,training.batch_size=32."
_DEFAULT_SEED_COUNT = 3

WorkerCountOption = Annotated[
    int | None, typer.Option("--workers", min=1, max=1024, help="Default: one per core.")
]


@application.command("simulate")
def simulate_policy(
    scenario_name: ScenarioArgument,
    output_directory: OutputOption,
    policy_text: Annotated[str, typer.Option("--policy", help=_POLICY_HELP)] = "dpp",
    seed: SeedOption = None,
    box_count: BoxCountOption = None,
    dataset_file: DatasetOption = None,
    model_factory: ModelOption = None,
    weights_file: WeightsOption = None,
    worker_count: WorkerCountOption = None,
) -> None:
    """Play a scenario in virtual time. The results are deterministic for a seed."""
    from mirabel.harness.comparison.experiments import parse_policy
    from mirabel.harness.results.verdict import print_verdict
    from mirabel.harness.results.writer import write_results
    from mirabel.harness.scenario import load_scenario
    from mirabel.harness.simulation.simulation import simulate_scenario

    scenario = load_scenario(
        scenario_name, seed, box_count, dataset_file, model_factory, weights_file
    )
    policy = parse_policy(policy_text)
    output_directory.mkdir(parents=True, exist_ok=True)
    with report_progress("Simulated seconds", scenario.duration_s) as advance:
        simulate_scenario(
            scenario,
            policy,
            output_directory,
            worker_count,
            lambda _: advance(scenario.round_period_s),
        )
    summary = write_results(output_directory)
    print_verdict(summary, output_directory.absolute())
    raise typer.Exit(0 if summary.passed else 1)


@application.command("compare")
def compare_policies(
    scenario_name: ScenarioArgument,
    output_directory: OutputOption,
    policy_texts: Annotated[
        list[str] | None, typer.Option("--policy", help=f"{_POLICY_HELP} Repeatable. Default: all.")
    ] = None,
    seeds: Annotated[
        list[int] | None,
        typer.Option("--seed", help="Repeatable. Default: the scenario's and the next two."),
    ] = None,
    box_count: BoxCountOption = None,
    dataset_file: DatasetOption = None,
    model_factory: ModelOption = None,
    weights_file: WeightsOption = None,
    worker_count: WorkerCountOption = None,
) -> None:
    """Simulate several policies on several seeds, and write a table and plots."""
    from mirabel.harness.comparison.experiments import Experiment, run_experiments
    from mirabel.harness.comparison.plots import plot_comparison
    from mirabel.harness.comparison.table import print_table, summarize_policies, write_table
    from mirabel.harness.scenario import load_scenario
    from mirabel.harness.simulation.processes import count_available_cores
    from mirabel.learning.policy.policies import POLICY_NAMES

    first_seed = load_scenario(scenario_name, dataset=dataset_file).seed
    experiments = [
        Experiment(
            load_scenario(
                scenario_name, seed, box_count, dataset_file, model_factory, weights_file
            ),
            text,
        )
        for text in dict.fromkeys(policy_texts or POLICY_NAMES)
        for seed in dict.fromkeys(seeds or range(first_seed, first_seed + _DEFAULT_SEED_COUNT))
    ]
    with report_progress("Simulations", len(experiments)) as advance:
        results = run_experiments(
            experiments,
            output_directory / "runs",
            worker_count or count_available_cores(),
            lambda _: advance(1),
        )
    rows = summarize_policies(results)
    write_table(output_directory / "comparison.csv", rows)
    plot_comparison(output_directory / "comparison.png", experiments[0].scenario, rows)
    print_table(rows)
    typer.echo(f"Plots: {output_directory.absolute() / 'comparison.png'}")


@application.command("convert-fashion-mnist")
def convert_fashion_mnist(
    output_file: Annotated[Path, typer.Argument(metavar="FILE", help="The .npz file to write.")],
    source_directory: Annotated[
        Path | None,
        typer.Option("--source-dir", help="The four .gz files. Default: Debian's package."),
    ] = None,
) -> None:
    """Write Zalando's Fashion-MNIST as a dataset file with three tasks."""
    from mirabel.harness.data.fashion_mnist import DEBIAN_DIRECTORY, read_fashion_mnist
    from mirabel.learning.datasets.datasets import write_dataset

    spec, data = read_fashion_mnist(source_directory or DEBIAN_DIRECTORY)
    output_file.parent.mkdir(parents=True, exist_ok=True)
    write_dataset(output_file, spec, data)
    typer.echo(f"Wrote {len(data):,} images to {output_file}")


@application.command("compose-frames")
def compose_frames(
    dataset_file: Annotated[
        Path, typer.Argument(metavar="PHOTOGRAPHS", help="A dataset of classified photographs.")
    ],
    output_path: Annotated[
        Path,
        typer.Argument(metavar="OUTPUT", help="An .npz file, or a new directory for JPEG files."),
    ],
    frame_count: Annotated[int, typer.Option("--count", min=1, max=1_000_000)] = 10_000,
    side: Annotated[int, typer.Option("--mosaic-size", min=24, max=512)] = 96,
    part: Annotated[
        Literal["training", "validation", "requests"],
        typer.Option(help="The parts share no photograph."),
    ] = "training",
    drift: Annotated[str | None, typer.Option(help="Such as night, rain or fog.")] = None,
    has_boxes: Annotated[
        bool, typer.Option("--boxes", help="Add the detection task `objects`.")
    ] = False,
) -> None:
    """Write labelled frames that are mosaics of photographs, as in the scenario `photographs`."""
    import numpy as np

    from mirabel.harness.data.frame_files import write_frame_files
    from mirabel.harness.data.photograph_drifts import PHOTOGRAPH_DRIFTS, apply_photograph_drift
    from mirabel.harness.data.sources import MosaicSource, Part, draw_part
    from mirabel.learning.datasets.array_datasets import DATASET_BYTES_MAX
    from mirabel.learning.datasets.datasets import write_dataset

    if drift is not None and drift not in PHOTOGRAPH_DRIFTS:
        raise InputError(f"--drift {drift!r}: expected one of {', '.join(PHOTOGRAPH_DRIFTS)}")
    if frame_count > (count_max := DATASET_BYTES_MAX // (3 * side**2)):
        raise InputError(f"--count {frame_count}: a dataset holds {count_max} frames of {side} px")
    if output_path.resolve() == dataset_file.resolve():
        raise InputError(f"{output_path}: OUTPUT is PHOTOGRAPHS, which it would replace")
    source = MosaicSource(dataset_file, side, seed=0, has_boxes=has_boxes)
    parts = {"training": Part.VERSION_1, "validation": Part.VALIDATION}
    data = draw_part(source, parts.get(part, Part.LABELLED_REQUESTS), frame_count)
    if drift is not None:
        data.inputs[:] = apply_photograph_drift(drift, 1, data.inputs, np.random.default_rng(0))
    write_files = write_dataset if output_path.suffix == ".npz" else write_frame_files
    write_files(output_path, source.spec, data)
    typer.echo(f"Wrote {len(data):,} frames to {output_path}")
