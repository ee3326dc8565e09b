"""Reads what the learning code and the boxes need to know about a committed version."""

import asyncio

import msgspec
from msgspec.structs import replace

from mirabel.coordinator.protocol.aggregator import Aggregator, RoundBase
from mirabel.coordinator.protocol.archive import Archive
from mirabel.coordinator.protocol.messages import UnavailableError
from mirabel.coordinator.protocol.records import Head, StoredModel, StoredVersion, VersionDetails
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.learning.exchange.variants import GateReference
from mirabel.learning.model.base_weights import ModelFiles

CACHED_DETAILS_COUNT_MAX = 4


class VersionReader:
    def __init__(self, archive: Archive, aggregator: Aggregator) -> None:
        self._archive = archive
        self._aggregator = aggregator
        self._details: dict[BlobKey | None, VersionDetails] = {}
        self._base: tuple[BlobKey | None, bytes | None] = (None, None)  # of the last close
        self._measured: tuple[BlobKey, GateReference] | None = None  # of one stable model
        self._measured_data: BlobKey | None = None  # as `Catalog.gate_data`

    async def read_details(self, version: StoredVersion) -> VersionDetails:
        """`prepare_gate` replaces a gate reference that is missing, or describes other data."""
        details = self._details.get(version.details)
        if details is None:
            content = await self._archive.read_blob(version.details) if version.details else b"{}"
            details = msgspec.json.decode(content, type=VersionDetails)
            retained = list(self._details.items())[1 - CACHED_DETAILS_COUNT_MAX :]
            self._details = dict(retained) | {version.details: details}
        measured, stored = self._measured, details.table.gate_reference
        is_complete = stored is not None and stored.class_mix is not None
        stored_digest = stored.data_digest if stored and is_complete else None
        if measured and measured[0] == version.model and measured[1].data_digest != stored_digest:
            return replace(details, table=replace(details.table, gate_reference=measured[1]))
        return details

    async def read_base(self, head: Head) -> RoundBase:
        current = head.current
        await self._load_gate_data(head)
        canaries = [item.variant for item in current.variants if item.canary_tag is not None]
        models = {
            variant: await self._archive.read_blob(item.model)
            for variant, item in current.models.items()
            if variant not in canaries
        }
        details = await self.read_details(current)
        known_tasks = (await self._archive.read_catalog(head)).known_tasks
        if (base := self._base)[0] != current.base:
            content = await self._archive.read_uncached_blob(current.base) if current.base else None
            base = self._base = (current.base, content)
        return RoundBase(current.version, details, models, known_tasks, base[1])

    async def read_files(self, model: StoredModel) -> ModelFiles:
        base_content = await self._archive.read_uncached_blob(model.base) if model.base else None
        return ModelFiles(await self._archive.read_blob(model.model), base_content)

    async def prepare_gate(self, head: Head) -> None:
        """Measure a stable model that is unmeasured on the gate's data, as a published one is.

        Boxes need its error rates to recognise a drift, and the close is then one pass shorter.
        """
        gate_data = (await self._archive.read_catalog(head)).gate_data
        reference = (await self.read_details(head.current)).table.gate_reference
        if (
            self._measured is None  # that also measures the gate's duration
            or reference is None
            or reference.class_mix is None
            or gate_data != self._measured_data
            # A rollback restores a reference that may describe earlier data.
            or self._measured[1].data_digest != reference.data_digest
        ):
            base = await self.read_base(head)
            reference = await asyncio.to_thread(self._aggregator.measure_stable_model, base)
            self._measured, self._measured_data = (head.current.model, reference), gate_data

    async def _load_gate_data(self, head: Head) -> None:
        key = (await self._archive.read_catalog(head)).gate_data
        if key is not None and key.digest != self._aggregator.gate_data_digest:
            content = await self._archive.read_uncached_blob(key)
            try:
                await asyncio.to_thread(self._aggregator.load_gate_data, content)
            except OSError as error:
                raise UnavailableError(f"cannot load the gate's data: {error}") from None
