"""How the server and the trainer load a model file: from a copy whose digest they have checked."""

import functools
from pathlib import Path

from mirabel.box.sealed_files import map_sealed_copy
from mirabel.box.serving.priority import lock_buffer
from mirabel.box.storage.models import get_base_path, get_expected_digest
from mirabel.learning.model.model import Model, Weights


class VerifiedModelReader:
    def __init__(self, model: Model, failure_count: "memoryview[int]", is_server: bool) -> None:
        """`failure_count` is in `SharedState`. When it grows, the agent repairs its files."""
        self._model = model
        self._failure_count = failure_count
        self._is_server = is_server
        # A server maps a base only once, so it can share that copy with processes of low priority.
        self._copy_base = functools.lru_cache(1)(functools.partial(self._copy_file, is_shared=True))

    def read_model(self, path: Path) -> tuple[Model, Weights]:
        """Raise `OSError` if `path` or its base file is missing, unreadable or corrupt."""
        buffer = self._copy_file(path, is_shared=self._is_server)
        model = self._model.read_architecture(buffer)
        return model, model.deserialize(
            buffer, lambda digest: self._copy_base(get_base_path(path.parent, digest))
        )

    def _copy_file(self, path: Path, is_shared: bool) -> memoryview:
        try:
            buffer, digest = map_sealed_copy(path, is_shared)
            if get_expected_digest(path) not in (None, digest):
                raise OSError(f"{path} is corrupt: its digest is {digest}")
        except OSError:
            self._failure_count[0] += 1
            raise
        if self._is_server:
            lock_buffer(buffer)
        return buffer
