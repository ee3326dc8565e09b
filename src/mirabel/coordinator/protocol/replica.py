"""One replica's part in the protocol: boot, uploads and following the head."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import Literal

import msgspec

from mirabel.common.files import Bytes
from mirabel.coordinator.metadata import MetadataStore
from mirabel.coordinator.protocol.acceptor import Acceptor
from mirabel.coordinator.protocol.aggregator import Aggregator
from mirabel.coordinator.protocol.archive import Archive
from mirabel.coordinator.protocol.commits import Committer, ListAbsences
from mirabel.coordinator.protocol.failures import FailureTracker
from mirabel.coordinator.protocol.head import HeadStore, HeadView
from mirabel.coordinator.protocol.history import ManifestHistory
from mirabel.coordinator.protocol.messages import Peers, UnavailableError, UploadEntry
from mirabel.coordinator.protocol.old_uploads import OldReceipts, OldUploadLog
from mirabel.coordinator.protocol.operations import Operations
from mirabel.coordinator.protocol.quorum import ReplicaSet
from mirabel.coordinator.protocol.records import Architecture, Head
from mirabel.coordinator.protocol.recovery import Recovery, begin_incarnation, watch_incarnation
from mirabel.coordinator.protocol.revocations import Generations, Revocations
from mirabel.coordinator.protocol.rounds import Rounds
from mirabel.coordinator.protocol.upload_sync import UploadSync
from mirabel.coordinator.protocol.uploads import PayloadFile, UploadStore
from mirabel.coordinator.protocol.versions import VersionReader
from mirabel.coordinator.storage.blobs import BlobStore
from mirabel.coordinator.storage.disk import CorruptDataError, Disk
from mirabel.wire.boxes import UploadStatus
from mirabel.wire.manifest import Manifest

logger = logging.getLogger(__name__)

BOOT_RETRY_INTERVAL_S = 0.1
POLL_INTERVAL_S = 1.0


class UploadRefusedError(Exception):
    """No replica will ever issue a receipt for this upload."""

    def __init__(
        self,
        code: Literal["round_closed", "wrong_base_version"],
        message: str,
    ) -> None:
        super().__init__(message)
        self.code = code


@dataclass(frozen=True, kw_only=True)
class ReplicaSettings:
    own_id: str
    replica_ids: tuple[str, ...]
    round_period_s: float
    start_frozen: bool
    initial_model: bytes
    manifest_retention_s: float
    restored_round: int = 0  # disks from before a restore have only earlier rounds
    shares_small_steps: bool = False  # of a new fleet


@dataclass(frozen=True, kw_only=True)
class Environment:
    """Everything that the protocol does I/O through, besides the event loop's clock and threads."""

    write_payload: Callable[[Bytes], PayloadFile]  # it blocks, and syncs nothing
    old_upload_disk: Disk | None = None
    blob_disk: Disk
    peers: Peers
    metadata: MetadataStore
    generations: Generations
    aggregator: Aggregator
    get_unix_time: Callable[[], float]  # only for dates in manifests, and their expiry
    list_absences: ListAbsences
    count_boxes_by_variant: Callable[[], Mapping[int, int]]
    # The closer, if a spare copy of the update would slow a flood. Only speed depends on it.
    get_flood_closer: Callable[[UploadEntry], str | None]


