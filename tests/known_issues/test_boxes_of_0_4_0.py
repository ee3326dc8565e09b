"""A box of release 0.4.0 uses up its labels before it sends their update."""

import math

import msgspec

from mirabel.coordinator.rounds.closing_rule import ClosingRule, RoundProgress, UploadActivity
from mirabel.learning.exchange import updates
from tests.support.coordinators import run_embedded_replica
from tests.support.known_issues import mark_known_issue


def create_old_update(model, seed):
    """That release has the record's first nine fields."""
    header, body = updates._split_payload(updates.create_random_update(model, seed))
    return updates._pack_header(msgspec.structs.astuple(header.record)[:9], header.quantized) + body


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


@mark_known_issue("no replica knows whether an upload can finish within the early round's limit")
def test_early_round_does_not_wait_for_an_old_box_that_it_then_omits():
    upload_duration_s = 17
    activity = UploadActivity(started_box_ids=("old",), idle_s=0.1)
    progress = RoundProgress(
        {}, ("a", "b", "c"), [activity], lambda _: 0.0, math.inf, True, True, False, lambda _: True
    )
    rule = ClosingRule(120.0)
    waited_s = next(s for s in range(200) if rule.should_close(progress, s))
    assert waited_s <= 2 or waited_s >= upload_duration_s
