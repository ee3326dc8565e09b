"""Decide whether a model is served in 8-bit integers. See journal/int8-by-default.md."""

from typing import Literal, NamedTuple

import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import INT8_RANGES, QuantizableBackbone, Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model, PreparedModel
from mirabel.learning.model.quality import assess_model
from mirabel.learning.model.speed import TIMED_ROW_COUNT, measure_row_times

Precision = Literal["auto", "fp32", "int8"]

ACCURACY_LOSS_MAX = 0.01  # the mean over the tasks
TASK_ACCURACY_LOSS_MAX = 0.02  # on 500 rows, one task's loss has a standard error of 0.008
FEATURE_ERROR_MAX = 0.2  # covers the lighting that the gate's data lacks
GATE_ROW_COUNT_MIN = 100  # with fewer, one row is more than `ACCURACY_LOSS_MAX`
SPEEDUP_MIN = 1.2

_COMPARED_ROW_COUNT_MAX = 2000
_CALIBRATION_ROW_COUNT = 128
# What a box spends on a request in any precision. It leaves a tiny model with nothing to gain.
_REQUEST_OVERHEAD_S = 0.00025


class PrecisionChoice(NamedTuple):
    weights: Weights
    note: str  # tells the operator what INT8 gains, or why it is not used


def choose_precision(
    model: Model,
    weights: Weights,
    gate_data: LabelledData | None,
    precision: Precision,
    calibration_data: LabelledData | None = None,
) -> PrecisionChoice:
    """Return `weights`, which must be folded, with or without the tensor `INT8_RANGES`.

    The ranges are measured on `calibration_data`, or else on `gate_data`.
    """
    weights = {name: tensor for name, tensor in weights.items() if name != INT8_RANGES}
    if precision == "fp32" or not isinstance(model.backbone, QuantizableBackbone):
        return PrecisionChoice(weights, "")
    if precision == "auto" and len(gate_data or ()) < GATE_ROW_COUNT_MIN:
        return PrecisionChoice(
            weights,
            f"INT8 is not used: checking it needs {GATE_ROW_COUNT_MIN} rows of gate data, and "
            f"there are {len(gate_data or ())}; see --validation",
        )
    if not (data := calibration_data or gate_data):
        raise InputError("--precision int8 needs --dataset, to measure the activations' ranges")
    inputs = data.sample_rows(_CALIBRATION_ROW_COUNT, seed=0).inputs
    gate_data = (gate_data or data).sample_rows(_COMPARED_ROW_COUNT_MAX, seed=0)
    float_model, float_accuracies = model.prepare(weights, 1), None
    reason = (
        "the module has no convolution or dense layer to round, or an activation is not finite"
        if float_model.runtime == "onnxruntime"
        else "ONNX Runtime cannot serve the module"
    )
    for candidate in model.backbone.generate_int8_candidates(weights, inputs):
        int8_model = model.prepare({**weights, INT8_RANGES: candidate.ranges}, 1)
        if int8_model.precision != "int8":
            reason = "the integer kernels do not compute the quantised model"
            continue
        float_s, int8_s = measure_row_times([float_model, int8_model], inputs[:TIMED_ROW_COUNT])
        speedup = (float_s + _REQUEST_OVERHEAD_S) / (int8_s + _REQUEST_OVERHEAD_S)
        summary = (
            f"with {candidate.layer_count} of {candidate.total_layer_count} layers in INT8, a row "
            f"takes {1000 * int8_s:.2f} ms here against {1000 * float_s:.2f} ms"
        )
        if precision == "auto" and speedup < SPEEDUP_MIN:
            reason = f"{summary}, which gains too little"
            break
        summary += f", the features differ by up to {candidate.feature_error:.0%}"
        if candidate.feature_error > FEATURE_ERROR_MAX:
            reason = summary
            continue
        float_accuracies = float_accuracies or _measure_accuracies(float_model, gate_data)
        accuracies = _measure_accuracies(int8_model, gate_data)
        losses = [round(float_accuracies[name] - accuracies[name], 9) for name in accuracies] or [1]
        loss, task_loss = float(np.mean(losses)), max(losses)
        reason = summary = (
            f"{summary}, and accuracy by {0 - 100 * loss:+.1f} points "
            f"({0 - 100 * task_loss:+.1f} on the worst task)"
        )
        is_accurate = loss <= ACCURACY_LOSS_MAX and task_loss <= TASK_ACCURACY_LOSS_MAX
        if is_accurate or precision == "int8":
            return PrecisionChoice(int8_model.weights, f"INT8 is used: {summary}")
    if precision == "int8":
        raise InputError(f"model {model.spec.factory!r} cannot use INT8: {reason}")
    return PrecisionChoice(weights, f"INT8 is not used: {reason}")


def _measure_accuracies(prepared: PreparedModel, data: LabelledData) -> dict[str, float]:
    """Prepare the model again, for all cores."""
    return assess_model(prepared.model.prepare(prepared.weights), data).accuracies
