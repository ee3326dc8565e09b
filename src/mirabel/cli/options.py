"""Options and output that several commands share."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import typer

from mirabel.cluster.layout import FleetLayout
from mirabel.common.errors import InputError

if TYPE_CHECKING:
    from mirabel.cluster.operator_client import OperatorClient

FleetDirectoryOption = Annotated[
    Path | None, typer.Option("--data-dir", help="The directory given to `up` or `init`.")
]
OperatorConfigOption = Annotated[
    Path | None,
    typer.Option("--config", envvar="MIRABEL_CONFIG", help="The operator's configuration file."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
DatasetOption = Annotated[
    Path | None,
    typer.Option(
        "--dataset",
        help="A CSV or COCO file that lists images, a directory of images, or an .npz file.",
    ),
]
TaskOption = Annotated[
    list[str] | None,
    typer.Option(
        "--task",
        metavar="COLUMN[=KIND]",
        help="A column of the CSV file to learn: classification (the default), count or "
        "multi-label. NAME=detection reads a COCO file. Repeatable. Default: every column.",
    ),
]
ImageSizeOption = Annotated[
    str | None,
    typer.Option(
        "--image-size",
        metavar="SIDE|WxH",
        help="What image files are resized to. Add x1 for grey. Default: 224.",
    ),
]
FourthChannelOption = Annotated[
    Literal["alpha", "data"] | None,
    typer.Option(
        "--fourth-channel",
        help="What a fourth channel holds: transparency, or data such as a mask or a depth.",
    ),
]
PrecisionOption = Annotated[
    Literal["auto", "fp32", "int8"] | None,
    typer.Option(
        "--precision",
        help="auto serves a PyTorch model in int8 if that is faster and within 1 point on the "
        "gate's data. Default: auto, or the precision that --weights already has.",
    ),
]
TrainingStepsOption = Annotated[
    int | None,
    typer.Option(
        "--training-steps",
        min=1,
        max=10_000_000,
        help="Without --weights, the most steps of 128 labels. Default: 500 to 4,000, by the "
        "model's size.",
    ),
]
WeightsOption = Annotated[
    Path | None,
    typer.Option(
        "--weights",
        help="A safetensors file, used without training. Heads that it lacks are fitted on "
        "--dataset.",
    ),
]
ForceModelOption = Annotated[
    bool,
    typer.Option("--force", help="Accept a model that is near chance, or worse than --weights."),
]
ValidationOption = Annotated[
    Path | None, typer.Option("--validation", help="Held-out data for the validation gate.")
]
ModelOption = Annotated[
    str | None, typer.Option("--model", metavar="MODULE:FACTORY", help="Your own backbone.")
]
RoundPeriodOption = Annotated[
    float, typer.Option("--round-period", min=1, max=86_400, help="Seconds per round.")
]
DeadlineOption = Annotated[
    float, typer.Option("--deadline-ms", min=1, max=60_000, help="The deadline of each request.")
]
FleetPolicyOption = Annotated[str, typer.Option("--policy", help="See docs/policies.md.")]
ModelSeedOption = Annotated[
    int, typer.Option("--seed", min=0, help="The seed from which version 1 is trained.")
]
SecondRecordOption = Annotated[
    Path | None,
    typer.Option(
        "--second-record-dir",
        help="On each machine, a directory whose storage is never restored together with the data "
        "directory. With it, a node restarts without waiting for the others.",
    ),
]
DeviceOption = Annotated[
    Literal["metered", "native"],
    typer.Option("--device", help="metered: 350 work units/s. native: the CPU's own speed."),
]
CoresPerBoxOption = Annotated[
    int | None,
    typer.Option(
        "--cores-per-box",
        min=0,
        help="Cores that each box has to itself; 0 shares all. "
        "Default: an equal part for native boxes, if there are more cores than boxes.",
    ),
]


def create_operator_client(data_dir: Path | None, config_file: Path | None) -> "OperatorClient":
    from mirabel.cluster.operator_client import OperatorClient

    if data_dir is not None:
        config_file = FleetLayout(data_dir).operator_config_file
    if config_file is None:
        raise InputError("pass --data-dir DIR for a local cluster, or --config FILE")
    return OperatorClient(config_file)


def print_line(text: str) -> None:
    """Print at once, also into a file or a pipe."""
    print(text, flush=True)


def check_output_file(path: Path) -> None:
    if path.is_dir() or not path.parent.is_dir():
        raise InputError(f"{path}: expected the path of a file in an existing directory")


def print_json(value: object) -> None:
    sys.stdout.write(msgspec.json.format(msgspec.json.encode(value)).decode() + "\n")
