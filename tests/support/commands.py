"""Run the `mirabel` command as a user does."""

import json
import subprocess
import sys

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
