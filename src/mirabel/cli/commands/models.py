"""Commands that make model files and dataset files."""

import json
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from mirabel.cli import options
from mirabel.common.errors import InputError

application = typer.Typer()

_PANEL = "Prepare models and data"


@application.command("fit", rich_help_panel=_PANEL)
def fit_model(
    output_file: Annotated[Path, typer.Option("--output", "-o", help="The model file to write.")],
    dataset: options.DatasetOption = None,
    tasks: options.TaskOption = None,
    image_size: options.ImageSizeOption = None,
    fourth_channel: options.FourthChannelOption = None,
    validation: options.ValidationOption = None,
    model: options.ModelOption = None,
    weights: options.WeightsOption = None,
    precision: options.PrecisionOption = None,
    training_steps: options.TrainingStepsOption = None,
    force: options.ForceModelOption = False,
    seed: options.ModelSeedOption = 1,
    refit_heads: Annotated[
        bool,
        typer.Option(
            "--refit-heads",
            help="Also replace the heads in --weights that --dataset has labels for; with --task, "
            "only those that it names.",
        ),
    ] = False,
    validation_output: Annotated[
        Path | None,
        typer.Option(help="Also write the held-out rows, as an .npz file for the gate."),
    ] = None,
) -> None:
    """Write a model file for `publish` or `--weights`, appending the dataset's new tasks."""
    from mirabel.cli.model_setup import create_model, parse_dataset_options
    from mirabel.common.files import write_atomically
    from mirabel.learning.datasets.datasets import write_dataset
    from mirabel.learning.fitting.initial_model import ModelSources
    from mirabel.learning.model.backbone import INT8_RANGES
    from mirabel.learning.model.model_files import (
        FP32_METADATA,
        INT8_METADATA,
        UNTRAINED_CLASSES_KEY,
        encode_model,
    )

    if dataset is None and weights is None:
        raise InputError("pass --dataset, --weights or both")
    if validation_output and dataset is None and validation is None:
        raise InputError("--validation-output needs --dataset or --validation")
    for path in filter(None, (output_file, validation_output)):
        options.check_output_file(path)
    sources = ModelSources(
        dataset=dataset,
        dataset_options=parse_dataset_options(tasks, image_size, fourth_channel),
        validation=validation,
        weights_file=weights,
        precision=precision,
        is_for_new_fleet=False,
        training_step_count=training_steps,
        force=force,
        refits_heads=refit_heads,
        factory=model,
        seed=seed,
    )
    created = create_model(sources, options.print_line)
    if dataset is not None and created.is_unchanged and not force:
        raise InputError(
            f"{dataset} adds no task or class, so the output would be the model in {weights}; pass "
            "--refit-heads to learn from it, or --force to write the same model"
        )
    metadata = FP32_METADATA if precision == "fp32" else {}
    if precision and INT8_RANGES in created.weights:
        metadata = INT8_METADATA
    if created.untrained_classes:
        metadata = metadata | {UNTRAINED_CLASSES_KEY: json.dumps(created.untrained_classes)}
    is_input_known = any((dataset, validation, image_size, created.has_stated_input))
    content = encode_model(
        created.model.spec, created.weights, None, metadata, states_input=is_input_known
    )
    write_atomically(output_file, content)
    print(f"Wrote {output_file}")
    if validation_output and created.validation:
        write_dataset(validation_output, created.model.spec, created.validation)
        print(f"Wrote {validation_output}")


@application.command("convert-dataset", rich_help_panel=_PANEL)
def convert_dataset(
    dataset: Annotated[Path, typer.Argument(help="A CSV file, or a directory of images.")],
    output_file: Annotated[Path, typer.Argument(metavar="FILE", help="The .npz file to write.")],
    tasks: options.TaskOption = None,
    image_size: options.ImageSizeOption = None,
    fourth_channel: options.FourthChannelOption = None,
) -> None:
    """Decode a dataset of image files once, print what it holds, and write it as one file."""
    from mirabel.cli.model_setup import describe_dataset, parse_dataset_options
    from mirabel.learning.datasets.datasets import read_dataset, write_dataset

    options.check_output_file(output_file)
    if output_file.suffix.lower() != ".npz":
        raise InputError(f"{output_file}: expected a name that ends in .npz")
    dataset_options = parse_dataset_options(tasks, image_size, fourth_channel)
    spec, data = read_dataset(dataset, replace(dataset_options, requires_fourth_channel=True))
    print(*describe_dataset(dataset, spec, data), sep="\n")
    write_dataset(output_file, spec, data)
    print(f"Wrote {output_file}")
