"""Fit a detection task's head on a fixed backbone's features."""

import math

import numpy as np

from mirabel.common.progress import track_progress
from mirabel.learning.model.backbone import Array, FloatArray
from mirabel.learning.model.detection_head import DetectionHead
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT
from mirabel.learning.training.adam import AdamW

_BATCH_SIZE = 32
_EPOCH_COUNT, _STEP_COUNT_MIN, _STEP_COUNT_MAX = 20, 1000, 4000
_WARMUP_STEP_COUNT = 50
_LEARNING_RATE, _WEIGHT_DECAY = 0.004, 0.1
_NOISE_DEVIATION = 0.25  # of a standardized feature; it keeps a small dataset from being memorized
_STATISTICS_ROW_COUNT = 512


def fit_detection_head(
    head: DetectionHead, features: FloatArray, labels: Array, seed: int
) -> dict[str, FloatArray]:
    """Return the head's tensors, and its columns of the linear heads. Every row has a label."""
    generator = np.random.default_rng(seed)
    sample = features[generator.permutation(len(features))[:_STATISTICS_ROW_COUNT]]
    pooled, cells = head.split_features(sample)
    feature_count = pooled.shape[1]
    # By row of the hidden layer. The mean variance bounds the gain of a nearly constant feature.
    means = np.concatenate([cells.mean(axis=0), pooled.mean(axis=0)])
    variances = [part.var(axis=0) for part in (cells, pooled)]
    gains = np.concatenate([(part + part.mean() + 1e-12) ** -0.5 for part in variances])
    cell_indices = np.tile(np.arange(head.channel_count), head.cell_count)
    columns = np.concatenate([head.channel_count + np.arange(feature_count), cell_indices])
    weights = head.initialize_weights(feature_count, seed) | {
        HEAD_WEIGHT: np.zeros((feature_count, head.class_count), np.float32)
    }
    optimizers = {name: AdamW(tensor) for name, tensor in weights.items()}
    noise = _NOISE_DEVIATION * generator.standard_normal((_BATCH_SIZE + 1) * len(columns), "f4")
    step_count = _EPOCH_COUNT * len(features) // _BATCH_SIZE
    step_count = min(max(step_count, _STEP_COUNT_MIN), _STEP_COUNT_MAX)
    for step in track_progress("Fitting a detection head", range(step_count)):
        rows = generator.integers(len(features), size=_BATCH_SIZE)
        batch = (features[rows] - means[columns]) * gains[columns]
        batch += noise[generator.integers(len(columns)) :][: batch.size].reshape(batch.shape)
        (pooled, cells), hidden = head.split_features(batch), head.compute_hidden(weights, batch)
        outputs = head.compute_outputs(weights, hidden, pooled @ weights[HEAD_WEIGHT])
        errors = head.compute_errors(outputs, labels[rows])
        output_gradient, by_cell, by_row = head.propagate_errors(weights, hidden, errors)
        gradients = {
            head.hidden_name: np.vstack([cells.T @ by_cell, pooled.T @ by_row, by_row.sum(axis=0)]),
            head.output_name: output_gradient,
            HEAD_WEIGHT: pooled.T @ head.sum_class_errors(errors),
        }
        rate = _LEARNING_RATE * min(1.0, (step + 1) / _WARMUP_STEP_COUNT)
        rate *= (1 + math.cos(math.pi * step / step_count)) / 2
        for name, gradient in gradients.items():
            optimizers[name].apply_step(gradient, rate, _WEIGHT_DECAY)
    matrix, linear = weights[head.hidden_name], slice(head.channel_count, None)
    matrix[:-1] *= gains[:, None]
    matrix[-1] -= means @ matrix[:-1]
    weights[HEAD_WEIGHT] *= gains[linear, None]
    return weights | {HEAD_BIAS: -means[linear] @ weights[HEAD_WEIGHT]}
