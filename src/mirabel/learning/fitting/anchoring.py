"""Decide what the rounds of a new or published model train, and anchor it for that."""

import functools
import itertools
from pathlib import Path
from typing import NamedTuple

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.datasets.datasets import read_dataset_for_model
from mirabel.learning.model import class_moments, low_rank, scales
from mirabel.learning.model.backbone import CLASS_MOMENTS, Array, FloatArray, Weights
from mirabel.learning.model.detections import narrow_labels
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.heads import create_slices
from mirabel.learning.model.model import Model, load_model
from mirabel.learning.model.spec import NO_LABEL, ModelSpec
from mirabel.learning.policy.settings import TrainingSettings
from mirabel.learning.training.scale_gradients import create_scaled_network

# A smaller model recovers better by training whole, and its updates are small anyway.
SCALES_PARAMETER_COUNT_MIN = 1_000_000
ANCHOR_ROW_COUNT_MIN = 32
_MOMENT_ROW_COUNT_MIN, _MOMENT_ROW_COUNT_MAX, _MOMENT_BATCH_SIZE = 64, 1024, 32
_MOMENT_ROWS_PER_CATEGORY_MIN = 4


class AnchoredModel(NamedTuple):
    model: Model
    weights: Weights
    note: str  # tells the operator what boxes will train


def anchor_model(
    model: Model, weights: Weights, gate_data: LabelledData | None, settings: TrainingSettings
) -> AnchoredModel:
    """Return a model that gives the same answers, and whose parameters follow `settings`.

    Raise `InputError` if `settings.parameters` is "scales" and the model cannot train them.
    """
    model, weights = model.replace_anchoring(None), model.fold_weights(weights)
    is_large = model.parameter_count >= SCALES_PARAMETER_COUNT_MIN
    trains_scales = settings.parameters == "scales" or (settings.parameters == "auto" and is_large)
    note = f"Boxes train all {model.parameter_count:,} parameters"
    if not (trains_scales or settings.average_statistics):
        return AnchoredModel(model, weights, note)
    try:
        anchored, weights = _measure_anchors(model, weights, gate_data, not trains_scales)
    except InputError as error:
        if settings.parameters == "scales":
            raise InputError(f"training.parameters = 'scales': {error}") from None
        return AnchoredModel(model, weights, f"{note}, since {error}" if trains_scales else note)
    if trains_scales:
        parts = (
            ", heads and low-rank coefficients"
            if low_rank.COEFFICIENTS in weights
            else " and heads"
        )
        note = (
            f"Boxes train scales, shifts{parts}: {anchored.parameter_count:,} values "
            f"for {model.parameter_count:,} parameters"
        )
        try:
            weights = {
                **weights,
                CLASS_MOMENTS: _measure_class_moments(anchored, weights, gate_data),
            }
        except InputError as error:
            note += f". They learn a drift only from labels, since {error}"
    return AnchoredModel(anchored, weights, note)


def anchor_model_file(
    spec: ModelSpec, model_file: Path, validation_file: Path | None, settings: TrainingSettings
) -> AnchoredModel:
    content = model_file.read_bytes()
    model = load_model(spec).read_architecture(content)
    gate_data = read_dataset_for_model(validation_file, spec) if validation_file else None
    return anchor_model(model, model.deserialize(content), gate_data, settings)


def _measure_anchors(
    model: Model, weights: Weights, gate_data: LabelledData | None, trains_base: bool
) -> tuple[Model, Weights]:
    backbone = model.backbone
    if not isinstance(backbone, scales.ScalableBackbone):
        raise InputError(f"scales need a TorchBackbone, and {model.spec.factory} is not one")
    if gate_data is None or len(gate_data) < ANCHOR_ROW_COUNT_MIN:
        raise InputError(
            f"the anchors of scales need {ANCHOR_ROW_COUNT_MIN} rows of gate data, "
            f"and there are {len(gate_data or ())}; see --validation and `mirabel gate-data`"
        )
    sample = gate_data.sample_rows(scales.ANCHOR_ROW_COUNT, seed=0)
    layers = backbone.find_scaled_layers(weights, batch_norm_only=trains_base)
    layers, anchors = _drop_unmeasured_layers(
        layers, backbone.measure_anchors(weights, layers, sample.inputs)
    )
    if not (layers or trains_base):
        raise InputError(f"{model.spec.factory} has no trainable layer with a bias to scale")
    kernel_names = () if trains_base else low_rank.select_kernels(model.backbone_shapes)
    if kernel_names:
        anchors = {**anchors, **low_rank.create_tensors([weights[name] for name in kernel_names])}
    anchoring = scales.Anchoring(layers, trains_base, kernel_names)
    return model.replace_anchoring(anchoring), {
        **weights,
        **anchors,
        **{name: np.zeros(anchoring.channel_count, np.float32) for name in scales.PARAMETER_NAMES},
        scales.ANCHOR_LABELS: _stack_labels(model, sample, scales.ANCHOR_ROW_COUNT),
        scales.ANCHOR_VARIATION: np.array([scales.measure_variation(sample.inputs)], np.float32),
    }


