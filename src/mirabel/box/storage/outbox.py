"""The box's latest update. It is durable before it is sent, so every retry has the same bytes."""

import contextlib
import logging
import struct
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from mirabel.box.storage.label_log import LogPosition, pack_position
from mirabel.box.storage.old_updates import find_counted_labels
from mirabel.common.files import (
    compute_digest,
    open_replacement,
    remove_obsolete_file,
    write_atomically,
)
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.wire.client import Upload

logger = logging.getLogger(__name__)

# MessagePack encodings of the last field of a `_Record`.
_EMPTY_PAYLOAD = msgspec.msgpack.encode(b"")
_BIN_32, _PAYLOAD_PREFIX = 0xC6, struct.Struct(">BI")


class LabelRange(NamedTuple):
    """An update counts the labels after `start`, up to `end`. Earlier ones are used up.

    Each end has its `UsedLabels.exceptions`.
    """

    start: LogPosition
    end: LogPosition
    exceptions: tuple[bytes, bytes] = (b"", b"")
    dropped_count: int = 0  # as in the end's `UsedLabels`; see `take_dropped_count`


class _Record(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1]
    round: int
    box_id: str
    base_version: int
    digest: str
    header_checksum: str | None = None  # absent before 0.4.0
    label_log_end: LogPosition | None = None  # absent before 0.4.0
    label_log_start: LogPosition | None = None  # absent before 0.5.0
    label_exceptions: tuple[bytes, bytes] = (b"", b"")  # absent before 0.5.0
    payload: memoryview


def _compute_header_checksum(upload: Upload | _Record) -> str:
    fields = (upload.round, upload.box_id, upload.base_version, upload.digest)
    return compute_digest(msgspec.json.encode(fields))


_decode_record = msgspec.msgpack.Decoder(_Record).decode


class Outbox:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._path = data_dir / "update"
        self._header_path = data_dir / "update_header"
        self._position_path = data_dir / "label_position.json"
        self._refusal_path = data_dir / "refused_update"
        self._dropped_count_path = data_dir / "update_dropped_count"
        self._labels: LabelRange | None = None  # of the update that `read_upload` returned

    def load_label_range(self, log_end: LogPosition) -> LabelRange:
        """Return the stored update's range, or an empty one. Call this after `read_upload`.

        An update that is lost with its header may have counted every label before `log_end`. Only
        the position file proves otherwise, because `write_upload` deletes it.
        """
        if (labels := self._labels) is None:
            try:
                position = self._read_position()
            except (OSError, ValueError):
                position = log_end
                with contextlib.suppress(OSError):  # without the file, the next boot counts fewer
                    write_atomically(self._position_path, msgspec.json.encode(position))
            labels = LabelRange(position, position)
        # Positions start again if the log is deleted between two boots.
        return labels._replace(start=min(labels.start, log_end), end=min(labels.end, log_end))

    def read_used_labels(self) -> UsedLabels:
        """Return those that were used before the stored update, whose verdict may be unknown."""
        self._labels = None
        if (self.read_header() or self.read_upload()) and (labels := self._labels):
            return UsedLabels(pack_position(labels.start), labels.exceptions[0])
        with contextlib.suppress(OSError, ValueError):
            return UsedLabels(pack_position(self._read_position()))
        return UsedLabels()

    def write_upload(self, upload: Upload, labels: LabelRange | None = None) -> None:
        record = _Record(
            format_version=1,
            round=upload.round,
            box_id=upload.box_id,
            base_version=upload.base_version,
            digest=upload.digest,
            header_checksum=_compute_header_checksum(upload),
            label_log_end=labels.end if labels else None,
            label_log_start=labels.start if labels else None,
            label_exceptions=labels.exceptions if labels else (b"", b""),
            payload=memoryview(b""),
        )
        remove_obsolete_file(self._dropped_count_path)
        remove_obsolete_file(self._position_path)  # the next write fsyncs its directory
        header = msgspec.msgpack.encode(record)
        write_atomically(self._header_path, header, mode=0o600)
        with open_replacement(self._path, mode=0o600) as file:  # the encoder would copy the payload
            file.write(header.removesuffix(_EMPTY_PAYLOAD))
            file.write(_PAYLOAD_PREFIX.pack(_BIN_32, len(upload.payload)))
            file.write(upload.payload)
        if labels and labels.dropped_count:
            write_atomically(self._dropped_count_path, b"%d" % labels.dropped_count)

    def take_dropped_count(self) -> int:
        """Return that of the stored update, once. Raise `OSError` or `ValueError` without one."""
        dropped_count = int(self._dropped_count_path.read_bytes())
        self._dropped_count_path.unlink()
        return dropped_count

    def record_refusal(self, upload: Upload) -> None:
        write_atomically(self._refusal_path, _compute_header_checksum(upload).encode())

    def was_refused(self, upload: Upload) -> bool:
        with contextlib.suppress(OSError):
            return self._refusal_path.read_bytes() == _compute_header_checksum(upload).encode()
        return False

    def read_upload(self) -> Upload | None:
        """Return the stored update, or `None` if there is none or it is corrupt."""
        return self._read_file(self._path)

    def read_header(self) -> Upload | None:
        """Return the latest update without its payload, which suffices to ask for its verdict."""
        return self._read_file(self._header_path)

    def _read_position(self) -> LogPosition:
        return msgspec.json.decode(self._position_path.read_bytes(), type=LogPosition)

    def _read_file(self, path: Path) -> Upload | None:
        try:
            record = _decode_record(path.read_bytes())
            if path == self._path and compute_digest(record.payload) != record.digest:
                raise ValueError("the payload does not match its digest")
            if record.header_checksum not in (None, _compute_header_checksum(record)):
                raise ValueError("the header does not match its checksum")
        except FileNotFoundError:
            return None
        except (OSError, ValueError) as error:
            logger.error("update_file_corrupt", extra={"path": path, "error": str(error)})
            return None
        upload = Upload(
            record.round, record.box_id, record.base_version, record.digest, record.payload
        )
        if (end := record.label_log_end) and record.label_log_start:
            self._labels = LabelRange(record.label_log_start, end, record.label_exceptions)
        elif end:
            self._labels = LabelRange(*find_counted_labels(self._data_dir, upload, end))
        return upload
