"""What a fleet loses if a model replaces its stable one. `publish` and `promote` share this."""

from collections.abc import Iterator

from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import PreparedModel
from mirabel.learning.model.quality import Assessment, assess_model


def assess_replacement(
    candidate: PreparedModel, stable: PreparedModel, data: LabelledData
) -> Assessment:
    """`data` has labels for the tasks and classes of both models, in the order of their indices."""
    data = LabelledData(data.inputs, data.labels[: candidate.model.task_count])
    assessment = assess_model(candidate, data, stable, compares_unlabelled_tasks=True)
    return assessment._replace(
        defects=[*_find_losses(candidate, stable), *assessment.defects],
        adopts_int8=INT8_RANGES in candidate.weights and INT8_RANGES not in stable.weights,
        adopts_detection=bool(candidate.model.detectors) and not stable.model.detectors,
    )


def _find_losses(candidate: PreparedModel, stable: PreparedModel) -> Iterator[str]:
    tasks = {task.name: task for task in candidate.model.spec.tasks}
    for old in stable.model.spec.tasks:
        if (new := tasks.get(old.name)) is None:
            yield f"the model lacks the task {old.name}, which the stable model has"
        elif new.class_count < old.class_count:
            yield (
                f"the model lacks {old.class_count - new.class_count} of the {old.class_count} "
                f"classes that {old.name} has in the stable model"
            )
        elif old.class_names and not new.class_names:
            yield f"the model lacks the class names that {old.name} has in the stable model"
    # The first holds even if this CPU cannot run INT8, and the second if the ranges are unusable.
    lacks_ranges = INT8_RANGES in stable.weights and INT8_RANGES not in candidate.weights
    if lacks_ranges or (stable.precision, candidate.precision) == ("int8", "fp32"):
        yield (
            "the model would be served in float32, which is slower than the stable model's INT8 "
            "(`mirabel fit --precision int8` converts it)"
        )
