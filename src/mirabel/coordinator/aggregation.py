"""The fleet's model, policy and validation gate behind the protocol's `Aggregator` interface."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.common.files import Bytes
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.learning import aggregation
from mirabel.learning.aggregation import Candidate, RoundPlan, Skip
from mirabel.learning.datasets import read_dataset_for_model
from mirabel.learning.gate import ValidationGate
from mirabel.learning.model import InvalidModelError, load_model
from mirabel.learning.policies import get_policy
from mirabel.learning.updates import UpdateSummary, get_update_bytes_max, inspect_update

_SUMMARY_DECODER = msgspec.msgpack.Decoder(UpdateSummary)


class ModelAggregator:
    def __init__(self, config: CoordinatorConfig) -> None:
        fleet = config.fleet
        self._model = load_model(fleet.model)
        self.policy = get_policy(fleet.policy, fleet.policy_overrides)
        self.task_names = fleet.model.task_names
        self.update_bytes_max = get_update_bytes_max(self._model)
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

    def summarize_update(self, payload: Bytes) -> bytes:
        """Return the `UploadEntry.summary` of `payload`, or raise `InvalidUpdateError`."""
        return msgspec.msgpack.encode(inspect_update(self._model, payload))

    def plan_round(self, summaries: Mapping[str, bytes]) -> RoundPlan:
        decoded = {box_id: _SUMMARY_DECODER.decode(item) for box_id, item in summaries.items()}
        return aggregation.plan_round(self._model, self.policy, decoded)

    def sum_updates(self, items: Iterable[tuple[Bytes, Sequence[float]]]) -> Bytes:
        return aggregation.compute_partial_sum(self._model, items).view(np.uint8).data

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
