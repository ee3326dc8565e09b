"""Logs for operations that are retried for as long as a fault lasts."""

import logging
import re
from collections import deque

logger = logging.getLogger(__name__)

_CAUSE_COUNT_MAX = 16
# Ports, addresses, versions and digests differ between failures that have the same cause.
_VARIABLE_PATTERN = re.compile("[0-9a-f]{16,}|[0-9]+")


class FailureLog:
    """Logs a recurring operation when it starts to fail, fails for a new cause, and recovers."""

    def __init__(self, operation: str) -> None:
        self._operation = operation
        self._causes: deque[str] = deque(maxlen=_CAUSE_COUNT_MAX)

    def record_failure(self, error: Exception) -> None:
        cause = _VARIABLE_PATTERN.sub("", f"{type(error).__name__}: {error}")
        if cause not in self._causes:
            self._causes.append(cause)
            logger.error(f"{self._operation}_failed", extra={"error": str(error)})

    def record_success(self) -> None:
        if self._causes:
            self._causes.clear()
            logger.info(f"{self._operation}_recovered")
