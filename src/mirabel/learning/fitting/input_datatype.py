"""Check a dataset's datatype against a model file that does not state its input.

A backbone scales UINT8 inputs and not FP32 ones, so its heads suit only one of the two.
"""

from collections.abc import Collection
from pathlib import Path

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model, load_model
from mirabel.learning.model.quality import CHANCE_LABEL_COUNT_MIN, assess_model

_SAMPLE_ROW_COUNT_MAX = 400
_SAMPLE_BYTES = 16 << 20


def check_input_datatype(
    weights_file: Path,
    previous: tuple[Model, Weights],
    kept_task_names: Collection[str],
    validation: LabelledData,
    has_image_size: bool,
) -> None:
    """`previous` is the model in `weights_file`, with the datatype of `validation`."""
    model, weights = previous
    datatype = model.spec.input_datatype
    if not kept_task_names or (has_image_size and datatype == "UINT8"):
        return
    indices = [model.spec.task_names.index(name) for name in kept_task_names]
    index = max(indices, key=lambda index: len(validation.get_labelled_rows(index)))
    data = LabelledData(validation.inputs, validation.labels[: model.task_count])
    data = data.select_rows(data.labels[index] >= 0)
    name = model.spec.task_names[index]
    cause = f"{weights_file} does not state whether its input is UINT8, which is scaled, or FP32"
    if len(data) < min(CHANCE_LABEL_COUNT_MIN, max(len(validation), 1)):
        raise InputError(
            f"{cause}, and the gate's {datatype} rows have too few labels of {name} to test that; "
            "pass --image-size if it is a model of UINT8 images, or first write a file that states "
            "its input: `mirabel fit --weights FILE --validation DATA -o OUTPUT`, with data of "
            "the file's own tasks"
        )
    row_count = max(_SAMPLE_BYTES // model.spec.input_bytes, CHANCE_LABEL_COUNT_MIN)
    data = data.sample_rows(min(row_count, _SAMPLE_ROW_COUNT_MAX), seed=0)
    accuracy = assess_model(model.prepare(weights), data).accuracies[name]
    other_accuracy = _measure_other_datatype(model, weights, data, name)
    variance = (accuracy * (1 - accuracy) + other_accuracy * (1 - other_accuracy)) / len(data)
    if other_accuracy - accuracy > 3 * np.sqrt(variance) + 1 / len(data):
        raise InputError(
            f"{cause}, and {name} is {accuracy:.1%} right on these {datatype} inputs, but "
            f"{other_accuracy:.1%} once they are converted to the other datatype; save them in that"
        )


def _measure_other_datatype(
    model: Model, weights: Weights, data: LabelledData, task_name: str
) -> float:
    """Return the best accuracy of `data` in the other datatype, or 0 if that is excluded."""
    if is_uint8 := model.spec.input_datatype == "UINT8":
        conversions = [data.inputs / np.float32(divisor) for divisor in (1, 255)]
    elif 0 <= data.inputs.min() <= data.inputs.max() <= 255:
        scale = 255 if data.inputs.max() <= 1 else 1
        conversions = [np.rint(scale * data.inputs).astype(np.uint8)]
    else:
        return 0
    spec = msgspec.structs.replace(model.spec, input_datatype="FP32" if is_uint8 else "UINT8")
    try:
        prepared = load_model(spec).prepare(weights)
        return max(
            assess_model(prepared, LabelledData(inputs, data.labels)).accuracies[task_name]
            for inputs in conversions
        )
    except Exception:  # the user's code may reject `spec` in any way
        return 0
