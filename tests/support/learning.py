"""A small classification problem that a model learns in milliseconds."""

import numpy as np

from mirabel.learning.examples import Examples, LabelledData
from mirabel.learning.model import load_model
from mirabel.learning.spec import ModelSpec, TaskSpec

SMALL_SPEC = ModelSpec(
    tasks=(TaskSpec("first", 4), TaskSpec("second", 2), TaskSpec("third", 3)),
    factory="mirabel.learning.reference:create_small_backbone",
    input_shape=(6, 8),
)


def load_small_model():
    return load_model(SMALL_SPEC)


def create_data(row_count, seed, distribution=0):
    """Each input is noise plus one pattern per task, chosen by that task's label."""
    generator = np.random.default_rng(seed)
    pattern_generator = np.random.default_rng([distribution, 1])
    values = generator.normal(128, 12, (row_count, *SMALL_SPEC.input_shape))
    labels = tuple(
        generator.integers(task.class_count, size=row_count) for task in SMALL_SPEC.tasks
    )
    for task, task_labels in zip(SMALL_SPEC.tasks, labels, strict=True):
        patterns = pattern_generator.normal(0, 20, (task.class_count, *SMALL_SPEC.input_shape))
        values += patterns[task_labels]
    return LabelledData(values.clip(0, 255).astype(np.uint8), labels)


def serve_examples(model, weights, data, task_index, version=1, variant=0):
    """Return the examples that a box collects by answering `data` for one task."""
    task_indices = np.full(len(data), task_index)
    prediction = model.predict(weights, data.inputs, task_indices)
    labels = data.labels[task_index]
    is_wrong = prediction.probabilities.argmax(axis=1) != labels
    versions, variants = np.full(len(data), version), np.full(len(data), variant)
    return Examples(data.inputs, task_indices, labels, is_wrong, versions, variants)
