"""Datasets as `.npz` archives, with `images` and one array of labels per task.

docs/datasets.md describes the format and its limits.
"""

import io
import re
import tokenize
import zipfile
import zlib
from pathlib import Path
from typing import BinaryIO, get_args

import msgspec
import numpy as np

from mirabel.common.errors import InputError, create_read_error
from mirabel.common.structs import IDENTIFIER_DESCRIPTION, IDENTIFIER_PATTERN
from mirabel.learning.datasets.box_arrays import decode_box_array, encode_box_array
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import list_classes
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import (
    CLASS_COUNT_MAX,
    COUNT_MAX,
    DETECTION_CLASS_COUNT_MAX,
    MULTI_LABEL_CLASS_COUNT_MAX,
    NO_LABEL,
    TASK_COUNT_MAX,
    FourthChannel,
    ModelSpec,
    TaskSpec,
)

DATASET_BYTES_MAX = 8 << 30  # uncompressed
LABEL_COUNT_MAX = 1 << 26  # rows times tasks

_FORMAT_VERSIONS = (1, 2)  # 2 adds the other kinds of tasks, and class names
_PREFIXES_BY_KIND = {
    "classification": "labels",
    "count": "counts",
    "multi_label": "multilabels",
    "detection": "boxes",
}
_KINDS_BY_PREFIX = {prefix: kind for kind, prefix in _PREFIXES_BY_KIND.items()}
_NAMES_PREFIX = "classes"
_FOURTH_CHANNEL_KEY = "fourth_channel"
_INPUT_KEYS = ("images", "inputs")
_DEFAULT_IMAGE_SHAPE = (28, 28)
_CHANNEL_COUNTS = (3, 4)
_LEVEL_TOLERANCE = 0.499  # of 255 levels; resizing in float32 or float16 overshoots by less
_UNIT_PEAK_MAX = 1 + _LEVEL_TOLERANCE / 255
_BYTE_PEAK_MIN = 16  # images from 0 to 255 with a lower maximum would all be black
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


def read_array_dataset(path: Path) -> tuple[ModelSpec, LabelledData]:
    """Tasks keep the file's order. One without names has classes 0 to its highest label."""
    return _convert_arrays(_read_arrays(path))


def encode_dataset(spec: ModelSpec, data: LabelledData) -> memoryview:
    buffer = io.BytesIO()
    write_archive(buffer, spec, data)
    return buffer.getbuffer()


def write_archive(file: BinaryIO, spec: ModelSpec, data: LabelledData) -> None:
    """Write an archive in the lowest format that can hold `spec.tasks`."""
    is_plain = all(task.kind == "classification" and not task.class_names for task in spec.tasks)
    # The reader converts `images` of any other type or shape.
    shape = data.inputs.shape
    is_image = data.inputs.dtype == np.uint8 and (
        len(shape) == 3 or (len(shape) == 4 and shape[1] > 1 and shape[3] in _CHANNEL_COUNTS)
    )
    arrays = {
        "format_version": np.array(1 if is_plain else 2),
        "images" if is_image and spec.input_name == "image" else "inputs": data.inputs,
    }
    if spec.fourth_channel:
        arrays[_FOURTH_CHANNEL_KEY] = np.array([spec.fourth_channel])
    for task, labels in zip(spec.tasks, data.labels, strict=True):
        if task.kind == "multi_label":
            bits = (labels[:, None] >> np.arange(task.class_count) & 1).astype(np.int8)
            labels = np.where(labels[:, None] < 0, np.int8(NO_LABEL), bits)
        elif task.kind == "detection":
            labels = encode_box_array(labels)
        arrays[f"{_PREFIXES_BY_KIND[task.kind]}_{task.name}"] = labels
        if task.class_names:
            arrays[f"{_NAMES_PREFIX}_{task.name}"] = np.array(task.class_names)
    np.savez(file, allow_pickle=False, **arrays)


def _read_arrays(path: Path) -> dict[str, Array]:
    """Return the arrays by key. Keys are lower-cased, except for task names."""
    arrays: dict[str, Array] = {}
    try:
        archive = zipfile.ZipFile(path)
    except (zipfile.BadZipFile, NotImplementedError, ValueError) as error:
        raise create_read_error(
            error, "not a complete .npz archive; write it with numpy.savez"
        ) from None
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
    if key.lower() in (*_INPUT_KEYS, "format_version", _FOURTH_CHANNEL_KEY):
        return key.lower()
    prefix, separator, task_name = key.partition("_")
    if not separator or prefix.lower() not in (*_KINDS_BY_PREFIX, _NAMES_PREFIX):
        raise InputError(
            f"unknown key {key[:80]!r}; expected images, labels_<task>, counts_<task>, "
            "multilabels_<task>, boxes_<task> or classes_<task>"
        )
    if not re.match(IDENTIFIER_PATTERN, task_name):
        raise InputError(f"key {key[:80]!r}: a task name has {IDENTIFIER_DESCRIPTION}")
    return f"{prefix.lower()}_{task_name}"


