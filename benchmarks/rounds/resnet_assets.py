"""A ResNet-18 in INT8 with a gate of 2,000 frames of 96 px, as in docs/photographs.md.

The backbone's weights and the frames are random, so nothing is downloaded. The gate's time and the
size of updates and versions are those of a trained model.
"""

import os
import shutil
import sys
from pathlib import Path

import msgspec
import numpy as np
import safetensors.numpy

from mirabel.harness.data.assets import Assets, anchor_assets
from mirabel.harness.data.cache import get_cached_directory
from mirabel.learning.fitting.initial_model import ModelSources, create_weights, read_model_inputs
from mirabel.learning.model.spec import ModelSpec
from mirabel.learning.policy.settings import TrainingSettings

EXAMPLE_DIRECTORY = str(Path(__file__).parents[2] / "examples/resnet18")
CLASS_COUNTS = {"stop_crowding": 5, "door_counting": 4, "road_hazards": 6}
ROW_COUNT, SIDE = 2000, 96


def write_frames(path, seed):
    """Each task's label is the brightness of one channel."""
    generator = np.random.default_rng(seed)
    labels = {key: generator.integers(n, size=ROW_COUNT) for key, n in CLASS_COUNTS.items()}
    images = generator.integers(56, size=(ROW_COUNT, SIDE, SIDE, 3), dtype=np.uint8)
    images += 40 * np.stack([*labels.values()], axis=1).astype(np.uint8)[:, None, None]
    np.savez(path, images=images, **{f"labels_{key}": item for key, item in labels.items()})


def write_assets(directory):
    import resnet18
    import torch

    torch.manual_seed(0)
    torch.set_num_threads(2)  # more would mostly wait for each other on a busy host
    tensors = {key: item.numpy() for key, item in resnet18.ResNet18().state_dict().items()}
    safetensors.numpy.save_file(tensors, directory / "backbone.safetensors")
    for seed, name in enumerate(("training.npz", "validation.npz")):
        write_frames(directory / name, seed)
    sources = ModelSources(
        dataset=directory / "training.npz",
        validation=directory / "validation.npz",
        weights_file=directory / "backbone.safetensors",
        factory="resnet18:create_backbone",
        precision="int8",
    )
    inputs = read_model_inputs(sources)
    weights = create_weights(sources, inputs)
    (directory / "model.safetensors").write_bytes(inputs.model.serialize_version(weights))
    (directory / "spec.json").write_bytes(msgspec.json.encode(inputs.model.spec))
    assets = anchor_assets(read_assets(directory), TrainingSettings())
    shutil.copyfile(assets.initial_model_file, directory / "model.safetensors")


def read_assets(directory):
    spec = msgspec.json.decode((directory / "spec.json").read_bytes(), type=ModelSpec)
    return Assets(spec, directory / "model.safetensors", directory / "validation.npz")


def prepare_resnet_assets():
    """Processes that start afterwards can import the model."""
    sys.path.append(EXAMPLE_DIRECTORY)
    os.environ["PYTHONPATH"] = EXAMPLE_DIRECTORY
    key = [CLASS_COUNTS, ROW_COUNT, SIDE]
    return read_assets(get_cached_directory("resnet18", key, write_assets))


if __name__ == "__main__":
    prepare_resnet_assets()
