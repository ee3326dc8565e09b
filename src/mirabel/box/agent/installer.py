"""Keeps the server on the newest committed version, and never on an older one than before (P3).

A box cannot tell a current disk from an old copy. After a boot, nothing is announced until the box
holds a version that is at least as new as every version that it has ever served. The proof is a
linearizable read, since only committed versions are served, or else the version floor. The order is
always: verify, fsync the model, fsync the floor, announce.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from mirabel.box.agent.byte_budget import Priority
from mirabel.box.agent.concurrency import Signal
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.downloader import ModelDownloader
from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.agent.model_planner import Fetch, ModelPlanner
from mirabel.box.shared_state import Announcement
from mirabel.box.storage.models import ModelFile, ModelStore, VersionFloor, read_base_digest
from mirabel.common.backoff import generate_backoffs
from mirabel.common.files import Bytes
from mirabel.learning.model.model import InvalidModelError
from mirabel.learning.variants.selection import VariantSelector
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.wire.client import RefusedError, UnavailableError

logger = logging.getLogger(__name__)


class ModelInstaller:
    def __init__(self, context: AgentContext, on_fetched: Callable[[], None]) -> None:
        config = context.config
        self._context = context
        self._on_fetched = on_fetched
        self._store = ModelStore(config.data_dir)
        self._floor = config.version_floor_file and VersionFloor(
            config.version_floor_file, config.fleet.fleet_id
        )
        self._signal = Signal()
        self._choice: object = (None, (None, ()))  # at the last `review_choice`
        self._selected, files = self._store.read_selection(), self._store.list_models()
        newest_version = max((file.version for file in files), default=0)
        self.planner = ModelPlanner(
            files,
            self._find_intact_file(files, newest_version),
            VariantSelector(context.model.task_count),
        )
        self._downloader = ModelDownloader(context, self._store, self.planner)
        # The announcement outlives an agent, so a restarted agent needs no new proof.
        proof = self._get_announced_version() or (self._floor and self._floor.read_version())
        self.planner.minimum_version = max(proof or 0, newest_version)
        self._is_minimum_proven = bool(proof)  # the box has served no higher version

    def review_plan(self) -> None:
        """Call this after a directive. A waiting retry then starts at once."""
        if not self._is_minimum_proven or self.planner.plan_fetch():
            self._signal.notify()

    def review_choice(self) -> None:
        """Call this after the selector has acted. A failed fetch keeps its backoff."""
        planner = self.planner
        choice = (planner.plan_fetch(), planner.get_stable_cameras())
        if choice != self._choice:
            self._choice = choice
            self._signal.notify()

    async def run(self) -> None:
        failures = FailureLog("model_install")
        round_period_s = self._context.config.fleet.round_period_s
        retry_max_s = get_report_interval_s(round_period_s)
        while True:
            for backoff_s in generate_backoffs(0.1, retry_max_s):
                try:
                    await self._install_models()
                    await self._repair_base()
                    break
                except (UnavailableError, RefusedError, InvalidModelError, OSError) as error:
                    failures.record_failure(error)
                    await self._signal.wait(backoff_s)
                    await self._wait_for_budget(retry_max_s)
            failures.record_success()
            await self._signal.wait(round_period_s)  # the timeout is for `_repair_base`

    def _find_intact_file(self, files: list[ModelFile], version: int | None) -> ModelFile | None:
        """Prefer the variant that was served last, and then the stable model."""
        files = [file for file in files if file.version == version]
        files.sort(key=lambda file: (file != self._selected, file.variant))
        return next((file for file in files if self._store.read_model(file) is not None), None)

    async def _install_models(self) -> None:
        context = self._context
        await self._announce_installed_model()
        if not self._get_announced_version():
            await self._read_current_version()
            await self._announce_installed_model()
        while fetch := self.planner.plan_fetch():
            is_affordable = context.budget.allows_transfer(
                Priority.UPLOAD, context.budget.model_bytes
            )
            if fetch.is_candidate and not is_affordable:
                return
            await self._store_file(fetch)
            await self._announce_installed_model()
            self._on_fetched()

    async def _repair_base(self) -> None:
        """Replace a missing or corrupt base of the installed model. No new version may come."""
        file, disk = self.planner.installed, self._context.disk
        digest = await disk.run(self._store.find_base_digest, file) if file else None
        if digest and not await disk.run(self._store.has_base, digest):
            base = await self._downloader.fetch_base(digest)
            await disk.run(self._store.write_base, digest, base)
            self._downloader.discard_downloads()
            self._context.shared_state.wake_server()  # it retries a load that failed

    async def _store_file(self, fetch: Fetch) -> None:
        file, disk = fetch.file, self._context.disk
        if file not in self.planner.files or not await disk.run(self._store.read_model, file):
            content = await self._downloader.fetch_model(file)
            digest, base = read_base_digest(content), None
            if digest and not await disk.run(self._store.has_base, digest):
                base = await self._downloader.fetch_base(digest)
            obsolete = self.planner.remove_obsolete_files()
            await disk.run(self._write_files, file, content, base, obsolete)
        self._downloader.discard_downloads()
        self.planner.finish_fetch(fetch)
        if not fetch.is_candidate:
            await disk.run(self._store.write_selection, file)

    def _write_files(
        self, file: ModelFile, content: Bytes, base: Bytes | None, obsolete: list[ModelFile]
    ) -> None:
        self._store.delete_models(obsolete)
        self._store.delete_unused_bases(digest := read_base_digest(content))
        if digest and base is not None:
            self._store.write_base(digest, base)
        # The server must be able to load it.
        self._context.model.read_architecture(content).deserialize(content, self._store.map_base)
        self._store.write_model(file, content)

    async def _read_current_version(self) -> None:
        pointer, planner = await self._context.client.read_current_model(), self.planner
        if pointer.version < planner.minimum_version:
            logger.error(
                "coordinator_version_behind",
                extra={"coordinator_version": pointer.version, "version": planner.minimum_version},
            )
        planner.minimum_version = max(planner.minimum_version, pointer.version)
        planner.offer_pointer(pointer)
        self._is_minimum_proven = True

    async def _announce_installed_model(self) -> None:
        file = self.planner.installed
        if not (file and self._is_minimum_proven and file.version >= self.planner.minimum_version):
            return
        with contextlib.suppress(OSError):
            self._context.budget.model_bytes = self._store.get_path(file).stat().st_size
        if self._floor and file.version > self._get_announced_version():
            try:
                await self._context.disk.run(self._floor.write_version, file.version)
            except OSError:
                # While the floor cannot be raised, a box that has just booted serves its version.
                if not self._get_announced_version():
                    files, version = self._store.list_models(), self._floor.read_version()
                    if earlier := self._find_intact_file(files, version):
                        self._announce_file(earlier)
                raise
        self._announce_file(file)

    def _announce_file(self, file: ModelFile) -> None:
        announcement = Announcement(file.version, self._store.get_path(file), file.variant)
        stable, tasks = self.planner.get_stable_cameras()
        if stable is not None and stable.version == file.version:
            path = self._store.get_path(stable)
            announcement = announcement._replace(stable_path=path, stable_task_indices=tasks)
        if self._context.shared_state.get_announcement() != announcement:
            self._context.shared_state.announce_model(*announcement)
            logger.info("model_announced", extra=file._asdict())

    def _get_announced_version(self) -> int:
        announcement = self._context.shared_state.get_announcement()
        return announcement.version if announcement else 0

    async def _wait_for_budget(self, interval_s: float) -> None:
        """Keep retries within the budget, unless the box has no model and so is of no use.

        A first attempt needs no check: the report that named the version has reserved its bytes.
        """
        budget = self._context.budget
        while self._get_announced_version() and not budget.allows_transfer(Priority.DOWNLOAD, 0):
            await asyncio.sleep(interval_s)
