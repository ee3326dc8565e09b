"""The check that a candidate model passes before it is committed."""

import numpy as np

from mirabel.learning.backbone import Array, Weights
from mirabel.learning.examples import LabelledData
from mirabel.learning.model import Model

# Bounds the time that the gate adds to a commit. The standard error is at most 1.1 points.
ROWS_PER_TASK_MAX = 2000
_BATCH_SIZE = 256


class ValidationGate:
    """Accepts a model that runs and is at most `tolerance` less accurate than the reference on
    each task. Without `validation` it checks only that parameters and outputs are finite."""

    def __init__(
        self,
        model: Model,
        reference_weights: Weights,
        validation: LabelledData | None,
        tolerance: float = 0.15,
    ) -> None:
        self._model = model
        self._tolerance = tolerance
        self._samples: dict[int, tuple[Array, Array]] = {}
        for task_index in range(model.task_count):
            if validation is not None and len(rows := validation.get_labelled_rows(task_index)):
                # Evenly spaced rows stay representative if the file is sorted by class.
                count = min(len(rows), ROWS_PER_TASK_MAX)
                rows = rows[np.arange(count) * len(rows) // count]
                labels = validation.labels[task_index][rows]
                self._samples[task_index] = (validation.inputs[rows], labels)
        self._reference_accuracies = self.measure_accuracies(reference_weights)

    def measure_accuracies(self, weights: Weights) -> dict[int, float]:
        """Return the accuracy of each task that has validation data, by task index."""
        return {
            task_index: measure_accuracy(self._model, weights, task_index, inputs, labels)
            for task_index, (inputs, labels) in self._samples.items()
        }

    def find_defect(self, weights: Weights) -> str | None:
        """Return why `weights` must not be committed, or `None`."""
        model = self._model
        for name in model.parameter_shapes:
            if not np.isfinite(weights[name]).all():
                return f"tensor {name} is not finite"
        shape = (model.task_count, *model.spec.input_shape)
        inputs = np.random.default_rng(0).integers(256, size=shape).astype(model.input_dtype)
        with np.errstate(all="ignore"):
            prediction = model.predict(weights, inputs, np.arange(model.task_count))
            if not np.isfinite(prediction.probabilities).all():
                return "the outputs are not finite"
            accuracies = self.measure_accuracies(weights)
        for task_index, reference in self._reference_accuracies.items():
            if accuracies[task_index] < reference - self._tolerance:
                return (
                    f"the accuracy of {model.spec.task_names[task_index]} is "
                    f"{accuracies[task_index]:.3f}, more than {self._tolerance} below the "
                    f"reference's {reference:.3f}"
                )
        return None


def measure_accuracy(
    model: Model, weights: Weights, task_index: int, inputs: Array, labels: Array
) -> float:
    correct_count = 0
    for start in range(0, len(labels), _BATCH_SIZE):
        rows = slice(start, start + _BATCH_SIZE)
        prediction = model.predict(weights, inputs[rows], np.full(len(labels[rows]), task_index))
        correct_count += int(np.sum(prediction.probabilities.argmax(axis=1) == labels[rows]))
    return correct_count / len(labels)
