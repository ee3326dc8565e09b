"""Logs for operations that are retried for as long as a fault lasts."""

import logging

logger = logging.getLogger(__name__)


class FailureLog:
    """Logs a recurring operation when it starts to fail, fails differently, and recovers."""

    def __init__(self, operation: str) -> None:
        self._operation = operation
        self._error_type: type[Exception] | None = None

    def record_failure(self, error: Exception) -> None:
        if type(error) is not self._error_type:
            self._error_type = type(error)
            logger.error(f"{self._operation}_failed", extra={"error": str(error)})

    def record_success(self) -> None:
        if self._error_type is not None:
            self._error_type = None
            logger.info(f"{self._operation}_recovered")
