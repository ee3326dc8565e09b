"""The interface of a box's optimiser, and the choice of one."""

from typing import Protocol

from mirabel.learning.model.backbone import Gradients, Weights
from mirabel.learning.model.model import Model
from mirabel.learning.policy.settings import TrainingSettings
from mirabel.learning.training.baseline_optimizer import BaselineOptimizer
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.scale_optimizer import ScaleOptimizer
from mirabel.learning.training.whitened_optimizer import WhitenedOptimizer


class Optimizer(Protocol):
    def start_round(self) -> None:
        """The following steps change other `weights` than the earlier ones did."""

    def apply_step(self, weights: Weights, gradients: Gradients, error: float) -> None:
        """Descend in place. A gradient that is not finite changes nothing.

        `gradients` and `error` are those of a `BatchGradient`.
        """

    def finish_update(self, delta: Weights) -> None:
        """Change the round's progress in place, into the update that the fleet should average."""


def create_optimizer(
    model: Model, settings: TrainingSettings, counter: OperationCounter, seed: int
) -> Optimizer:
    """The optimiser adds to `counter` the work that it does beyond that of plain SGD."""
    if model.anchoring is not None:
        return ScaleOptimizer(model, settings, counter)
    if settings.whitening.enabled:
        return WhitenedOptimizer(settings.whitening, counter, seed)
    return BaselineOptimizer(settings, counter)
