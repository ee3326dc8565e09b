"""Weights that a user brings: a Mirabel model file, or any safetensors file of the backbone."""

from collections.abc import Container, Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from mirabel.common.errors import InputError, create_read_error
from mirabel.learning.model.backbone import CERTIFICATE, INT8_RANGES, Array, Weights
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.model.model import Model
from mirabel.learning.model.model_files import (
    FP32_METADATA,
    UNTRAINED_CLASSES_KEY,
    InvalidModelError,
    ModelDescription,
    TensorType,
    decode_description,
    decode_metadata,
    decode_tensors,
)

CHECKPOINT_BYTES_MAX = 2 << 30


@dataclass(frozen=True, slots=True)
class Checkpoint:
    path: Path
    description: ModelDescription | None  # None if another program wrote the file
    tensors: Weights
    is_fp32: bool  # `fit --precision fp32` wrote it
    untrained_classes: dict[str, list[int]]  # by task, if `fit` wrote it


def read_checkpoint(path: Path) -> Checkpoint:
    try:
        if path.stat().st_size > CHECKPOINT_BYTES_MAX:
            raise InvalidModelError(f"the file exceeds the limit of {CHECKPOINT_BYTES_MAX} bytes")
        content = path.read_bytes()
        if content.startswith((b"PK\x03\x04", b"\x80\x02\x8a")):
            raise InvalidModelError(
                "a pickled file is not read; save the state_dict with safetensors.torch.save_file"
            )
        description = decode_description(content)
        if description is not None and description.anchoring is not None:
            raise InvalidModelError("its scales are not folded; write it with `mirabel export`")
        metadata = decode_metadata(content)
        is_fp32 = FP32_METADATA.items() <= metadata.items()
        untrained_classes = msgspec.json.decode(
            metadata.get(UNTRAINED_CLASSES_KEY, "{}"), type=dict[str, list[int]]
        )
        return Checkpoint(path, description, decode_tensors(content), is_fp32, untrained_classes)
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: metadata key {UNTRAINED_CLASSES_KEY}: {error}") from None
    except OSError as error:
        raise create_read_error(error, f"{path}: {error.strerror}") from None
    except InvalidModelError as error:
        raise InputError(f"{path}: {error}") from None


def import_backbone(model: Model, checkpoint: Checkpoint) -> tuple[dict[str, Array], list[str]]:
    """Return the backbone's tensors, and the names of the checkpoint's other tensors but heads.

    The checkpoint's names may all have a prefix, such as "module.". Or they may lack one, such as
    "net.", if the backbone wraps the saved network; the wrapper's own buffers then stay unchanged.
    """
    backbone, tensors = model.backbone, checkpoint.tensors
    weights = dict(backbone.initialize_weights(0))
    names = {name: name for name in weights} | getattr(backbone, "tied_names", {})
    prefixes = [("", key_prefix) for key_prefix in sorted(_find_prefixes(tensors, names) | {""})]
    prefixes += [(name_prefix, "") for name_prefix in sorted(_find_prefixes(names, tensors))]

    def match_keys(name_prefix: str, key_prefix: str) -> dict[str, str]:
        return {
            key: name
            for alias, name in names.items()
            if alias.startswith(name_prefix)
            and (key := key_prefix + alias.removeprefix(name_prefix)) in tensors
        }

    name_prefix, key_prefix = max(prefixes, key=lambda pair: len(match_keys(*pair)))
    names_by_key = match_keys(name_prefix, key_prefix)
    keys_by_name = {name: key for key, name in names_by_key.items()}
    optional_names = set(getattr(backbone, "unsaved_names", ())) | {
        name
        for name in getattr(backbone, "module_buffer_names", ())
        if not name.startswith(name_prefix)
    }
    for name, initial in weights.items():
        tensor = tensors[keys_by_name[name]] if name in keys_by_name else None
        if tensor is None and name in optional_names:
            continue
        if tensor is None or tensor.shape != initial.shape:
            actual = "missing" if tensor is None else TensorType(tensor.dtype, tensor.shape)
            raise InputError(
                f"{checkpoint.path}: tensor {name!r} is {actual}, but {model.spec.factory} has "
                f"{model.tensor_types[name]}; check --model"
            )
        weights[name] = convert_tensor(checkpoint, keys_by_name[name], initial.dtype)
    used_names = names_by_key.keys() | {HEAD_WEIGHT, HEAD_BIAS, INT8_RANGES, CERTIFICATE}
    for head in model.detectors.values():
        used_names |= {head.hidden_name, head.output_name}
    return weights, sorted(tensors.keys() - used_names)


def _find_prefixes(names: Iterable[str], suffixes: Container[str]) -> set[str]:
    """Return each prefix of whole components whose removal turns one of `names` into a suffix."""
    return {
        name[: index + 1]
        for name in names
        for index, character in enumerate(name)
        if character == "." and name[index + 1 :] in suffixes
    }


def convert_tensor(checkpoint: Checkpoint, name: str, dtype: np.dtype[np.generic]) -> Array:
    tensor = checkpoint.tensors[name]
    if (tensor.dtype.kind == "f") != (dtype.kind == "f"):
        raise InputError(f"{checkpoint.path}: tensor {name!r} is {tensor.dtype}, expected {dtype}")
    with np.errstate(over="ignore"):
        return tensor.astype(dtype)
