"""The check's dataset, and its own implementation of the model and update formats."""

import struct
from pathlib import Path

import blake3
import msgspec
import numpy as np

CLASS_COUNTS = {"stop_crowding": 5, "door_counting": 4, "road_hazards": 6}
TASKS = tuple(CLASS_COUNTS)
TRAFFIC_ROW_COUNT = 2048
TORCH_FACTORY = "tools.promise_check.convnet:create_backbone"
INT8_TENSOR = "int8.ranges"
BOX_IDS = tuple(f"box-{index:04d}" for index in range(4))
UPLOADER_IDS = tuple(f"uploader-{index}" for index in range(8))
_MARKER_ROUND_COUNT = 48  # times the uploaders, this is the width of the first layer
_FIRST_LAYER_NAMES = {"layers.0.weight", "1.weight"}  # of the perceptron and the PyTorch model
_BUFFER_SUFFIXES = ("running_mean", "running_var", "batches_tracked", INT8_TENSOR, "base.digest")

Weights = dict[str, np.ndarray]


def generate_dataset(seed: int, row_count: int, noise: float) -> dict[str, np.ndarray]:
    """Return images that are a sum of one pattern per task and Gaussian noise."""
    patterns, generator = np.random.default_rng(0), np.random.default_rng(seed)
    values = generator.normal(128, noise, (row_count, 28, 28))
    arrays = {}
    for task, class_count in CLASS_COUNTS.items():
        arrays[f"labels_{task}"] = labels = generator.integers(class_count, size=row_count)
        values += patterns.normal(0, 5, (class_count, 28, 28))[labels]
    # The model scales 128 to 0, so this pixel's weights get no gradient. Only the check's
    # own updates move them, which shows in the committed weights how often each was counted.
    values[:, 0, 0] = 128
    return {"images": values.clip(0, 255).astype(np.uint8), **arrays}


def generate_traffic_dataset() -> dict[str, np.ndarray]:
    """Return noisier images than version 1 has seen, and then a drift: their negatives."""
    arrays = generate_dataset(3, TRAFFIC_ROW_COUNT, noise=60)
    arrays = {name: np.concatenate([array, array]) for name, array in arrays.items()}
    arrays["images"][TRAFFIC_ROW_COUNT:] *= 255  # 256 - x modulo 256, which keeps the marker pixel
    return arrays


def write_datasets(directory: Path) -> tuple[Path, Path]:
    paths = directory / "train.npz", directory / "validation.npz"
    np.savez(paths[0], **generate_dataset(1, 4000, noise=25))
    np.savez(paths[1], **generate_dataset(2, 500, noise=25))
    return paths


def compute_features(weights: Weights, images: np.ndarray) -> np.ndarray:
    if "layers.0.weight" not in weights:
        from tools.promise_check import convnet

        is_int8 = has_int8_ranges(weights)
        compute = convnet.compute_int8_features if is_int8 else convnet.compute_features
        return compute(weights, images).astype(np.float64)
    values = (images.reshape(len(images), -1) - 128.0) / 128
    for index in range(3):
        values = values @ weights[f"layers.{index}.weight"] + weights[f"layers.{index}.bias"]
        values = np.maximum(values, 0)
    return values


def compute_probabilities(weights: Weights, images: np.ndarray) -> dict[str, np.ndarray]:
    values = compute_features(weights, images)
    logits = values @ weights["heads.weight"] + weights["heads.bias"]
    heads = np.split(logits, np.cumsum(list(CLASS_COUNTS.values()))[:-1], axis=1)
    exponentials = [np.exp(head - head.max(axis=1, keepdims=True)) for head in heads]
    return {
        task: head / head.sum(axis=1, keepdims=True)
        for task, head in zip(TASKS, exponentials, strict=True)
    }


def compute_content_digest(weights: Weights) -> str:
    """Return a digest of the tensors alone, which does not depend on the file that held them."""
    names = weights.keys() - (() if has_int8_ranges(weights) else {INT8_TENSOR})
    return blake3.blake3(b"".join(weights[name].tobytes() for name in sorted(names))).hexdigest()


def has_int8_ranges(weights: Weights) -> bool:
    """In a float32 model, that tensor holds only the certificate."""
    return INT8_TENSOR in weights and "ranges" in msgspec.json.decode(
        weights[INT8_TENSOR].tobytes()
    )


def get_markers(weights: Weights) -> np.ndarray:
    """Return a view of the weights that only the check's own updates change."""
    tensor = weights.get("layers.0.weight", weights["heads.weight"])
    return tensor.ravel()[: _MARKER_ROUND_COUNT * len(UPLOADER_IDS)]


def get_marker_column(box_id: str, round_number: int) -> int:
    return round_number % _MARKER_ROUND_COUNT * len(UPLOADER_IDS) + UPLOADER_IDS.index(box_id)


def encode_marker_update(
    template: Weights,
    box_id: str,
    round_number: int,
    base_version: int,
    wrong_count: int,
    drift_score: int = 0,
    variant: int = 0,
) -> bytes:
    """Return a full-size update whose only nonzero marker identifies `box_id` and the round.

    An update of a variant also moves the first layer, in one direction for each half of the boxes.
    One that claims a drift moves it in a common direction, or its box would be isolated.
    """
    names = [name for name in sorted(template) if not name.endswith(_BUFFER_SUFFIXES)]
    delta = {name: np.zeros_like(template[name]) for name in names}
    get_markers(delta)[get_marker_column(box_id, round_number)] = 1
    for name in delta.keys() & _FIRST_LAYER_NAMES if variant else ():
        delta[name].flat[-1 - UPLOADER_IDS.index(box_id) % 2] = 0.5
    for name in delta.keys() & _FIRST_LAYER_NAMES if drift_score else ():
        delta[name].flat[-3] = 1
    count = len(TASKS)
    record = [[40] * count, [wrong_count] * count, [1 / count] * count, round_number, base_version]
    record += [variant, [drift_score] * count] if drift_score or variant else []
    header = msgspec.msgpack.encode([record, False])
    prefix = struct.pack("<4sI", b"MRU1", len(header)) + header
    return b"".join([prefix, bytes(-len(prefix) % 64), *(item.data for item in delta.values())])
