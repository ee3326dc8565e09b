"""The update of a box whose trainer serving has starved. It keeps the box's weight.

A metered trainer builds such an update itself. A native one may get no CPU time even for that.
"""

from dataclasses import dataclass, field

import numpy as np

from mirabel.box.config import BoxConfig
from mirabel.box.storage.models import get_model_path
from mirabel.box.training.core import resize_guidance
from mirabel.box.training.messages import TrainingJob
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.policy.settings import FLOAT_BITS

# Below this share of the device, a trainer that is late has another fault.
_SERVING_FRACTION_MIN = 0.25


@dataclass(slots=True)
class RoundLabels:
    """The labels that one round's update counts, without their inputs."""

    start_time_s: float
    start_serving_s: float
    _columns: list[Array] = field(default_factory=list)

    def add_labels(self, examples: Examples) -> None:
        self._columns.append(np.stack([examples.task_indices, examples.labels, examples.is_wrong]))

    def is_starved(self, now_s: float, serving_s: float) -> bool:
        duration_s = now_s - self.start_time_s
        return serving_s - self.start_serving_s > _SERVING_FRACTION_MIN * duration_s

    def build_zero_update(self, config: BoxConfig, model: Model, job: TrainingJob) -> bytes | None:
        """Read the tasks from `job.base`. Return `None` if such an update would have no weight."""
        policy = get_policy(config.fleet.policy, config.fleet.policy_overrides)
        is_drifted = job.base.variant != STABLE or job.focus.is_alarmed
        is_enabled = policy.training.enabled and policy.variants.enabled
        if is_drifted or not is_enabled or not self._columns:
            return None
        model = model.read_architecture(get_model_path(config.data_dir, job.base).read_bytes())
        columns = np.concatenate(self._columns, axis=1)
        task_indices, _, is_wrong = columns[:, model.can_train(columns[1], columns[0])]
        if len(task_indices) == 0:
            return None
        guidance = resize_guidance(job.guidance, model.task_count)
        record = TrainingRecord(
            tuple(np.bincount(task_indices, minlength=model.task_count).tolist()),
            tuple(np.bincount(task_indices[is_wrong == 1], minlength=model.task_count).tolist()),
            guidance.weights,
            step_count=0,
            base_version=job.base.version,
            label_fractions=guidance.label_fractions[: model.task_count],
        )
        bits = policy.codec.get_update_bits(model.trains_scales)
        delta = np.zeros(model.parameter_count, np.float32)
        return encode_update(model, record, delta, bits if bits < FLOAT_BITS else None)
