"""Make a new image model tolerate drifts, unless the gate's rows show that this costs accuracy.

A task may be about what augmentation changes, such as a colour or the light. Only the rows can
tell, so the model is first made without it. See journal/augmentation.md.
"""

import msgspec

from mirabel.common.progress import report_progress
from mirabel.learning.fitting.initial_training import INITIAL_TRAINING, limit_step_count
from mirabel.learning.model.backbone import Weights
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import Model
from mirabel.learning.model.quality import assess_model
from mirabel.learning.model.scales import ScalableBackbone
from mirabel.learning.training.central import train_centrally

_SIDE_MIN = 16
_GATE_LABEL_COUNT_MIN = 100  # for each task; fewer cannot show a loss
_ACCURACY_DROP_MAX = 0.01
_LEARNING_RATE = 0.002


def can_augment(model: Model, validation: LabelledData) -> bool:
    """Whether this is a PyTorch model of images, and `validation` can check each of its tasks."""
    shape = model.spec.input_shape
    return (
        isinstance(model.backbone, ScalableBackbone)
        and model.spec.input_datatype == "UINT8"
        and len(shape) > 1
        and min(shape[:2]) >= _SIDE_MIN
        and shape[2:] in ((), (1,), (3,), (4,))
        and all((labels >= 0).sum() >= _GATE_LABEL_COUNT_MIN for labels in validation.labels)
    )


def continue_with_augmentation(
    model: Model,
    weights: Weights,
    training: LabelledData,
    validation: LabelledData,
    seed: int,
    step_count_max: int,
) -> tuple[Weights, str]:
    """Return the weights to keep, and a note for the operator. `weights` are trained already."""
    step_count = limit_step_count(training, step_count_max)
    settings = msgspec.structs.replace(
        INITIAL_TRAINING, step_count=step_count, learning_rate=_LEARNING_RATE
    )
    with report_progress("Training steps with augmentation", step_count) as advance:
        augmented = train_centrally(
            model, weights, training, settings, seed + 1, True, lambda: advance(1), augments=True
        )
    assessment = assess_model(model.prepare(augmented), validation, model.prepare(weights))
    for name, accuracy in assessment.accuracies.items():
        if accuracy < (previous := assessment.previous_accuracies[name]) - _ACCURACY_DROP_MAX:
            return weights, (
                f"Keeping the model without augmentation, which lowered the accuracy of {name} "
                f"from {previous:.1%} to {accuracy:.1%}"
            )
    return augmented, "The model was also trained on random changes of light, optics and sensor"
