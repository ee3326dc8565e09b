"""Load the model versions that the agent announces, off the event loop."""

import functools
import logging
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from mirabel.box.sealed_files import map_sealed_tensors
from mirabel.box.serving.adaptation import AdaptedModelReader
from mirabel.box.serving.background import BackgroundWorker
from mirabel.box.serving.batches import LoadedModel
from mirabel.box.serving.priority import is_real_time, leave_real_time, lock_buffer
from mirabel.box.shared_state import Announcement, SharedState
from mirabel.box.storage.models import get_expected_digest
from mirabel.box.verified_models import VerifiedModelReader
from mirabel.common.backoff import generate_backoffs
from mirabel.common.cores import count_available_cores
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.backbone import (
    Backbone,
    CertifiableBackbone,
    PreparableBackbone,
    Weights,
)
from mirabel.learning.model.factories import create_probe_inputs
from mirabel.learning.model.model import Model, PreparedModel, count_runtime_threads
from mirabel.learning.model.speed import measure_row_times
from mirabel.learning.reference import Perceptron

logger = logging.getLogger(__name__)

# A load gets a tenth of a core that is full of batches, which their slack absorbs; a quarter made
# some late. But other processes can then keep it waiting while it holds the GIL, so it gets the
# second niceness on a device that batches leave mostly idle.
_BUSY_NICENESS, _IDLE_NICENESS = 10, 1
_BUSY_UTILIZATION = 0.25
# A slower model can fill a core, and its long loads would be preempted while they hold the GIL.
_REAL_TIME_ROW_MAX_S = 0.001
_WORKER_COUNT_MAX = 16  # one event loop cannot feed more
# The supervisor's probes wake the loop, so a retry needs no timer.
_RETRY_DELAY_MIN_S, _RETRY_DELAY_MAX_S = 2.0, 60.0


def count_workers() -> int:
    return min(count_available_cores(), _WORKER_COUNT_MAX)


def _measure_row_time(prepared: PreparedModel) -> float:
    return measure_row_times([prepared], create_probe_inputs(prepared.model.spec, 1))[0]


def _store_panels(model: Model, weights: Weights) -> Weights:
    """Return `weights`, and a perceptron's matrices in the layout that serves fastest."""
    backbone = model.backbone
    if type(backbone) is not Perceptron or model.anchoring is not None:
        return weights
    if not (panels := backbone.view_panels(weights)):
        return weights
    panels = map_sealed_tensors(panels)
    for tensor in panels.values():
        lock_buffer(tensor.data)
    return {**weights, **panels}


def _list_files(announcement: Announcement) -> list[tuple[Path, int, int]]:
    """Return the path, version and variant of its one or two models."""
    version, path, variant, stable_path = announcement[:4]
    return [(path, version, variant), *([(stable_path, version, STABLE)] if stable_path else ())]


