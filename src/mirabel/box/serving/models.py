"""Load the model versions that the agent announces, off the event loop."""

import functools
import logging
import mmap
from concurrent.futures import Future
from pathlib import Path

from mirabel.box.serving.adaptation import AdaptedModelReader
from mirabel.box.serving.background import BackgroundWorker
from mirabel.box.serving.batches import LoadedModel
from mirabel.box.serving.sealed_files import map_sealed_copy
from mirabel.box.shared_state import Announcement, SharedState
from mirabel.box.storage.models import get_base_path
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.model import InvalidModelError, Model

logger = logging.getLogger(__name__)

# A load gets a tenth of a core that is full of batches, which their slack absorbs; a quarter made
# some late. But other processes can then keep it waiting while it holds the GIL, so it gets the
# second niceness on a device that batches leave mostly idle.
_BUSY_NICENESS, _IDLE_NICENESS = 10, 1
_BUSY_UTILIZATION = 0.25


class ModelLoader:
    """Never yields an older version after a newer one, whatever is announced."""

    def __init__(self, model: Model, shared_state: SharedState) -> None:
        self._busy_worker = BackgroundWorker(shared_state.announcement_descriptor, _BUSY_NICENESS)
        self._idle_worker = BackgroundWorker(shared_state.announcement_descriptor, _IDLE_NICENESS)
        self._model = model
        self._shared_state = shared_state
        self._copy_base = functools.lru_cache(1)(_copy_base)
        self._announcement: Announcement | None = None  # the last one that was loaded
        self._models: dict[tuple[Path, int, int], LoadedModel] = {}  # its one or two
        self._loading: tuple[Announcement, Future[LoadedModel]] | None = None

    def poll_model(self, utilization: float) -> LoadedModel | None:
        """Return a newly loaded model, if any. Call it whenever the announcement eventfd fires."""
        loaded = None
        if self._loading is not None:
            announcement, future = self._loading
            if not future.done():
                return None
            self._loading = None
            try:
                loaded = future.result()
                self._announcement = announcement
            except Exception as error:
                # The agent may have pruned the file, and the user's backbone may raise anything.
                logger.warning(
                    "model_load_failed",
                    extra={"version": announcement.version, "error": str(error)},
                )
                if self._shared_state.get_announcement() == announcement:
                    return None  # a repeated announcement retries
        latest = self._shared_state.get_announcement()
        version_min = self._announcement.version if self._announcement else 0
        if latest is not None and latest != self._announcement and latest.version >= version_min:
            load = functools.partial(self._read_models, latest)
            worker = self._busy_worker if utilization > _BUSY_UTILIZATION else self._idle_worker
            self._loading = (latest, worker.submit(load))
        return loaded

    def _read_models(self, announcement: Announcement) -> LoadedModel:
        version, path, variant, stable_path, stable_task_indices = announcement
        keys = [
            (path, version, variant),
            *([(stable_path, version, STABLE)] if stable_path else ()),
        ]
        self._models = {key: self._models.get(key) or self._read_model(*key) for key in keys}
        stable = self._models[keys[1]] if stable_path else None
        return self._models[keys[0]]._replace(
            stable=stable, stable_task_indices=stable_task_indices
        )

    def _read_model(self, path: Path, version: int, variant: int) -> LoadedModel:
        buffer, _ = map_sealed_copy(path)
        model = self._model.read_architecture(buffer)
        weights = model.deserialize(buffer, lambda digest: self._copy_base(path.parent, digest))
        prepared = model.prepare(weights)
        adaptation = AdaptedModelReader(self._shared_state, version, variant, prepared)
        return LoadedModel(version, variant, model, prepared, adaptation)


def _copy_base(directory: Path, digest: str) -> mmap.mmap:
    """The agent may have verified the file a day ago. It replaces one that is missing."""
    buffer, actual_digest = map_sealed_copy(path := get_base_path(directory, digest))
    if actual_digest != digest:
        path.unlink()
        raise InvalidModelError(f"{path} was corrupt")
    return buffer
