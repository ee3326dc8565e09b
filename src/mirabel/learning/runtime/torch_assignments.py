"""Find assignments by a tensor of indices or a mask that an exported graph computes differently.

A probe seldom shows them, since the result depends on how many elements an input selects.
"""

from typing import Any

import torch

from mirabel.learning.runtime.torch_modules import SCRIPT_MODULE_TYPE

_ASSIGNMENTS = ("__setitem__", "index_put", "index_put_")
_ARGUMENT_NAMES = ("input", "indices", "values", "accumulate")


class AssignmentDetector(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Run a pass of `module` in this mode, and then read `has_unsupported_assignment`."""

    def __init__(self, module: Any) -> None:
        super().__init__()
        # A mode sees no call within TorchScript, so there every such assignment counts.
        self.has_unsupported_assignment = any(
            "aten::index_put" in str(child.inlined_graph)
            for child in module.modules()
            if isinstance(child, SCRIPT_MODULE_TYPE) and hasattr(child, "forward")
        )

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        keywords = keywords or {}
        if getattr(function, "__name__", "") in _ASSIGNMENTS:
            named = dict(zip(_ARGUMENT_NAMES, arguments, strict=False)) | keywords
            self.has_unsupported_assignment |= not _is_supported(*map(named.get, _ARGUMENT_NAMES))
        return function(*arguments, **keywords)


def _is_supported(target: Any, indices: Any, values: Any, accumulate: bool | None) -> bool:
    """The exporter broadcasts only a scalar, and aligns its mask with the target's last axes."""
    is_sequence = isinstance(indices, tuple) or (
        isinstance(indices, list) and any(map(torch.is_tensor, indices))
    )
    indices = tuple(indices) if is_sequence else (indices,)
    tensors = [index for index in indices if torch.is_tensor(index) and index.ndim]
    if not tensors:
        return True
    has_mask = any(index.dtype in (torch.bool, torch.uint8) for index in tensors)
    if has_mask and (len(indices) > 1 or accumulate):
        return False
    if not torch.is_tensor(values) or values.ndim == 0:
        return not has_mask or bool(tensors[0].shape == target.shape)
    # A leading axis of 1 is traced as one to broadcast, even if only this input makes it 1.
    return bool(values.shape == target[indices].shape and len(values) != 1)
