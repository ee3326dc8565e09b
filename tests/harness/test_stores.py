import pytest

from mirabel.coordinator.consensus.copy_file import CopyFile
from mirabel.coordinator.metadata import Entry
from mirabel.harness.runner.stores import find_store_difference
from tests.support.coordinators import run_embedded_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.cluster


async def test_comparison_finds_a_damaged_blob_and_a_damaged_database(tmp_path):
    async def are_equal():
        return await find_store_difference(configs) is None

    async with run_embedded_replicas(tmp_path, 3) as replicas:
        configs = [replica.config for replica in replicas]
        await wait_until_async(are_equal)
        [blob_path] = configs[2].data_dir.glob("blobs/*.model")
        blob_path.write_bytes(blob_path.read_bytes()[:-1])
        assert "no intact copy" in await find_store_difference(configs)
        await replicas[1].stop()
        promise, state = (file := CopyFile(configs[1])).read_copy()
        head = state.entries["head"]
        value = head.value.replace(b'"frozen":true', b'"frozen":null')
        state.entries["head"] = Entry(value, head.revision)
        file.replace_copy(promise, state)
        assert "differ" in await find_store_difference(configs)
