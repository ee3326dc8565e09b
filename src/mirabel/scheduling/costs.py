"""The price of each kind of work, in work units."""

from mirabel.common.structs import NonNegativeFloat, PositiveFloat, Settings


class ComputeCosts(Settings, frozen=True):
    batch_overhead_units: NonNegativeFloat = 2.0  # per inference batch and per backbone step
    inference_units: PositiveFloat = 1.0  # per sample: one forward pass
    training_units: PositiveFloat = 3.0  # per sample: forward and backward through the backbone
    head_training_units: PositiveFloat = 0.02  # per sample through one head; no policy uses it
