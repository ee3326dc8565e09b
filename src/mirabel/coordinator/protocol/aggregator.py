"""What the protocol needs from the learning code. Methods that block run in a thread."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Protocol

from mirabel.common.files import Bytes
from mirabel.coordinator.protocol.messages import Sum, SumTerm
from mirabel.coordinator.storage.segments import UploadEntry
from mirabel.learning.aggregation import Candidate, RoundPlan, Skip


class Aggregator(Protocol):
    task_names: tuple[str, ...]

    def plan_round(self, summaries: Mapping[str, bytes]) -> RoundPlan:
        """Weight the updates, given each box's `UploadEntry.summary`."""

    def sum_updates(self, items: Iterable[tuple[Bytes, Sequence[float]]]) -> Bytes:
        """Return the sum of the payloads, each scaled by its coefficients."""

    def presum_update(self, entry: UploadEntry, payload: Bytes) -> None:
        """Optionally do part of the summation now, for an update that is on this replica's disk."""

    def list_presummed(self, round_number: int) -> tuple[str, ...]:
        """Return the boxes whose updates this replica can sum cheaply. It does not block."""

    def reduce_terms(self, request: Sum) -> tuple[Bytes, list[SumTerm]] | None:
        """Return a partial sum and the fewer terms that complete it, if presumming helped."""

    def add_sums(self, partial_sums: Sequence[Bytes]) -> Bytes: ...

    def finish_round(
        self, base_model: bytes, plan: RoundPlan, total: Bytes
    ) -> Candidate | Skip: ...
