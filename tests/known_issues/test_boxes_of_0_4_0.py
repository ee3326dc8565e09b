"""A box of release 0.4.0 uses up its labels before it sends their update."""

import msgspec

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
