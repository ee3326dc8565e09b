"""The update that the agent encodes itself, because the trainer is late.

It holds the trainer's last finished step. A box with no drift whose trainer serving has starved
also keeps its whole weight, even with no step, or quiet boxes would take that weight. The labels
that no step trained on stay unused.
"""

import numpy as np
from msgspec.structs import replace

from mirabel.box.config import BoxConfig
from mirabel.box.storage.label_log import LabelLogReader
from mirabel.box.storage.label_segments import LogPosition, unpack_position
from mirabel.box.storage.models import get_model_path
from mirabel.box.storage.task_history import read_task_history
from mirabel.box.training.core import encode_snapshot, resize_guidance
from mirabel.box.training.label_positions import read_labels
from mirabel.box.training.messages import Checkpoint, Snapshot, SnapshotHeader, TrainingJob
from mirabel.box.verified_models import VerifiedModelReader
from mirabel.learning.exchange.updates import TrainingRecord
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.model.model import Model
from mirabel.learning.policy.policies import get_policy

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
    reader = VerifiedModelReader(model, memoryview(bytearray(8)).cast("q"), is_server=False)
    base = snapshot.header.base if snapshot else job.base
    model, weights = reader.read_model(get_model_path(config.data_dir, base))
    header, parameters = snapshot or _create_empty_snapshot(model, job)
    if keeps_weight and not (header.record.is_pooled or header.record.is_late):
        header = _add_arrivals(config, model, job, log_end, header)
    if not (any(header.record.weight_counts) or header.record.unlabelled_count):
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


def _add_arrivals(
    config: BoxConfig, model: Model, job: TrainingJob, log_end: LogPosition, header: SnapshotHeader
) -> SnapshotHeader:
    """Give the update the weight of the stable model's labels since the last counted one."""
    used, history = header.next_used_labels, read_task_history(config.data_dir)
    counts, all_positions = np.zeros(model.task_count, int), [used.list_exceptions()]
    start, end = unpack_position(job.used_labels.position), used.position
    reader = LabelLogReader(config.data_dir, start.segment_number)
    for item, positions in read_labels(reader.read_records(log_end), history, job.base.version):
        all_positions.append(positions)
        examples = item.examples
        rows = model.can_train(examples.labels, examples.task_indices)
        rows &= (positions > job.used_labels.position) & (examples.variants == STABLE)
        rows[rows] = job.focus.label_filter.select_rows(examples.select_rows(rows))
        counts += np.bincount(examples.task_indices[rows], minlength=model.task_count)
        end = int(positions[rows].max(initial=end))
    record = replace(header.record, arrival_counts=tuple(counts.tolist()))
    positions = np.unique(np.concatenate(all_positions))
    unused = positions[used.find_unused(positions)]
    advanced = used.advance_position(end, unused, reader.list_unread_ranges())
    dropped_count = used.dropped_count + advanced.dropped_count
    advanced = advanced._replace(dropped_count=dropped_count, outlier_count=used.outlier_count)
    return replace(header, record=record, next_used_labels=advanced)
