"""The fleet's model, policy and validation gate behind the protocol's `Aggregator` interface."""

import contextlib
import math
import tempfile
import threading
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np

from mirabel.common.errors import InputError, create_read_error
from mirabel.common.files import Bytes, compute_digest, write_atomically
from mirabel.coordinator.aggregation.running_sums import RunningSums
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.protocol.aggregator import RoundBase, SumTerm
from mirabel.coordinator.protocol.messages import UploadEntry
from mirabel.coordinator.protocol.publishing import merge_tasks
from mirabel.coordinator.protocol.records import Architecture, Tasks
from mirabel.learning.aggregation.aggregation import STEP_FRACTIONS, sum_updates
from mirabel.learning.aggregation.closing import BaseVersion, RoundCloser, RoundPlan, RoundResult
from mirabel.learning.aggregation.gate import GateInterrupted
from mirabel.learning.datasets.datasets import read_dataset_for_model
from mirabel.learning.exchange.updates import (
    UpdateSummary,
    decode_update,
    estimate_update_bytes,
    inspect_update,
)
from mirabel.learning.exchange.variants import STABLE, GateReference
from mirabel.learning.fitting.anchoring import anchor_model
from mirabel.learning.fitting.certification import certify_model
from mirabel.learning.model.backbone import CERTIFICATE
from mirabel.learning.model.base_weights import ModelFiles, split_model
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.model import (
    MODEL_GROWTH_BYTES_MAX,
    InvalidModelError,
    Model,
    load_model,
)
from mirabel.learning.model.model_files import decode_description, decode_tensors
from mirabel.learning.model.quality import Assessment
from mirabel.learning.model.replacement import assess_replacement
from mirabel.learning.model.scales import Anchoring
from mirabel.learning.model.speed import describe_capacity
from mirabel.learning.policy.policies import get_policy

# The variants of a whole model may delay a commit by this much, to run the gate's rows.
VARIANT_BUDGET_S = 1.0
_SUMMARY_DECODER = msgspec.msgpack.Decoder(UpdateSummary)


