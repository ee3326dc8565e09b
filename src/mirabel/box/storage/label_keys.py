"""The keys of the last labels of earlier boots, which show a repeat once the log has evicted them.

A power cut can lose the mark that a stored frame has its label, and frames outlast the log.
"""

import contextlib
import zlib
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from mirabel.common.files import write_atomically

_KEY_COUNT_MAX = 1 << 15


class LabelKeys:
    def __init__(self, data_dir: Path) -> None:
        self._path = data_dir / "label_keys"
        self._keys: dict[int, None] = {}  # oldest first
        with contextlib.suppress(OSError, zlib.error):  # its checksum covers the content
            content = zlib.decompress(self._path.read_bytes())
            self._keys = dict.fromkeys(np.frombuffer(content, "<u8").tolist())

    def __contains__(self, key: int) -> bool:
        return key in self._keys

    def __len__(self) -> int:
        return len(self._keys)

    def add_keys(self, keys: Iterable[int]) -> None:
        """`keys` must be of durable labels. After an `OSError` they are only in memory."""
        if new_keys := [key for key in keys if key not in self._keys]:
            self._keys = dict.fromkeys([*self._keys, *new_keys][-_KEY_COUNT_MAX:])
            content = np.array(list(self._keys), "<u8").tobytes()
            write_atomically(self._path, zlib.compress(content, 0), mode=0o600)
