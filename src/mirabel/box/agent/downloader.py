"""Obtains the bytes of a committed model with as little traffic as possible."""

import asyncio
import logging

from mirabel.box.agent.context import AgentContext
from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.storage.models import ModelFile, ModelSource, ModelStore
from mirabel.common.files import Bytes, compute_digest
from mirabel.learning.exchange.deltas import apply_delta
from mirabel.learning.exchange.variants import ModelPointer
from mirabel.learning.model.model import MODEL_GROWTH_BYTES_MAX, InvalidModelError
from mirabel.wire.client import RefusedError, UnavailableError

logger = logging.getLogger(__name__)


class ModelWithdrawnError(Exception):
    """A command has withdrawn the model that was being fetched."""


class ModelDownloader:
    """Keeps partial downloads until `discard_downloads`, so a retry resumes."""

    def __init__(self, context: AgentContext, store: ModelStore, planner: ModelPlanner) -> None:
        self._context = context
        self._store = store
        self._planner = planner
        self._downloads: dict[str, bytearray] = {}
        self._complete_paths: set[str] = set()
        self._pointers: dict[int, ModelPointer] = {}  # by version
        self._target: ModelFile | None = None
        self._timeout: asyncio.Timeout | None = None  # of the transfer in progress
        self._base_path = ""

    def select_target(self, target: ModelFile) -> None:
        """Discard the downloads for another target, except that of a base file."""
        if self._target is None or target.digest != self._target.digest:
            self._discard_version_downloads()
        self._target = target

    def end_withdrawn_transfer(self) -> None:
        """Call this after each new pointer. The fetch then raises `ModelWithdrawnError`."""
        if self._timeout and not self._timeout.expired() and self._is_target_withdrawn():
            self._timeout.reschedule(0)

    def _check_target(self) -> None:
        if self._is_target_withdrawn():
            raise ModelWithdrawnError

    def _is_target_withdrawn(self) -> bool:
        return self._target is not None and self._planner.is_withdrawn(self._target)

    def has_progress(self) -> bool:
        """Return whether another target would discard the bulk of what has been downloaded."""
        is_fetching_base = self._base_path and self._base_path not in self._complete_paths
        return not is_fetching_base and any(self._downloads.values())

    def count_received_bytes(self, digest: str) -> int:
        return len(self._downloads.get(f"/v1/models/{digest}", b""))

    async def fetch_model(self, target: ModelFile) -> Bytes:
        """Return the verified content of `target`, rebuilt from a stored file if possible."""
        if source := await self.fetch_source(target):
            try:
                return await self._context.disk.run(self._apply_deltas, source, target.digest)
            except InvalidModelError as error:
                logger.warning("delta_unusable", extra={"error": str(error)})
        return await self._download_verified(target.digest)

    async def fetch_source(self, target: ModelFile) -> ModelSource | None:
        """Return what rebuilds `target`, unverified, or `None` if it must be downloaded whole."""
        path, newest, pointers = (
            f"/v1/models/{target.digest}",
            self._planner.pointer,
            self._pointers,
        )
        if path in self._downloads:
            return None
        if newest is not None:
            pointers[newest.version] = newest
        try:
            while isinstance(chain := self._planner.find_delta_chain(target, pointers), int):
                pointers[chain] = await self._context.client.read_version(chain)
            if chain is None:
                return None
            deltas = [await self._download_file(f"/v1/deltas/{x}") for x in chain.digests]
        except RefusedError as error:
            logger.warning("delta_unusable", extra={"error": str(error)})
            self._downloads[path] = bytearray()
            return None
        return ModelSource(chain.base, deltas)

    async def fetch_base(self, digest: str) -> Bytes:
        """On a slow link this outlasts many versions, so a new target does not discard it."""
        self._base_path = f"/v1/models/{digest}"
        return await self._download_verified(digest)

    def discard_downloads(self) -> None:
        self._base_path = ""
        self._discard_version_downloads()

    def _discard_version_downloads(self) -> None:
        self._downloads = {
            path: content for path, content in self._downloads.items() if path == self._base_path
        }
        self._complete_paths &= {self._base_path}
        self._pointers = {}

    async def _download_verified(self, digest: str) -> Bytes:
        content = await self._download_file(f"/v1/models/{digest}")
        if await self._context.disk.run(compute_digest, content) != digest:
            self.discard_downloads()
            self._context.client.fail_over_from(self._context.client.current_url)
            raise UnavailableError(f"the download of model file {digest} fails its digest")
        return content

    def _apply_deltas(self, source: ModelSource, digest: str) -> bytes:
        base, deltas = source
        content = self._store.read_model(base)
        if content is None:
            raise InvalidModelError(f"the base {self._store.get_path(base)} is corrupt")
        model = self._context.model.read_architecture(content)
        for delta in deltas:
            content = apply_delta(model, content, delta)
        if compute_digest(content) != digest:
            raise InvalidModelError(f"the deltas from version {base.version} fail digest {digest}")
        return content

    async def _download_file(self, path: str) -> bytearray:
        context = self._context
        content = self._downloads.setdefault(path, bytearray())
        if path not in self._complete_paths:
            bytes_max = context.model.file_bytes + MODEL_GROWTH_BYTES_MAX
            self._check_target()
            try:
                async with asyncio.timeout(None) as self._timeout:
                    await context.client.download_file(path, content, bytes_max)
            except TimeoutError:
                self._check_target()
                raise
            finally:
                self._timeout = None
            self._complete_paths.add(path)
        return content
