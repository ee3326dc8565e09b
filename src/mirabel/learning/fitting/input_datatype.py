"""Check a dataset's datatype against a model file that does not state its input.

A backbone scales UINT8 inputs and not FP32 ones, so its heads suit only one of the two.
"""

from collections.abc import Collection
from pathlib import Path

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model, load_model
from mirabel.learning.model.quality import CHANCE_LABEL_COUNT_MIN, assess_model

_SAMPLE_ROW_COUNT_MAX = 400
_SAMPLE_BYTES = 16 << 20
_REMEDY = (
    "pass --image-size if it is a model of UINT8 images, or first write a file that states its "
    "input: `mirabel fit --weights FILE --validation DATA -o OUTPUT`, with data of the file's own "
    "tasks"
)


def check_input_datatype(
    weights_file: Path,
    previous: tuple[Model, Weights],
    kept_task_names: Collection[str],
    data: LabelledData,
    has_image_size: bool,
    accepts_tie: bool,
) -> None:
    """`previous` is the model in `weights_file`, with the datatype of `data`."""
    model, weights = previous
    datatype = model.spec.input_datatype
    if not kept_task_names or (has_image_size and datatype == "UINT8"):
        return
    cause = f"{weights_file} does not state whether its input is UINT8, which is scaled, or FP32"
    indices = {name: model.spec.task_names.index(name) for name in kept_task_names}
    label_count_min = min(CHANCE_LABEL_COUNT_MIN, max(len(data), 1))
    tested = {
        name: index
        for name, index in indices.items()
        if len(data.get_labelled_rows(index)) >= label_count_min
    }
    untested_names = ", ".join(name for name in indices if name not in tested)
    shortage = f"{cause}, and the {datatype} rows have too few labels of {untested_names}"
    if not tested:
        raise InputError(f"{shortage} to test that; {_REMEDY}")
    data = _sample_labelled_rows(model, data, tested.values())
    accuracies = assess_model(model.prepare(weights), data).accuracies
    for others in _measure_other_datatype(model, weights, data):
        gains = {
            name: _compute_gain(accuracies[name], others[name], len(data.get_labelled_rows(index)))
            for name, index in tested.items()
        }
        name, gain = max(gains.items(), key=lambda item: abs(item[1]))
        if gain > 1:
            raise InputError(
                f"{cause}, and {name} is {accuracies[name]:.1%} right on these {datatype} inputs, "
                f"but {others[name]:.1%} once they are converted to the other datatype; save them "
                "in that"
            )
        # A task can be invariant to the input's scale, so a tie says nothing about the others.
        if gain >= -1 and untested_names and not accepts_tie:
            raise InputError(
                f"{shortage}, while {name} is about as accurate in both; pass --force if the "
                f"input is {datatype}, or {_REMEDY}"
            )


def _sample_labelled_rows(
    model: Model, data: LabelledData, task_indices: Collection[int]
) -> LabelledData:
    row_count = _SAMPLE_BYTES // (model.spec.input_bytes * len(task_indices))
    row_count = min(max(row_count, CHANCE_LABEL_COUNT_MIN), _SAMPLE_ROW_COUNT_MAX)
    order = np.random.default_rng(0).permutation(len(data))
    rows = [order[data.labels[index][order] >= 0][:row_count] for index in task_indices]
    data = LabelledData(data.inputs, data.labels[: model.task_count])
    return data.select_rows(np.unique(np.concatenate(rows)))


def _compute_gain(accuracy: float, other_accuracy: float, label_count: int) -> float:
    """Return `other_accuracy - accuracy`, in units of three standard errors plus one row."""
    variance = (accuracy * (1 - accuracy) + other_accuracy * (1 - other_accuracy)) / label_count
    return float((other_accuracy - accuracy) / (3 * np.sqrt(variance) + 1 / label_count))


def _measure_other_datatype(
    model: Model, weights: Weights, data: LabelledData
) -> list[dict[str, float]]:
    """Return the accuracies by task for each possible conversion to the other datatype."""
    if is_uint8 := model.spec.input_datatype == "UINT8":
        conversions = [data.inputs / np.float32(divisor) for divisor in (1, 255)]
    else:
        # Rounding errors, noise or resampling can move pixels outside 0 to 1, or 0 to 255.
        peak = float(np.quantile(data.inputs, 0.99))
        scales = [255.0] if data.inputs.max() <= 1 else [1.0, 255.0] if peak < 2 else [1.0]
        if peak >= 512:  # pixels of over 8 bits
            scales.append(255 / peak)
        conversions = [
            np.rint(scale * data.inputs).clip(0, 255).astype(np.uint8) for scale in scales
        ]
        if data.inputs.min() < 0:
            conversions += _invert_standardization(data.inputs)
    spec = msgspec.structs.replace(
        model.spec, input_datatype="FP32" if is_uint8 else "UINT8", fourth_channel=msgspec.UNSET
    )
    try:
        prepared = load_model(spec).prepare(weights)
        return [
            assess_model(prepared, LabelledData(inputs, data.labels)).accuracies
            for inputs in conversions
        ]
    except Exception:  # the user's code may reject `spec` in any way
        return []


def _invert_standardization(inputs: Array) -> list[Array]:
    """Return UINT8 pixels that span 0 to 255, over all channels and in each one."""
    has_channels = inputs.ndim == 4 and inputs.shape[-1] > 1
    conversions = []
    for axes in (None, (0, 1, 2)) if has_channels else (None,):
        shifted = inputs - inputs.min(axes)
        peak = shifted.max(axes)
        conversions.append(np.rint(shifted * 255 / np.where(peak > 0, peak, 1)).astype(np.uint8))
    return conversions