def _read_array(archive: zipfile.ZipFile, member: zipfile.ZipInfo, key: str) -> Array:
    try:
        with archive.open(member) as file:
            array = np.lib.format.read_array(file, allow_pickle=False)
    except _CORRUPTION_ERRORS as error:
        if "allow_pickle" in str(error):
            raise InputError(f"{key} holds Python objects; save it as a numeric array") from None
        raise InputError(f"{key} cannot be read: {error!r:.160}") from None
    if key == _FOURTH_CHANNEL_KEY:
        if array.size != 1 or array.item() not in get_args(FourthChannel):
            raise InputError(f"{key} = {array.ravel()[:3]}, expected 'alpha' or 'data'")
    elif key.startswith(_NAMES_PREFIX):
        if array.dtype.kind != "U" or array.ndim != 1:
            raise InputError(f"{key} is {array.dtype} {array.shape}, expected a list of strings")
    elif array.dtype.kind not in "biuf":
        raise InputError(f"{key} has the type {array.dtype}, expected numbers")
    return array


def _convert_arrays(arrays: dict[str, Array]) -> tuple[ModelSpec, LabelledData]:
    version = arrays.pop("format_version", np.array(1))
    if version.size != 1 or version.item() not in _FORMAT_VERSIONS:
        raise InputError(f"format_version = {version.ravel()[:3]}, expected 1 or 2")
    input_keys = [key for key in _INPUT_KEYS if key in arrays]
    if len(input_keys) != 1:
        raise InputError(f"expected exactly one of images and inputs, found {len(input_keys)}")
    (input_key,) = input_keys
    inputs = arrays.pop(input_key)
    if inputs.ndim < 2 or inputs.size == 0:
        raise InputError(f"{input_key} has the shape {inputs.shape}, expected one row per example")
    inputs = _convert_images(inputs) if input_key == "images" else _convert_inputs(inputs)
    fourth_channel = arrays.pop(_FOURTH_CHANNEL_KEY, None)
    names = {key: arrays.pop(key) for key in list(arrays) if key.startswith(_NAMES_PREFIX)}
    if not 1 <= len(arrays) <= TASK_COUNT_MAX:
        raise InputError(
            f"found {len(arrays)} labels_<task> arrays, expected 1 to {TASK_COUNT_MAX}"
        )
    if len(arrays) * len(inputs) > LABEL_COUNT_MAX:
        raise InputError(
            f"{len(inputs)} rows times {len(arrays)} tasks exceeds the limit of {LABEL_COUNT_MAX}"
        )
    tasks, labels = zip(
        *(_convert_task(key, array, len(inputs), names) for key, array in arrays.items()),
        strict=True,
    )
    for key in names:
        raise InputError(f"{key} belongs to no labels_<task> or multilabels_<task> array")
    try:
        spec = ModelSpec(
            tasks,
            input_name=input_key.removesuffix("s"),
            input_shape=inputs.shape[1:],
            input_datatype="UINT8" if inputs.dtype == np.uint8 else "FP32",
            fourth_channel=msgspec.UNSET if fourth_channel is None else fourth_channel.item(),
        )
    except ValueError as error:
        raise InputError(str(error)) from None
    return spec, LabelledData(inputs, labels)


