"""A model that trains scales is stored as two files, so that its versions share the large one.

The base file has every tensor that rounds leave unchanged. A version's file has the parameters and
the base file's digest, so its own digest covers both. See journal/shared-base-weights.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np

from mirabel.common.files import compute_digest
from mirabel.learning.model import model_files
from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.model import Model
from mirabel.learning.model.scales import fold_scales
from mirabel.learning.model.spec import ModelSpec


class ModelFiles(NamedTuple):
    content: bytes
    base_content: bytes | None = None  # `None` if `content` has every tensor

    def decode_weights(self, model: Model) -> Weights:
        return model.deserialize(self.content, lambda _: self.base_content or b"")


def split_model(model: Model, weights: Weights) -> ModelFiles:
    """`weights` must not name a base file. Equal weights give equal bytes."""
    if not model.trains_scales:
        return ModelFiles(model.serialize_version(weights))
    base_names = weights.keys() - model.parameter_shapes.keys()
    base_content = model_files.encode_tensors({name: weights[name] for name in base_names})
    digest = np.frombuffer(bytes.fromhex(compute_digest(base_content)), np.uint8)
    return ModelFiles(
        model.serialize_version({**weights, model_files.BASE_DIGEST: digest}), base_content
    )


def export_model(content: bytes, read_base: Callable[[str], bytes]) -> bytes:
    """Return one ordinary model file that gives the same answers. It runs no user code."""
    description = model_files.decode_description(content)
    if description is None or description.anchoring is None or description.input is None:
        return content
    weights = model_files.decode_tensors(content)
    if digest := model_files.get_base_digest(weights):
        weights |= model_files.decode_tensors(read_base(digest))
        del weights[model_files.BASE_DIGEST]
    folded = fold_scales(description.anchoring, weights)
    return model_files.encode_model(create_spec(description), folded, states_input=True)


def create_spec(description: model_files.ModelDescription) -> ModelSpec:
    """What the file does not state, such as the factory, has its default."""
    spec = ModelSpec(description.tasks)
    if description.input is not None:
        name, shape, datatype = description.input
        spec = ModelSpec(spec.tasks, input_name=name, input_shape=shape, input_datatype=datatype)
    if description.fourth_channel == "data":
        spec = msgspec.structs.replace(spec, fourth_channel="data")
    return spec
