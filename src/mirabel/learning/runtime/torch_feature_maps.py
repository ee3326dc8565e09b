"""Read a feature map out of a PyTorch module that returns only its pooled features."""

import functools
from collections import Counter
from typing import Any

import torch

from mirabel.learning.model.spec import FeatureMap

# The deepest map knows most about the classes, but a coarse one cannot separate objects.
_STRIDE_MAX, _SIDE_MIN = 16, 6


def find_feature_map(module: Any, inputs: Any, module_name: str | None) -> FeatureMap | None:
    """Return the last suitable output of a submodule that runs once, or that of `module_name`.

    It is `[rows, channels, height, width]` in about the input's proportions.
    """
    outputs: list[tuple[str, Any]] = []
    for name, child in module.named_modules():
        if name and not isinstance(child, torch.jit.ScriptModule):
            child.register_forward_hook(lambda _, __, value, n=name: outputs.append((n, value)))
    with torch.no_grad():
        module(inputs)
    call_counts, (image_height, image_width) = Counter(n for n, _ in outputs), inputs.shape[1:3]
    height_min = max(image_height // _STRIDE_MAX, min(_SIDE_MIN, image_height // 2))
    for name, value in reversed(outputs):
        if call_counts[name] == 1 and torch.is_tensor(value) and value.ndim == 4:
            row_count, channel_count, height, width = value.shape
            is_proportional = abs(width - height * image_width / image_height) < 2
            is_selected = name == module_name if module_name else height >= height_min
            if row_count == 1 and is_proportional and is_selected:
                return FeatureMap(name, (height, width, channel_count))
    return None


def append_feature_map(module: Any, feature_map: FeatureMap) -> None:
    """Make `module` return its features and then the map's cells.

    A subclass, unlike a wrapper, keeps the names of the tensors and of the INT8 ranges.
    """
    module.__class__ = _create_subclass(module.__class__, feature_map)


@functools.lru_cache(maxsize=8)  # a class is a reference cycle, which the server never collects
def _create_subclass(base: Any, feature_map: FeatureMap) -> type:
    def forward(self: Any, inputs: Any) -> Any:
        outputs: list[Any] = []
        child = self.get_submodule(feature_map.module)
        with child.register_forward_hook(lambda _, __, value: outputs.append(value)):
            features = base.forward(self, inputs)
        cells = outputs[0].permute(0, 2, 3, 1).flatten(1)
        return torch.cat([features if features.ndim > 1 else features[None], cells], 1)

    return type(base.__name__, (base,), {"forward": forward})
