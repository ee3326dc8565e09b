"""The `check` command."""

from pathlib import Path
from typing import Annotated

import typer

application = typer.Typer()


@application.command("check")
def check_results(
    directory: Annotated[Path, typer.Argument(help="A results directory.", metavar="DIR")],
    write: Annotated[
        bool, typer.Option("--write", help="Also write the report and tables again.")
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print the summary as JSON.")] = False,
) -> None:
    """Check a recorded run against the promises P1 to P5."""
    import msgspec
    from rich.console import Console

    from mirabel.harness.results.summary import summarize_run
    from mirabel.harness.results.verdict import print_verdict
    from mirabel.harness.results.writer import write_results

    with Console(stderr=True).status("Checking the history"):
        summary = write_results(directory) if write else summarize_run(directory)
    if as_json:
        typer.echo(msgspec.json.encode(summary))
    else:
        print_verdict(summary, directory)
    raise typer.Exit(0 if summary.passed else 1)
