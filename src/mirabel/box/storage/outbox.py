"""The box's latest update. It is durable before it is sent, so every retry has the same bytes."""

import contextlib
import logging
import struct
import zlib
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from mirabel.box.storage.label_log import find_log_end
from mirabel.box.storage.label_segments import LogPosition, pack_position, unpack_position
from mirabel.box.storage.old_updates import find_counted_labels
from mirabel.common.files import (
    compute_digest,
    open_replacement,
    remove_obsolete_file,
    sync_directory,
    write_atomically,
)
from mirabel.learning.training.position_ranges import Ranges
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.wire.client import Upload

logger = logging.getLogger(__name__)

# MessagePack encodings of the last field of a `_Record`.
_EMPTY_PAYLOAD = msgspec.msgpack.encode(b"")
_BIN_32, _PAYLOAD_PREFIX = 0xC6, struct.Struct(">BI")
_FIRST_POSITION = msgspec.json.encode(LogPosition(1, 0))


class LabelOutcomes(NamedTuple):
    used: UsedLabels = UsedLabels()  # before the update
    next_used: UsedLabels = UsedLabels()  # if it counts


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
    # These three are absent before 0.6.0.
    label_gaps: tuple[Ranges, Ranges] = ((), ())
    label_drop_counts: tuple[int, int] = (0, 0)  # past the limit of exceptions, and of outliers
    label_checksum: str | None = None
    payload: memoryview

    def compute_label_checksum(self) -> str:
        fields = (self.label_log_start, self.label_log_end, self.label_exceptions, self.label_gaps)
        return compute_digest(msgspec.msgpack.encode((*fields, self.label_drop_counts)))

    def get_upload(self) -> Upload:
        return Upload(self.round, self.box_id, self.base_version, self.digest, self.payload)


def _compute_header_checksum(upload: Upload | _Record) -> str:
    fields = (upload.round, upload.box_id, upload.base_version, upload.digest)
    return compute_digest(msgspec.json.encode(fields))


_decode_record = msgspec.msgpack.Decoder(_Record).decode


