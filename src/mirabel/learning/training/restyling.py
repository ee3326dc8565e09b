"""Makes labelled examples from before a drift resemble the inputs after it.

Much of a drift is a change of each input value's mean and of the overall contrast. A few new inputs
determine both, while training would need many labels to undo them. Only an affine map is applied,
so it suits any input type and task kind. See journal/quiet-boxes.md.
"""

import math

import numpy as np

from mirabel.learning.model.backbone import Array

# The squared distance between the two means, over what sampling alone would give.
_SHIFT_RATIO_MIN = 4.0


class Restyler:
    """Maps inputs like `old_inputs` to the means and the total variance of `new_inputs`."""

    def __init__(self, old_inputs: Array, new_inputs: Array) -> None:
        self.old_inputs, self.new_inputs = old_inputs, new_inputs
        old, new = old_inputs.astype(np.float32), new_inputs.astype(np.float32)
        with np.errstate(all="ignore"):
            old_mean, old_variance = old.mean(axis=0), old.var(axis=0, ddof=1).sum()
            new_mean, new_variance = new.mean(axis=0), new.var(axis=0, ddof=1).sum()
            scale = math.sqrt(new_variance / old_variance)
            self.scale = scale if 0 < scale < math.inf else 1.0
            self._offsets = new_mean - self.scale * old_mean
            noise = old_variance / len(old) + new_variance / len(new)
            # If the error rose while the inputs stayed the same, the labels' meaning has changed,
            # and the old examples would teach the old meaning.
            self.has_shift = bool(np.square(new_mean - old_mean).sum() > _SHIFT_RATIO_MIN * noise)

    def restyle_inputs(self, inputs: Array) -> Array:
        values: Array = inputs.astype(np.float32) * self.scale + self._offsets
        if inputs.dtype == np.uint8:
            values = values.round().clip(0, 255)
        return values.astype(inputs.dtype)
