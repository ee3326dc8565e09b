"""What the protocol needs from the learning code. Every method blocks, and runs in a thread."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Protocol

from mirabel.common.files import Bytes
from mirabel.learning.aggregation import Candidate, RoundPlan, Skip


class Aggregator(Protocol):
    task_names: tuple[str, ...]

    def plan_round(self, summaries: Mapping[str, bytes]) -> RoundPlan:
        """Weight the updates, given each box's `UploadEntry.summary`."""

    def sum_updates(self, items: Iterable[tuple[Bytes, Sequence[float]]]) -> Bytes:
        """Return the sum of the payloads, each scaled by its coefficients."""

    def add_sums(self, partial_sums: Sequence[Bytes]) -> Bytes: ...

    def finish_round(
        self, base_model: bytes, plan: RoundPlan, total: Bytes
    ) -> Candidate | Skip: ...
