"""The weighted sum of the updates that the closer holds."""

import asyncio
from collections.abc import Iterator, Mapping, Sequence

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.aggregator import Aggregator, SumTerm
from mirabel.coordinator.protocol.records import Architecture
from mirabel.coordinator.protocol.uploads import HeldUpload, UploadStore, read_verified
from mirabel.coordinator.storage.disk import CorruptDataError

# Reading, hashing and adding all release the GIL.
SUM_THREAD_COUNT = 4


async def sum_uploads(
    store: UploadStore,
    aggregator: Aggregator,
    round_number: int,
    architecture: Architecture,
    terms: Sequence[SumTerm],
) -> Bytes | None:
    """Return `None` if one of `terms` is unreadable. `store` has then discarded its copy."""

    async def sum_files(items: Sequence[SumTerm]) -> list[Bytes] | None:
        found = {item: store.find_upload(round_number, item.box_id, item.digest) for item in items}
        uploads = {item: upload for item, upload in found.items() if upload is not None}
        if len(uploads) < len(items):
            return None
        sums, unreadable = await _sum_in_threads(aggregator, architecture, uploads)
        for upload in unreadable:
            store.discard_upload(upload)
        return None if unreadable else sums

    sums = None
    if reduction := await asyncio.to_thread(aggregator.reduce_terms, round_number, terms):
        sums = await sum_files(reduction[1])
        sums = None if sums is None else [*sums, reduction[0]]
    # The running sum may include an update that must be subtracted and cannot be read.
    if sums is None and (sums := await sum_files(terms)) is None:
        return None
    return await asyncio.to_thread(aggregator.add_sums, architecture, sums)


async def _sum_in_threads(
    aggregator: Aggregator, architecture: Architecture, uploads: Mapping[SumTerm, HeldUpload]
) -> tuple[list[Bytes], list[HeldUpload]]:
    """Return partial sums, and the uploads that they omit."""
    items, unreadable = list(uploads.items()), []

    def read_items(first_index: int) -> Iterator[tuple[Bytes, float]]:
        for term, upload in items[first_index::SUM_THREAD_COUNT]:
            try:
                yield read_verified(upload), term.coefficient
            except CorruptDataError:
                unreadable.append(upload)

    sums = await asyncio.gather(
        *(
            asyncio.to_thread(aggregator.sum_updates, architecture, read_items(index))
            for index in range(min(SUM_THREAD_COUNT, len(items)))
        )
    )
    return sums, unreadable
