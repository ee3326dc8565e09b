"""A box can download each variant that it is offered, and no other."""

from mirabel.learning.exchange.updates import create_random_update, replace_record
from mirabel.learning.exchange.variants import VARIANT_COUNT_MAX


async def test_private_variant_of_each_number_is_sent_to_its_founder_only(replica):
    for number in range(1, VARIANT_COUNT_MAX + 1):
        box_id, payload = f"box-{number}", create_random_update(replica.model, number)
        payload = replace_record(payload, drift_scores=(20, 0), signature=bytes(4 * 17))
        round_number, version = await replica.get_open_round()
        await replica.send_upload(replica.create_upload(box_id, round_number, version, payload))
        manifest = await replica.decide_round(round_number)
        digest = {item.variant: item.model_digest for item in manifest.variants}[number]
        for path in (f"/v1/models/{digest}", f"/v1/deltas/{digest}"):
            for name, expected in ((box_id, 200), ("other", 404)):
                status, _ = await replica.send_request("GET", path, name, "box")
                assert status == expected, (number, name, path)
