"""Finds the model that the box has downloaded but cannot serve, for its reports."""

from mirabel.box.shared_state import SharedState
from mirabel.wire.boxes import LoadFailure

LOAD_TIMEOUT_S = 120.0  # a server that crashes or hangs in a load records no error


class LoadMonitor:
    def __init__(self, shared_state: SharedState) -> None:
        self._shared_state = shared_state
        self._pending_since_s: float | None = None  # since the server lacks the announced model

    def find_failure(self, now_s: float) -> LoadFailure | None:
        state = self._shared_state
        announced, served = state.get_announcement(), state.get_last_swap()
        if announced is None or (announced.version, announced.variant) == served[1:]:
            self._pending_since_s = None
            return None
        if self._pending_since_s is None:
            self._pending_since_s = now_s
        failure, failed_at_s = state.get_load_failure()
        if failure and failed_at_s > served.time_s:
            return failure
        if now_s - self._pending_since_s > LOAD_TIMEOUT_S:
            error = f"the server has not loaded it within {LOAD_TIMEOUT_S:.0f} s"
            return LoadFailure(announced.version, announced.variant, error)
        return None
