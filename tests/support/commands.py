"""Run the `mirabel` command as a user does."""

import contextlib
import json
import subprocess
import sys

import psutil
from typer.testing import CliRunner

from mirabel.cli.application import create_application

COMMAND = [sys.executable, "-m", "mirabel"]


def run_command(*arguments, expected_status=0, **options):
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=120, **options
    )
    assert result.returncode == expected_status, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result


def run_json_command(*arguments):
    return json.loads(run_command(*arguments, "--json").stdout)


def invoke_command(*arguments):
    """Run a command in this process, which is faster, and return its output."""
    result = CliRunner().invoke(
        create_application(), list(map(str, arguments)), catch_exceptions=False
    )
    assert result.exit_code == 0, result.output
    return result.output


@contextlib.contextmanager
def start_up_command(directory, *options):
    command = [*COMMAND, "up", "--data-dir", directory, *options]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline().startswith("Ready")
            yield process
        finally:
            process.terminate()


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False
