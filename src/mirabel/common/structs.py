"""Base classes and constrained types for settings and messages."""

import sys
from typing import Annotated

import msgspec

# The upper bound excludes infinity, and NaN fails every comparison.
PositiveFloat = Annotated[float, msgspec.Meta(gt=0, le=sys.float_info.max)]
NonNegativeFloat = Annotated[float, msgspec.Meta(ge=0, le=sys.float_info.max)]
Fraction = Annotated[float, msgspec.Meta(ge=0, le=1)]
PositiveInt = Annotated[int, msgspec.Meta(ge=1, le=2**63 - 1)]
NonNegativeInt = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]

# Identifiers are safe to use in paths, URLs, headers and metric labels without escaping.
IDENTIFIER_PATTERN = r"\A[A-Za-z0-9][A-Za-z0-9_-]{0,63}\Z"
IDENTIFIER_DESCRIPTION = "1 to 64 letters, digits, '_' or '-', starting with a letter or digit"
Identifier = Annotated[str, msgspec.Meta(pattern=IDENTIFIER_PATTERN)]
# Text that is safe to print: it has no control character, so no terminal escape sequence.
PRINTABLE_PATTERN = r"\A[^\x00-\x1f\x7f-\x9f]{1,200}\Z"
PRINTABLE_DESCRIPTION = "1 to 200 characters, none of them a control character"
PrintableText = Annotated[str, msgspec.Meta(pattern=PRINTABLE_PATTERN)]
Digest = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A table that users write. An unknown key is an error."""


class Message(msgspec.Struct, frozen=True):
    """A value that nodes exchange. Unknown keys are ignored, which permits rolling upgrades."""
