import itertools
import random

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.box.agent.invitation import Invitation
from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.agent.round_machine import RoundMachine, UploadResult
from mirabel.learning.aggregation.weighting import compute_score
from mirabel.learning.exchange.updates import TrainingRecord, encode_update, read_record
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants.selection import VariantSelector
from mirabel.scheduling.cohorts import compute_group
from mirabel.scheduling.demand import TaskGuidance
from tests.box.agent.test_round_machine import BASE, create_checkpoint, create_directive

GROUP = compute_group(0, False, True)


def create_guidance(threshold):
    return TaskGuidance((1.0,), (1.0,), cohort_thresholds={GROUP: threshold} if threshold else {})


def measure_mean_score(labels_per_round, threshold, round_count=20_000):
    """Play a box whose update counts all of its unused labels."""
    invitation, guidance = Invitation(120.0, random.Random(0).random), create_guidance(threshold)
    policy, total, unused_count = get_policy("dpp"), 0.0, 0
    invitation.observe_labels((0,), guidance, 0.0)
    for number in range(1, round_count + 1):
        invitation.start_round(number)
        unused_count += labels_per_round
        invitation.observe_labels((number * labels_per_round,), guidance, 120.0 * number)
        invitation.review_candidacy(GROUP, True, guidance, 0.0)
        if invitation.is_invited:
            record = TrainingRecord((unused_count,), (0,), (1.0,), 1)
            payload = invitation.submit_update(encode_update(None, record, np.zeros(1)), True)
            total += compute_score(policy, read_record(payload))
            invitation.record_counted()
            unused_count = 0
    return total / round_count


def test_surging_boxes_keep_their_share_although_quiet_ones_wait_longer():
    surging, quiet = (measure_mean_score(count, threshold=6000) for count in (3000, 240))
    share = 0.3 * surging / (0.3 * surging + 0.7 * quiet)
    assert share == pytest.approx(0.3 * 3000 / (0.3 * 3000 + 0.7 * 240), abs=0.03)


def test_restart_gives_kept_labels_no_more_weight_than_the_draw_assumed():
    invitation, guidance = Invitation(120.0, lambda: 0.0), create_guidance(6000)
    invitation.start_round(21)
    invitation.observe_labels((0,), guidance, 0.0)
    invitation.observe_labels((240,), guidance, 120.0)
    invitation.review_candidacy(GROUP, True, guidance, 0.0)
    record = TrainingRecord((21 * 240,), (0,), (1.0,), 1)  # it waited 20 rounds before the restart
    payload = invitation.submit_update(encode_update(None, record, np.zeros(1)), True)
    assert read_record(payload).example_counts == (240,)


@pytest.mark.parametrize("change", ["label", "group", "counted"])
def test_labels_that_never_count_are_retried_in_every_seventh_round_until_a_change(change):
    invitation, guidance, rounds = Invitation(120.0, random.random), create_guidance(None), []
    invitation.observe_labels((1,), guidance, 0.0)
    for number in range(1, 31):
        invitation.start_round(number)
        invitation.review_candidacy(GROUP, True, guidance, 0.0)
        if invitation.is_invited:
            invitation.submit_update(b"", True)
            rounds.append(number)
    assert rounds == [*range(1, 9), 14, 21, 28]
    if change == "counted":
        invitation.record_counted()
    invitation.observe_labels((1 + (change == "label"),), guidance, 1.0)
    invitation.review_candidacy(GROUP + 2 * (change == "group"), True, guidance, 0.0)
    assert invitation.is_invited


@pytest.fixture
def selector():
    return VariantSelector(1)


@pytest.fixture
def machine(selector):
    """A box with 10 labels, and a draw that a threshold of 1,000 does not invite."""
    models = ModelPlanner([BASE], BASE, selector)
    machine = RoundMachine(120.0, models, None, draw_fraction=itertools.repeat(0.5).__next__)
    machine.accept_directive(replace(create_directive(120.0), guidance=create_guidance(1000)), 0.0)
    machine.observe_labels((0,), 0, 0.0)
    machine.observe_labels((10,), 10, 1.0)
    return machine


def test_uninvited_box_neither_trains_nor_uploads_and_keeps_its_labels(machine):
    assert (machine.get_job().stop_time_s, machine.get_announced_round(10)) == (None, 0)
    assert machine.accept_checkpoint(create_checkpoint(), 115.0) == [UploadResult(5, "not_invited")]
    machine.accept_directive(create_directive(120.0, 6), 121.0)  # with no threshold
    job = machine.get_job()
    assert (job.used_labels.position, machine.get_announced_round(10)) == (0, 6)
    assert job.stop_time_s is not None


def test_box_that_surges_is_invited_within_the_round(machine):
    machine.observe_labels((200,), 200, 10.0)
    assert machine.get_job().stop_time_s is not None


def test_newly_alarmed_box_trains_before_it_hears_again(machine, selector, monkeypatch):
    monkeypatch.setattr(selector, "_list_drift_scores", lambda: (20,))
    machine.observe_labels((10,), 10, 2.0)
    assert machine.get_job().stop_time_s is not None


def test_only_a_box_without_a_drift_uploads_early_for_the_gate(selector):
    machine = RoundMachine(120.0, ModelPlanner([BASE], BASE, selector), None)
    stop_times_s = []
    for lead_s, variant in ((0.0, 0), (7.0, 0), (7.0, 1)):
        selector.variant = variant
        guidance = TaskGuidance((1.0,), (1.0,), stable_lead_s=lead_s)
        machine._directive = replace(create_directive(120.0), guidance=guidance)
        stop_times_s.append(machine._plan_upload(machine._directive).stop_lead_s)
    assert np.subtract(stop_times_s, stop_times_s[0]).tolist() == pytest.approx([0, 7, 0])


def test_missed_invitations_expire_until_the_next_miss():
    draws = iter([0.0] * 2 + [0.99] * 9 + [0.0, 0.99])
    invitation, guidance = Invitation(120.0, draws.__next__), create_guidance(20)
    probabilities = []
    for number in range(1, 14):
        invitation.start_round(number)
        invitation.review_candidacy(GROUP, True, guidance, 0.0)
        probabilities.append(invitation.candidacy.probability)
    assert probabilities == pytest.approx([0.05] * 2 + [0.0125] * 8 + [0.05] * 2 + [0.0125])
