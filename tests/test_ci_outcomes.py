import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("marker", "assertion", "expected_summary"),
    [
        ("skip", False, "1 error"),
        ("xfail(strict=True)", False, "1 xfailed"),
        ("xfail(strict=True)", True, "1 failed"),
    ],
)
def test_ci_accepts_an_expected_failure_but_no_skip(tmp_path, marker, assertion, expected_summary):
    shutil.copy(Path(__file__).with_name("conftest.py"), tmp_path)
    (tmp_path / "test_marked.py").write_text(
        f"import pytest\n@pytest.mark.{marker}\ndef test_marked():\n    assert {assertion}\n"
    )
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-q"],
        cwd=tmp_path,
        env={**os.environ, "CI": "true"},
        capture_output=True,
        text=True,
    )
    assert result.stdout.splitlines()[-1].startswith(expected_summary)
