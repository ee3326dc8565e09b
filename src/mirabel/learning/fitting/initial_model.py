"""Make a model file and the gate's data from a user's dataset and weights."""

import functools
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.common.progress import print_step
from mirabel.learning.datasets.datasets import (
    DatasetOptions,
    align_labels,
    append_tasks,
    has_image_files,
    list_labelled_tasks,
    read_dataset,
    read_dataset_for_model,
)
from mirabel.learning.datasets.label_tables import normalize_task_name
from mirabel.learning.fitting.augmented_training import can_augment, continue_with_augmentation
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.fitting.checkpoints import (
    Checkpoint,
    convert_tensor,
    import_backbone,
    read_checkpoint,
)
from mirabel.learning.fitting.head_fitting import Head, concatenate_heads, fit_missing_heads
from mirabel.learning.fitting.initial_training import INITIAL_STEP_COUNT, train_initial_model
from mirabel.learning.fitting.input_datatype import check_input_datatype
from mirabel.learning.fitting.precision import Precision, choose_precision
from mirabel.learning.model.backbone import INT8_RANGES, Array, QuantizableBackbone, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.factories import (
    create_probe_inputs,
    find_row_dependence,
    import_factory,
)
from mirabel.learning.model.heads import HEAD_BIAS, HEAD_WEIGHT, create_slices
from mirabel.learning.model.model import Model, load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec

# Without a validation file, the gate gets this share of each task's labels, up to a limit.
_GATE_SHARE = 0.1
_GATE_ROWS_PER_TASK_MAX = 1000
_TASK_LABEL_COUNT_MIN = 10
# By default a large model gets fewer steps, so that the largest reference model takes minutes.
_TRAINING_PARAMETER_UPDATES_MAX = 6_000_000_000
_TRAINING_STEP_COUNT_MIN = 500


@dataclass(frozen=True, kw_only=True)
class ModelSources:
    """At least one of `dataset` and `weights_file` is set."""

    dataset: Path | None = None
    dataset_options: DatasetOptions = DatasetOptions()  # noqa: RUF009 (it is frozen)
    validation: Path | None = None
    weights_file: Path | None = None
    factory: str | None = None
    seed: int = 1
    refits_heads: bool = False  # of every selected task that `dataset` has labels for
    force: bool = False  # accept a model with the defects of `fitting.acceptance`
    training_step_count: int | None = None  # the most, without `weights_file`
    # None keeps a precision that was chosen for `weights_file`, and is "auto" otherwise.
    precision: Precision | None = None
    is_for_new_fleet: bool = True  # if not, every model file has the precision of its fleet


@dataclass(frozen=True, kw_only=True)
class ModelInputs:
    """The checked content of `ModelSources`."""

    model: Model
    data: LabelledData | None  # the whole dataset
    training: LabelledData | None
    validation: LabelledData | None
    # The rest is empty without a weights file.
    backbone_weights: Weights | None
    heads_by_task: dict[str, Head]  # those that are kept
    previous: tuple[Model, Weights] | None  # the weights file's, if it is a model file
    untrained_classes: dict[str, list[int]]  # of `previous`, by task, as far as its file states
    unused_tensor_names: list[str]
    has_stated_input: bool
    int8_ranges: Array | None
    precision: Precision | None  # None keeps `int8_ranges`, or their absence


