"""Tells a lasting failure from one that a retry or an election ends."""

import asyncio

FAILURE_DURATION_MIN_S = 3.0


class FailureTracker:
    """The state of one operation that is retried until it succeeds."""

    def __init__(self) -> None:
        self._message: str | None = None
        self._started_s = 0.0

    def record_failure(self, message: str) -> bool:
        """Return whether `message` differs from that of the previous attempt."""
        if self._message is None:
            self._started_s = asyncio.get_running_loop().time()
        is_new, self._message = message != self._message, message
        return is_new

    def record_success(self) -> None:
        self._message = None

    def get_lasting_failure(self) -> str | None:
        duration_s = asyncio.get_running_loop().time() - self._started_s
        return self._message if duration_s >= FAILURE_DURATION_MIN_S else None
