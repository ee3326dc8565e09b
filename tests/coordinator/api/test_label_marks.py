"""A box that returns with an old disk learns from the manifests which labels have counted."""

from mirabel.learning.exchange.updates import create_random_update, replace_record
from mirabel.wire.boxes import CountedLabels
from tests.support.coordinators import run_embedded_replica


async def test_box_reads_the_marks_of_only_its_own_later_updates(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        rounds, client = [], replica.create_client("a")
        for offset, box_ids in enumerate(["abc", "bcd", "abc"], 1):
            round_number, version = await replica.get_open_round()
            for seed, box_id in enumerate(box_ids):
                payload = create_random_update(replica.model, seed)
                payload = replace_record(payload, label_marks=((ord(box_id), offset),))
                upload = replica.create_upload(box_id, round_number, version, payload)
                await replica.send_upload(upload)
            await replica.decide_round(round_number)
            rounds.append(round_number)
            expected_round = rounds[-1] if "a" in box_ids else rounds[0]
            assert (await client.read_counted_labels(0)).last_round == expected_round
        first, last = (ord("a"), 1), (ord("a"), 3)
        assert await client.read_counted_labels(0) == CountedLabels(rounds[2], (first, last))
        assert await client.read_counted_labels(rounds[0]) == CountedLabels(rounds[2], (last,))
        assert await client.read_counted_labels(rounds[2]) == CountedLabels()
        assert await replica.create_client("e").read_counted_labels(0) == CountedLabels()
        assert (await replica.send_request("GET", "/v1/label-marks/0"))[0] == 403
