"""A staged rollout's committed record, and the comparison of a canary with the other boxes."""

import hashlib
import itertools
import re
from typing import Literal

from mirabel.common.errors import InputError
from mirabel.common.structs import Message

ROLLOUT_TAG = "rollout"  # the `canary_tag` of a rollout's canary; every other one is KEY=VALUE
STAGE_COUNT_MAX = 16
SUSPENSION_REASON = (
    "it was restored from a backup, and may have been withdrawn since; "
    "`mirabel rollout advance` resumes it"
)
_POSITION_BYTES = 6
POSITION_COUNT = 256**_POSITION_BYTES
_PERCENTAGE_PATTERN = re.compile(r"\s*([0-9]{1,3}(?:\.[0-9]{1,6})?)\s*%\s*")

RolloutState = Literal["running", "completed", "withdrawn", "aborted"]
Verdict = Literal["worse", "passed", "undecided"]


def parse_stages(text: str) -> tuple[float, ...]:
    """Return the percentages of a list such as `1%,10%,100%`."""
    matches = [_PERCENTAGE_PATTERN.fullmatch(item) for item in text.split(",")]
    stages = tuple(float(match[1]) for match in matches if match)
    is_valid = len(stages) == len(matches) <= STAGE_COUNT_MAX and all(
        earlier < later <= 100 for earlier, later in itertools.pairwise((0, *stages))
    )
    if not is_valid or stages[0] == 100:
        raise InputError(
            f"stages = {text[:140]!r}: expected up to {STAGE_COUNT_MAX} increasing percentages, "
            "the first above 0% and below 100%, such as 1%,10%,100%"
        )
    return stages


def compute_position(salt: int, box_id: str) -> int:
    """Return a box's position in the random order that `salt` selects."""
    key = f"{salt} {box_id}".encode()
    return int.from_bytes(hashlib.blake2b(key, digest_size=_POSITION_BYTES).digest())


class Rollout(Message, frozen=True, kw_only=True):
    """It names no box, so a viewer may read it."""

    version: int  # that started it
    digest: str
    stages: tuple[float, ...]  # percentages of the fleet; only a restore adds one of 0
    stage_index: int = 0
    state: RolloutState = "running"
    reason: str | None = None  # why it ended
    # The members are the boxes up to a position, and those at the added ones.
    salt: int = 0
    position_max: int = -1
    added_positions: tuple[int, ...] = ()
    box_count: int = 0  # the members that were reporting when the stage began
    gate_error_rates: tuple[float | None, ...] = ()  # of the model, by task; empty before 0.6.0

    @property
    def is_running(self) -> bool:
        return self.state == "running"

    @property
    def is_at_last_stage(self) -> bool:
        return self.stage_index == len(self.stages) - 1

    def includes_box(self, box_id: str) -> bool:
        position = compute_position(self.salt, box_id)
        return position <= self.position_max or position in self.added_positions

    def format_stage(self) -> str:
        percentage = self.stages[self.stage_index]
        return f"stage {self.stage_index + 1} of {len(self.stages)} ({percentage:g}%)"


class Comparison(Message, frozen=True, kw_only=True):
    """One rate on the canary's boxes, and on comparable other boxes, since the stage began."""

    name: str  # "failed loads", "refusals" or "TASK error"
    verdict: Verdict
    count: int  # the reports, requests or labels behind `rate`
    rate: float | None
    other_count: int
    other_rate: float | None  # with no `other_count`: on the gate's data, for a task that is new


class CanaryStatus(Message, frozen=True, kw_only=True):
    verdict: Verdict
    reason: str  # for the verdict
    box_count: int  # that report and serve the canary
    comparisons: tuple[Comparison, ...]
    waiting_reason: str | None = None  # why a rollout will not advance by itself now
