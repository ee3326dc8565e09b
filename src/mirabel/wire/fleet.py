"""Settings that must be equal on every node of a fleet."""

import zlib
from typing import Any

import msgspec

from mirabel.common.structs import Identifier, PositiveFloat, Settings
from mirabel.learning.model.spec import ModelSpec

_CHECKSUM_BYTES = 2


class FleetSettings(Settings, frozen=True, kw_only=True):
    fleet_id: Identifier
    model: ModelSpec
    policy: str = "dpp"
    policy_overrides: dict[str, Any] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    deadline_ms: PositiveFloat = 150.0
    round_period_s: PositiveFloat = 120.0


def compute_settings_checksums(fleet: FleetSettings) -> bytes:
    """Return a short checksum of each field, which nodes exchange to detect a difference."""
    encoded_fields = (
        msgspec.json.encode(_omit_defaults(value), order="sorted")
        for value in msgspec.structs.astuple(fleet)
    )
    return b"".join(zlib.crc32(item).to_bytes(4)[:_CHECKSUM_BYTES] for item in encoded_fields)


def list_differing_settings(checksums: bytes, other_checksums: bytes) -> list[str]:
    """Return the names of the fields that differ. A field that one side lacks is ignored."""
    byte_pairs = enumerate(zip(checksums, other_checksums, strict=False))
    indices = {offset // _CHECKSUM_BYTES for offset, (own, other) in byte_pairs if own != other}
    return [name for index, name in enumerate(FleetSettings.__struct_fields__) if index in indices]


def _omit_defaults(value: object) -> object:
    """A later release that adds a setting with a default must compute the same checksum."""
    if isinstance(value, msgspec.Struct):
        return {
            field.name: _omit_defaults(getattr(value, field.name))
            for field in msgspec.structs.fields(value)
            if getattr(value, field.name) != field.default
        }
    return [_omit_defaults(item) for item in value] if isinstance(value, tuple) else value
