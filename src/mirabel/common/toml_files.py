"""Read and write validated TOML files."""

import re
import reprlib
import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w

from mirabel.common.errors import InputError, create_read_error
from mirabel.common.structs import (
    IDENTIFIER_DESCRIPTION,
    IDENTIFIER_PATTERN,
    PRINTABLE_DESCRIPTION,
    PRINTABLE_PATTERN,
)

T = TypeVar("T")

FILE_BYTES_MAX = 4 << 20
_LOCATION_PATTERN = re.compile(r"(.*) - at `\$\.?([^`]*)`", re.DOTALL)


def read_toml(path: Path, settings_type: type[T]) -> T:
    """Read `path` as `settings_type`. Relative `Path` values are relative to the file."""
    try:
        with path.open("rb") as file:
            content = file.read(FILE_BYTES_MAX + 1)
        if len(content) > FILE_BYTES_MAX:
            raise InputError(f"{path}: the file exceeds the limit of {FILE_BYTES_MAX} bytes")
        document = tomllib.loads(content.decode("utf-8-sig"))
    except OSError as error:
        raise create_read_error(error, f"{path}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: byte {error.start} is not UTF-8; save it as UTF-8") from None
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid TOML: {error}{_quote_error(content, error)}") from None
    return convert_settings(document, settings_type, str(path), path.absolute().parent)


def convert_settings(
    document: dict[str, Any], settings_type: type[T], source: str, base_directory: Path = Path()
) -> T:
    """Validate `document`. An `InputError` names `source`, the key and the value."""

    def decode_path(expected_type: type, value: object) -> Path:
        if expected_type is not Path or not isinstance(value, str):
            raise TypeError("Expected a path")
        try:
            return base_directory / Path(value).expanduser()
        except RuntimeError as error:
            raise ValueError(str(error)) from None

    try:
        return msgspec.convert(document, settings_type, dec_hook=decode_path)
    except msgspec.ValidationError as error:
        raise InputError(f"{source}: {_describe_error(document, str(error))}") from None


def encode_toml(settings: msgspec.Struct) -> bytes:
    """Encode `settings` as TOML. Keys whose value is `None` are omitted."""
    return tomli_w.dumps(_remove_nulls(msgspec.to_builtins(settings, enc_hook=str))).encode()


def _quote_error(content: bytes, error: Exception) -> str:
    """Show the text at a syntax error with escapes, since a no-break space looks like a space."""
    match = re.search(r"at line ([0-9]+), column ([0-9]+)", str(error))
    if match is None:
        return ""
    line = content.decode("utf-8-sig").split("\n")[int(match[1]) - 1]
    return f", before {line[int(match[2]) - 1 :][:20]!a}"


def _remove_nulls(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_remove_nulls(item) for item in value]
    return value


def _describe_error(document: dict[str, Any], message: str) -> str:
    match = _LOCATION_PATTERN.fullmatch(message)
    if match is None:
        return message
    reason, location = match.groups()
    if repr(IDENTIFIER_PATTERN) in reason:
        reason = f"Expected {IDENTIFIER_DESCRIPTION}"
    elif repr(PRINTABLE_PATTERN) in reason:
        reason = f"Expected {PRINTABLE_DESCRIPTION}"
    if "[...]" in location.removesuffix("[...]"):  # msgspec omits the key of a dictionary
        return f"{location}: {reason}"
    value: Any = document
    for key in re.findall(r"\w+", location):
        value = value[int(key)] if isinstance(value, list) else value[key]
    if isinstance(value, dict) and not location.endswith("[...]"):
        return f"{location}: {reason}"
    return f"{location.removesuffix('[...]')} = {reprlib.repr(value)}: {reason}"
