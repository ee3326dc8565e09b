"""Obtains the bytes of a committed model with as little traffic as possible."""

import logging

from mirabel.box.agent.context import AgentContext
from mirabel.box.storage.models import ModelStore, StoredModel
from mirabel.common.files import Bytes, compute_digest
from mirabel.learning.deltas import apply_delta
from mirabel.learning.model import InvalidModelError
from mirabel.wire.boxes import ModelPointer
from mirabel.wire.client import RefusedError, UnavailableError

logger = logging.getLogger(__name__)

# A delta is about an eighth of the model, so a longer chain would save little.
DELTA_COUNT_MAX = 6


class ModelDownloader:
    """Keeps partial downloads until `discard_downloads`, so a retry resumes."""

    def __init__(self, context: AgentContext, store: ModelStore) -> None:
        self._context = context
        self._store = store
        self._downloads: dict[str, bytearray] = {}
        self._complete_paths: set[str] = set()
        self._target_digest = ""

    async def fetch_model(self, target: ModelPointer, base: StoredModel | None) -> Bytes:
        """Return the verified content of `target`, rebuilt from `base` where deltas exist."""
        if target.digest != self._target_digest:
            self.discard_downloads()
            self._target_digest = target.digest
        path = f"/v1/models/{target.digest}"
        if base is not None and path not in self._downloads:
            try:
                if (rebuilt := await self._rebuild_model(target, base)) is not None:
                    return rebuilt
            except (RefusedError, InvalidModelError) as error:
                logger.warning("delta_unusable", extra={"error": str(error)})
        content = await self._download_file(path)
        if await self._context.disk.run(compute_digest, content) != target.digest:
            self.discard_downloads()
            self._context.client.fail_over_from(self._context.client.current_url)
            raise UnavailableError(f"the download of version {target.version} fails its digest")
        return content

    def discard_downloads(self) -> None:
        self._downloads.clear()
        self._complete_paths.clear()

    async def _rebuild_model(self, target: ModelPointer, base: StoredModel) -> bytes | None:
        chain = await self._find_delta_chain(target, base)
        if chain is None:
            return None
        deltas = [await self._download_file(f"/v1/deltas/{digest}") for digest in chain]
        return await self._context.disk.run(self._apply_deltas, base, deltas, target.digest)

    async def _find_delta_chain(self, target: ModelPointer, base: StoredModel) -> list[str] | None:
        """Return the digests of the models that lead from `base` to `target`, oldest first."""
        if target.digest == base.digest:
            return []
        if target.version - base.version > DELTA_COUNT_MAX:
            return None
        chain = [target]
        while (base_digest := chain[-1].delta_base_digest) != base.digest:
            version = target.version - len(chain)
            if base_digest is None or version <= base.version:
                return None
            chain.append(await self._context.client.read_version(version))
        return [pointer.digest for pointer in reversed(chain)]

    def _apply_deltas(self, base: StoredModel, deltas: list[bytearray], digest: str) -> bytes:
        content = self._store.read_model(base)
        if content is None:
            raise InvalidModelError(f"the base {base.path} is corrupt")
        for delta in deltas:
            content = apply_delta(self._context.model, content, delta)
        if compute_digest(content) != digest:
            raise InvalidModelError(f"the deltas from version {base.version} fail digest {digest}")
        return content

    async def _download_file(self, path: str) -> bytearray:
        context = self._context
        content = self._downloads.setdefault(path, bytearray())
        if path not in self._complete_paths:
            await context.client.download_file(path, content, context.model.file_bytes)
            self._complete_paths.add(path)
        return content
