"""A box of release 0.4.0 uses up its labels before it sends their update."""

import math

from mirabel.coordinator.rounds.closing_rule import ClosingRule, RoundProgress, UploadActivity
from tests.coordinator.rounds.test_old_boxes import create_old_update
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the replicas reject a step of under three boxes, and keep no update for later")
async def test_update_of_an_old_box_that_was_alone_in_its_round_counts(tmp_path):
    async with run_embedded_replica(tmp_path, shares_small_steps=False) as replica:
        counted_ids = set()
        for box_ids in (["old"], ["a", "b", "c"]):
            round_number, version = await replica.get_open_round()
            for seed, box_id in enumerate(box_ids):
                payload = create_old_update(replica.model, seed)
                upload = replica.create_upload(box_id, round_number, version, payload)
                await replica.send_upload(upload)
            manifest = await replica.decide_round(round_number)
            counted_ids.update(item.box_id for item in manifest.updates)
    assert counted_ids == {"old", "a", "b", "c"}


@mark_known_issue("the round waits, since that box would lose the labels of a late update")
def test_early_round_is_not_delayed_by_an_old_box_on_a_slow_link():
    activity = UploadActivity(started_box_ids=("old",), idle_s=0.1)
    progress = RoundProgress(
        {}, ("a", "b", "c"), [activity], lambda _: 0.0, math.inf, True, True, False, lambda _: True
    )
    rule = ClosingRule(120.0)
    waited_s = next(s for s in range(200) if rule.should_close(progress, s))
    assert waited_s <= 2
