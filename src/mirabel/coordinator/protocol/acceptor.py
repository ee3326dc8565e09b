"""The passive half of a replica: it stores what it is sent and answers from its own disk."""

import asyncio
import logging
import math
import secrets
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.aggregator import Aggregator
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import (
    Append,
    Fence,
    ReadBlob,
    ReadUpload,
    Recover,
    RefusalError,
    Reply,
    Request,
    StoreBlob,
    Sum,
    SumTerm,
)
from mirabel.coordinator.storage.blobs import BlobStore
from mirabel.coordinator.storage.disk import CorruptDataError
from mirabel.coordinator.storage.upload_log import (
    ConflictingUploadError,
    RoundFencedError,
    UploadLog,
)

logger = logging.getLogger(__name__)

# Reading, hashing and adding all release the GIL, and several reads keep the disk busy.
SUM_THREAD_COUNT = 4


class Acceptor:
    def __init__(
        self, uploads: UploadLog, blobs: BlobStore, view: HeadView, aggregator: Aggregator
    ) -> None:
        self._uploads = uploads
        self._blobs = blobs
        self._view = view
        self._aggregator = aggregator
        self._incarnations: dict[str, int] = {}
        self._boot_id = secrets.token_hex(8)
        self.loaded = False  # the stores are indexed
        self.ready = False  # recovery is complete
        self.command_fenced_round = 0  # the newest that a command has fenced since the boot
        self._command_fenced_at = -math.inf

    def get_command_fence_age_s(self) -> float:
        """Return the time since a command last fenced `command_fenced_round`."""
        return asyncio.get_running_loop().time() - self._command_fenced_at

    def observe_incarnations(self, incarnations: Mapping[str, int]) -> None:
        for replica_id, incarnation in incarnations.items():
            self._incarnations[replica_id] = max(self._incarnations.get(replica_id, 0), incarnation)

    async def handle_request(self, request: Request, payload: Bytes) -> tuple[Reply, Bytes]:
        """Answer `request` or raise `RefusalError`. The caller has verified the payload."""
        # Replicas that restart together recover from each other, so reads are answered earlier.
        is_read = isinstance(request, Recover | ReadBlob | ReadUpload)
        if not (self.loaded if is_read else self.ready):
            raise RefusalError("recovering", "the replica is recovering")
        try:
            return await self._dispatch_request(request, payload)
        except RoundFencedError as error:
            raise RefusalError("fenced", str(error)) from None
        except ConflictingUploadError as error:
            raise RefusalError("conflict", str(error)) from None
        except CorruptDataError as error:
            raise RefusalError("unreadable", str(error)) from None
        except OSError as error:
            raise RefusalError("storage_failed", f"disk failure: {error}") from None

    async def _dispatch_request(self, request: Request, payload: Bytes) -> tuple[Reply, Bytes]:
        content: Bytes = b""
        match request:
            case Append(entry):
                await self._uploads.append_upload(entry, payload)
            case StoreBlob(key):
                await self._blobs.write_blob(key, payload)
            case ReadBlob(key):
                content = await self._blobs.read_blob(key)
            case ReadUpload(entry):
                upload = self._uploads.get_uploads(entry.round, entry.box_id).get(entry.digest)
                if upload is None:
                    raise CorruptDataError(f"update {entry.digest} is not stored")
                content = await asyncio.to_thread(self._uploads.read_upload, upload)
            case Fence(round_number, is_from_command):
                # This precedes the fence, so that no heartbeat has only the fence.
                if is_from_command and round_number >= self.command_fenced_round:
                    self.command_fenced_round = round_number
                    self._command_fenced_at = asyncio.get_running_loop().time()
                await self._uploads.fence_round(round_number)
                return self._list_round(round_number), b""
            case Sum():
                return await self._sum_updates(request)
            case Recover():
                return self._list_contents(request), b""
        return self._create_reply(), content

    def _create_reply(self) -> Reply:
        return Reply(incarnations=dict(self._incarnations))

    def _list_round(self, round_number: int) -> Reply:
        return replace(
            self._create_reply(),
            entries=tuple(self._uploads.list_entries(round_number)),
            presummed_box_ids=self._aggregator.list_presummed(round_number),
        )

    def _list_contents(self, request: Recover) -> Reply:
        # Without yielding: a write is either in this list or acknowledged with the new incarnation.
        self.observe_incarnations({request.replica_id: request.incarnation})
        return Reply(
            incarnations=dict(self._incarnations),
            boot_id=self._boot_id,
            ready=self.ready,
            entries=tuple(self._uploads.list_entries()),
            fenced_round=self._uploads.fenced_round,
            blobs=tuple(self._blobs.list_keys()),
            head=self._view.head,
            remaining_s=self._view.get_remaining_s(),
        )

    async def _sum_updates(self, request: Sum) -> tuple[Reply, Bytes]:
        sums: list[Bytes] = []
        unreadable: list[str] = []
        if reduction := await asyncio.to_thread(self._aggregator.reduce_terms, request):
            sums, unreadable = await self._sum_from_disk(request, reduction[1])
            sums.append(reduction[0])
        # The reply must omit an unreadable update entirely, and the reduction has a part of it.
        if not reduction or unreadable:
            sums, unreadable = await self._sum_from_disk(request, request.terms)
        total = await asyncio.to_thread(self._aggregator.add_sums, request.architecture, sums)
        return replace(self._create_reply(), unreadable_box_ids=tuple(unreadable)), total

    async def _sum_from_disk(
        self, request: Sum, terms: Sequence[SumTerm]
    ) -> tuple[list[Bytes], list[str]]:
        """Return partial sums, and the boxes whose updates they omit."""
        uploads = [
            (term, self._uploads.get_uploads(request.round, term.box_id).get(term.digest))
            for term in terms
        ]
        unreadable = [term.box_id for term, upload in uploads if upload is None]

        def read_items(first_index: int) -> Iterator[tuple[Bytes, float]]:
            for term, upload in uploads[first_index::SUM_THREAD_COUNT]:
                try:
                    if upload is not None:
                        yield self._uploads.read_upload(upload), term.coefficients[0]
                except CorruptDataError as error:
                    logger.error("upload_unreadable", extra={"error": str(error)})
                    unreadable.append(term.box_id)

        sums = await asyncio.gather(
            *(
                asyncio.to_thread(
                    self._aggregator.sum_updates, request.architecture, read_items(index)
                )
                for index in range(min(SUM_THREAD_COUNT, len(uploads)))
            )
        )
        return sums, unreadable
