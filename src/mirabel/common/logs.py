"""Structured logs: one JSON object per line on standard error.

Call `logger.info("event_name", extra={"key": value})`. Values are JSON-encoded, so text from a
client cannot forge a log line.
"""

import logging
from datetime import UTC, datetime

import msgspec

from mirabel.common.background_output import unblock_standard_error
from mirabel.common.text import escape_control_characters

_STANDARD_ATTRIBUTES = frozenset(logging.makeLogRecord({}).__dict__) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    def __init__(self, node_id: str) -> None:
        super().__init__()
        self._node_id = node_id

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "node": self._node_id,
            "logger": record.name,
            "event": record.getMessage(),
        } | _get_extra_fields(record)
        if record.exc_info:
            entry["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry, enc_hook=str).decode()


class CommandFormatter(logging.Formatter):
    def formatMessage(self, record: logging.LogRecord) -> str:  # noqa: N802
        fields = (f"{key}={value}" for key, value in _get_extra_fields(record).items())
        return escape_control_characters(" ".join((record.message, *fields)))


def configure_command_logging() -> None:
    """Print warnings with their fields, which Python's default handler omits."""
    handler = logging.StreamHandler()
    handler.setFormatter(CommandFormatter())
    logging.basicConfig(handlers=[handler])


def configure_logging(node_id: str, level: str = "info") -> None:
    """For a node, none of whose processes may then block on its log."""
    unblock_standard_error()
    # As "Optimization" in Python's logging HOWTO describes. No line has these fields.
    logging.logThreads = logging.logProcesses = logging.logMultiprocessing = False
    logging._srcfile = None
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_id))
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)


def _get_extra_fields(record: logging.LogRecord) -> dict[str, object]:
    return {key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES}
