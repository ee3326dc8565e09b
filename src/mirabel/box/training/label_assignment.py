"""The round of the labels that a box accepted while its agent had no directive."""

from typing import NamedTuple

from mirabel.box.storage.label_log import LogPosition


class LabelAssignment(NamedTuple):
    """Replaces `UNASSIGNED_ROUND`. An agent creates one from its first directive."""

    round: int = 0
    start_time_s: float = 0.0  # monotonic; earlier labels count in no round
    freeze_intervals_s: tuple[tuple[float, float], ...] = ()  # each start and end, monotonic
    uploaded_end: LogPosition = LogPosition(0, 0)  # an update may count the labels before it

    def get_label_round(self, time_s: float) -> int:
        """Return the round whose update counts a label that arrived at `time_s`, or 0."""
        is_frozen = any(start_s <= time_s <= end_s for start_s, end_s in self.freeze_intervals_s)
        return 0 if is_frozen or time_s < self.start_time_s else self.round
