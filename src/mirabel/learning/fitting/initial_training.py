"""The recipe that trains version 1 from random weights. journal/measure.md has the search."""

import msgspec
import numpy as np

from mirabel.common.progress import print_step, report_progress
from mirabel.learning.fitting.head_fitting import concatenate_heads, fit_missing_heads
from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model
from mirabel.learning.model.quality import assess_model
from mirabel.learning.policy.settings import CentralSettings
from mirabel.learning.training.central import train_centrally

INITIAL_STEP_COUNT = 4000  # twice as many gain nothing on the bundled data
INITIAL_TRAINING = CentralSettings(INITIAL_STEP_COUNT, 128, learning_rate=0.003, weight_decay=0.2)
# For a demonstration that must start within seconds. It leaves up to twice the error.
QUICK_INITIAL_STEP_COUNT = 1200
_EPOCH_COUNT_MAX = 20
_ASSESSED_ROW_COUNT = 1000
# Some networks stay at chance at the first rate. See journal/model-quality.md.
_LEARNING_RATES = (INITIAL_TRAINING.learning_rate, 0.0004)


def limit_step_count(data: LabelledData, step_count_max: int) -> int:
    label_count = sum(int(np.count_nonzero(labels >= 0)) for labels in data.labels)
    return min(100 + _EPOCH_COUNT_MAX * label_count // INITIAL_TRAINING.batch_size, step_count_max)


def train_initial_model(
    model: Model, data: LabelledData, seed: int, step_count_max: int = INITIAL_STEP_COUNT
) -> Weights:
    """Return version 1. A small dataset gets fewer steps. With 0, only heads are fitted.

    If a task stays near chance on its own training rows, training restarts at a lower rate.
    """
    if step_count_max == 0:
        weights = model.initialize_weights(seed)
        heads = fit_missing_heads(model.prepare(weights), data, seed)
        return {**weights, **concatenate_heads(model.spec, heads)}
    step_count = limit_step_count(data, step_count_max)
    sample = data.sample_rows(_ASSESSED_ROW_COUNT, seed)
    candidates: list[tuple[float, Weights]] = []
    for rate in _LEARNING_RATES:
        if candidates:
            print_step(f"The model is near chance; training again with learning_rate = {rate}")
        settings = msgspec.structs.replace(
            INITIAL_TRAINING, step_count=step_count, learning_rate=rate
        )
        weights = model.initialize_weights(seed)
        with report_progress("Training steps", step_count) as advance:
            weights = train_centrally(
                model,
                weights,
                data,
                settings,
                seed,
                update_buffers=True,
                on_step=lambda: advance(1),
            )
        if model.detectors:  # that left each hidden layer at its initial weights
            heads = fit_missing_heads(model.prepare(weights), data, seed)
            weights = {**weights, **concatenate_heads(model.spec, heads)}
        assessment = assess_model(model.prepare(weights), sample)
        candidates.append((sum(assessment.accuracies.values()), weights))
        if not assessment.defects:
            break
    return max(candidates, key=lambda candidate: candidate[0])[1]
