"""A small classification problem that a model learns in milliseconds."""

import numpy as np

from mirabel.coordinator.fleet.offers import create_box_pointer
from mirabel.coordinator.protocol.records import StoredVariant, StoredVersion
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.learning.aggregation.aggregation import sum_updates
from mirabel.learning.aggregation.closing import BaseVersion
from mirabel.learning.exchange.deltas import apply_delta
from mirabel.learning.exchange.updates import inspect_update
from mirabel.learning.model.examples import Examples, LabelledData
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.central import train_centrally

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


def train_small_model():
    """Return weights that answer `create_data`'s distribution 0 almost without error."""
    model, settings = load_small_model(), CentralSettings(step_count=300, learning_rate=0.01)
    return train_centrally(model, model.initialize_weights(0), create_data(999, 0), settings, 0)


def close_round(closer, base, payloads):
    """Return the `RoundResult` of `payloads`, by box."""
    model = load_small_model()
    summaries = {box_id: inspect_update(model, item) for box_id, item in payloads.items()}
    plan = closer.plan_round(base, summaries)
    totals = {
        variant: sum_updates(model, [(payloads[key], c) for key, c in terms.items()])
        for variant, terms in plan.list_sums().items()
    }
    result = closer.finish_round(base, plan, totals)
    assert sorted([*result.counted, *result.rejected]) == sorted(payloads)
    return result


def advance_version(base, result):
    """Return the version that `result` commits, rebuilt from its deltas as a box would."""
    if result.skip_reason is not None:
        return base
    model, weights = load_small_model(), dict(base.weights)
    for variant, (model_bytes, delta_bytes, parent) in result.models.items():
        if delta_bytes is not None:
            parent_bytes = model.serialize(base.weights[parent])
            assert apply_delta(model, parent_bytes, delta_bytes) == model_bytes
        weights[variant] = model.deserialize(model_bytes)
    return BaseVersion(base.version + 1, result.table, weights)


def create_pointer(table, version, box_id, **tags):
    """Return what the coordinators show `box_id` of a version with `table`."""
    key = BlobKey(0, "", "model")
    variants = tuple(
        StoredVariant(
            model=key,
            variant=item.variant,
            created_version=item.created_version,
            canary_tag=item.canary_tag,
        )
        for item in table.variants
    )
    return create_box_pointer(
        StoredVersion(model=key, version=version, variants=variants), table, box_id, tags
    )
