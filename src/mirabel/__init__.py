"""Deadline-aware inference and demand-weighted federated learning for vehicle fleets.

The names below are the public Python API; docs/models.md describes them. Each is imported on first
use, so that the command line starts without NumPy and PyTorch stays optional.
"""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from mirabel.learning.datasets.datasets import read_dataset as read_dataset
    from mirabel.learning.model.backbone import Backbone as Backbone
    from mirabel.learning.model.backbone import FactoredGradient as FactoredGradient
    from mirabel.learning.model.backbone import ForwardPass as ForwardPass
    from mirabel.learning.model.backbone import PreparedBackbone as PreparedBackbone
    from mirabel.learning.model.model import Model as Model
    from mirabel.learning.model.model import load_model as load_model
    from mirabel.learning.model.spec import ModelSpec as ModelSpec
    from mirabel.learning.model.spec import TaskSpec as TaskSpec
    from mirabel.learning.runtime.torch_adapter import TorchBackbone as TorchBackbone
    from mirabel.learning.training.augmentation import augment_images as augment_images

_MODULES_BY_NAME = {
    "augment_images": "training.augmentation",
    "Backbone": "model.backbone",
    "FactoredGradient": "model.backbone",
    "ForwardPass": "model.backbone",
    "PreparedBackbone": "model.backbone",
    "Model": "model.model",
    "load_model": "model.model",
    "ModelSpec": "model.spec",
    "TaskSpec": "model.spec",
    "read_dataset": "datasets.datasets",
    "TorchBackbone": "runtime.torch_adapter",
}


def __getattr__(name: str) -> Any:
    if name == "__version__":
        return importlib.import_module("importlib.metadata").version(__name__)
    if name not in _MODULES_BY_NAME:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"mirabel.learning.{_MODULES_BY_NAME[name]}"), name)
