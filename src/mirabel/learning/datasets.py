"""Dataset files: `.npz` archives with `images` and one `labels_<task>` array per task.

docs/datasets.md describes the format and its limits.
"""

import io
import re
import tokenize
import zipfile
import zlib
from pathlib import Path

import numpy as np

from mirabel.common.errors import InputError
from mirabel.common.files import write_atomically
from mirabel.common.structs import IDENTIFIER_DESCRIPTION, IDENTIFIER_PATTERN
from mirabel.learning.backbone import Array
from mirabel.learning.examples import LabelledData
from mirabel.learning.spec import CLASS_COUNT_MAX, TASK_COUNT_MAX, ModelSpec, TaskSpec

DATASET_FORMAT_VERSION = 1
DATASET_BYTES_MAX = 8 << 30  # uncompressed
_LABEL_PREFIX = "labels_"
_INPUT_KEYS = ("images", "inputs")
_DEFAULT_IMAGE_SHAPE = (28, 28)
_CHANNEL_COUNTS = (3, 4)
_CORRUPTION_ERRORS = (
    ValueError,
    EOFError,
    MemoryError,
    RuntimeError,
    SyntaxError,
    tokenize.TokenError,
    zipfile.BadZipFile,
    zlib.error,
)


def read_dataset(path: Path) -> tuple[ModelSpec, LabelledData]:
    """Read `path`. Tasks keep the file's order, and each has classes 0 to its highest label."""
    try:
        return _convert_arrays(_read_arrays(path))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror or error}") from None
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def read_dataset_for_model(path: Path, spec: ModelSpec) -> LabelledData:
    """Read data for an existing model, such as its validation set, in the model's task order."""
    file_spec, data = read_dataset(path)
    actual = (file_spec.input_datatype, file_spec.input_shape)
    if actual != (spec.input_datatype, spec.input_shape):
        raise InputError(
            f"{path}: inputs are {file_spec.input_datatype} {list(file_spec.input_shape)}, "
            f"expected {spec.input_datatype} {list(spec.input_shape)}"
        )
    if set(file_spec.task_names) != set(spec.task_names):
        raise InputError(
            f"{path}: tasks are {', '.join(file_spec.task_names)}, "
            f"expected {', '.join(spec.task_names)}"
        )
    labels = dict(zip(file_spec.task_names, data.labels, strict=True))
    for task in spec.tasks:
        if (highest := labels[task.name].max()) >= task.class_count:
            raise InputError(
                f"{path}: {_LABEL_PREFIX}{task.name} contains {highest}, "
                f"expected classes below {task.class_count}"
            )
    return LabelledData(data.inputs, tuple(labels[name] for name in spec.task_names))


def write_dataset(path: Path, spec: ModelSpec, data: LabelledData) -> None:
    arrays = {
        "format_version": np.array(DATASET_FORMAT_VERSION),
        "images" if spec.input_name == "image" else "inputs": data.inputs,
    }
    for name, labels in zip(spec.task_names, data.labels, strict=True):
        arrays[_LABEL_PREFIX + name] = labels
    buffer = io.BytesIO()
    np.savez(buffer, allow_pickle=False, **arrays)
    write_atomically(path, buffer.getbuffer())


def _read_arrays(path: Path) -> dict[str, Array]:
    """Return the arrays by key. Keys are lower-cased, except for task names."""
    arrays: dict[str, Array] = {}
    try:
        archive = zipfile.ZipFile(path)
    except (zipfile.BadZipFile, NotImplementedError, ValueError):
        raise InputError("not a complete .npz archive; write it with numpy.savez") from None
    with archive:
        if (size := sum(member.file_size for member in archive.infolist())) > DATASET_BYTES_MAX:
            raise InputError(f"{size} bytes uncompressed exceeds the limit of {DATASET_BYTES_MAX}")
        for member in archive.infolist():
            key = _normalize_key(member.filename.removesuffix(".npy"))
            if key in arrays:
                raise InputError(f"the key {key!r} appears twice")
            arrays[key] = _read_array(archive, member, key)
    return arrays


def _normalize_key(key: str) -> str:
    if key.lower() in (*_INPUT_KEYS, "format_version"):
        return key.lower()
    if not key.lower().startswith(_LABEL_PREFIX):
        raise InputError(f"unknown key {key[:80]!r}; expected images and labels_<task>")
    task_name = key[len(_LABEL_PREFIX) :]
    if not re.match(IDENTIFIER_PATTERN, task_name):
        raise InputError(f"key {key[:80]!r}: a task name has {IDENTIFIER_DESCRIPTION}")
    return _LABEL_PREFIX + task_name


