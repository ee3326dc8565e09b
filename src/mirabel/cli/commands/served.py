"""The `served` command."""

import reprlib
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from mirabel.cli.options import JsonOption, print_json
from mirabel.common.errors import InputError, OperationError

application = typer.Typer()


@application.command("served")
def print_served_models(
    config_file: Annotated[Path, typer.Argument(help="The box's config.toml.", metavar="CONFIG")],
    time_text: Annotated[
        str | None,
        typer.Option(
            "--at",
            metavar="TIME",
            help="Such as 2030-04-01T17:30:00Z. Without an offset, this machine's time zone.",
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """On a box, list which version and variant it served when."""
    from mirabel.box.config import BoxConfig
    from mirabel.box.storage.swap_log import read_periods
    from mirabel.common.toml_files import read_toml

    query_time = None if time_text is None else _parse_time(time_text)
    config = read_toml(config_file, BoxConfig)
    now = time.time()
    periods = read_periods(config.data_dir, now)
    if query_time is not None:
        periods = [
            item for item in periods if item.start_time <= query_time < (item.end_time or now)
        ]
    if not periods:
        suffix = "" if query_time is None else f" at {_format_time(query_time)}"
        raise OperationError(f"{config.id} has no record of serving a model{suffix}")
    rows = [
        {
            "from": _format_time(start_time),
            "until": None if end_time is None else _format_time(end_time),
            "version": version,
            "variant": variant,
        }
        for start_time, end_time, version, variant in periods
    ]
    if as_json:
        print_json(rows)
    else:
        line_format = "{:<26}{:<26}{:<12}{}".format
        lines = (line_format(*("-" if v is None else v for v in row.values())) for row in rows)
        print(line_format(*rows[0]), *lines, sep="\n")


def _parse_time(text: str) -> float:
    try:
        value = datetime.fromisoformat(text.strip().upper()).astimezone(UTC)
    except (ValueError, OverflowError):
        raise InputError(
            f"--at {reprlib.repr(text)}: expected an ISO 8601 time, such as 2030-04-01T17:30:00Z"
        ) from None
    return value.timestamp()


def _format_time(unix_time: float) -> str:
    text = datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="milliseconds")
    return text.replace("+00:00", "Z")
