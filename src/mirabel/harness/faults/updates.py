"""The faults in a box's uploads, for real and for simulated boxes. Times are the scenario's."""

import math

import numpy as np
from msgspec.structs import replace

from mirabel.common.files import Bytes
from mirabel.harness.conditions import BoxConditions
from mirabel.learning.exchange.updates import TrainingRecord, encode_update, scale_update
from mirabel.learning.model.model import Model
from mirabel.wire.boxes import Directive

_UPDATE_FACTORS = {"nan": math.nan, "scaled": 1000.0, "reversed": -10.0}
_DUPLICATES_PER_COORDINATOR = 3


class UpdateFaults:
    def __init__(self, conditions: BoxConditions, model: Model) -> None:
        self._conditions = conditions
        self._model = model
        self.flood_time_s: float | None = None  # when this round's upload must start

    def alter_directive(self, directive: Directive, now_s: float) -> Directive:
        """Have a flood's update stored well ahead, so that a slow fsync cannot delay its start."""
        end_s = now_s + directive.remaining_s
        lead_s = self._conditions.get_flood_lead_s(directive.round, end_s)
        if lead_s is None or directive.frozen:
            self.flood_time_s = None
            return directive
        self.flood_time_s = end_s - lead_s
        guidance = replace(directive.guidance, cohort_thresholds={})  # every box uploads in a flood
        return replace(directive, upload_lead_s=directive.upload_lead_s + lead_s, guidance=guidance)

    def alter_update(self, payload: Bytes | None, base_version: int, now_s: float) -> Bytes | None:
        """In a flood, every box sends an uncompressed update, even one that has not trained."""
        factor = _UPDATE_FACTORS.get(self._conditions.get_bad_update_mode(now_s) or "")
        if self.flood_time_s is not None:
            factor = factor or 1.0
            payload = payload or self._create_empty_update(base_version)
        if payload is None or factor is None:
            return payload
        return scale_update(self._model, payload, factor)

    def get_duplicate_count(self, now_s: float) -> int:
        """Return how many extra copies of the update each coordinator gets."""
        is_active = self._conditions.get_bad_update_mode(now_s) == "duplicate"
        return _DUPLICATES_PER_COORDINATOR if is_active else 0

    def _create_empty_update(self, base_version: int) -> bytes:
        model, zeros = self._model, (0,) * self._model.task_count
        record = TrainingRecord(zeros, zeros, zeros, 0, base_version)
        return encode_update(model, record, np.zeros(model.parameter_count, np.float32))
