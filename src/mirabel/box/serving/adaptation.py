"""Serves the heads that the trainer has adapted to this box."""

from mirabel.box.shared_state import SharedState
from mirabel.learning.model.model import PreparedModel


class AdaptedModelReader:
    """Follows the trainer's heads for one version and variant."""

    def __init__(
        self, shared_state: SharedState, version: int, variant: int, prepared: PreparedModel
    ) -> None:
        self._shared_state = shared_state
        self._model_key = (version, variant)
        self._prepared = prepared
        self._write_count = 0
        self._adapted: PreparedModel | None = None

    def read_model(self) -> PreparedModel | None:
        """Return the model with its newest adapted heads, or `None` if it has none."""
        if (write_count := self._shared_state.heads_write_count[0]) != self._write_count:
            self._write_count = write_count
            heads = self._shared_state.read_heads()
            if heads is not None and (heads.version, heads.variant) == self._model_key:
                self._adapted = self._prepared.replace_heads(heads.get_tensors())
        return self._adapted