class Outbox:
    """No file that is missing, unreadable or corrupt makes a label used."""

    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._path = data_dir / "update"
        self._header_path = data_dir / "update_header"
        self._position_path = data_dir / "label_position.json"  # shows that none was ever stored
        self._refusal_path = data_dir / "refused_update"
        self._verdict_path = data_dir / "counted_update"
        self._dropped_count_path = data_dir / "update_dropped_count"  # of 0.5.0

    def load_update(self) -> tuple[Upload | None, bool, LabelOutcomes]:
        """Return the stored update, whether it must not be sent, and its labels."""
        whole, header = self._read_file(self._path), self._read_file(self._header_path)
        if (record := whole or header) is None or record.label_log_end is None:
            self._report_missing_record()
        if record is None:
            return None, True, LabelOutcomes()
        upload, labels = record.get_upload(), self._decode_labels(record, reports_doubt=True)
        if whole and header and not whole.label_checksum and whole.digest == header.digest:
            labels = self._reconcile_labels(labels, self._decode_labels(header))
        if not record.label_checksum:
            with contextlib.suppress(OSError, ValueError):
                count = int(self._dropped_count_path.read_bytes())
                labels = labels._replace(next_used=labels.next_used._replace(dropped_count=count))
        # Like a refused update, a header is not sent, and awaits its verdict.
        return upload, whole is None or self._is_marked(self._refusal_path, upload), labels

    def read_used_labels(self) -> UsedLabels:
        """Return those that were used before the stored update, whose verdict may be unknown."""
        record = self._read_newest_record()
        return self._decode_labels(record).used if record else UsedLabels()

    def find_next_position(self) -> LogPosition:
        """Return where a boot continues the log. No position repeats, even if it was deleted."""
        log_end, record = find_log_end(self._data_dir), self._read_newest_record()
        end = record.label_log_end if record else None
        if end is None or end <= log_end:
            return log_end
        logger.warning("label_log_missing", extra={"segment": end.segment_number})
        return LogPosition(end.segment_number + 1, 0)

    def write_upload(self, upload: Upload, labels: LabelOutcomes | None = None) -> None:
        header = self._write_header(upload, labels or LabelOutcomes())
        remove_obsolete_file(self._dropped_count_path)
        remove_obsolete_file(self._position_path)  # the next write fsyncs its directory
        with open_replacement(self._path, mode=0o600) as file:  # the encoder would copy the payload
            file.write(header.removesuffix(_EMPTY_PAYLOAD))
            file.write(_PAYLOAD_PREFIX.pack(_BIN_32, len(upload.payload)))
            file.write(upload.payload)

    def replace_used_labels(self, used: UsedLabels) -> None:
        """Call this only after the stored update's verdict. It deletes the update's payload."""
        if (record := self._read_newest_record()) is not None:
            self._write_header(record.get_upload(), LabelOutcomes(used, used))
            self._path.unlink(missing_ok=True)
            sync_directory(self._data_dir)

    def record_refusal(self, upload: Upload) -> None:
        write_atomically(self._refusal_path, _compute_header_checksum(upload).encode())

    def record_counted(self, upload: Upload, is_durable: bool) -> None:
        """Keep the verdict, in case the coordinators cannot repeat it after a restart."""
        content = _compute_header_checksum(upload).encode()
        write_atomically(self._verdict_path, content, durable=is_durable)

    def was_counted(self, upload: Upload) -> bool:
        return self._is_marked(self._verdict_path, upload)

    def read_upload(self) -> Upload | None:
        """Return the stored update, or `None` if there is none or it is corrupt."""
        record = self._read_file(self._path)
        return record.get_upload() if record else None

    def _write_header(self, upload: Upload, labels: LabelOutcomes) -> bytes:
        used, next_used = labels
        record = _Record(
            format_version=1,
            round=upload.round,
            box_id=upload.box_id,
            base_version=upload.base_version,
            digest=upload.digest,
            header_checksum=_compute_header_checksum(upload),
            label_log_end=unpack_position(next_used.position),
            label_log_start=unpack_position(used.position),
            label_exceptions=(used.exceptions, next_used.exceptions),
            label_gaps=(used.gaps, next_used.gaps),
            label_drop_counts=(next_used.dropped_count, next_used.outlier_count),
            payload=memoryview(b""),
        )
        record = msgspec.structs.replace(record, label_checksum=record.compute_label_checksum())
        header = msgspec.msgpack.encode(record)
        write_atomically(self._header_path, header, mode=0o600)
        return header

    def _is_marked(self, path: Path, upload: Upload) -> bool:
        with contextlib.suppress(OSError):
            return path.read_bytes() == _compute_header_checksum(upload).encode()
        return False

    def _read_newest_record(self) -> _Record | None:
        return self._read_file(self._header_path) or self._read_file(self._path)

    def _report_missing_record(self) -> None:
        with contextlib.suppress(OSError):
            if self._position_path.read_bytes() == _FIRST_POSITION:
                return
        if find_log_end(self._data_dir) > LogPosition(1, 0):
            logger.warning("label_use_unknown", extra={"reason": "no stored update records it"})
        with contextlib.suppress(OSError):  # then the next start repeats the warning
            write_atomically(self._position_path, _FIRST_POSITION)

    def _reconcile_labels(self, first: LabelOutcomes, second: LabelOutcomes) -> LabelOutcomes:
        """0.5.0 stored no checksum of them. If its two copies differ, the lower one loses none."""
        if first != second:
            error = "its label range differs from that of update_header"
            logger.error("update_file_corrupt", extra={"path": self._path, "error": error})
            logger.warning("label_use_unknown", extra={"reason": error})
        return LabelOutcomes(*map(min, first, second))

    def _decode_labels(self, record: _Record, reports_doubt: bool = False) -> LabelOutcomes:
        if (end := record.label_log_end) is None:
            return LabelOutcomes()
        if (start := record.label_log_start) is None:
            start, end, is_exact = find_counted_labels(self._data_dir, record.get_upload(), end)
            if reports_doubt and not is_exact:
                logger.warning("label_use_unknown", extra={"reason": "0.4.0 did not record it"})
        exceptions, gaps = record.label_exceptions, record.label_gaps
        dropped_count, outlier_count = record.label_drop_counts
        return LabelOutcomes(
            UsedLabels(pack_position(start), exceptions[0], gaps=gaps[0]),
            UsedLabels(pack_position(end), exceptions[1], dropped_count, gaps[1], outlier_count),
        )

    def _read_file(self, path: Path) -> _Record | None:
        try:
            record = _decode_record(path.read_bytes())
            if path == self._path and compute_digest(record.payload) != record.digest:
                raise ValueError("the payload does not match its digest")
            if record.header_checksum not in (None, _compute_header_checksum(record)):
                raise ValueError("the header does not match its checksum")
            if record.label_checksum not in (None, record.compute_label_checksum()):
                raise ValueError("the label range does not match its checksum")
            for exceptions in record.label_exceptions:
                UsedLabels(0, exceptions).list_exceptions()
        except FileNotFoundError:
            return None
        except (OSError, ValueError, OverflowError, zlib.error) as error:
            logger.error("update_file_corrupt", extra={"path": path, "error": str(error)})
            return None
        return record
