"""Arrays that the processes of a run share."""

import math
import mmap
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray


def create_shared_array(
    shape: int | tuple[int, ...], dtype: DTypeLike, path: Path | None = None
) -> NDArray[Any]:
    """Map an array that starts at zero. Forked children, and others who map `path`, share it."""
    byte_count = math.prod(np.atleast_1d(shape).tolist()) * np.dtype(dtype).itemsize
    if path is None:
        return np.ndarray(shape, dtype, mmap.mmap(-1, byte_count))
    with path.open("a+b") as file:
        if file.tell() < byte_count:
            file.truncate(byte_count)
        return np.ndarray(shape, dtype, mmap.mmap(file.fileno(), byte_count))
