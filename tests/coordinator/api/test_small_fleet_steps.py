"""What a box that joins a fleet of one or two can download."""

import asyncio

from mirabel.common.files import compute_digest


async def test_new_box_gets_only_the_current_model_of_a_small_fleet(replica):
    async def list_statuses(box_id, kind):
        paths = [f"/v1/{kind}/{digest}" for digest in digests]
        return [(await replica.send_request("GET", path, box_id, "box"))[0] for path in paths]

    digests = [compute_digest(await asyncio.to_thread(replica.operator.download_model, 1))]
    for number in (1, 2):
        await replica.send_upload(replica.create_upload("first", number, number, seed=number))
        digests.append((await replica.decide_round(number)).model_digest)
    assert await list_statuses("first", "models") == [200, 200, 200]
    assert await list_statuses("first", "deltas") == [404, 200, 200]
    assert await list_statuses("second", "models") == [404, 404, 200]
    assert await list_statuses("second", "deltas") == [404, 404, 404]

    for seed, box_id in enumerate(("first", "second", "third")):
        await replica.send_upload(replica.create_upload(box_id, 3, 3, seed=seed))
    digests.append((await replica.decide_round(3)).model_digest)
    assert await list_statuses("fourth", "models") == [404, 404, 404, 200]
    assert await list_statuses("fourth", "deltas") == [404, 404, 404, 200]
