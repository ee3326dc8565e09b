"""Keeps the server on the newest committed version, and never on an older one than before (P3).

A box cannot tell a current disk from an old copy. After a boot, nothing is announced until the box
holds a version that is at least as new as every version that it has ever served. The proof is a
linearizable read, since only committed versions are served, or else the version floor. The order is
always: verify, fsync the model, fsync the floor, announce.
"""

import asyncio
import logging
from collections.abc import Callable

from mirabel.box.agent.byte_budget import Priority
from mirabel.box.agent.concurrency import Signal
from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.downloader import ModelDownloader
from mirabel.box.agent.failure_log import FailureLog
from mirabel.box.storage.models import ModelStore, StoredModel, VersionFloor
from mirabel.learning.model import InvalidModelError
from mirabel.scheduling.report_timing import get_report_interval_s
from mirabel.wire.boxes import ModelPointer
from mirabel.wire.client import RefusedError, UnavailableError, generate_backoffs

logger = logging.getLogger(__name__)


class ModelInstaller:
    def __init__(self, context: AgentContext, on_installed: Callable[[], None]) -> None:
        config = context.config
        self._context = context
        self._on_installed = on_installed
        self._store = ModelStore(config.data_dir)
        self._downloader = ModelDownloader(context, self._store)
        self._floor = config.version_floor_file and VersionFloor(
            config.version_floor_file, config.fleet.fleet_id
        )
        self._signal = Signal()
        self._target: ModelPointer | None = None
        self.held: StoredModel | None = None  # verified and durable
        self._minimum_version = 0  # the box may have served this version
        self._is_minimum_proven = False  # and it has served no higher one
        self._read_disk()

    def offer_model(self, pointer: ModelPointer) -> None:
        """Note a committed version. It may be stale."""
        if self._target is None or pointer.version > self._target.version:
            self._target = pointer
        # A coordinator is reachable, so an attempt that is waiting to be retried can succeed.
        if not self._is_minimum_proven or self._get_missing_model():
            self._signal.notify()

    async def run(self) -> None:
        failures = FailureLog("model_install")
        retry_max_s = get_report_interval_s(self._context.config.fleet.round_period_s)
        while True:
            for backoff_s in generate_backoffs(0.1, retry_max_s):
                try:
                    await self._install_newest_model()
                    break
                except (UnavailableError, RefusedError, InvalidModelError, OSError) as error:
                    failures.record_failure(error)
                    await self._signal.wait(backoff_s)
                    await self._wait_for_budget(retry_max_s)
            failures.record_success()
            await self._signal.wait()

    def _read_disk(self) -> None:
        models = self._store.list_models()
        if models and self._store.read_model(models[-1]) is not None:
            self.held = models[-1]
        # The announcement outlives an agent, so a restarted agent needs no new proof.
        proof = self._get_announced_version() or (self._floor and self._floor.read_version())
        self._minimum_version = max(proof or 0, models[-1].version if models else 0)
        self._is_minimum_proven = bool(proof)

    async def _install_newest_model(self) -> None:
        await self._announce_held_model()
        if not self._get_announced_version():
            await self._read_current_version()
            await self._announce_held_model()
        while target := self._get_missing_model():
            content = await self._downloader.fetch_model(target, self.held)
            self._context.model.deserialize(content)  # the server must be able to load it
            self.held = await self._context.disk.run(
                self._store.write_model, target.version, target.digest, content
            )
            del content
            self._downloader.discard_downloads()
            await self._announce_held_model()
            self._on_installed()

    async def _read_current_version(self) -> None:
        pointer = await self._context.client.read_current_model()
        if pointer.version < self._minimum_version:
            logger.error(
                "coordinator_version_behind",
                extra={"coordinator_version": pointer.version, "version": self._minimum_version},
            )
        self._minimum_version = max(self._minimum_version, pointer.version)
        self._is_minimum_proven = True
        if self._target is None or pointer.version > self._target.version:
            self._target = pointer

    def _get_missing_model(self) -> ModelPointer | None:
        target = self._target
        if target is None or target.version < self._minimum_version:
            return None
        return target if self.held is None or target.version > self.held.version else None

    async def _announce_held_model(self) -> None:
        held = self.held
        if held is None or not self._is_minimum_proven or held.version < self._minimum_version:
            return
        if held.version > self._get_announced_version():
            if self._floor:
                try:
                    await self._context.disk.run(self._floor.write_version, held.version)
                except OSError:
                    self._announce_floor_model(self._floor)
                    raise
            self._minimum_version = held.version
            self._context.shared_state.announce_model(held.version, held.path)
            logger.info("model_announced", extra={"version": held.version, "digest": held.digest})

    def _announce_floor_model(self, floor: VersionFloor) -> None:
        """Serve the floor's own version after a boot, while the floor cannot be raised."""
        if not self._get_announced_version():
            version = floor.read_version()
            for model in self._store.list_models():
                if model.version == version and self._store.read_model(model) is not None:
                    self._context.shared_state.announce_model(model.version, model.path)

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
