"""The command that measures one box's capacity on this machine."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from mirabel.cli import options
from mirabel.common.cores import count_available_cores
from mirabel.common.errors import InputError, create_read_error

if TYPE_CHECKING:
    from mirabel.harness.data.pools import ScenePools
    from mirabel.harness.load.capacity import Capacity
    from mirabel.learning.model.spec import ModelSpec

application = typer.Typer()


@application.command("profile", rich_help_panel="Prepare models and data")
def profile_box(
    file: Annotated[Path, typer.Argument(help="A model file, as `fit` or `export` writes it.")],
    model: options.ModelOption = None,
    frame: Annotated[
        Path | None,
        typer.Option(help="A JPEG or PNG file, as a camera sends it. Default: a raw tensor."),
    ] = None,
    image_size: Annotated[
        str | None,
        typer.Option(metavar="SIDE|WxH", help="The model's input, if FILE does not state it."),
    ] = None,
    cores: Annotated[
        int | None,
        typer.Option(min=1, help="The box's cores. Default: all but one, which sends the frames."),
    ] = None,
    deadline_ms: options.DeadlineOption = 150.0,
    step_s: Annotated[
        float, typer.Option("--step-seconds", min=0.1, max=60, help="The time at each rate.")
    ] = 3.0,
    json: options.JsonOption = False,
) -> None:
    """Measure how many frames a second a box's server answers in time on this machine."""
    from mirabel.harness.load.capacity import ProfileSettings, measure_capacity

    available_count = count_available_cores()
    if cores is not None and cores > available_count:
        raise InputError(f"--cores {cores}: this process has {available_count} cores")
    settings = ProfileSettings(
        frame=_create_frame(_read_spec(file, model, image_size), frame),
        model_file=file,
        core_count=cores or max(available_count - 1, 1),
        deadline_ms=deadline_ms,
        step_s=step_s,
    )
    (options.print_json if json else _print_capacity)(measure_capacity(settings))


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise create_read_error(error, f"{path}: {error.strerror}") from None


def _read_spec(path: Path, factory: str | None, image_size: str | None) -> "ModelSpec":
    from mirabel.cli.model_setup import parse_dataset_options
    from mirabel.learning.model import model_files
    from mirabel.learning.model.base_weights import create_spec

    try:
        description = model_files.decode_description(_read_file(path))
    except model_files.InvalidModelError as error:
        raise InputError(f"{path}: {error}") from None
    if description is None:
        raise InputError(f"{path} does not describe its tasks; create a model with `mirabel fit`")
    spec = create_spec(description)
    shape = parse_dataset_options(None, image_size).image_shape or spec.input_shape
    return msgspec.structs.replace(spec, factory=factory or spec.factory, input_shape=shape)


def _create_frame(spec: "ModelSpec", path: Path | None) -> "ScenePools":
    import numpy as np

    from mirabel.harness.data.pools import ScenePools
    from mirabel.learning.model.factories import create_probe_inputs

    files = None if path is None else [memoryview(_read_file(path))]
    labels = np.zeros((1, len(spec.tasks)), np.int64)
    return ScenePools(spec, create_probe_inputs(spec, 1), labels, {}, jpeg_files=files)


def _print_capacity(capacity: "Capacity") -> None:
    print("Offered/s  On time/s  Refused   Late  p99 ms")
    for step in capacity.steps:
        latency = "-" if step.latency_p99_ms is None else f"{step.latency_p99_ms:.0f}"
        print(
            f"{step.offered_per_s:9,.0f} {step.on_time_per_s:10,.0f} {step.refused_count:8,} "
            f"{step.late_count:6,} {latency:>7}"
        )
    cores = "1 core" if capacity.core_count == 1 else f"{capacity.core_count} cores"
    print(
        f"Capacity on {cores}: {capacity.frames_per_s:,.0f} frames/s with 99% answered within "
        f"{capacity.deadline_ms:g} ms; the peak was {capacity.peak_frames_per_s:,.0f}."
    )
    if capacity.is_lower_bound:
        print("The box may answer more: the process that sent the frames lacked CPU time.")
