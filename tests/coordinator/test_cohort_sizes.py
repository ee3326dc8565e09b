"""The boxes' round machines draw against the leader's thresholds, in steps of one second."""

import itertools
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.agent.round_machine import RoundMachine, StoreUpdate, UploadOutcome
from mirabel.box.training.messages import Checkpoint, CheckpointHeader
from mirabel.coordinator.fleet.guidance import GuidanceService
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.unused_labels import UsedLabels
from mirabel.learning.variants.selection import VariantSelector
from mirabel.scheduling.cohorts import Announcement, ThresholdTracker
from mirabel.wire.boxes import UploadStatus
from mirabel.wire.client import Upload
from tests.box.agent.test_round_machine import BASE, create_directive
from tests.coordinator.monitoring.conftest import MonitoredFleet

PERIOD_S, REPORT_INTERVAL_S, TICK_S, UPLOAD_LEAD_S = 120, 10, 3, 3
PAYLOAD = encode_update(None, TrainingRecord((1, 0), (0, 0), (0.5, 0.5), 1), np.zeros(1))


class LabelledBox:
    """Its trainer always has an update."""

    def __init__(self, index, generator):
        self.index, self.selector, self.has_budget = index, VariantSelector(2), True
        models = ModelPlanner([BASE], BASE, self.selector)
        self.machine = RoundMachine(PERIOD_S, models, None, draw_fraction=generator.random)
        self.reported, self.upload, self.labels_per_s = Announcement(), None, 1

    def create_announcement(self, now_s):
        machine = self.machine
        return Announcement(machine.get_announced_round(now_s), machine.invitation.candidacy)

    def is_report_due(self, now_s):
        """As in `Reporter.sample_demand`."""
        is_tick = (now_s + self.index) % TICK_S == 0
        is_periodic = (now_s + self.index) % REPORT_INTERVAL_S == 0
        return is_periodic or (is_tick and self.create_announcement(now_s).is_urgent(self.reported))

    def send_update(self, now_s):
        machine, self.upload = self.machine, None
        header = CheckpointHeader(machine.key, False, next_used_labels=UsedLabels(now_s))
        for effect in machine.accept_checkpoint(Checkpoint(header, PAYLOAD), now_s):
            if isinstance(effect, StoreUpdate) and not self.has_budget:
                machine.fail_store(effect.key, "byte_budget")
            elif isinstance(effect, StoreUpdate):
                self.upload = Upload(effect.key.round, "box", 1, "digest", effect.payload)
                machine.finish_store(self.upload, effect.next_used_labels)
                machine.finish_upload(self.upload, UploadOutcome.ACCEPTED, 0.1)


class SampledFleet(MonitoredFleet):
    def __init__(self, box_count, cohort_size, variant=0):
        super().__init__()
        policy = get_policy("dpp", {"aggregation.cohort_size": cohort_size})
        self._leader = GuidanceService(self.monitor.fleet, policy, self.monitor)
        self._leader.follow_model(SimpleNamespace(task_weights=None), ((), None))
        self.observe_batch = self._leader.observe_batch
        self.boxes = [LabelledBox(key, np.random.default_rng(key)) for key in range(box_count)]
        self.now_s = self._end_s = 0
        self._rounds, self._thresholds = itertools.count(1), ThresholdTracker()
        self.move_boxes(variant)

    def move_boxes(self, variant):
        for box in self.boxes:
            box.selector.variant = variant

    def run_round(self, duration_s=PERIOD_S, shortened_s=None):
        """Return the number of updates. The end is pushed after `shortened_s`, if that is set."""
        self._round, start_s = next(self._rounds), self.now_s
        self._push_end(start_s + (duration_s if shortened_s is None else PERIOD_S))
        for box in self.boxes:
            if box.upload:
                box.machine.accept_status(box.upload, UploadStatus("counted", "digest"))
        for elapsed_s in range(1, duration_s + 1):
            self.now_s += 1
            if elapsed_s == shortened_s:
                self._push_end(start_s + duration_s)
            for box in self.boxes:
                counts = (int(box.labels_per_s * self.now_s), 0)
                box.machine.observe_labels(counts, self.now_s, self.now_s)
                if box.is_report_due(self.now_s):
                    self._exchange_report(box)
                if elapsed_s == duration_s - UPLOAD_LEAD_S:
                    box.send_update(self.now_s)
            self._leader.advance_controller(is_leader=True)
            self._push_thresholds()
        return sum(box.upload is not None for box in self.boxes)

    def _push_end(self, end_s):
        self._end_s = end_s
        for box in self.boxes:
            self._send_directive(box)

    def _push_thresholds(self):
        """As in `StreamService.push_directives`."""
        self._thresholds.observe_thresholds(self._leader.guidance.cohort_thresholds)
        for box in self.boxes:
            if self._thresholds.is_affected(box.reported):
                self._send_directive(box)

    def _exchange_report(self, box):
        box.reported = box.create_announcement(self.now_s)
        fields = {
            "candidacy": box.reported.candidacy,
            "announced_round": box.reported.round,
            "serving_variant": box.selector.variant,
        }
        self.send_report(f"box-{box.index}", self.now_s, fields=fields)
        self._send_directive(box)

    def _send_directive(self, box):
        directive = create_directive(self._end_s - self.now_s, self._round)
        box.machine.accept_directive(replace(directive, guidance=self._leader.guidance), self.now_s)


async def test_round_after_a_variants_founding_keeps_the_cohorts_size():
    fleet = SampledFleet(box_count=60, cohort_size=10)
    fleet.run_round()
    fleet.move_boxes(variant=1)
    assert fleet.run_round(duration_s=13) <= 20


async def test_shortened_round_keeps_the_cohort_of_an_existing_variant():
    fleet = SampledFleet(box_count=42, cohort_size=24, variant=1)
    fleet.run_round()
    assert fleet.run_round(duration_s=12, shortened_s=4) >= 18


async def test_boxes_that_cannot_upload_take_only_their_share_of_the_cohort():
    fleet = SampledFleet(box_count=24, cohort_size=8)
    for box in fleet.boxes[:8]:
        box.has_budget = False
    counts = [fleet.run_round() for _ in range(10)]
    assert np.mean(counts[4:]) >= 5.3  # the other 16 boxes' share


@pytest.mark.parametrize("seed", range(3))
async def test_cohort_keeps_its_size_through_rounds_of_any_length_with_new_variants(seed):
    generator, fleet = np.random.default_rng(seed), SampledFleet(box_count=80, cohort_size=20)
    for box in fleet.boxes:
        box.labels_per_s = generator.lognormal()
    fleet.run_round(duration_s=40)
    for variant in generator.integers(1, 4, 5).tolist():
        fleet.move_boxes(variant)
        fleet.run_round(int(generator.integers(10, 40)), generator.choice([None, 2]))
        expected_count = sum(box.machine.invitation.candidacy.probability for box in fleet.boxes)
        assert 20 / 1.3 <= expected_count <= 20 * 1.3


async def test_early_round_that_the_whole_group_skips_reduces_no_weight():
    fleet = SampledFleet(box_count=30, cohort_size=10)
    fleet.run_round()
    assert fleet.run_round(duration_s=20) == 0
    fleet.run_round()
    weights = [box.machine.invitation.candidacy.weight for box in fleet.boxes]
    assert min(weights) > PERIOD_S + 15