def _measure_class_moments(model: Model, weights: Weights, gate_data: LabelledData | None) -> Array:
    """`model` is newly anchored. Raise `InputError` if boxes could not align it."""
    anchoring, tasks = model.anchoring, model.spec.tasks
    if not (anchoring and gate_data):
        raise TypeError(f"model {model.spec.factory!r} is not anchored")
    if all(task.kind in ("count", "detection") for task in tasks):
        raise InputError(f"a {tasks[0].kind} has no confidence that could check an alignment")
    sample = gate_data.sample_rows(_MOMENT_ROW_COUNT_MAX, seed=0)
    labels = _stack_labels(model, sample, len(sample))
    categories = class_moments.encode_categories(tasks, labels)
    if (category_count := categories.shape[1]) > class_moments.CATEGORY_COUNT_MAX:
        raise InputError(
            f"the tasks have {category_count} categories, and the limit for learning without "
            f"them is {class_moments.CATEGORY_COUNT_MAX}"
        )
    row_count_min = max(_MOMENT_ROWS_PER_CATEGORY_MIN * category_count, _MOMENT_ROW_COUNT_MIN)
    if len(sample) < row_count_min:
        raise InputError(
            f"learning without them needs {row_count_min} rows of gate data, "
            f"and there are {len(sample)}"
        )
    layers = anchoring.layers[: class_moments.count_aligned_layers(len(anchoring.layers))]
    channel_count = sum(layer.channel_count for layer in layers)
    moments = np.zeros((len(sample), 2, channel_count), np.float32)
    network, zeros = create_scaled_network(model, weights), weights[scales.GAIN]

    def record_layer(rows: slice, part: slice, values: FloatArray) -> tuple[FloatArray, FloatArray]:
        moments[rows, :, part] = values
        return zeros[part], zeros[part]

    for start in range(0, len(sample), _MOMENT_BATCH_SIZE):
        rows = slice(start, start + _MOMENT_BATCH_SIZE)
        hook = scales.LayerHook(channel_count, functools.partial(record_layer, rows))
        network.run_frozen(sample.inputs[rows], zeros, zeros, hook)
    if not (moments[0].any() and np.isfinite(moments).all()):
        raise InputError("its first layers have no batch norm on positions")
    return class_moments.fit_class_moments(tasks, labels, moments)


def _stack_labels(model: Model, data: LabelledData, row_count: int) -> Array:
    """Return `[tasks, row_count]`, with `NO_LABEL` past the rows and tasks of `data`."""
    labels = np.full((model.task_count, row_count), NO_LABEL, np.int64)
    for task_labels, data_labels in zip(labels, data.labels, strict=False):
        task_labels[: len(data)] = narrow_labels(data_labels)
    return labels


def _drop_unmeasured_layers(
    layers: tuple[scales.ScaledLayer, ...], anchors: Weights
) -> tuple[tuple[scales.ScaledLayer, ...], Weights]:
    """An anchor that is not finite would make its layer's folded bias NaN."""
    sizes = tuple(layer.channel_count for layer in layers)
    is_finite = np.isfinite(anchors[scales.ANCHOR_DEVIATION])
    is_kept = np.array([is_finite[channels].all() for channels in create_slices(sizes)], bool)
    return tuple(itertools.compress(layers, is_kept)), {
        name: tensor[is_kept.repeat(sizes)] for name, tensor in anchors.items()
    }
