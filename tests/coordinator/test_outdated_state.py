"""`status` says what to redo of the state that release 0.2.0 stored."""

import asyncio
import tarfile
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.storage.outdated_state import has_narrow_ranges, is_manifest_before_0_3_0
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.model.backbone import INT8_RANGES
from mirabel.learning.model.spec import TaskSpec
from tests.coordinator.api.test_publishing import label_random_inputs, run_command
from tests.support.clusters import SMALL_SPEC
from tests.support.coordinators import run_embedded_replica
from tests.support.waiting import wait_until_async


async def read_warnings(replica):
    status = await asyncio.to_thread(replica.operator.get_replica_status, replica.urls[0])
    return status.warnings


async def has_no_warning(replica):
    return not await read_warnings(replica)


async def store_gate_data_as_0_2_0(replica, path, monkeypatch):
    def add_blob_as_0_2_0(blobs, kind, content, *arguments):
        content = content.replace(b',"previous_gate_accuracies":null', b"")
        return add_blob(blobs, kind, content, *arguments)

    add_blob = NewBlobs.add_blob
    model = replica.model
    write_dataset(path, model.spec, label_random_inputs(model, model.initialize_weights(1)))
    await run_command(replica, "gate-data", path)
    with monkeypatch.context() as patch:
        patch.setattr(NewBlobs, "add_blob", add_blob_as_0_2_0)
        await run_command(replica, "rollback", 1)


async def test_gate_data_of_0_2_0_is_reported_until_it_is_replaced(tmp_path, monkeypatch):
    tasks = (
        TaskSpec("crowding", 3, class_names=("1", "2", "3+")),
        TaskSpec("doors", 3, class_names=("0", "1", "2+")),
    )
    path = tmp_path / "gate.npz"
    async with run_embedded_replica(tmp_path, spec=replace(SMALL_SPEC, tasks=tasks)) as replica:
        await store_gate_data_as_0_2_0(replica, path, monkeypatch)
        (warning,) = await wait_until_async(lambda: read_warnings(replica))
        assert "class names of crowding as indices: run `mirabel gate-data`" in warning

        await run_command(replica, "gate-data", path)
        await run_command(replica, "rollback", 1)
        await wait_until_async(lambda: has_no_warning(replica))


async def test_int8_ranges_of_0_2_0_are_reported_while_they_are_served(tmp_path):
    async with run_embedded_replica(tmp_path) as replica:
        ranges = np.frombuffer(b'{"layers":[],"ranges":{},"format_version":1}', np.uint8)
        weights = {**replica.model.initialize_weights(1), INT8_RANGES: ranges}
        (tmp_path / "int8").write_bytes(replica.model.serialize_version(weights))
        await run_command(replica, "publish", tmp_path / "int8", "--force")
        (warning,) = await wait_until_async(lambda: read_warnings(replica))
        assert "`fit --precision int8`" in warning

        await run_command(replica, "rollback", 1)
        await wait_until_async(lambda: has_no_warning(replica))


@pytest.mark.parametrize(("release", "expected"), [("0.2.0", True), ("0.3.0", False)])
def test_files_of_a_release_are_recognized(release, expected):
    manifest_results, model_results = set(), set()
    with tarfile.open(Path(__file__).parents[1] / f"compatibility/release-{release}.tar.xz") as tar:
        for member in tar:
            if member.name.endswith(".manifest"):
                manifest_results.add(is_manifest_before_0_3_0(tar.extractfile(member).read()))
            elif member.name == "./int8.safetensors":
                model_results.add(has_narrow_ranges(tar.extractfile(member).read()))
    assert manifest_results == model_results == {expected}
