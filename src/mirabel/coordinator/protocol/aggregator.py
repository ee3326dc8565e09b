"""What the protocol needs from the learning code. Methods that block run in a thread."""

import threading
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.messages import UploadEntry
from mirabel.coordinator.protocol.records import Architecture, Tasks, VersionDetails
from mirabel.learning.aggregation.closing import RoundPlan, RoundResult
from mirabel.learning.exchange.variants import GateReference
from mirabel.learning.model.base_weights import ModelFiles
from mirabel.learning.model.quality import Assessment


class SumTerm(NamedTuple):
    box_id: str
    digest: str
    coefficient: float


class RoundBase(NamedTuple):
    version: int
    details: VersionDetails
    models: Mapping[int, bytes]  # by variant, without a canary
    known_tasks: Tasks = None  # as in `Catalog`; the gate's data is read for these
    base_content: bytes | None = None  # the base file that `models` name
    shares_small_steps: bool | None = None  # these four are as in `BaseVersion`
    serving_counts: Mapping[int, int] = {}
    rejected_versions: Mapping[str, tuple[int, ...]] = {}


class Aggregator(Protocol):
    gate_data_digest: str | None  # of the data that `load_gate_data` last got

    @property
    def gate_duration_s(self) -> float:
        """The most that the stable model's gate takes, or 0 if that is unmeasured."""

    def list_task_names(self, tasks: Tasks) -> tuple[str, ...]:
        """It does not block."""

    def load_gate_data(self, content: bytes) -> None:
        """Use this dataset in place of the configured one."""

    def count_gate_labels(self, known_tasks: Tasks, content: bytes) -> dict[str, int]:
        """Read a dataset as a close would. Return its label counts, or raise `InputError`."""

    def read_architecture(self, content: bytes) -> Architecture:
        """Raise `InputError` unless `content` describes a model of this fleet."""

    def split_model(self, content: bytes) -> ModelFiles:
        """Return a whole model file as the fleet stores it."""

    def convert_model(self, base: RoundBase, content: bytes) -> tuple[ModelFiles, str]:
        """Anchor or fold the model as the policy says. Return its files, and what boxes train."""

    def measure_stable_model(self, base: RoundBase) -> GateReference: ...

    def check_file_size(self, byte_count: int) -> None:
        """Raise `InputError` if boxes would not download a model file or base file of this size."""

    def compare_model(self, base: RoundBase, files: ModelFiles) -> Assessment:
        """Compare it with the stable model on the gate's data. `base.known_tasks` includes its own.

        Raise `InputError` if the model cannot serve, or a close could not gate it.
        """

    def plan_round(self, base: RoundBase, summaries: Mapping[str, bytes]) -> RoundPlan:
        """Weight the updates, given each box's `UploadEntry.summary`."""

    def sum_updates(
        self, architecture: Architecture, items: Iterable[tuple[Bytes, float]]
    ) -> Bytes:
        """Return the sum of the payloads, each scaled by its coefficient."""

    def presum_update(self, architecture: Architecture, entry: UploadEntry, payload: Bytes) -> None:
        """Optionally do part of the summation now, for an update that this replica holds."""

    def release_presummed(self, round_number: int) -> None:
        """Free what `presum_update` has built, so that the gate has the memory."""

    def reduce_terms(
        self, round_number: int, terms: Sequence[SumTerm]
    ) -> tuple[Bytes, list[SumTerm]] | None:
        """Return a partial sum and the fewer terms that complete it, if presumming helped."""

    def add_sums(self, architecture: Architecture, partial_sums: Sequence[Bytes]) -> Bytes: ...

    def rehearse_round(
        self,
        base: RoundBase,
        plan: RoundPlan,
        totals: Mapping[int, Bytes],
        interruption: threading.Event,
    ) -> None:
        """Run the gate, so that `finish_round` with the same sum of the stable model need not."""

    def finish_round(
        self, base: RoundBase, plan: RoundPlan, totals: Mapping[int, Bytes]
    ) -> RoundResult:
        """`totals` has each of `plan.list_sums()`."""
