"""The defects for which `init`, `up` and `fit` require `--force`."""

import functools
from collections.abc import Iterable, Iterator

import numpy as np

from mirabel.common.errors import InputError
from mirabel.common.progress import print_step
from mirabel.learning.fitting.initial_model import ModelInputs
from mirabel.learning.model.backbone import CERTIFICATE, INT8_RANGES, PreparedBackbone, Weights
from mirabel.learning.model.detections import list_classes
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.factories import create_probe_inputs
from mirabel.learning.model.model import Model, PreparedModel
from mirabel.learning.model.quality import (
    CHANCE_LABEL_COUNT_MIN,
    Assessment,
    assess_model,
    count_changed_answers,
)
from mirabel.learning.model.spec import TaskSpec

_LISTED_COUNT_MAX = 8
_COMPARED_ROW_COUNT_MAX = 256
_COMPARED_BYTES_MAX = 4 << 20
_CHANGED_ANSWER_COUNT_MAX = 1  # a rounding error can decide a row on a class boundary


def require_force(defects: Iterable[str], force: bool) -> None:
    description = "; ".join(list(defects)[:_LISTED_COUNT_MAX])
    if description and not force:
        raise InputError(f"{description}; pass --force to accept this model")
    if description:
        print_step(f"Accepted with --force: {description}")


def is_unchanged(inputs: ModelInputs, weights: Weights) -> bool:
    """Return whether `weights` are those of the model file that was read."""
    previous = inputs.previous[1] if inputs.previous else {}
    names = weights.keys() - {CERTIFICATE}
    return previous.keys() - {CERTIFICATE} == names and all(
        np.array_equal(previous[name], weights[name]) for name in names
    )


def assess_new_model(inputs: ModelInputs, prepared: PreparedModel) -> Assessment:
    if not inputs.validation:
        return Assessment({}, {}, [])
    previous = None
    if inputs.previous and not is_unchanged(inputs, prepared.weights):
        previous = inputs.previous[0].prepare(inputs.previous[1])
    assessment = assess_model(prepared, inputs.validation, previous)
    # Where the gate has too few labels, the training rows can still show a model at chance.
    if inputs.training and not assessment.defects:
        is_assessed = np.zeros(len(inputs.training), bool)
        for index in range(inputs.model.task_count):
            if len(inputs.validation.get_labelled_rows(index)) < CHANCE_LABEL_COUNT_MIN:
                rows = np.random.default_rng(0).permutation(
                    inputs.training.get_labelled_rows(index)
                )
                is_assessed[rows[: 10 * CHANCE_LABEL_COUNT_MIN]] = True
        sample = inputs.training.select_rows(is_assessed)
        assessment.defects.extend(assess_model(prepared, sample).defects)
    return assessment


def find_training_defects(model: Model, weights: Weights) -> Iterator[str]:
    """Run one backward pass, as a box would."""
    inputs = create_probe_inputs(model.spec, 2)
    try:
        features, run_backward = model.backbone.run_forward(weights, inputs, False)
        run_backward(np.ones_like(features))
    except RuntimeError as error:
        yield f"boxes cannot train {model.spec.factory}: {str(error)[:400]}"


def find_runtime_defects(prepared: PreparedModel, data: LabelledData | None) -> Iterator[str]:
    """Compare the exported graph with the module on real rows. A box has only its probe."""
    if prepared.runtime != "onnxruntime" or not data:
        return
    model = prepared.model
    weights = {name: tensor for name, tensor in prepared.weights.items() if name != INT8_RANGES}
    if prepared.precision != "fp32":
        prepared = model.prepare(weights)
    module = PreparedBackbone(functools.partial(model.compute_features, weights), "pytorch")
    row_count = min(_COMPARED_BYTES_MAX // model.spec.input_bytes + 2, _COMPARED_ROW_COUNT_MAX)
    inputs = data.sample_rows(row_count, seed=0).inputs
    changed_count = count_changed_answers(prepared, PreparedModel(model, weights, module), inputs)
    if changed_count > _CHANGED_ANSWER_COUNT_MAX:
        yield (
            f"ONNX Runtime and PyTorch answer {changed_count} of {len(inputs)} rows differently, "
            f"so an operator of {model.spec.factory} is translated wrongly for these inputs"
        )


def find_untrained_classes(inputs: ModelInputs) -> dict[str, list[int]]:
    """Return the classes for which the new model's heads have had no training row, by task."""
    untrained = {}
    for index, task in enumerate(inputs.model.spec.tasks):
        classes = inputs.untrained_classes.get(task.name, [])
        if task.name not in inputs.heads_by_task and inputs.training and task.kind != "count":
            labels = inputs.training.labels[index]
            values, all_classes = np.unique(labels[labels >= 0]), np.arange(task.class_count)
            if task.kind == "multi_label":
                values = all_classes[np.bitwise_or.reduce(values) >> all_classes & 1 == 1]
            elif task.kind == "detection":
                values = list_classes(values)
            classes = np.setdiff1d(all_classes, values).tolist()
        if classes:
            untrained[task.name] = classes
    return untrained


def find_data_defects(inputs: ModelInputs) -> Iterator[str]:
    """Find what the gate's rows cannot show, since they come from the same file."""
    previous_tasks = inputs.previous[0].spec.tasks if inputs.previous else ()
    untrained_classes = find_untrained_classes(inputs)
    for index, task in enumerate(inputs.model.spec.tasks):
        if task.name in inputs.heads_by_task or inputs.training is None:
            continue
        labels = inputs.training.labels[index]
        values = np.unique(labels[labels >= 0])
        if len(values) == 1:
            yield f"every label of {task.name} is the same (-1 means that a row has no label)"
        if task.kind == "detection":
            crowded = np.setdiff1d(list_classes(values, includes_crowds=True), list_classes(values))
            if len(crowded):
                yield (
                    f"{task.name} would never detect {_format_classes(task, crowded.tolist())}: "
                    "every training box of that class is marked as a crowd"
                )
        if index >= len(previous_tasks) or task.kind == "count":
            continue
        learned = set(range(previous_tasks[index].class_count))
        learned -= set(inputs.untrained_classes.get(task.name, ()))
        if missing := sorted(learned.intersection(untrained_classes.get(task.name, ()))):
            yield (
                f"the head of {task.name} is fitted again, and would forget classes: there is no "
                f"training row for {_format_classes(task, missing)}"
            )


def _format_classes(task: TaskSpec, indices: list[int]) -> str:
    names = (task.class_names[index] if task.class_names else index for index in indices)
    return ", ".join([*map(repr, names)][:_LISTED_COUNT_MAX])
