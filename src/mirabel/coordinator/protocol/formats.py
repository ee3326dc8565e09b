"""Finds out when a rolling upgrade is complete, so that the head may move to a newer format.

Each boot records its incarnation under the prefix of each format that it supports. An older release
takes an incarnation without doing so, which also exposes a replica that was downgraded.
"""

from collections.abc import Sequence

from mirabel.coordinator.metadata import MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Format
from mirabel.coordinator.protocol.recovery import INCARNATION_PREFIX

ANNOUNCED_FORMATS: tuple[Format, ...] = (3, 2)


class FormatRegister:
    def __init__(self, metadata: MetadataStore, replica_ids: Sequence[str]) -> None:
        self._metadata = metadata
        self._replica_ids = replica_ids

    async def announce_support(self, replica_id: str, incarnation: int) -> None:
        value = b"%d" % incarnation
        try:
            for key in (f"format-{number}/{replica_id}" for number in ANNOUNCED_FORMATS):
                while (entry := await self._metadata.read_key(key)) is None or entry.value != value:
                    revision = entry.revision if entry else 0
                    if await self._metadata.compare_and_swap(key, revision, value):
                        break
        except MetadataUnavailableError as error:
            raise UnavailableError(f"the metadata store is unavailable: {error}") from None

    async def list_old_replicas(self, number: Format) -> list[str]:
        prefix = f"format-{number}/"
        try:
            entries = await self._metadata.read_prefix(prefix)
            entries |= await self._metadata.read_prefix(INCARNATION_PREFIX)
        except MetadataUnavailableError as error:
            raise UnavailableError(f"the metadata store is unavailable: {error}") from None
        values = {key: entry.value for key, entry in entries.items()}
        return [
            replica_id
            for replica_id in self._replica_ids
            if values.get(prefix + replica_id, b"") != values.get(INCARNATION_PREFIX + replica_id)
        ]
