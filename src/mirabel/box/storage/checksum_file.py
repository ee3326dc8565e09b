"""Keep `RequestChecksums` across a clean restart, as the stored frames keep the answered ids."""

import contextlib
import logging
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from mirabel.box.storage.request_checksums import RECORD_DTYPE, RequestChecksums
from mirabel.common.files import write_atomically

logger = logging.getLogger(__name__)

_FILE_NAME = "request_checksums"
_EXCESS_AGE_MAX_S = (
    90 * 86_400.0
)  # beyond `expiry_s`; a greater age more likely means a wrong clock


def remove_checksum_file(data_dir: Path) -> None:
    with contextlib.suppress(OSError):
        (data_dir / _FILE_NAME).unlink()


class ChecksumFile:
    """A damaged record is lost or makes its id ambiguous. No disk error is raised."""

    def __init__(self, data_dir: Path, expiry_s: float) -> None:
        self._path = data_dir / _FILE_NAME
        self._expiry_s = expiry_s

    def load_entries(self, checksums: RequestChecksums, wall_time_s: float) -> None:
        try:
            content = self._path.read_bytes()
        except FileNotFoundError:
            return
        except OSError as error:
            logger.warning("stored_frames_failed", extra={"error": str(error)})
            return
        records = np.frombuffer(content, RECORD_DTYPE, len(content) // RECORD_DTYPE.itemsize)
        ages_s = self._compute_ages_s(records, wall_time_s)
        checksums.import_records(records[ages_s < self._expiry_s])

    def save_entries(self, checksums: RequestChecksums, wall_time_s: float) -> None:
        records = checksums.export_records()
        ages_s = self._compute_ages_s(records, wall_time_s)
        records["saved_at_s"] = int(wall_time_s) - ages_s
        if not (content := records[ages_s < self._expiry_s].tobytes()):
            remove_checksum_file(self._path.parent)
            return
        try:
            write_atomically(self._path, content, mode=0o600)
        except OSError as error:
            logger.warning("stored_frames_failed", extra={"error": str(error)})

    def _compute_ages_s(self, records: NDArray[np.void], wall_time_s: float) -> NDArray[np.int64]:
        """The age is 0 if `saved_at_s` is unset, in the future or implausibly old."""
        times_s = records["saved_at_s"].astype(np.int64)
        ages_s = int(wall_time_s) - times_s
        is_valid = (times_s > 0) & (ages_s > 0) & (ages_s <= self._expiry_s + _EXCESS_AGE_MAX_S)
        return np.where(is_valid, ages_s, 0)
