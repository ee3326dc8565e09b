"""Finds out when a rolling upgrade is complete, so that the head may move to format 2.

Each boot records its incarnation under `FORMAT_PREFIX`. Release 0.1.0 takes an incarnation without
doing so, which also exposes a replica that was downgraded.
"""

from collections.abc import Sequence

from mirabel.coordinator.metadata import MetadataStore, MetadataUnavailableError
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.recovery import INCARNATION_PREFIX

FORMAT_PREFIX = "format-2/"


class FormatRegister:
    def __init__(self, metadata: MetadataStore, replica_ids: Sequence[str]) -> None:
        self._metadata = metadata
        self._replica_ids = replica_ids

    async def announce_support(self, replica_id: str, incarnation: int) -> None:
        key, value = FORMAT_PREFIX + replica_id, b"%d" % incarnation
        try:
            while (entry := await self._metadata.read_key(key)) is None or entry.value != value:
                await self._metadata.compare_and_swap(key, entry.revision if entry else 0, value)
        except MetadataUnavailableError as error:
            raise UnavailableError(f"the metadata store is unavailable: {error}") from None

    async def list_old_replicas(self) -> list[str]:
        try:
            entries = await self._metadata.read_prefix(FORMAT_PREFIX)
            entries |= await self._metadata.read_prefix(INCARNATION_PREFIX)
        except MetadataUnavailableError as error:
            raise UnavailableError(f"the metadata store is unavailable: {error}") from None
        values = {key: entry.value for key, entry in entries.items()}
        return [
            replica_id
            for replica_id in self._replica_ids
            if values.get(FORMAT_PREFIX + replica_id, b"")
            != values.get(INCARNATION_PREFIX + replica_id)
        ]
