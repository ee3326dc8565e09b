"""The fleet's model, policy and validation gate behind the protocol's `Aggregator` interface."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.common.files import Bytes
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.protocol.messages import Sum, SumTerm
from mirabel.coordinator.running_sums import RunningSums
from mirabel.coordinator.storage.segments import UploadEntry
from mirabel.learning import aggregation
from mirabel.learning.aggregation import Candidate, RoundPlan, Skip
from mirabel.learning.datasets import read_dataset_for_model
from mirabel.learning.gate import ValidationGate
from mirabel.learning.model import InvalidModelError, load_model
from mirabel.learning.policies import get_policy
from mirabel.learning.updates import (
    TrainingRecord,
    UpdateSummary,
    decode_update,
    encode_update,
    get_update_bytes_max,
    inspect_update,
)
from mirabel.learning.weighting import compute_scores

# Presumming takes time and memory for each task. Beyond this, updates are read again at the close.
PRESUMMED_TASK_COUNT_MAX = 8

_SUMMARY_DECODER = msgspec.msgpack.Decoder(UpdateSummary)


class ModelAggregator:
    def __init__(self, config: CoordinatorConfig) -> None:
        fleet = config.fleet
        self._model = load_model(fleet.model)
        self.policy = get_policy(fleet.policy, fleet.policy_overrides)
        self.task_names = fleet.model.task_names
        self.update_bytes_max = get_update_bytes_max(self._model)
        self.expected_update_bytes = self._model.parameter_count * self.policy.codec.update_bits / 8
        try:
            self.initial_model = config.initial_model_file.read_bytes()
            reference_weights = self._model.deserialize(self.initial_model)
        except (OSError, InvalidModelError) as error:
            raise InputError(
                f"initial_model_file = '{config.initial_model_file}': {error}"
            ) from None
        validation = None
        if config.validation_file is not None:
            validation = read_dataset_for_model(config.validation_file, fleet.model)
        tolerance = self.policy.aggregation.gate_tolerance
        self._gate = ValidationGate(self._model, reference_weights, validation, tolerance)
        self._running_sums = None
        if self._model.task_count <= PRESUMMED_TASK_COUNT_MAX:
            self._running_sums = RunningSums(self._model.task_count, self._model.parameter_count)

    def summarize_update(self, payload: Bytes) -> bytes:
        """Return the `UploadEntry.summary` of `payload`, or raise `InvalidUpdateError`."""
        return msgspec.msgpack.encode(inspect_update(self._model, payload))

    def plan_round(self, summaries: Mapping[str, bytes]) -> RoundPlan:
        decoded = {box_id: _SUMMARY_DECODER.decode(item) for box_id, item in summaries.items()}
        return aggregation.plan_round(self._model, self.policy, decoded)

    def sum_updates(self, items: Iterable[tuple[Bytes, Sequence[float]]]) -> Bytes:
        return aggregation.compute_partial_sum(self._model, items).view(np.uint8).data

    def presum_update(self, entry: UploadEntry, payload: Bytes) -> None:
        """Several threads may call this at once."""
        if self._running_sums is None:
            return
        record, delta = decode_update(self._model, payload)
        scores = compute_scores(self.policy, record)
        norm = _SUMMARY_DECODER.decode(entry.summary).norm
        key = (entry.box_id, entry.digest)
        self._running_sums.add_update(entry.round, key, delta, scores, norm)

    def list_presummed(self, round_number: int) -> tuple[str, ...]:
        sums = self._running_sums
        return sums.list_box_ids() if sums and sums.round == round_number else ()

    def reduce_terms(self, request: Sum) -> tuple[Bytes, list[SumTerm]] | None:
        sums = self._running_sums
        reduction = sums.reduce_terms(request.round, request.terms) if sums else None
        if reduction is None:
            return None
        zeros = (0,) * self._model.task_count
        record = TrainingRecord(zeros, zeros, zeros, 0)
        items = (
            (encode_update(self._model, record, vector), coefficients.tolist())
            for vector, coefficients in reduction.vectors
        )
        return self.sum_updates(items), reduction.terms

    def add_sums(self, partial_sums: Sequence[Bytes]) -> Bytes:
        total = aggregation.compute_partial_sum(self._model, ())
        for partial_sum in partial_sums:
            total += np.frombuffer(partial_sum, total.dtype)
        return total.view(np.uint8).data

    def finish_round(self, base_model: bytes, plan: RoundPlan, total: Bytes) -> Candidate | Skip:
        base_weights = self._model.deserialize(base_model)
        return aggregation.finish_round(
            self._model,
            self.policy,
            base_weights,
            plan,
            np.frombuffer(total, np.float32),
            self._gate,
        )
