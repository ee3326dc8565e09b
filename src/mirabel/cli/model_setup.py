"""Turn the options that name a dataset and weights into a model, and say what was read."""

import re
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from mirabel.common.errors import InputError
from mirabel.common.progress import print_step
from mirabel.learning.datasets.datasets import DatasetOptions
from mirabel.learning.fitting import acceptance
from mirabel.learning.fitting.initial_model import (
    ModelInputs,
    ModelSources,
    create_weights,
    read_model_inputs,
)
from mirabel.learning.fitting.reproducibility import check_reproducibility
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.detections import list_classes
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model, PreparedModel
from mirabel.learning.model.quality import Assessment
from mirabel.learning.model.spec import FourthChannel, ModelSpec, TaskKind, TaskSpec

IMAGE_SIDE_MAX = 2048

_KINDS: dict[str, TaskKind] = {
    "classification": "classification",
    "count": "count",
    "multi-label": "multi_label",
    "detection": "detection",
}
_IMAGE_SIZE_PATTERN = re.compile(r"([0-9]{1,4})(?:x([0-9]{1,4})(?:x([134]))?)?")
_LISTED_ITEM_COUNT_MAX = 12


class CreatedModel(NamedTuple):
    model: Model
    weights: Weights
    validation: LabelledData | None
    is_unchanged: bool  # from the model in the weights file
    has_stated_input: bool  # in the weights file
    untrained_classes: dict[str, list[int]]  # by task


def parse_dataset_options(
    task_texts: Sequence[str] | None,
    image_size: str | None,
    fourth_channel: FourthChannel | None = None,
) -> DatasetOptions:
    task_kinds = {}
    for text in task_texts or ():
        name, separator, kind = text.partition("=")
        kind = kind.strip().lower().replace("_", "-") if separator else "classification"
        if kind not in _KINDS:
            raise InputError(f"--task {text!r}: expected a kind among {', '.join(_KINDS)}")
        task_kinds[name] = _KINDS[kind]
    image_shape = None if image_size is None else _parse_image_size(image_size)
    return DatasetOptions(
        image_shape=image_shape, fourth_channel=fourth_channel, task_kinds=task_kinds
    )


def _parse_image_size(text: str) -> tuple[int, ...]:
    if match := _IMAGE_SIZE_PATTERN.fullmatch(text.lower()):
        width, height, channel_count = int(match[1]), int(match[2] or match[1]), int(match[3] or 3)
        if 1 <= min(width, height) <= max(width, height) <= IMAGE_SIDE_MAX:
            return (height, width) if channel_count == 1 else (height, width, channel_count)
    raise InputError(
        f"--image-size {text!r}: expected SIDE, WIDTHxHEIGHT or WIDTHxHEIGHTx1 for grey, "
        f"with sides from 1 to {IMAGE_SIDE_MAX}"
    )


def create_model(sources: ModelSources, print_line: Callable[[str], None]) -> CreatedModel:
    inputs = read_model_inputs(sources)
    for line in _describe_inputs(sources, inputs):
        print_line(line)
    acceptance.require_force(acceptance.find_data_defects(inputs), sources.force)
    initial_weights = inputs.backbone_weights or inputs.model.initialize_weights(sources.seed)
    defects = acceptance.find_training_defects(inputs.model, initial_weights)
    acceptance.require_force(defects, sources.force)
    weights = create_weights(sources, inputs, print_line)
    check_reproducibility(inputs.model, weights, inputs.data or inputs.validation)
    prepared = inputs.model.prepare(weights)
    defects = acceptance.find_runtime_defects(prepared, inputs.data or inputs.validation)
    acceptance.require_force(defects, sources.force)
    is_unchanged = acceptance.is_unchanged(inputs, weights)
    assessment = acceptance.assess_new_model(inputs, prepared)
    for line in _describe_result(prepared, inputs.validation, assessment):
        print_line(line)
    acceptance.require_force(assessment.defects, sources.force)
    return CreatedModel(
        inputs.model,
        weights,
        inputs.validation,
        is_unchanged,
        inputs.has_stated_input,
        acceptance.find_untrained_classes(inputs),
    )


