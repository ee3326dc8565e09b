"""Tells the records of a restore drill from those of the fleet itself.

A restore replaces the fleet that ran before it. So if that fleet still ran afterwards, the restore
started a second fleet, and its records describe only that one.
"""

import logging
from collections.abc import Iterable, Mapping

from mirabel.coordinator.fleet.access import get_generation_key
from mirabel.coordinator.fleet.mismatches import format_ids
from mirabel.coordinator.fleet.registry import BoxEntry, BoxSnapshot
from mirabel.coordinator.storage.backup import BackupIndex

logger = logging.getLogger(__name__)

# A clock before this Unix time (June 2025) has not been set.
CLOCK_MIN_S = 1_750_000_000


class FleetHistory:
    """What the backup and the restoring directory prove. A restore is named by its version."""

    def __init__(
        self, index: BackupIndex, records: Mapping[str, BoxSnapshot], restored_version: int
    ) -> None:
        self._index = index
        self._records = records
        # By restore, the last Unix time at which its fleet is known to have run.
        self._times_s = {0: 0.0, restored_version: 0.0, index.fleet_revision[0]: index.created_at_s}
        for record in records.values():
            number = record.fleet_revision[0]
            self._times_s[number] = max(self._times_s.get(number, 0.0), record.read_at_s)

    def is_drill(self, number: int, records: Iterable[BoxSnapshot]) -> bool:
        """`records` are those of the directory that knows of restore `number`."""
        times_s = [x.read_at_s for x in records if x.fleet_revision[0] == number and x.read_at_s]
        started_s = min(times_s, default=number)  # by default, a restore's version is its time
        return (
            number not in self._times_s
            and started_s >= CLOCK_MIN_S
            and any(key < number and time_s > started_s for key, time_s in self._times_s.items())
        )

    def select_records(self, records: Mapping[str, BoxSnapshot]) -> dict[str, BoxSnapshot]:
        """Return those of another directory's records that a restore may apply."""
        numbers = {item.fleet_revision[0] for item in records.values()} - self._times_s.keys()
        drills = {number for number in numbers if self.is_drill(number, records.values())}
        drill_ids = {key for key, item in records.items() if item.fleet_revision[0] in drills}
        revoked_ids = {
            key
            for key, item in records.items()
            if item.fleet_revision[0] in numbers - drills
            if self._is_revoked(key) and not item.entry.revoked
        }
        if drill_ids:
            logger.warning("Skipped the records of a restore drill: %s", format_ids(drill_ids))
        if revoked_ids:
            logger.warning(
                "These boxes stay revoked, since their enrollment followed a restore that may "
                "have been a drill; repeat `enroll` if it was none: %s",
                format_ids(revoked_ids),
            )
        return {key: records[key] for key in records.keys() - drill_ids - revoked_ids}

    def _is_revoked(self, box_id: str) -> bool:
        index, record = self._index, self._records.get(box_id)
        generation = index.generations.get(get_generation_key("box", box_id), 0)
        saved = BoxSnapshot(generation, index.boxes.get(box_id, BoxEntry()), index.fleet_revision)
        return (record if record and record.is_after(saved) else saved).entry.revoked