class Replica:
    """Call `load_files`, `join_fleet`, then `follow_head`."""

    def __init__(self, settings: ReplicaSettings, environment: Environment) -> None:
        self._settings = settings
        self._metadata = environment.metadata
        self._incarnation = 0
        aggregator = environment.aggregator
        self.blobs = BlobStore(environment.blob_disk)
        self.view = HeadView()
        self.head_store = HeadStore(environment.metadata, self.view)
        self.uploads = UploadStore(
            self.view, aggregator, self.read_architecture, environment.write_payload
        )
        self._old_log = OldUploadLog(environment.old_upload_disk)
        self._stored_round = 0  # a round that was open, by the manifests that the boot found
        self.acceptor = Acceptor(self.uploads, self.blobs, self.view)
        self.replicas = ReplicaSet(
            settings.own_id, settings.replica_ids, self.acceptor, environment.peers
        )
        self.archive = Archive(self.blobs, self.replicas)
        self._recovery = Recovery(self.replicas, self.blobs, self.view)
        self.sync = UploadSync(self.uploads, self.replicas, self.view, environment.get_flood_closer)
        self.versions = VersionReader(self.archive, aggregator)
        self.history = ManifestHistory(
            self.archive, settings.manifest_retention_s, settings.round_period_s
        )
        committer = Committer(
            store=self.head_store,
            view=self.view,
            archive=self.archive,
            history=self.history,
            round_period_s=settings.round_period_s,
            get_unix_time=environment.get_unix_time,
            list_absences=environment.list_absences,
            count_boxes_by_variant=environment.count_boxes_by_variant,
        )
        self.rounds = Rounds(
            self.uploads,
            self.sync,
            OldReceipts(environment.metadata),
            Revocations(environment.metadata, environment.generations),
            self.versions,
            committer,
            aggregator,
        )
        self.operations = Operations(self.rounds, self.versions, committer, aggregator)
        self.waiting_reason: str | None = "checking the data directory"
        self.base_failures = FailureTracker()  # of reading what the next close needs
        self.catch_up_failures = FailureTracker()
        self._round_statuses: tuple[int, dict[str, UploadStatus]] = (0, {})
        self._round_statuses_lock = asyncio.Lock()

    async def load_files(self) -> None:
        for upload in await asyncio.to_thread(self._old_log.load_uploads):
            self.uploads.index_upload(*upload)
        await asyncio.to_thread(self.blobs.load_files)
        self._stored_round = await self._find_stored_round()
        self.acceptor.loaded = True
        self.waiting_reason = "joining the metadata store"

    async def join_fleet(
        self,
        disk_is_current: Callable[[], bool],
        on_recovered: Callable[[], None],
        restore_fleet: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """Recover, and commit version 1 if nobody has. `waiting_reason` explains any delay."""
        settings, own_id = self._settings, self._settings.own_id
        incarnation = None
        while self.waiting_reason is not None:
            try:
                if incarnation is None:
                    incarnations = await begin_incarnation(self._metadata, own_id)
                    self.acceptor.observe_incarnations(incarnations)
                    incarnation = self._incarnation = incarnations[own_id]
                if not self.acceptor.ready:
                    await self._read_head()
                    await self._recovery.recover_data(incarnation, disk_is_current())
                    await asyncio.to_thread(on_recovered)
                    self.acceptor.ready = True
                if await self._read_head() is None:
                    await (
                        restore_fleet()
                        if restore_fleet
                        else self.rounds.bootstrap_fleet(
                            settings.initial_model,
                            settings.start_frozen,
                            settings.shares_small_steps,
                        )
                    )
                await self._fetch_current_version()
                self.waiting_reason = None
            except (UnavailableError, OSError) as error:
                if self.waiting_reason != str(error):
                    logger.info("replica_waiting", extra={"reason": str(error)})
                self.waiting_reason = str(error)
                await asyncio.sleep(BOOT_RETRY_INTERVAL_S)

    async def _fetch_current_version(self) -> None:
        """Wait for a file of the current version while a silent replica may have the last copy.

        If no replica has it, this one must become ready, so that the operator can roll back.
        """
        for key in self.view.get_head().current.list_keys():
            if key.kind != "delta" and key not in self.blobs:
                do_all_answer = all(map(self.replicas.is_responsive, self.replicas.peer_ids))
                try:
                    await self.blobs.write_blob(key, await self.archive.read_uncached_blob(key))
                except UnavailableError:
                    if not do_all_answer:
                        raise

    async def follow_head(self) -> None:
        """Read the head, fetch what it names and remove what it has made obsolete, forever."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._poll_head())
            for peer_id in self.replicas.peer_ids:
                tasks.create_task(self.sync.follow_peer(peer_id))
            while True:
                head = self.view.get_head()
                await self._catch_up(head)
                await self.view.wait_for_change(head, POLL_INTERVAL_S)

    async def watch_incarnation(self) -> None:
        await watch_incarnation(self._metadata, self._settings.own_id, self._incarnation)

    async def read_architecture(self, head: Head) -> Architecture:
        return (await self.versions.read_details(head.current)).architecture

    async def prepare_gates(self) -> None:
        """Forever. The gate can take a minute, so neither the start nor catch-up waits for it."""
        while True:
            head = self.view.get_head()
            timeout_s: float | None = POLL_INTERVAL_S
            try:
                await self.versions.prepare_gate(head)
            except UnavailableError:
                pass
            except Exception:  # the close fails likewise, and shows the cause in the status
                logger.exception("gate_preparation_failed")
                timeout_s = None
            await self.view.wait_for_change(head, timeout_s)

    async def _poll_head(self) -> None:
        """The replica that changed the head may have crashed before it told anyone."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                await self.head_store.read_head()

    async def _catch_up(self, head: Head) -> None:
        failures = self.base_failures
        self.uploads.prune_rounds(head.round - 1)
        try:
            await self.archive.read_catalog(head)
            for key in head.current.list_keys():
                if key.kind != "delta" and key not in self.blobs:
                    await self.archive.read_blob(key)
            failures.record_success()
            failures = self.catch_up_failures
            await self._old_log.prune_rounds(head.round - 1)
            await self.archive.catch_up(head)
            failures.record_success()
        except (UnavailableError, OSError) as error:
            # The peers prune an old head's blobs, which is no failure.
            if self.view.head is head and failures.record_failure(str(error)):
                logger.warning("catch_up_failed", extra={"error": str(error)})

    async def check_upload(
        self, round_number: int, box_id: str, digest: str, base_version: int
    ) -> bool:
        """Return `True` if its round is open, or `False` if it is due a receipt, or raise."""
        head = self.view.get_head()
        if round_number > head.round:
            head, _ = await self.head_store.read_existing_head()
        if round_number > head.round:
            raise UploadRefusedError(
                "round_closed", f"round {round_number} is not open; the open round is {head.round}"
            )
        if round_number < head.round:
            status = await self.get_upload_status(round_number, box_id)
            if status.digest != digest:
                raise UploadRefusedError("round_closed", f"round {round_number} is closed")
            return False
        if head.refuses_uploads:
            raise UnavailableError("the restored fleet takes no updates until it is resumed")
        if base_version != head.current.version:
            raise UploadRefusedError(
                "wrong_base_version",
                f"the base version is {base_version}, expected {head.current.version}",
            )
        return True

    def find_valid_upload(self, round_number: int, box_id: str) -> UploadEntry | None:
        uploads = self.uploads.get_uploads(round_number).get(box_id, ())
        return next(
            filter(self.rounds.revocations.is_valid, (item.entry for item in uploads)), None
        )

    async def get_upload_status(self, round_number: int, box_id: str) -> UploadStatus:
        """Return the manifest's verdict, or for an undecided round what this replica holds."""
        head = self.view.get_head()
        if round_number >= head.round:
            entry = self.find_valid_upload(round_number, box_id)
            if entry is None:
                return UploadStatus("unknown")
            if not self.sync.is_on_majority(entry):  # its box then resumes at the end
                return UploadStatus("partial", entry.digest, entry.size)
            return UploadStatus("stored", entry.digest)
        # A close makes every unfinished upload ask at once, and one read must serve them all.
        async with self._round_statuses_lock:
            if self._round_statuses[0] != round_number:
                manifest = await self.history.read_manifest(head, round_number)
                if manifest is None:
                    restored_round = self._settings.restored_round
                    if await self.history.is_round_lost(head, round_number, restored_round):
                        return UploadStatus("absent", reason="a restore has undone the round")
                    return UploadStatus("unknown", reason="the round's manifest has been pruned")
                self._round_statuses = (round_number, index_statuses(manifest))
            return self._round_statuses[1].get(box_id, UploadStatus("absent"))

    async def _find_stored_round(self) -> int:
        keys = [key for key in self.blobs.list_keys() if key.kind == "manifest"]
        if (key := max(keys, key=lambda item: item.round, default=None)) is None:
            return 0
        with contextlib.suppress(CorruptDataError):
            manifest = msgspec.json.decode(await self.blobs.read_blob(key), type=Manifest)
            if manifest.status == "skipped" or manifest.reason is None:
                return key.round
        return key.round - 1  # a command writes the manifest of the round after the open one

    async def _read_head(self) -> Head | None:
        """Read the head, and refuse to go on if this disk proves that the store lost commits."""
        head, _ = await self.head_store.read_head()
        open_round = head.round if head else self._settings.restored_round
        if self._stored_round > open_round:
            raise UnavailableError(
                f"the metadata store lost committed writes: its open round is {open_round}, "
                f"expected at least {self._stored_round}; restore from a backup"
            )
        return head


def index_statuses(manifest: Manifest) -> dict[str, UploadStatus]:
    statuses = {item.box_id: UploadStatus("counted", item.digest) for item in manifest.updates}
    for item in manifest.rejected:
        statuses[item.box_id] = UploadStatus("rejected", item.digest, reason=item.reason)
    return statuses
