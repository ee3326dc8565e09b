"""The update that the agent encodes itself, because the trainer is late.

It holds the trainer's last finished step. A box with no drift whose trainer serving has starved
also keeps its whole weight, even with no step, or quiet boxes would take that weight.
"""

import numpy as np
from msgspec.structs import replace

from mirabel.box.config import BoxConfig
from mirabel.box.storage.label_log import LogPosition
from mirabel.box.storage.models import get_model_path
from mirabel.box.training.core import encode_snapshot, resize_guidance
from mirabel.box.training.label_positions import read_labels_again
from mirabel.box.training.messages import Checkpoint, Snapshot, SnapshotHeader, TrainingJob
from mirabel.box.verified_models import VerifiedModelReader
from mirabel.learning.exchange.updates import TrainingRecord
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.unused_labels import UnusedLabels

# Below this share of the device, a trainer that is late has another fault.
SERVING_FRACTION_MIN = 0.25


def recover_update(
    config: BoxConfig,
    model: Model,
    job: TrainingJob,
    snapshot: Snapshot | None,
    log_end: LogPosition,
    is_starved: bool,
) -> Checkpoint | None:
    """Return `None` for an update with no weight. Raise `OSError` if `job.base` is corrupt."""
    policy = get_policy(config.fleet.policy, config.fleet.policy_overrides)
    if snapshot is not None and not snapshot.header.is_valid_for(job):
        snapshot = None
    is_drifted = job.base.variant != STABLE or job.focus.is_alarmed
    is_enabled = policy.training.enabled and policy.variants.enabled
    keeps_weight = is_starved and is_enabled and not is_drifted
    if snapshot is None and not keeps_weight:
        return None
    reader = VerifiedModelReader(model, memoryview(bytearray(8)).cast("q"), locks_memory=False)
    model, weights = reader.read_model(get_model_path(config.data_dir, job.base))
    header, parameters = snapshot or _create_empty_snapshot(model, job)
    keeps_weight &= not header.record.is_pooled  # its counts are the divisor of its step
    if keeps_weight and (labels := _read_unused_labels(config, model, job, log_end)):
        example_counts, wrong_counts = labels.count_by_task(len(labels))
        record = replace(header.record, example_counts=example_counts, wrong_counts=wrong_counts)
        used_labels = labels.compute_used_labels(len(labels))
        header = replace(header, record=record, next_used_labels=used_labels)
    if not (any(header.record.example_counts) or header.record.unlabelled_count):
        return None
    return encode_snapshot(model, policy, weights, Snapshot(header, parameters))


def _create_empty_snapshot(model: Model, job: TrainingJob) -> Snapshot:
    guidance, zeros = resize_guidance(job.guidance, model.task_count), (0,) * model.task_count
    record = TrainingRecord(
        zeros,
        zeros,
        guidance.weights,
        step_count=0,
        base_version=job.base.version,
        label_fractions=guidance.label_fractions[: model.task_count],
    )
    header = SnapshotHeader(job.key, job.base, False, job.used_labels, job.used_labels, record)
    return Snapshot(header, np.zeros(0, np.float32))


def _read_unused_labels(
    config: BoxConfig, model: Model, job: TrainingJob, log_end: LogPosition
) -> UnusedLabels:
    """The labels of other conditions are deferred, as in the trainer."""
    labels, focus = UnusedLabels(model.task_count), job.focus
    labels.use_labels(job.used_labels)
    start = job.used_labels.get_first_unused_position()
    for examples, positions in read_labels_again(config.data_dir, log_end, job.base.version, start):
        is_unused = job.used_labels.find_unused(positions)
        is_unused &= model.can_train(examples.labels, examples.task_indices)
        examples, positions = examples.select_rows(is_unused), positions[is_unused]
        # No step may have trained on the labels that waited, so they keep waiting.
        is_counted = (positions > job.used_labels.position) & (examples.variants == STABLE)
        is_counted &= focus.label_filter.select_rows(examples)
        for rows, is_deferred in ((is_counted, False), (~is_counted, True)):
            if rows.any():
                labels.add_labels(examples.select_rows(rows), positions[rows], 0.0, is_deferred)
    return labels