class ModelAggregator:
    """Several threads may use it at once. The gate's data is read on first use."""

    def __init__(self, config: CoordinatorConfig) -> None:
        fleet = config.fleet
        self._config = config
        self._model = load_model(fleet.model)
        self.policy = get_policy(fleet.policy, fleet.policy_overrides)
        try:
            self.initial_model = config.initial_model_file.read_bytes()
            first_model = self.get_model(None, self.read_architecture(self.initial_model).anchoring)
            first_model.deserialize(self.initial_model)
        except (OSError, InvalidModelError) as error:
            raise create_read_error(
                error, f"initial_model_file = '{config.initial_model_file}': {error}"
            ) from None
        if config.validation_file is not None and not config.validation_file.exists():
            raise InputError(f"validation_file = '{config.validation_file}' does not exist")
        self._running_sums = RunningSums()
        self._scorer = RoundCloser(self._model, self.policy, None)
        # A close that was cancelled leaves its thread running, and one gate takes every core.
        self._gate_lock = threading.Lock()
        self._gate_file = config.validation_file
        self.gate_data_digest: str | None = None
        self._closer: tuple[tuple[Architecture, Tasks], RoundCloser] | None = None

    @property
    def gate_duration_s(self) -> float:
        closer = self._closer
        pass_s = closer[1].gate.pass_duration_s if closer else math.inf
        return (1 + len(STEP_FRACTIONS)) * pass_s if math.isfinite(pass_s) else 0.0

    def get_model(self, tasks: Tasks, anchoring: Anchoring | None = None) -> Model:
        model = self._model.replace_tasks(tasks) if tasks else self._model
        return model.replace_anchoring(anchoring)

    def list_task_names(self, tasks: Tasks) -> tuple[str, ...]:
        return tuple(task.name for task in tasks or self._model.spec.tasks)

    def estimate_update_bytes(self, architecture: Architecture) -> float:
        model = self.get_model(*architecture)
        return estimate_update_bytes(model, self.policy.codec.get_update_bits(model.trains_scales))

    def summarize_update(self, architecture: Architecture, payload: Bytes) -> bytes:
        """Return the `UploadEntry.summary` of `payload`, or raise `InvalidUpdateError`."""
        return msgspec.msgpack.encode(inspect_update(self.get_model(*architecture), payload))

    def count_gate_labels(self, known_tasks: Tasks, content: bytes) -> dict[str, int]:
        with tempfile.NamedTemporaryFile(
            dir=self._config.data_dir, prefix=".", suffix=".tmp"
        ) as file:
            file.write(content)
            file.flush()
            data = self._read_gate_data(Path(file.name), known_tasks)
        names = self.list_task_names(known_tasks)
        return {name: len(data.get_labelled_rows(index)) for index, name in enumerate(names)}

    def load_gate_data(self, content: bytes) -> None:
        with self._gate_lock:
            # A file keeps it out of memory. The next start removes every `.*.tmp`.
            path = self._config.data_dir / ".gate-data.tmp"
            write_atomically(path, content, durable=False)
            self._gate_file, self._closer = path, None
            self.gate_data_digest = compute_digest(content)

    def add_task_metadata(self, tasks: Tasks, content: bytes) -> bytes:
        """Give a plain safetensors file the current `tasks`. A model file stays as it is."""
        if decode_description(content) is not None:
            return content
        return self.get_model(tasks).serialize(decode_tensors(content))

    def read_architecture(self, content: bytes) -> Architecture:
        model = self._model.read_architecture(content)
        tasks = model.spec.tasks
        return Architecture(None if tasks == self._model.spec.tasks else tasks, model.anchoring)

    def split_model(self, content: bytes) -> ModelFiles:
        model = self._model.read_architecture(content)
        weights = model.deserialize(content)
        return split_model(model, weights) if model.trains_scales else ModelFiles(content)

    def convert_model(self, base: RoundBase, content: bytes) -> tuple[ModelFiles, str]:
        model = self._model.read_architecture(content)
        weights = model.deserialize(content)
        with self._gate_lock:
            _check_feature_map(model)
            architecture = Architecture(self.read_architecture(content).tasks)
            data = self._load_closer(architecture, base.known_tasks).gate.get_data()
        if CERTIFICATE not in weights:
            weights, _ = certify_model(model, weights)
        converted, weights, note = anchor_model(model, weights, data, self.policy.training)
        return split_model(converted, weights), f"{note}.\n{describe_capacity(converted, weights)}"

    def measure_stable_model(self, base: RoundBase) -> GateReference:
        weights = self._decode_base(base).weights[STABLE]
        with self._gate_lock:
            gate = self._load_closer(base.details.architecture, base.known_tasks).gate
            if math.isinf(gate.pass_duration_s):
                gate.create_reference(weights)
            return gate.create_reference(weights, base.details.table.gate_reference)

    def check_file_size(self, byte_count: int) -> None:
        if byte_count <= MODEL_GROWTH_BYTES_MAX:
            return  # the first use of `file_bytes` serialises a whole model
        bytes_max = self._model.file_bytes + MODEL_GROWTH_BYTES_MAX
        if byte_count > bytes_max:
            raise InvalidModelError(
                f"the model has {byte_count:,} bytes, and boxes download at most {bytes_max:,}"
            )

    def compare_model(self, base: RoundBase, files: ModelFiles) -> Assessment:
        self.check_file_size(max(len(content or b"") for content in files))
        architecture = self.read_architecture(files.content)
        model = self.get_model(*architecture)
        weights = files.decode_weights(model)
        with self._gate_lock:
            _check_feature_map(model)
            verdict = self._load_closer(architecture, base.known_tasks).gate.check_finite(weights)
            if verdict.defect:
                raise InvalidModelError(f"the model cannot serve: {verdict.defect}")
            # The model's own gate omits the rows of any class that the model removes.
            tasks = merge_tasks(base.details.tasks, architecture.tasks)
            closer = self._load_closer(architecture._replace(tasks=tasks), base.known_tasks)
            data = closer.gate.get_data()
        stable_model = self.get_model(*base.details.architecture)
        stable = stable_model.prepare(self._decode_base(base).weights[STABLE])
        return assess_replacement(model.prepare(weights), stable, data)

    def plan_round(self, base: RoundBase, summaries: Mapping[str, bytes]) -> RoundPlan:
        decoded = {box_id: _SUMMARY_DECODER.decode(item) for box_id, item in summaries.items()}
        planner = RoundCloser(self.get_model(*base.details.architecture), self.policy, None)
        return planner.plan_round(self._decode_base(base), decoded)

    def sum_updates(
        self, architecture: Architecture, items: Iterable[tuple[Bytes, float]]
    ) -> Bytes:
        return sum_updates(self.get_model(*architecture), items).view(np.uint8).data

    def presum_update(self, architecture: Architecture, entry: UploadEntry, payload: Bytes) -> None:
        record, delta = decode_update(self.get_model(*architecture), payload)
        group = self._scorer.get_group(entry.box_id, record)
        score = self._scorer.compute_score(record)
        key, summary = (entry.box_id, entry.digest), _SUMMARY_DECODER.decode(entry.summary)
        norms = (summary.norm, summary.statistics_norm)
        self._running_sums.add_update(entry.round, group, key, delta, score, norms)

    def release_presummed(self, round_number: int) -> None:
        self._running_sums.release_sums(round_number)

    def reduce_terms(
        self, round_number: int, terms: Sequence[SumTerm]
    ) -> tuple[Bytes, list[SumTerm]] | None:
        coefficients = {(term.box_id, term.digest): term.coefficient for term in terms}
        if (reduction := self._running_sums.reduce_terms(round_number, coefficients)) is None:
            return None
        residuals = [SumTerm(*key, value) for key, value in reduction.coefficients.items()]
        return reduction.partial_sum.view(np.uint8).data, residuals

    def add_sums(self, architecture: Architecture, partial_sums: Sequence[Bytes]) -> Bytes:
        total = np.zeros(self.get_model(*architecture).parameter_count, np.float32)
        for partial_sum in partial_sums:
            total += np.frombuffer(partial_sum, total.dtype)
        return total.view(np.uint8).data

    def rehearse_round(
        self,
        base: RoundBase,
        plan: RoundPlan,
        totals: Mapping[int, Bytes],
        interruption: threading.Event,
    ) -> None:
        with contextlib.suppress(GateInterrupted):
            self.finish_round(base, plan, totals, interruption)

    def finish_round(
        self,
        base: RoundBase,
        plan: RoundPlan,
        totals: Mapping[int, Bytes],
        interruption: threading.Event | None = None,
    ) -> RoundResult:
        vectors = {key: np.frombuffer(total, np.float32) for key, total in totals.items()}
        with self._gate_lock:
            closer = self._load_closer(base.details.architecture, base.known_tasks)
            closer.gate.interruption = interruption
            try:
                return closer.finish_round(self._decode_base(base), plan, vectors, VARIANT_BUDGET_S)
            finally:
                closer.gate.interruption = None

    def _decode_base(self, base: RoundBase) -> BaseVersion:
        model = self.get_model(*base.details.architecture)
        weights = {
            variant: ModelFiles(content, base.base_content).decode_weights(model)
            for variant, content in base.models.items()
        }
        return BaseVersion(
            base.version,
            base.details.table,
            weights,
            base.shares_small_steps,
            base.serving_counts,
            base.rejected_versions,
        )

    def _load_closer(self, architecture: Architecture, known_tasks: Tasks) -> RoundCloser:
        if self._closer is None or self._closer[0] != (architecture, known_tasks):
            self._closer = None  # it holds a copy of the inputs
            model, data = self.get_model(*architecture), None
            if self._gate_file:
                try:
                    data = self._read_gate_data(self._gate_file, known_tasks)
                except InputError:
                    if known_tasks is None:
                        raise
                    # A restore reserves later tasks, against which the data was never checked.
                    data = self._read_gate_data(self._gate_file, model.spec.tasks)
            closer = RoundCloser(model, self.policy, data)
            self._closer = ((architecture, known_tasks), closer)
        return self._closer[1]

    def _read_gate_data(self, path: Path, known_tasks: Tasks) -> LabelledData:
        """Names are matched against every known task and class, whose indices hold in each
        version. Data that one version can read therefore suits any that a rollback brings back."""
        is_configured = path == self._config.validation_file
        try:
            return read_dataset_for_model(
                path, self.get_model(known_tasks).spec, exact=is_configured and not known_tasks
            )
        except InputError as error:
            name = f"validation_file = '{path}'" if is_configured else "the gate's data"
            raise InputError(str(error).replace(str(path), name)) from None


def _check_feature_map(model: Model) -> None:
    """With as many cells in another shape, a detection head would misplace its boxes silently."""
    stored, actual = model.spec.feature_map, model.measure_feature_map()
    if stored and actual and stored != actual:
        raise InvalidModelError(
            f"the detection head was fitted for a feature map of {list(stored.shape)}, but inputs "
            f"of {list(model.spec.input_shape)} give {list(actual.shape)}; fit it again with "
            "`mirabel fit --weights FILE` and a --dataset of its boxes"
        )