def _convert_task(
    key: str, array: Array, row_count: int, names_by_key: dict[str, Array]
) -> tuple[TaskSpec, Array]:
    """Return the task and its labels, and remove its class names from `names_by_key`."""
    prefix, _, name = key.partition("_")
    kind, class_names = _KINDS_BY_PREFIX[prefix], []
    if kind != "count" and (names_key := f"{_NAMES_PREFIX}_{name}") in names_by_key:
        class_names = names_by_key.pop(names_key).tolist()
    if kind == "count":
        labels, class_count = _convert_integers(key, array, row_count, COUNT_MAX), 1
    elif kind == "multi_label":
        labels, class_count = _convert_class_sets(key, array, row_count), array.shape[1]
    elif kind == "detection":
        class_count_max = len(class_names) or DETECTION_CLASS_COUNT_MAX
        labels = decode_box_array(key, array, row_count, class_count_max)
        class_count = (
            len(class_names) or int(list_classes(labels, includes_crowds=True).max(initial=0)) + 1
        )
    else:
        label_max = (len(class_names) or CLASS_COUNT_MAX) - 1
        labels = _convert_integers(key, _decode_one_hot(array), row_count, label_max)
        class_count = len(class_names) or max(int(labels.max()) + 1, 2)
    fields = {"name": name, "class_count": class_count, "kind": kind, "class_names": class_names}
    try:
        return msgspec.convert(fields, TaskSpec), labels
    except msgspec.ValidationError as error:
        raise InputError(f"{key}: {error}") from None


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
        images = np.rint(images * np.float32(_find_pixel_scale(images)))
    return np.ascontiguousarray(images, np.uint8)


def _find_pixel_scale(images: Array) -> int:
    """Return 255 or 1. A value may be outside its range by less than half a level."""
    peaks = images.max(axis=tuple(range(1, images.ndim))).astype(np.float64)
    lowest, highest = float(images.min()), float(peaks.max())
    scale = 255 if images.dtype.kind in "bf" and highest <= _UNIT_PEAK_MAX else 1
    if not -_LEVEL_TOLERANCE <= lowest * scale <= highest * scale <= 255 + _LEVEL_TOLERANCE:
        raise InputError(
            f"images has values from {lowest:g} to {highest:g}, expected 0 to 255 or 0.0 to "
            "1.0; store normalised tensors under the key inputs"
        )
    if images.dtype.kind == "f" and scale == 1:
        lowest_peak = peaks[peaks > 0].min()
        is_unclear = highest < _BYTE_PEAK_MIN or lowest_peak <= _UNIT_PEAK_MAX
        if is_unclear and any((row != np.rint(row)).any() for row in images):
            raise InputError(
                f"the rows of images have maxima from {lowest_peak:g} to {highest:g}, so their "
                "range is ambiguous; clip them to 0.0 to 1.0, or save them as uint8"
            )
    return scale


def _convert_inputs(inputs: Array) -> Array:
    with np.errstate(over="ignore"):
        inputs = np.ascontiguousarray(inputs, np.uint8 if inputs.dtype == np.uint8 else np.float32)
    if not np.isfinite(inputs).all():
        raise InputError("inputs contains NaN or a value outside the range of float32")
    return inputs


def _decode_one_hot(labels: Array) -> Array:
    is_matrix = labels.ndim == 2 and labels.shape[1] > 1
    if is_matrix and np.isin(labels, (0, 1)).all() and (labels.sum(axis=1) == 1).all():
        return np.asarray(labels.argmax(axis=1))
    return labels


def _convert_integers(key: str, labels: Array, row_count: int, label_max: int) -> Array:
    """Return integers, with -1 where the file has -1 or NaN."""
    if labels.shape not in ((row_count,), (row_count, 1)):
        raise InputError(f"{key} has the shape {labels.shape}, expected ({row_count},)")
    values = np.nan_to_num(labels.ravel().astype(np.float64), nan=NO_LABEL)
    is_invalid = (values != np.rint(values)) | (values < NO_LABEL) | (values > label_max)
    if is_invalid.any():
        row = is_invalid.argmax()
        raise InputError(
            f"{key}[{row}] = {labels.ravel()[row]}, expected an integer from 0 to {label_max}, "
            "or -1 for no label"
        )
    return values.astype(np.int64)


def _convert_class_sets(key: str, labels: Array, row_count: int) -> Array:
    """Return bitmasks, with -1 where a whole row is -1 or NaN."""
    class_count = labels.shape[1] if labels.ndim == 2 and len(labels) == row_count else 0
    if not 1 <= class_count <= MULTI_LABEL_CLASS_COUNT_MAX:
        raise InputError(
            f"{key} has the shape {labels.shape}, expected {row_count} rows of 1 to "
            f"{MULTI_LABEL_CLASS_COUNT_MAX} classes"
        )
    is_missing = ((labels == NO_LABEL) | np.isnan(labels)).all(axis=1)
    is_valid = is_missing | ((labels == 0) | (labels == 1)).all(axis=1)
    if not is_valid.all():
        raise InputError(
            f"{key}[{is_valid.argmin()}] must hold only 0 and 1, or only -1 for no label"
        )
    return np.where(is_missing, NO_LABEL, (labels == 1) @ (1 << np.arange(class_count)))
