"""Fashion-MNIST as a three-task data set.

Fashion-MNIST is by Han Xiao, Kashif Rasul and Roland Vollgraf of Zalando Research
(arXiv:1708.07747, MIT licence). Debian packages it as dataset-fashion-mnist.
"""

import gzip
import zlib
from pathlib import Path

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import ModelSpec, TaskSpec

DEBIAN_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")

# The class in each task of: T-shirt, trouser, pullover, dress, coat, sandal, shirt, sneaker, bag,
# ankle boot. The tasks borrow the default names so that every bundled scenario applies.
_GROUPINGS = {
    "stop_crowding": (0, 1, 2, 3, 4, 5, 6, 7, 8, 9),  # the article
    "door_counting": (0, 0, 1, 0, 1, 0, 2, 2, 2, 1),  # summer, winter or all year
    "road_hazards": (0, 1, 2, 1, 2, 3, 0, 3, 4, 3),  # light top, legs, warm top, shoe or bag
}


def read_fashion_mnist(directory: Path = DEBIAN_DIRECTORY) -> tuple[ModelSpec, LabelledData]:
    """Read the training and test parts, 70,000 images, from their gzipped IDX files."""
    parts = ("train", "t10k")
    images = [_read_idx(directory / f"{part}-images-idx3-ubyte.gz") for part in parts]
    classes = np.concatenate(
        [_read_idx(directory / f"{part}-labels-idx1-ubyte.gz") for part in parts]
    )
    spec = ModelSpec(tuple(TaskSpec(name, max(groups) + 1) for name, groups in _GROUPINGS.items()))
    labels = tuple(np.array(groups)[classes] for groups in _GROUPINGS.values())
    return spec, LabelledData(np.concatenate(images), labels)


def _read_idx(path: Path) -> Array:
    try:
        content = gzip.decompress(path.read_bytes())
        shape = np.frombuffer(content, ">u4", count=content[3], offset=4)
        return np.frombuffer(content, np.uint8, offset=4 + shape.nbytes).reshape(shape)
    except FileNotFoundError:
        raise InputError(f"{path}: no such file; install dataset-fashion-mnist") from None
    except (OSError, EOFError, ValueError, IndexError, zlib.error) as error:
        raise InputError(f"{path}: not a gzipped IDX file: {error}") from None
