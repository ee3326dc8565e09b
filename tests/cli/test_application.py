import importlib.metadata

from tests.support.commands import run_command


def test_version_option_prints_the_installed_version():
    assert run_command("--version").stdout == f"mirabel {importlib.metadata.version('mirabel')}\n"