class ModelLoader:
    """Never yields an older version after a newer one, whatever is announced."""

    def __init__(self, model: Model, shared_state: SharedState, row_s_max: float = 0.0) -> None:
        """A model gets one worker for each core if one core runs a row within `row_s_max`."""
        self._row_s_max = row_s_max
        self._worker_counts: dict[tuple[str, str], int] = {}  # by runtime and precision
        self._busy_worker = BackgroundWorker(shared_state.announcement_descriptor, _BUSY_NICENESS)
        self._idle_worker = BackgroundWorker(shared_state.announcement_descriptor, _IDLE_NICENESS)
        self._pool_worker = BackgroundWorker(shared_state.announcement_descriptor)
        self._has_pool = False
        self._model = model
        self._shared_state = shared_state
        self._reader = VerifiedModelReader(
            model, shared_state.server_read_failure_count, is_server=True
        )
        self._backbone: Future[Backbone] | None = None
        self.has_backbone = False  # set by the first `poll_model` after it is built
        self.on_load_started: Callable[[BackgroundWorker, Future[Any]], None] = lambda *_: None
        self._attempt: tuple[Announcement, int] | None = None  # the latest, with the repair count
        self._backoffs = generate_backoffs(_RETRY_DELAY_MIN_S, _RETRY_DELAY_MAX_S)
        self._retry_time_s = 0.0
        self._announcement: Announcement | None = None  # the last one that was loaded
        self._models: dict[tuple[Path, int, int], LoadedModel] = {}  # its one or two
        self._loading: tuple[Announcement, Future[LoadedModel | str]] | None = None

    def build_backbone(self) -> None:
        """Start to call the model's factory. `poll_model` raises its exception."""
        self._backbone = self._idle_worker.submit(lambda: self._model.backbone)

    def poll_model(self, utilization: float) -> LoadedModel | None:
        """Return a newly loaded model, if any. Call it whenever the announcement eventfd fires."""
        if self._backbone is not None:
            if not self._backbone.done():
                return None
            backbone, self._backbone = self._backbone.result(), None
            self.has_backbone = True
            self._has_pool = (
                isinstance(backbone, PreparableBackbone) and count_runtime_threads() > 1
            )
        loaded = None
        if self._loading is not None:
            announcement, future = self._loading
            if not future.done():
                return None
            self._loading = None
            if isinstance(result := future.result(), str):
                details = {"version": announcement.version, "error": result}
                logger.warning("model_load_failed", extra=details)
                self._shared_state.record_load_failure(
                    announcement.version, announcement.variant, result
                )
                self._retry_time_s = time.monotonic() + next(self._backoffs)
            else:
                loaded, self._announcement = result, announcement
        latest = self._shared_state.get_announcement()
        version_min = self._announcement.version if self._announcement else 0
        if latest is not None and latest != self._announcement and latest.version >= version_min:
            if not self._has_models(latest):
                self._start_load(latest, utilization)
            elif loaded:  # it may need a calibration, which the next call follows
                self._shared_state.wake_server()
            else:
                loaded, self._announcement = self._read_models(latest), latest
        return loaded

    def select_worker(self, utilization: float) -> BackgroundWorker:
        # Every batch waits for the runtime's thread pool, which keeps the priority of the thread
        # that has loaded the model. A lower real-time level still precedes normal threads, while a
        # load at the same level keeps a server waiting for up to 100 ms.
        if self._has_pool and not is_real_time():
            return self._pool_worker
        return self._busy_worker if utilization > _BUSY_UTILIZATION else self._idle_worker

    def _start_load(self, announcement: Announcement, utilization: float) -> None:
        attempt = (announcement, self._shared_state.get_repair_count())
        if attempt != self._attempt:
            self._attempt = attempt
            self._backoffs = generate_backoffs(_RETRY_DELAY_MIN_S, _RETRY_DELAY_MAX_S)
        elif time.monotonic() < self._retry_time_s:
            return
        load = functools.partial(self._try_read_models, announcement)
        worker = self.select_worker(utilization)
        future = worker.submit(load)
        self._loading = (announcement, future)
        self.on_load_started(worker, future)

    def _try_read_models(self, announcement: Announcement) -> LoadedModel | str:
        """Return an error as text: its traceback would keep the copies in a reference cycle."""
        try:
            return self._read_models(announcement)
        except Exception as error:  # the user's backbone may raise anything
            return str(error)

    def _read_models(self, announcement: Announcement) -> LoadedModel:
        keys, stable_path = _list_files(announcement), announcement.stable_path
        self._models = {key: self._models.get(key) or self._read_model(*key) for key in keys}
        loaded, stable = self._models[keys[0]], self._models[keys[-1]]
        # Requests have the layout of `loaded.model`, whichever weights answer them.
        if stable_path is None or stable.model is not loaded.model:
            return loaded
        return loaded._replace(stable=stable, stable_cameras=announcement.stable_cameras)

    def _has_models(self, announcement: Announcement) -> bool:
        """If so, `_read_models` neither blocks nor fails."""
        return bool(self._models) and all(
            self._find_loaded_model(path) for path, _, _ in _list_files(announcement)
        )

    def _find_loaded_model(self, path: Path) -> LoadedModel | None:
        """Return a model with the content of `path`, of whichever version."""
        digest = get_expected_digest(path)
        items = self._models.items() if digest else ()
        return next((x for key, x in items if get_expected_digest(key[0]) == digest), None)

    def _read_model(self, path: Path, version: int, variant: int) -> LoadedModel:
        if loaded := self._find_loaded_model(path):
            # The engine tells versions apart by the identity of `prepared`.
            model, prepared = loaded.model, loaded.prepared.replace_heads({})
            worker_count = loaded.worker_count
        else:
            model, prepared, worker_count = self._load_file(path)
        adaptation = AdaptedModelReader(self._shared_state, version, variant, prepared)
        return LoadedModel(version, variant, model, prepared, adaptation, worker_count=worker_count)

    def _load_file(self, path: Path) -> tuple[Model, PreparedModel, int]:
        model, weights = self._reader.read_model(path)
        weights = _store_panels(model, weights)
        is_checked = is_real_time() and self._announcement is None
        if is_checked and _measure_row_time(model.prepare(weights, 1)) > _REAL_TIME_ROW_MAX_S:
            leave_real_time()
        return model, *self._prepare_model(model, weights)

    def _prepare_model(self, model: Model, weights: Weights) -> tuple[PreparedModel, int]:
        """Return it with its number of workers. A single worker's batch uses every core."""
        # A user's code may not be safe to run in several threads, and holds the GIL.
        may_use_workers = self._row_s_max and isinstance(model.backbone, CertifiableBackbone)
        if not may_use_workers or (core_count := count_workers()) == 1:
            return model.prepare(weights), 1
        prepared = model.prepare(weights, 1)
        if (key := (prepared.runtime, prepared.precision)) not in self._worker_counts:
            is_parallel = prepared.runtime == "onnxruntime"
            is_parallel = is_parallel and _measure_row_time(prepared) <= self._row_s_max
            self._worker_counts[key] = core_count if is_parallel else 1
        if self._worker_counts[key] == 1:
            return model.prepare(weights), 1
        return prepared, core_count