def read_model_inputs(sources: ModelSources) -> ModelInputs:
    """Read and check every file, so that no error follows the slow steps."""
    if sources.weights_file and sources.training_step_count:
        raise InputError("--training-steps does not apply to --weights, which are not trained")
    if sources.factory is not None:
        import_factory(sources.factory)
    checkpoint = read_checkpoint(sources.weights_file) if sources.weights_file else None
    spec, data = _read_spec_and_data(sources, checkpoint)
    model = load_model(msgspec.structs.replace(spec, factory=sources.factory or spec.factory))
    stale_names: list[str] = []
    if checkpoint and checkpoint.description:
        model, checkpoint, stale_names = _resize_feature_map(model, checkpoint, data)
    backbone_weights, unused_names = (
        import_backbone(model, checkpoint) if checkpoint else (None, [])
    )
    previous = _import_previous(model, checkpoint, backbone_weights or {}) if checkpoint else None
    heads = _select_kept_heads(model, *previous) if previous else {}
    heads = {name: head for name, head in heads.items() if name not in stale_names}
    if sources.refits_heads and data is not None:
        for index, name in enumerate(model.spec.task_names):
            if len(data.get_labelled_rows(index)) and _is_selected(name, sources.dataset_options):
                heads.pop(name, None)
    training, validation = data, None
    if sources.validation is not None:
        tasks = list_labelled_tasks(model.spec, data) if data else ()
        validation = read_dataset_for_model(sources.validation, model.spec, required_tasks=tasks)
    elif data is not None:
        is_held_out = _select_gate_rows(model.spec, data, heads, sources.seed)
        training, validation = data.select_rows(~is_held_out), data.select_rows(is_held_out)
    for index, task in enumerate(model.spec.tasks):
        label_count = len(training.get_labelled_rows(index)) if training else 0
        if task.name not in heads and label_count < _TASK_LABEL_COUNT_MIN:
            raise InputError(
                f"{sources.dataset}: task {task.name} has {label_count} labels to train on, "
                f"expected at least {_TASK_LABEL_COUNT_MIN}; a few hundred are better"
            )
    if sources.precision == "int8" and not isinstance(model.backbone, QuantizableBackbone):
        raise InputError(f"--precision int8 needs a TorchBackbone, and {model.spec.factory} is not")
    description = checkpoint.description if checkpoint else None
    rows = validation if sources.validation else data  # a kept head is fitted on none of them
    if checkpoint and previous and description and not description.input and rows is not None:
        has_image_size = sources.dataset_options.image_shape is not None
        check_input_datatype(checkpoint.path, previous, heads, rows, has_image_size, sources.force)
    int8_ranges = checkpoint.tensors.get(INT8_RANGES) if checkpoint else None
    precision = sources.precision or ("fp32" if checkpoint and checkpoint.is_fp32 else None)
    is_from_fleet = checkpoint and checkpoint.description and not sources.is_for_new_fleet
    if precision is None and int8_ranges is None and not is_from_fleet:
        precision = "auto"
    return ModelInputs(
        model=model,
        data=data,
        training=training,
        validation=validation,
        backbone_weights=backbone_weights,
        heads_by_task=heads,
        previous=previous if checkpoint and checkpoint.description else None,
        untrained_classes=checkpoint.untrained_classes if checkpoint else {},
        unused_tensor_names=unused_names,
        has_stated_input=bool(
            checkpoint and checkpoint.description and checkpoint.description.input
        ),
        int8_ranges=int8_ranges,
        precision=precision,
    )


