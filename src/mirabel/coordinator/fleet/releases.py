"""Tells the releases of a mixed fleet apart."""

import re

from mirabel import __version__

_OLD_RELEASE_PATTERN = re.compile(r"0\.[1-5]\.")


def is_old_release(version: str | None) -> bool:
    """Return whether `version` is known, is 0.5 or earlier, and is not this program's own."""
    return bool(version and version != __version__ and _OLD_RELEASE_PATTERN.match(version))
