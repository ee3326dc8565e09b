"""The optional dependencies that `pyproject.toml` groups into extras."""

import importlib

from mirabel.common.errors import InputError

_MODULE_NAMES = {"camera": ("av",), "grpc": ("hpack", "google.protobuf")}


def require_extra(extra: str, feature: str) -> None:
    """Raise `InputError` unless the packages of `extra`, which `feature` needs, are installed."""
    for module_name in _MODULE_NAMES[extra]:
        try:
            importlib.import_module(module_name)
        except ImportError as error:
            command = f"pip install 'mirabel[{extra}]'"
            raise InputError(f"{feature} needs the {extra} extra ({error}): {command}") from None