def describe_dataset(path: Path, spec: ModelSpec, data: LabelledData) -> Iterator[str]:
    yield f"Read {path}: {len(data):,} rows of {spec.input_datatype} {list(spec.input_shape)}"
    for task, labels in zip(spec.tasks, data.labels, strict=True):
        labels = labels[labels >= 0]
        kind = task.kind.replace("_", "-")
        counts = f"{len(labels):,} labels"
        if len(labels) < len(data):
            counts += f", {len(data) - len(labels):,} rows without"
        yield f"  {task.name} ({kind}, {counts}): {_describe_labels(task, labels)}"


def _describe_labels(task: TaskSpec, labels: Array) -> str:
    if len(labels) == 0:
        return "none"
    if task.kind == "count":
        return f"{labels.min()} to {labels.max()}, mean {labels.mean():.1f}"
    if task.kind == "multi_label":
        counts = [np.count_nonzero(labels >> index & 1) for index in range(task.class_count)]
    else:
        classes = list_classes(labels) if task.kind == "detection" else labels
        counts = np.bincount(classes, minlength=task.class_count).tolist()
    names = [repr(name) for name in task.class_names] or range(task.class_count)
    items = [f"{name}: {count:,}" for name, count in zip(names, counts, strict=True)]
    if task.kind == "multi_label":
        items.insert(0, f"no class: {np.count_nonzero(labels == 0):,}")
    elif task.kind == "detection":
        items.insert(0, f"no object: {np.count_nonzero(labels == 0):,}")
    return _join_items(items)


def _join_items(items: Sequence[str]) -> str:
    omitted_count = len(items) - _LISTED_ITEM_COUNT_MAX
    suffix = f" and {omitted_count:,} more" if omitted_count > 0 else ""
    return ", ".join(items[:_LISTED_ITEM_COUNT_MAX]) + suffix


def _describe_inputs(sources: ModelSources, inputs: ModelInputs) -> Iterator[str]:
    spec = inputs.model.spec
    if sources.dataset is not None and inputs.data is not None:
        yield from describe_dataset(sources.dataset, spec, inputs.data)
    if sources.validation is not None and inputs.validation is not None:
        yield from describe_dataset(sources.validation, spec, inputs.validation)
    training_rows = f"{len(inputs.training or ()):,} rows"
    if inputs.backbone_weights is None:
        yield f"Training {spec.factory} on {training_rows}; --weights would skip this"
        return
    heads = _join_items(list(inputs.heads_by_task)) or "no task"
    yield (
        f"Read {sources.weights_file}: {len(inputs.backbone_weights)} tensors of {spec.factory}, "
        f"and heads for {heads}"
    )
    if inputs.unused_tensor_names:
        yield f"  not used: {_join_items([repr(name) for name in inputs.unused_tensor_names])}"
    if missing := [name for name in spec.task_names if name not in inputs.heads_by_task]:
        yield f"Fitting heads for {_join_items(missing)} on {training_rows}"


def _describe_result(
    prepared: PreparedModel, validation: LabelledData | None, assessment: Assessment
) -> Iterator[str]:
    model = prepared.model
    yield (
        f"The model has {model.parameter_count:,} parameters, and is served by "
        f"{prepared.runtime} in {prepared.precision}"
    )
    if not validation:
        print_step("There is no data for the gate, so it cannot check accuracy; see --validation")
        return
    previous = assessment.previous_accuracies
    accuracies = [
        f"{name} {accuracy:.1%}" + (f" (was {previous[name]:.1%})" if name in previous else "")
        for name, accuracy in assessment.accuracies.items()
    ]
    yield f"Accuracy on the gate's {len(validation):,} rows: {_join_items(accuracies)}"
