"""Command registration and exit statuses.

Command modules import their implementation inside the command function, so that start-up does not
pay for NumPy, aiohttp or Matplotlib.
"""

import importlib
import io
import pkgutil
import sys
from typing import Annotated

import typer

from mirabel.cli import commands
from mirabel.common.errors import InputError, OperationError
from mirabel.common.logs import configure_command_logging
from mirabel.common.text import escape_control_characters


def _print_version(requested: bool) -> None:
    if requested:
        from mirabel import __version__

        print("mirabel", __version__)
        raise typer.Exit


def _declare_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version and exit.")
    ] = False,
) -> None:
    pass


def create_application() -> typer.Typer:
    """Combine the `application` of every module in `mirabel.cli.commands`."""
    application = typer.Typer(
        help="Deadline-aware inference and federated learning for vehicle fleets.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    application.callback()(_declare_global_options)
    for module in pkgutil.iter_modules(commands.__path__, f"{commands.__name__}."):
        application.add_typer(importlib.import_module(module.name).application)
    return application


def run_application() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    configure_command_logging()
    try:
        create_application()(prog_name="mirabel")
    except (InputError, OperationError, OSError) as error:
        print("mirabel:", *map(escape_control_characters, str(error).splitlines()), file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)
