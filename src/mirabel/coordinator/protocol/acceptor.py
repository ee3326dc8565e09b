"""The passive half of a replica: it stores what it is sent and answers from its own disk."""

import asyncio
import secrets
from collections.abc import Mapping

from msgspec.structs import replace

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.head import HeadView
from mirabel.coordinator.protocol.messages import (
    ListUploads,
    ReadBlob,
    ReadUpload,
    Recover,
    RefusalError,
    Reply,
    Request,
    StoreBlob,
    StoreUpload,
    UploadEntry,
)
from mirabel.coordinator.protocol.uploads import UploadStore, read_verified
from mirabel.coordinator.storage.blobs import BlobStore
from mirabel.coordinator.storage.disk import CorruptDataError


class Acceptor:
    def __init__(self, uploads: UploadStore, blobs: BlobStore, view: HeadView) -> None:
        self._uploads = uploads
        self._blobs = blobs
        self._view = view
        self._incarnations: dict[str, int] = {}
        self._boot_id = secrets.token_hex(8)
        self.loaded = False  # the stores are indexed
        self.ready = False  # recovery is complete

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
        except CorruptDataError as error:
            raise RefusalError("unreadable", str(error)) from None
        except OSError as error:
            raise RefusalError("storage_failed", f"disk failure: {error}") from None

    async def _dispatch_request(self, request: Request, payload: Bytes) -> tuple[Reply, Bytes]:
        content: Bytes = b""
        match request:
            case StoreUpload(entry):
                await self._uploads.add_upload(entry, payload)
            case StoreBlob(key):
                await self._blobs.write_blob(key, payload)
            case ReadBlob(key):
                content = await self._blobs.read_blob(key)
            case ReadUpload(entry):
                content = await self._read_upload(entry)
            case ListUploads(round_number, start_index):
                entries = tuple(self._uploads.list_entries(round_number, start_index))
                return replace(self._create_reply(), entries=entries), b""
            case Recover():
                return self._list_contents(request), b""
        return self._create_reply(), content

    def _create_reply(self) -> Reply:
        return Reply(incarnations=dict(self._incarnations), boot_id=self._boot_id)

    async def _read_upload(self, entry: UploadEntry) -> Bytes:
        upload = self._uploads.find_upload(entry.round, entry.box_id, entry.digest)
        if upload is None:
            raise CorruptDataError(f"update {entry.digest} is not stored")
        try:
            return await asyncio.to_thread(read_verified, upload)
        except CorruptDataError:
            self._uploads.discard_upload(upload)
            raise

    def _list_contents(self, request: Recover) -> Reply:
        # Without yielding: a write is either in this list or acknowledged with the new incarnation.
        self.observe_incarnations({request.replica_id: request.incarnation})
        return replace(
            self._create_reply(),
            ready=self.ready,
            blobs=tuple(self._blobs.list_keys()),
            head=self._view.head,
            remaining_s=self._view.get_remaining_s(),
        )
