"""The box's latest update. It is durable before it is sent, so every retry has the same bytes."""

import logging
from pathlib import Path
from typing import Literal

import msgspec

from mirabel.common.files import compute_digest, write_atomically
from mirabel.wire.client import Upload

logger = logging.getLogger(__name__)


class _Record(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    round: int
    box_id: str
    base_version: int
    digest: str
    payload: memoryview


_decode_record = msgspec.msgpack.Decoder(_Record).decode


class Outbox:
    def __init__(self, data_dir: Path) -> None:
        self._path = data_dir / "update"

    def write_upload(self, upload: Upload) -> None:
        record = _Record(
            1,
            upload.round,
            upload.box_id,
            upload.base_version,
            upload.digest,
            memoryview(upload.payload),
        )
        write_atomically(self._path, msgspec.msgpack.encode(record), mode=0o600)

    def read_upload(self) -> Upload | None:
        """Return the stored update, or `None` if there is none or it is corrupt."""
        try:
            record = _decode_record(self._path.read_bytes())
            if compute_digest(record.payload) != record.digest:
                raise ValueError("the payload does not match its digest")
        except FileNotFoundError:
            return None
        except (OSError, ValueError) as error:
            logger.error("update_file_corrupt", extra={"path": self._path, "error": str(error)})
            return None
        return Upload(
            record.round, record.box_id, record.base_version, record.digest, record.payload
        )
