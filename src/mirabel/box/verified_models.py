"""How the server and the trainer load a model file: from a copy whose digest they have checked."""

import functools
import weakref
from pathlib import Path

from mirabel.box.sealed_files import map_sealed_copy
from mirabel.box.serving.priority import lock_buffer
from mirabel.box.storage.models import get_base_path, get_expected_digest
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.model import Model, Weights


class _MappedWeights(dict[str, Array]):
    """Unlike a `dict`, it can have a weak reference."""

    model: Model


class VerifiedModelReader:
    def __init__(self, model: Model, failure_count: "memoryview[int]", is_server: bool) -> None:
        """`failure_count` is in `SharedState`. When it grows, the agent repairs its files."""
        self._model = model
        self._failure_count = failure_count
        self._is_server = is_server
        # A server maps a base only once, so it can share that copy with processes of low priority.
        self._copy_base = functools.lru_cache(1)(functools.partial(self._copy_file, is_shared=True))
        self._weights = weakref.WeakValueDictionary[str, _MappedWeights]()  # by digest

    def read_model(self, path: Path) -> tuple[Model, Weights]:
        """Raise `OSError` if `path` or its base file is missing, unreadable or corrupt.

        A trainer gets the weights of the same digest again, with no read, while it holds them.
        """
        digest = get_expected_digest(path)
        if (weights := self._weights.get(digest or "")) is None:
            buffer = self._copy_file(path, is_shared=self._is_server)
            model = self._model.read_architecture(buffer)
            weights = _MappedWeights(
                model.deserialize(buffer, lambda x: self._copy_base(get_base_path(path.parent, x)))
            )
            weights.model = model
            if digest and not self._is_server:
                self._weights[digest] = weights
        return weights.model, weights

    def _copy_file(self, path: Path, is_shared: bool) -> memoryview:
        try:
            expected_digest = get_expected_digest(path)
            buffer, digest = map_sealed_copy(path, is_shared, expected_digest)
            if expected_digest not in (None, digest):
                raise OSError(f"{path} is corrupt: its digest is {digest}")
        except OSError:
            self._failure_count[0] += 1
            raise
        if self._is_server:
            lock_buffer(buffer)
        return buffer