def _read_array(archive: zipfile.ZipFile, member: zipfile.ZipInfo, key: str) -> Array:
    try:
        with archive.open(member) as file:
            array = np.lib.format.read_array(file, allow_pickle=False)
    except _CORRUPTION_ERRORS as error:
        if "allow_pickle" in str(error):
            raise InputError(f"{key} holds Python objects; save it as a numeric array") from None
        raise InputError(f"{key} cannot be read: {error!r:.160}") from None
    if array.dtype.kind not in "biuf":
        raise InputError(f"{key} has the type {array.dtype}, expected numbers")
    return array


def _convert_arrays(arrays: dict[str, Array]) -> tuple[ModelSpec, LabelledData]:
    version = arrays.pop("format_version", np.array(DATASET_FORMAT_VERSION))
    if version.ravel().tolist() != [DATASET_FORMAT_VERSION]:
        raise InputError(f"format_version = {version.ravel()[:3]}, expected 1")
    input_keys = [key for key in _INPUT_KEYS if key in arrays]
    if len(input_keys) != 1:
        raise InputError(f"expected exactly one of images and inputs, found {len(input_keys)}")
    (input_key,) = input_keys
    inputs = arrays.pop(input_key)
    if inputs.ndim < 2 or inputs.size == 0:
        raise InputError(f"{input_key} has the shape {inputs.shape}, expected one row per example")
    inputs = _convert_images(inputs) if input_key == "images" else _convert_inputs(inputs)
    if not 1 <= len(arrays) <= TASK_COUNT_MAX:
        raise InputError(
            f"found {len(arrays)} labels_<task> arrays, expected 1 to {TASK_COUNT_MAX}"
        )
    labels = {key: _convert_labels(key, array, len(inputs)) for key, array in arrays.items()}
    spec = ModelSpec(
        tasks=tuple(
            TaskSpec(key.removeprefix(_LABEL_PREFIX), max(int(array.max()) + 1, 2))
            for key, array in labels.items()
        ),
        input_name=input_key.removesuffix("s"),
        input_shape=inputs.shape[1:],
        input_datatype="UINT8" if inputs.dtype == np.uint8 else "FP32",
    )
    return spec, LabelledData(inputs, tuple(labels.values()))


def _convert_images(images: Array) -> Array:
    """Return UINT8 `[n, height, width]`, or `[n, height, width, channels]` for colour."""
    original_shape = images.shape
    if images.shape[1:] == (np.prod(_DEFAULT_IMAGE_SHAPE),):
        images = images.reshape(-1, *_DEFAULT_IMAGE_SHAPE)
    elif images.ndim == 4 and images.shape[3] == 1:
        images = images[..., 0]
    elif images.ndim == 4 and images.shape[1] == 1:
        images = images[:, 0]
    elif images.ndim == 4 and images.shape[3] not in _CHANNEL_COUNTS:
        images = images.transpose(0, 2, 3, 1)  # channels first, as PyTorch has them
    if images.ndim != 3 and (images.ndim != 4 or images.shape[3] not in _CHANNEL_COUNTS):
        raise InputError(
            f"images has the shape {original_shape}, expected [n, height, width] with optional "
            "channels; store other tensors under the key inputs"
        )
    if images.dtype != np.uint8:
        lowest, highest = images.min(), images.max()
        if not 0 <= lowest <= highest <= 255:
            raise InputError(
                f"images has values from {lowest:g} to {highest:g}, expected 0 to 255 or 0.0 to "
                "1.0; store normalised tensors under the key inputs"
            )
        is_unit_range = images.dtype.kind in "bf" and highest <= 1
        images = np.rint(images * np.float32(255 if is_unit_range else 1))
    return np.ascontiguousarray(images, np.uint8)


def _convert_inputs(inputs: Array) -> Array:
    with np.errstate(over="ignore"):
        inputs = np.ascontiguousarray(inputs, np.uint8 if inputs.dtype == np.uint8 else np.float32)
    if not np.isfinite(inputs).all():
        raise InputError("inputs contains NaN or a value outside the range of float32")
    return inputs


def _convert_labels(key: str, labels: Array, row_count: int) -> Array:
    """Return class indices, with -1 where the file has -1 or NaN."""
    if labels.shape not in ((row_count,), (row_count, 1)):
        is_one_hot = labels.ndim == 2 and len(labels) == row_count
        if not (is_one_hot and np.isin(labels, (0, 1)).all() and (labels.sum(axis=1) == 1).all()):
            raise InputError(f"{key} has the shape {labels.shape}, expected ({row_count},)")
        labels = labels.argmax(axis=1)
    values = np.nan_to_num(labels.ravel().astype(np.float64), nan=-1)
    is_invalid = (values != np.rint(values)) | (values < -1) | (values >= CLASS_COUNT_MAX)
    if is_invalid.any():
        row = is_invalid.argmax()
        raise InputError(
            f"{key}[{row}] = {labels.ravel()[row]}, expected a class from 0 to "
            f"{CLASS_COUNT_MAX - 1}, or -1 for no label"
        )
    if values.max() < 0:
        raise InputError(f"{key} has no label")
    return values.astype(np.int64)
