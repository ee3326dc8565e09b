"""The rows on which the gate measures a model."""

import tracemalloc

import numpy as np
import pytest
from torch import nn

from mirabel.learning.aggregation.gate import ROWS_PER_TASK_MAX, ValidationGate
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.runtime.torch_adapter import TorchBackbone

TASKS = (TaskSpec("door", 3), TaskSpec("seat", 3))


@pytest.mark.parametrize(
    "labels", [np.arange(4000) % 2, np.arange(3000) % 3, np.arange(9000) // 3000]
)
def test_the_sample_has_the_class_mix_of_the_data_in_any_row_order(labels):
    data = LabelledData(np.zeros((len(labels), 2), np.uint8), (labels, labels))
    sample = ValidationGate(Model(ModelSpec(TASKS, input_shape=(2,))), data).get_data()
    assert len(sample) == ROWS_PER_TASK_MAX  # the tasks share their rows
    shares = np.bincount(sample.labels[0], minlength=3) / len(sample)
    np.testing.assert_allclose(shares, np.bincount(labels, minlength=3) / len(labels), atol=0.04)


class Exponential(nn.Linear):
    def forward(self, values):
        return super().forward(values.exp())


def create_backbone(spec):
    return TorchBackbone(lambda: Exponential(16, 4), spec)


@pytest.mark.parametrize("has_data", [False, True])
def test_finiteness_is_checked_on_float_inputs_of_the_usual_range(has_data):
    model = Model(ModelSpec(TASKS, f"{__name__}:create_backbone", "input", (16,), "FP32"))
    data = LabelledData(np.full((5, 16), 3, np.float32), (np.zeros(5, int),) * 2)
    gate, weights = ValidationGate(model, data if has_data else None), model.initialize_weights(0)
    assert gate.check_finite(weights).defect is None
    weights["weight"] = np.full((4, 16), 1e38, np.float32)
    assert gate.check_finite(weights).defect == "the outputs are not finite"


def test_memory_is_bounded_with_many_tasks_and_one_of_many_classes():
    tasks = (TaskSpec("route", 4096), *(TaskSpec(f"door_{index}", 64) for index in range(63)))
    model = Model(ModelSpec(tasks, input_shape=(8,)))
    weights = model.initialize_weights(0)
    inputs = np.random.default_rng(0).integers(256, size=(100, 8), dtype=np.uint8)
    answers = [
        model.predict(weights, inputs, np.full(100, index)).probabilities.argmax(axis=1)
        for index in range(64)
    ]
    gate = ValidationGate(model, LabelledData(inputs, tuple(answers)))
    tracemalloc.start()
    try:
        reference = gate.create_reference(weights)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert min(reference.accuracies) > 0.97  # rounding may break a tie in another way
    assert peak_bytes < 100e6
