"""Weights that a user brings: a Mirabel model file, or any safetensors file of the backbone."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import INT8_RANGES, Array, Weights
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.model.model import Model
from mirabel.learning.model.model_files import (
    InvalidModelError,
    ModelDescription,
    TensorType,
    decode_description,
    decode_tensors,
)

CHECKPOINT_BYTES_MAX = 2 << 30


@dataclass(frozen=True, slots=True)
class Checkpoint:
    path: Path
    description: ModelDescription | None  # None if another program wrote the file
    tensors: Weights


def read_checkpoint(path: Path) -> Checkpoint:
    try:
        if path.stat().st_size > CHECKPOINT_BYTES_MAX:
            raise InvalidModelError(f"the file exceeds the limit of {CHECKPOINT_BYTES_MAX} bytes")
        content = path.read_bytes()
        if content.startswith((b"PK\x03\x04", b"\x80\x02\x8a")):
            raise InvalidModelError(
                "a pickled file is not read; save the state_dict with safetensors.torch.save_file"
            )
        return Checkpoint(path, decode_description(content), decode_tensors(content))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except InvalidModelError as error:
        raise InputError(f"{path}: {error}") from None


def import_backbone(model: Model, checkpoint: Checkpoint) -> tuple[dict[str, Array], list[str]]:
    """Return the backbone's tensors, and the names of the checkpoint's other tensors but heads.

    The checkpoint's names may all have a prefix, such as "backbone." or "module.".
    """
    weights = dict(model.backbone.initialize_weights(0))
    tensors = checkpoint.tensors
    prefixes = {""} | {
        key.removesuffix(name)
        for name in sorted(weights)[:8]
        for key in tensors
        if key.endswith(f".{name}")
    }
    prefix = max(sorted(prefixes), key=lambda item: sum(item + name in tensors for name in weights))
    optional_names = getattr(model.backbone, "unsaved_names", ())
    for name, initial in weights.items():
        tensor = tensors.get(prefix + name)
        if tensor is None and name in optional_names:
            continue
        if tensor is None or tensor.shape != initial.shape:
            actual = "missing" if tensor is None else TensorType(tensor.dtype, tensor.shape)
            raise InputError(
                f"{checkpoint.path}: tensor {name!r} is {actual}, but {model.spec.factory} has "
                f"{model.tensor_types[name]}; check --model"
            )
        weights[name] = convert_tensor(checkpoint, prefix + name, initial.dtype)
    used_names = {prefix + name for name in weights} | {HEAD_WEIGHT, HEAD_BIAS, INT8_RANGES}
    return weights, sorted(tensors.keys() - used_names)


def convert_tensor(checkpoint: Checkpoint, name: str, dtype: np.dtype[np.generic]) -> Array:
    tensor = checkpoint.tensors[name]
    if (tensor.dtype.kind == "f") != (dtype.kind == "f"):
        raise InputError(f"{checkpoint.path}: tensor {name!r} is {tensor.dtype}, expected {dtype}")
    with np.errstate(over="ignore"):
        return tensor.astype(dtype)
