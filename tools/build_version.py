"""The version of a build: the release, and a suffix that differs whenever the code does."""

import hashlib
import subprocess
from pathlib import Path

RELEASE = "0.8.0"


def compute_version(root: Path = Path(__file__).parents[1]) -> str:
    """Return RELEASE+gCOMMIT in a clean checkout, and otherwise RELEASE+sDIGEST of the sources."""
    inputs = ["pyproject.toml", "src"]
    if (root / ".git").exists() and not _run_git(root, "status", "--porcelain", "--", *inputs):
        return f"{RELEASE}+g{_run_git(root, 'rev-parse', '--short=10', 'HEAD')}"
    digest = hashlib.sha256((root / "pyproject.toml").read_bytes())
    for path in sorted((root / "src").rglob("*")):
        if path.is_file() and "__pycache__" not in path.parts:
            digest.update(f"\0{path.relative_to(root)}\0".encode() + path.read_bytes())
    return f"{RELEASE}+s{digest.hexdigest()[:10]}"


def _run_git(root: Path, *arguments: str) -> str:
    # A checkout may belong to another user than the one who installs it.
    command = ["git", "-c", f"safe.directory={root}", "-C", str(root), *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()
