import re

import pytest

from mirabel.harness.runner.stores import find_store_difference
from tests.support.coordinators import run_embedded_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster


async def test_comparison_finds_a_damaged_blob_and_a_damaged_database(tmp_path):
    async def are_equal():
        return await find_store_difference(configs) is None

    async def has_database_difference():
        with database_path.open("r+b", buffering=0) as database:
            for match in re.finditer(rb'"frozen":true', database_path.read_bytes()):
                database.seek(match.start())
                database.write(b'"frozen":null')
        # etcd serves its last batch from memory until the next write.
        await replicas[0].send_request("POST", "/v1/membership/barrier", "peer", "replica")
        return "differ" in (await find_store_difference(configs) or "")

    async with run_embedded_replicas(tmp_path, 3) as replicas:
        configs = [replica.config for replica in replicas]
        await wait_until_async(are_equal)
        [blob_path] = configs[2].data_dir.glob("blobs/*.model")
        blob_path.write_bytes(blob_path.read_bytes()[:-1])
        assert "no intact copy" in await find_store_difference(configs)
        [database_path] = configs[1].data_dir.glob("etcd/*/member/snap/db")
        await wait_until_async(has_database_difference)