def create_weights(
    sources: ModelSources, inputs: ModelInputs, print_line: Callable[[str], None] = print_step
) -> Weights:
    """Train the whole model if there are no weights, or else fit only the heads that they lack."""
    model, training, seed = inputs.model, inputs.training, sources.seed
    if inputs.backbone_weights is None:
        if training is None:
            raise InputError("pass --dataset or --weights")
        step_count = sources.training_step_count or min(
            max(_TRAINING_PARAMETER_UPDATES_MAX // model.parameter_count, _TRAINING_STEP_COUNT_MIN),
            INITIAL_STEP_COUNT,
        )
        weights = train_initial_model(model, training, seed, step_count)
        if inputs.validation and can_augment(model, inputs.validation):
            weights, note = continue_with_augmentation(
                model, weights, training, inputs.validation, seed, step_count
            )
            print_line(note)
    else:
        heads = dict(inputs.heads_by_task)
        if training is not None and len(heads) < model.task_count:
            heads |= fit_missing_heads(
                model.prepare(inputs.backbone_weights), training, seed, heads
            )
        weights = {**inputs.backbone_weights, **concatenate_heads(model.spec, heads)}
    for name in model.parameter_shapes:
        if not np.isfinite(weights[name]).all():
            raise InputError(f"tensor {name!r} holds NaN or infinity")
    if not np.isfinite(
        model.backbone.compute_features(weights, create_probe_inputs(model.spec, 1))
    ).all():
        raise InputError(f"model {model.spec.factory!r} gives NaN or infinity with these weights")
    # Initial weights can hide this, for example behind a scale that starts at zero.
    if defect := find_row_dependence(model.spec, model.backbone, weights):
        raise InputError(f"model {model.spec.factory!r}: {defect}")
    weights, notes = certify_model(model, weights)
    for line in notes.splitlines():
        print_line(line)
    if inputs.precision is None:
        if inputs.int8_ranges is None:
            return weights
        weights = {**weights, INT8_RANGES: inputs.int8_ranges}
        # Reading a feature map can change which activations are rounded.
        if not (model.detectors and training) or model.prepare(weights).precision == "int8":
            return weights
    precision = inputs.precision or "int8"
    weights, note = choose_precision(model, weights, inputs.validation, precision, training)
    if note:
        print_line(note)
    return weights


def _read_spec_and_data(
    sources: ModelSources, checkpoint: Checkpoint | None
) -> tuple[ModelSpec, LabelledData | None]:
    description = checkpoint.description if checkpoint else None
    options = replace(sources.dataset_options, requires_fourth_channel=description is None)
    if description is not None:
        image_shape = options.image_shape or (description.input and description.input.shape)
        first_dataset = sources.dataset or sources.validation
        if image_shape is None and first_dataset and has_image_files(first_dataset):
            raise InputError(
                f"{sources.weights_file} does not state the size of its input; pass the "
                "--image-size with which the model was made"
            )
        options = replace(options, known_tasks=description.tasks, image_shape=image_shape)
        if description.input and (description.input.datatype, description.input.shape[2:]) == (
            "UINT8",
            (4,),
        ):
            options = replace(
                options, fourth_channel=options.fourth_channel or description.fourth_channel
            )
    if sources.dataset is not None:
        spec, data = read_dataset(sources.dataset, options)
        try:
            if description is not None and description.input is not None:
                name, _, datatype = description.input
                if spec.input_datatype != datatype:
                    raise InputError(
                        f"inputs are {spec.input_datatype}, expected {datatype} as in "
                        f"{sources.weights_file}"
                    )
                spec = msgspec.structs.replace(spec, input_name=name)
            selected = [task for task in spec.tasks if _is_selected(task.name, options)]
            tasks = append_tasks(options.known_tasks, selected)
            data = align_labels(tasks, spec.tasks, data)
            return msgspec.convert(msgspec.to_builtins(spec) | {"tasks": tasks}, ModelSpec), data
        except (InputError, msgspec.ValidationError) as error:
            raise InputError(f"{sources.dataset}: {error}") from None
    if description is None:
        raise InputError(f"{sources.weights_file} does not describe its tasks; also pass --dataset")
    spec = ModelSpec(description.tasks)
    if description.input is not None:
        name, _, datatype = description.input
        spec = msgspec.structs.replace(spec, input_name=name, input_datatype=datatype)
    elif sources.validation is not None:
        options = replace(options, directory_task_name=description.tasks[0].name)
        spec, _ = read_dataset(sources.validation, replace(options, reads_only_known_tasks=True))
    input_shape = options.image_shape or spec.input_shape
    spec = msgspec.structs.replace(spec, tasks=description.tasks, input_shape=input_shape)
    try:
        return msgspec.structs.replace(
            spec, fourth_channel=options.fourth_channel or spec.fourth_channel
        ), None
    except ValueError as error:
        raise InputError(str(error)) from None


def _resize_feature_map(
    model: Model, checkpoint: Checkpoint, data: LabelledData | None
) -> tuple[Model, Checkpoint, list[str]]:
    """Give both the feature map of `model`'s input. Also return the tasks whose heads lose theirs.

    A detection head predicts sizes in cells, so it must be fitted again for another grid.
    """
    description, stored = checkpoint.description, model.spec.feature_map
    if not (description and stored) or (actual := model.measure_feature_map()) in (stored, None):
        return model, checkpoint, []
    stale_names = [task.name for task in description.tasks if task.feature_map]
    for name in stale_names:
        if data is None or not len(data.get_labelled_rows(model.spec.task_names.index(name))):
            raise InputError(
                f"{checkpoint.path}: task {name} was fitted for another --image-size than "
                f"{list(model.spec.input_shape)}; fit its head again with a --dataset of its boxes"
            )

    def replace_maps(tasks: tuple[TaskSpec, ...]) -> tuple[TaskSpec, ...]:
        resize = functools.partial(msgspec.structs.replace, feature_map=actual)
        return tuple(resize(task) if task.feature_map else task for task in tasks)

    description = description._replace(tasks=replace_maps(description.tasks))
    model = load_model(msgspec.structs.replace(model.spec, tasks=replace_maps(model.spec.tasks)))
    return model, replace(checkpoint, description=description), stale_names


def _is_selected(task_name: str, options: DatasetOptions) -> bool:
    """The labels of a task that `--task` omits only measure the model, and change no head."""
    return not options.task_kinds or task_name.lower() in map(
        normalize_task_name, options.task_kinds
    )


def _import_previous(
    model: Model, checkpoint: Checkpoint, backbone_weights: Weights
) -> tuple[Model, Weights] | None:
    tensors = checkpoint.tensors
    if checkpoint.description is None and HEAD_WEIGHT not in tensors:
        return None
    tasks: tuple[TaskSpec, ...] = (checkpoint.description or model.spec).tasks
    columns = create_slices(tuple(task.class_count for task in tasks))
    shapes = {HEAD_WEIGHT: (model.feature_count, columns[-1].stop), HEAD_BIAS: (columns[-1].stop,)}
    for head in model.replace_tasks(tasks).detectors.values():
        shapes |= head.get_shapes(model.feature_count)
    for name, shape in shapes.items():
        if name not in tensors or tensors[name].shape != shape:
            raise InputError(
                f"{checkpoint.path}: expected a tensor {name!r} of shape {list(shape)} for the "
                f"tasks {', '.join(task.name for task in tasks)}"
            )
    heads = {name: convert_tensor(checkpoint, name, np.dtype(np.float32)) for name in shapes}
    ranges = {INT8_RANGES: tensors[INT8_RANGES]} if INT8_RANGES in tensors else {}
    return model.replace_tasks(tasks), {**backbone_weights, **heads, **ranges}


def _select_kept_heads(model: Model, previous: Model, weights: Weights) -> dict[str, Head]:
    """Return the head of each task whose classes are unchanged."""
    heads = {
        task.name: {name: weights[name][..., columns] for name in (HEAD_WEIGHT, HEAD_BIAS)}
        for task, columns in zip(previous.spec.tasks, previous.head_slices, strict=True)
        if task in model.spec.tasks
    }
    for index, head in previous.detectors.items():
        own = {name: weights[name] for name in (head.hidden_name, head.output_name)}
        heads.get(previous.spec.task_names[index], {}).update(own)
    return heads


def _select_gate_rows(
    spec: ModelSpec, data: LabelledData, heads_by_task: dict[str, Head], seed: int
) -> Array:
    """Tasks share the order of rows, so they share most of their held-out rows."""
    share = 1 if len(heads_by_task) == len(spec.tasks) else _GATE_SHARE
    order = np.random.default_rng(seed).permutation(len(data))
    is_held_out = np.zeros(len(data), bool)
    for labels in data.labels:
        rows = order[labels[order] >= 0]
        is_held_out[rows[: min(int(share * len(rows)), _GATE_ROWS_PER_TASK_MAX)]] = True
    return is_held_out
